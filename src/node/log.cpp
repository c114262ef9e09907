#include "node/log.h"

#include <fmt/core.h>

#include "absl/strings/escaping.h"
#include "absl/strings/str_replace.h"
#include "absl/time/clock.h"

namespace tallyrun::node {
namespace {

std::string line_of(LogLevel level, std::string_view event, std::string_view text, std::uint64_t suppressed) {
  return fmt::format("time={} level={} event={} text=\"{}\"{}\n",
                     absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::Now(), absl::UTCTimeZone()),
                     name_of(level), event,
                     absl::StrReplaceAll(absl::Utf8SafeCEscape(std::string{text}), {{"\\'", "'"}}),
                     suppressed > 0 ? fmt::format(" suppressed={}", suppressed) : "");
}

}  // namespace

void Log::write(LogLevel level, std::string_view event, std::string_view text, Instant now) {
  ration({level, std::string{event}, std::nullopt}, text, now);
}

void Log::ration(const Source& source, std::string_view text, Instant now) {
  const auto& [level, event, about] = source;
  if (level < level_) return;
  const std::lock_guard lock{mutex_};
  Allowance& allowance = allowances_[source];
  if (allowance.spent_until > now + (kBurst - 1) * kPeriod) {
    ++allowance.suppressed;
    return;
  }
  allowance.spent_until = std::max(allowance.spent_until, now) + kPeriod;
  print(level, event, text, std::exchange(allowance.suppressed, 0));
}

void Log::record(LogLevel level, std::string_view event, std::string_view text) {
  const std::lock_guard lock{mutex_};
  print(level, event, text, 0);
}

void Log::tell(const custody::Notice& notice, Instant now) {
  using Severity = custody::Notice::Severity;
  const LogLevel level = notice.severity == Severity::kError     ? LogLevel::kError
                         : notice.severity == Severity::kWarning ? LogLevel::kWarning
                                                                 : LogLevel::kInfo;
  const bool is_for_the_record = notice.topic == custody::kRosterChanged || notice.topic == custody::kFork;
  is_for_the_record ? record(level, notice.topic, notice.text)
                    : ration({level, std::string{notice.topic}, notice.about}, notice.text, now);
}

void Log::print(LogLevel level, std::string_view event, std::string_view text, std::uint64_t suppressed) {
  const std::string gap =
      dropped_ > 0 ? line_of(LogLevel::kWarning, "log_dropped", "the log was not being read", dropped_) : "";
  out_.clear();
  dropped_ = out_ << gap + line_of(level, event, text, suppressed) ? 0 : dropped_ + 1;
  if (level == LogLevel::kError) out_.flush();  // it may be the last before a crash
}

}  // namespace tallyrun::node
