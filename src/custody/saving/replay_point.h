#pragma once

#include "custody/saving/saver.h"

namespace tallyrun::custody {

// Where the next start begins to read the node's own log: between one and two steps before the end, so that
// it finds every receipt that is still on its way.
class ReplayPoint {
 public:
  ReplayPoint(const Context& context, Kept<&Memory::waypoints> memory, const Saver& saver)
      : context_{context}, memory_{memory}, saver_{saver} {}

  // Only in service.
  void tick(Instant now) {
    // The memory is written whole, every second.
    constexpr std::size_t kBytesMax = 8 << 20;
    if (next_) {
      const auto& [checkpoint, since] = *next_;
      if (saver_.saved().offset - checkpoint.tip.offset < context_.settings.replay_bytes ||
          now - since < context_.periods.lease())
        return;
      if (checkpoint.producers.size() <= kBytesMax) memory_.change(kNever).replay_from = checkpoint;
    }
    next_ = {saver_.checkpoint(), now};
  }
  // It may be at a block that the node no longer has.
  void on_recovered(Instant now) {
    memory_.change(now) = {};
    next_.reset();
  }

 private:
  const Context& context_;
  Kept<&Memory::waypoints> memory_;
  const Saver& saver_;
  std::optional<std::pair<ledger::Checkpoint, Instant>> next_;
};

}  // namespace tallyrun::custody
