// `tallyrun tail --since`.
#pragma once

#include <set>

#include "ledger/block.h"
#include "tallyrun/v1/delivery.pb.h"

namespace tallyrun::cli {

// A date, or a date and a time of day, as in RFC 3339. Without an offset it is UTC.
absl::StatusOr<ledger::WallTime> parse_time(std::string text);

// Lets each stream pass from its first block of a time or later. So a clock that went back leaves no gap.
class Since {
 public:
  explicit Since(ledger::WallTime time) : time_{time} {}

  bool admits(const v1::Run& run) {
    if (ledger::wall_time(run.time_ms()) >= time_) begun_.insert(run.origin());
    return begun_.contains(run.origin());
  }

 private:
  ledger::WallTime time_;
  std::set<std::uint32_t> begun_;
};

}  // namespace tallyrun::cli
