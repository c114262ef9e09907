#include "custody/trimming/ages.h"

namespace tallyrun::custody {

void Ages::tick(Instant now) {
  AgeMemory& memory = memory_.change(kNever);
  if (!ticked_at_ && context_.archive.opening().replicas.empty)
    memory.emptied_at = memory.uptime = std::max(memory.uptime, Duration{1});
  memory.uptime += now - std::exchange(ticked_at_, now).value_or(now);
  take_snapshot(memory);
  // Of the snapshots that are past the longest lag, the newest says all. Those within it are thinned.
  std::vector<Snapshot>& snapshots = memory.snapshots;
  const Duration retention = context_.roster->retention;
  const auto [shorter_lag, longer_lag] =
      std::minmax(context_.roster->longest_lag, context_.settings.consumer_lag);
  const auto is_past = [&](std::size_t index, Duration age) {
    return index < snapshots.size() && memory.uptime - snapshots[index].uptime >= age;
  };
  while (is_past(1, retention + longer_lag)) snapshots.erase(snapshots.begin());
  for (std::size_t index = 1; is_past(index + 1, retention); ++index) {
    const Duration lag = is_past(index + 1, retention + shorter_lag) ? longer_lag : shorter_lag;
    if (snapshots[index + 1].uptime - snapshots[index - 1].uptime < lag / Periods::kStepsInRetention)
      snapshots.erase(snapshots.begin() + static_cast<std::ptrdiff_t>(index));
  }
}

void Ages::on_recovered(Instant now) {
  AgeMemory& memory = memory_.change(now);
  memory.recovered_at = memory.uptime = std::max(memory.uptime, Duration{1});
}

void Ages::on_doubted(Instant now) {
  AgeMemory& memory = memory_.change(now);
  memory.doubted_at = memory.uptime = std::max(memory.uptime, Duration{1});
}

void Ages::on_end(MemberId origin, std::uint64_t height) {
  const std::vector<Snapshot>& snapshots = memory_.latest().snapshots;
  if (snapshots.empty() || snapshots.back().height_of(origin) <= height) return;
  for (Snapshot& snapshot : memory_.change(kLongAgo).snapshots) {
    if (snapshot.height_of(origin) > height) snapshot.heights[index_of(origin)] = height;
  }
}

// The last snapshot is kept up to date until it is a whole step after the one before it.
void Ages::take_snapshot(AgeMemory& memory) const {
  Snapshot next{memory.uptime, std::vector<std::uint64_t>(context_.id_limit)};
  for (std::size_t index = 0; index < next.heights.size(); ++index)
    next.heights[index] = context_.archive.extent(member_at(index)).durable.height;
  std::vector<Snapshot>& snapshots = memory.snapshots;
  if (!snapshots.empty() && snapshots.back().heights == next.heights) return;
  const Duration step = context_.roster->retention / Periods::kStepsInRetention;
  if (snapshots.size() > 1 && memory.uptime - snapshots[snapshots.size() - 2].uptime < step)
    snapshots.pop_back();
  snapshots.push_back(std::move(next));
}

std::uint64_t Ages::height_held_for(MemberId origin, Duration age) const {
  const AgeMemory& memory = memory_.latest();
  const auto young = std::ranges::upper_bound(memory.snapshots, memory.uptime - age, {}, &Snapshot::uptime);
  return young == memory.snapshots.begin() ? 0 : std::prev(young)->height_of(origin);
}

std::uint64_t Ages::height_past_retention(MemberId origin) const {
  const std::uint64_t held = height_held_for(origin, context_.roster->retention);
  return by_voters_.of(origin) > held && has_new_disk() ? by_voters_.of(origin) : held;
}

bool Ages::awaits_governors(MemberId origin) const {
  const ledger::StreamEnd* end = context_.end_of(origin);
  return context_.roster->find(origin) == nullptr && (end == nullptr || !end->trimmed);
}

bool Ages::has_first_disk() const {
  return !memory_.keeper().latest().own.recovering && memory_.latest().recovered_at == Duration{};
}

bool Ages::has_short_memory() const {
  return memory_.latest().uptime - memory_.latest().recovered_at < context_.roster->retention;
}

bool Ages::may_have_gone_back() const {
  const AgeMemory& memory = memory_.latest();
  const Duration last = std::max(memory.recovered_at, memory.doubted_at);
  return last > Duration{} && memory.uptime - last < context_.roster->retention;
}

// A node that was merely away keeps what it fetches for the retention, for readers that have yet to see it.
bool Ages::has_new_disk() const {
  const AgeMemory& memory = memory_.latest();
  const Duration filled_at = std::max(memory.recovered_at, memory.emptied_at);
  return memory.uptime - filled_at < context_.roster->retention &&
         (filled_at > Duration{} || context_.roster_before_admission().find(context_.self) == nullptr);
}

}  // namespace tallyrun::custody
