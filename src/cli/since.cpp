#include "cli/since.h"

#include "absl/strings/ascii.h"
#include "absl/time/time.h"

namespace tallyrun::cli {

absl::StatusOr<ledger::WallTime> parse_time(std::string text) {
  absl::StripAsciiWhitespace(&text);
  if (const std::size_t space = text.find(' '); space != std::string::npos) text[space] = 'T';
  for (const char* time_of_day : {"", "%ET%H:%M", "%ET%H:%M%Ez", "%ET%H:%M:%E*S", "%ET%H:%M:%E*S%Ez"}) {
    absl::Time time;
    if (absl::ParseTime(std::string{"%E4Y-%m-%d"} + time_of_day, text, &time, nullptr))
      return ledger::wall_time(std::max<std::int64_t>(absl::ToUnixMillis(time), 0));
  }
  return absl::InvalidArgumentError(
      "--since takes a time like 2027-01-08, 2027-01-08T09:30 (UTC) or 2027-01-08T09:30:00+01:00");
}

}  // namespace tallyrun::cli
