#include "custody/keeping/forecast.h"

#include <algorithm>

namespace tallyrun::custody {
namespace {

constexpr Duration kLong = 60s, kShort = 3s;

void blend(Rate& average, Duration over, std::uint64_t from, std::uint64_t to, Duration span) {
  const Rate present = Rate::of(static_cast<double>(to) - static_cast<double>(from), span);
  average += (present - average) * std::min(ratio(span, over), 1.0);
}

}  // namespace

void Forecast::observe(const store::Usage& before, const store::Usage& after, Duration span) {
  if (span >= kLong) return;
  blend(growth_, kLong, before.used_bytes, after.used_bytes, span);
  blend(growth_lately_, kShort, before.used_bytes, after.used_bytes, span);
  blend(loss_of_room_, kLong, after.room_bytes, before.room_bytes, span);
  untrimmed_for_ = after.used_bytes < before.used_bytes ? 0s : untrimmed_for_ + span;
}

// A store that is being trimmed grows between trims, which only the long average sees past. But that would
// take minutes to notice a new load.
std::optional<Duration> Forecast::full_in(const store::Usage& usage) const {
  const Rate growth = untrimmed_for_ < kLong ? growth_ : std::max(growth_, growth_lately_);
  const Rate growth_of_others = loss_of_room_ - growth_;  // which a trim must not hide
  const Rate filling = std::max({growth, growth_of_others, loss_of_room_});
  if (filling.bytes_per_second < 1) return std::nullopt;
  const double seconds = static_cast<double>(usage.room_bytes) / filling.bytes_per_second;
  return from_seconds(std::min(seconds, to_seconds(24h * 365)));
}

}  // namespace tallyrun::custody
