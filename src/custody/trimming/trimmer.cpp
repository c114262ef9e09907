#include "custody/trimming/trimmer.h"

namespace tallyrun::custody {

Trimmer::Trimmer(Context& context, Keeper& keeper, const Saver& saver, const Spread& spread,
                 const Consumers& consumers, Checkpoints& checkpoints)
    : context_{context},
      keeper_{keeper},
      saver_{saver},
      spread_{spread},
      consumers_{consumers},
      checkpoints_{checkpoints} {}

void Trimmer::tick(Instant now) {
  Memory& memory = keeper_.change(kNever);  // goes to the disk with the counter
  add_waypoint(memory);
  shorten_replay(memory);
  sign_checkpoint(memory, now);
}

Waypoint Trimmer::waypoint_here() const { return {saver_.checkpoint(), keeper_.latest().uptime}; }

void Trimmer::add_waypoint(Memory& memory) {
  constexpr std::size_t kWaypointsMax = 32;
  std::vector<Waypoint>& waypoints = memory.waypoints;
  const ledger::Checkpoint& last =
      waypoints.empty() ? checkpoints_.of(context_.self) : waypoints.back().unsigned_checkpoint;
  if (saver_.saved().height <= last.tip.height) return;
  const Duration period =
      context_.periods.checkpoint(context_.roster->retention, saver_.saved().offset - last.tip.offset);
  // Every member fetches each checkpoint, so origins that began together should not sign together.
  if (!added_at_) added_at_ = memory.uptime + context_.random.up_to(period) - period;
  if (memory.uptime - *added_at_ < period) return;
  added_at_ = memory.uptime;
  waypoints.push_back(waypoint_here());
  // While a member is away they pile up. Doing without one only makes a step of trimming larger.
  if (waypoints.size() > kWaypointsMax) {
    waypoints.erase(waypoints.begin() + 1 +
                    static_cast<std::ptrdiff_t>(context_.random.below(kWaypointsMax - 1)));
  }
}

// A replay begins between one and two steps before the end, and so finds every receipt still on its way.
void Trimmer::shorten_replay(Memory& memory) {
  if (next_replay_from_) {
    const auto& [checkpoint, uptime] = *next_replay_from_;
    if (saver_.saved().offset - checkpoint.tip.offset < context_.settings.replay_bytes ||
        memory.uptime - uptime < context_.periods.lease())
      return;
    memory.replay_from = checkpoint;
  }
  next_replay_from_ = waypoint_here();
}

void Trimmer::sign_checkpoint(Memory& memory, Instant now) {
  std::vector<Waypoint>& waypoints = memory.waypoints;
  const ledger::SigningKey* key = context_.signing_key();
  if (key == nullptr || waypoints.empty() || overdue(waypoints.front()) < 0s) return;

  ledger::Sequence passed = passed_by(context_.self);
  for (const MemberId peer : context_.peers) passed = std::min(passed, passed_by(peer));
  const auto kept = std::partition_point(waypoints.begin(), waypoints.end(), [&](const Waypoint& waypoint) {
    return overdue(waypoint) >= 0s && waypoint.unsigned_checkpoint.tip.next_sequence <= passed;
  });
  if (kept == waypoints.begin()) return;
  ledger::Checkpoint checkpoint = std::move(std::prev(kept)->unsigned_checkpoint);
  waypoints.erase(waypoints.begin(), kept);

  checkpoint.sign(context_.network, *key);
  checkpoints_.add(std::move(checkpoint), now);
  ++context_.counters.checkpoints_signed;
}

std::vector<MemberId> Trimmer::pinned_by() const {
  const std::vector<Waypoint>& waypoints = keeper_.latest().waypoints;
  std::vector<MemberId> members;
  if (waypoints.empty() || overdue(waypoints.front()) < context_.periods.lease()) return members;
  for (const ledger::Member& member : context_.roster->members) {
    if (passed_by(member.id) < waypoints.front().unsigned_checkpoint.tip.next_sequence)
      members.push_back(member.id);
  }
  return members;
}

ledger::Sequence Trimmer::passed_by(MemberId member) const {
  return member == context_.self ? consumers_.passed(member) : spread_.of(member).consumed;
}

Duration Trimmer::overdue(const Waypoint& waypoint) const {
  return keeper_.latest().uptime - waypoint.uptime - context_.roster->retention;
}

}  // namespace tallyrun::custody
