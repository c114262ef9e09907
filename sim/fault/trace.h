// What a run has to say: its story if anybody asked, what it exercised, and the first broken promise.
#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <map>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/random.h"
#include "sim/fault/timeline.h"

template <>
struct fmt::formatter<tallyrun::MemberId> : fmt::formatter<std::string_view> {
  auto format(tallyrun::MemberId member, fmt::format_context& context) const {
    return fmt::format_to(context.out(), "m{}", tallyrun::index_of(member));
  }
};

namespace tallyrun::sim::fault {

struct Verdict {
  std::string failure;  // "promise: details", or empty
  std::map<std::string, std::uint64_t> tally;
  // Of every datagram and its time: equal for equal runs.
  std::uint64_t fingerprint = 0;
};

// Tallied by every run that meets a limit, or is partly unjudged.
inline constexpr std::string_view kLimit = "limit", kUnjudged = "unjudged";

enum class Detail { kSilent, kFaults, kBatches, kDatagrams };

class Trace {
 public:
  Trace(const Timeline& timeline, Detail detail) : timeline_{timeline}, detail_{detail} {}

  bool shows(Detail detail) const { return detail <= detail_; }

  template <typename... Arguments>
  void say(Detail detail, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!shows(detail)) return;
    fmt::print("{:11.6f}  {}\n", to_seconds(timeline_.now()),
               fmt::format(format, std::forward<Arguments>(arguments)...));
    std::fflush(stdout);  // the product may be about to abort
  }

  // Fails the run unless `kept`.
  template <typename... Arguments>
  bool expect(bool kept, std::string_view promise, fmt::format_string<Arguments...> format,
              Arguments&&... arguments) {
    if (kept || failed()) return kept;
    verdict_.failure =
        fmt::format("{}: {} (at {:.3f} s)", promise,
                    fmt::format(format, std::forward<Arguments>(arguments)...), to_seconds(timeline_.now()));
    say(Detail::kFaults, "BROKEN {}", verdict_.failure);
    return false;
  }

  void count(const std::string& what) { ++verdict_.tally[what]; }
  // Both return `applies`. At a limit of the design, the promise ends and a stated outcome is due instead.
  bool limit(bool applies, std::string_view what) { return excuse(applies, kLimit, what); }
  // A rule would be broken, but the oracle cannot tell whether rightly, and asks for nothing instead.
  bool unjudged(bool applies, std::string_view what) { return excuse(applies, kUnjudged, what); }
  void absorb(ByteView bytes) {
    const std::uint64_t hash = std::hash<std::string_view>{}(as_text(bytes));
    verdict_.fingerprint = Random{verdict_.fingerprint ^ hash ^ timeline_.now().count()}.next();
  }

  bool failed() const { return !verdict_.failure.empty(); }
  const Verdict& verdict() const { return verdict_; }

 private:
  bool excuse(bool applies, std::string_view kind, std::string_view what) {
    if (!applies) return false;
    count(std::string{kind});
    if (verdict_.tally[fmt::format("{}: {}", kind, what)]++ == 0) say(Detail::kFaults, "{}: {}", kind, what);
    return true;
  }

  const Timeline& timeline_;
  Detail detail_;
  Verdict verdict_;
};

}  // namespace tallyrun::sim::fault
