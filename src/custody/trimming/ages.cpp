#include "custody/trimming/ages.h"

namespace tallyrun::custody {

void Ages::tick(Instant now) {
  Memory& memory = keeper_.change(kNever);  // goes to the disk with the counter
  memory.uptime += now - std::exchange(ticked_at_, now).value_or(now);
  take_snapshot(memory);
  // Of the snapshots that are past the retention, the newest says all.
  std::vector<Snapshot>& snapshots = memory.snapshots;
  while (snapshots.size() > 1 && memory.uptime - snapshots[1].uptime >= context_.roster->retention)
    snapshots.erase(snapshots.begin());
}

// The last snapshot is kept up to date until it is a whole step after the one before it.
void Ages::take_snapshot(Memory& memory) const {
  Snapshot next{memory.uptime, std::vector<std::uint64_t>(context_.id_limit())};
  bool has_grown = false;
  for (const MemberId origin : context_.origins) {
    const std::uint64_t synced = context_.archive.extent(origin).durable.height;
    has_grown |= synced > height_reached(origin);
    next.heights[index_of(origin)] = std::max(synced, height_reached(origin));
  }
  if (!has_grown) return;
  std::vector<Snapshot>& snapshots = memory.snapshots;
  const Duration step = context_.roster->retention / Periods::kStepsInRetention;
  if (snapshots.size() > 1 && memory.uptime - snapshots[snapshots.size() - 2].uptime < step)
    snapshots.pop_back();
  snapshots.push_back(std::move(next));
}

bool Ages::is_past_retention(MemberId origin, std::uint64_t height) const {
  const Memory& memory = keeper_.latest();
  return !memory.snapshots.empty() && memory.snapshots.front().height_of(origin) >= height &&
         memory.uptime - memory.snapshots.front().uptime >= context_.roster->retention;
}

bool Ages::has_short_memory() const {
  return keeper_.latest().uptime - keeper_.latest().recovered_at < context_.roster->retention;
}

std::uint64_t Ages::height_reached(MemberId origin) const {
  const std::vector<Snapshot>& snapshots = keeper_.latest().snapshots;
  return snapshots.empty() ? 0 : snapshots.back().height_of(origin);
}

}  // namespace tallyrun::custody
