#pragma once

#include <map>
#include <mutex>
#include <ostream>

#include "custody/interface/status.h"
#include "node/config.h"

namespace tallyrun::node {

// One line an event, as key=value pairs:
//   time=2027-01-04T14:45:22.031Z level=warning event=dial_failed text="..." suppressed=12
// Each kind of event has its own allowance, and so has each member that can cause it. So a flood neither
// fills the disk nor hides anything else.
class Log {
 public:
  static constexpr int kBurst = 20;
  static constexpr Duration kPeriod = 10s;  // after the burst, one line in this time

  // Lines that `out` does not take are counted, and reported with the next that it does.
  Log(LogLevel level, std::ostream& out) : level_{level}, out_{out} {}

  // From any thread. `event` is one of a fixed set of names.
  void write(LogLevel level, std::string_view event, std::string_view text,
             Instant now = std::chrono::steady_clock::now());

  // For what must be on record, and cannot come in floods: neither the level nor an allowance applies.
  void record(LogLevel level, std::string_view event, std::string_view text);

  // By whichever of the two its topic calls for.
  void tell(const custody::Notice& notice, Instant now);

 private:
  struct Allowance {
    Instant spent_until = kLongAgo;
    std::uint64_t suppressed = 0;
  };
  using Source = std::tuple<LogLevel, std::string, std::optional<MemberId>>;

  void ration(const Source& source, std::string_view text, Instant now);
  void print(LogLevel level, std::string_view event, std::string_view text, std::uint64_t suppressed);

  const LogLevel level_;
  std::ostream& out_;
  std::mutex mutex_;
  std::map<Source, Allowance> allowances_;
  std::uint64_t dropped_ = 0;
};

}  // namespace tallyrun::node
