#pragma once

#include <fmt/format.h>

#include "custody/state/context.h"
#include "ledger/checkpoint.h"

namespace tallyrun::custody {

// What a copy that ends at `end` lacks, or has damaged, below the floor.
inline std::uint64_t bytes_missing(const ledger::Checkpoint& floor, const ledger::Tip& end,
                                   std::span<const store::Damage> damage) {
  const Offset offset = floor.tip.offset;
  std::uint64_t bytes = offset - std::min(offset, end.offset);
  for (const auto& [origin, range] : damage) {
    if (origin == floor.origin) bytes += std::min(offset, range.end) - std::min(offset, range.begin);
  }
  return bytes;
}

inline std::string describe_wait(const Context& context, MemberId origin, MemberId holder) {
  return fmt::format(
      "this node waits for batches of {} that the governors have given up, since {} may still supply them",
      context.name_of(origin), context.name_of(holder));
}

// Whether what a node lacks below a floor is still coming. A trickle does not count, or a hostile holder
// could keep the node behind for ever.
class Stalls {
 public:
  explicit Stalls(const Context& context) : context_{context} {}

  // True once for each lease in which too little has come.
  [[nodiscard]] bool has_stalled(const ledger::Checkpoint& floor, std::span<const store::Damage> damage,
                                 Instant now) {
    const ledger::Tip end = context_.archive.extent(floor.origin).end;
    const Gap present{floor.tip, bytes_missing(floor, end, damage), now};
    Gap& gap = gaps_.try_emplace(floor.origin, present).first->second;
    if (now - gap.since < context_.periods.lease()) return false;
    const double due =
        context_.carrier.receiver_floor().bytes_in(now - gap.since) / static_cast<double>(gaps_.size());
    // Below the floor as it was then, since one that rises takes in sound blocks that have long been here.
    const Gap before = std::exchange(gap, present);
    const std::uint64_t left = bytes_missing({floor.origin, before.floor}, end, damage);
    return left > 0 && static_cast<double>(left) + due > static_cast<double>(before.missing_bytes);
  }
  bool watches(MemberId origin) const { return gaps_.contains(origin); }
  // False if it did not watch that stream.
  bool forget(MemberId origin) { return gaps_.erase(origin) > 0; }

 private:
  struct Gap {
    ledger::Tip floor;
    std::uint64_t missing_bytes = 0;
    Instant since;
  };

  const Context& context_;
  std::map<MemberId, Gap> gaps_;  // by origin
};

}  // namespace tallyrun::custody
