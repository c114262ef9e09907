#include "custody/trimming/proposer.h"

namespace tallyrun::custody {

void Proposer::tick(Instant now) {
  WaypointMemory& memory = memory_.change(kNever);
  const std::uint64_t floor = floors_.height(context_.self);
  std::erase_if(memory.to_propose, [&](const ledger::Checkpoint& it) { return it.tip.height <= floor; });
  add_waypoint(memory.to_propose, now);
  shorten_replay(memory, now);
  follow_roster();
  if (proposal_ && proposal_->checkpoint.tip.height < floor) proposal_.reset();
  if (!proposal_ || proposal_->checkpoint.tip.height == floor) propose_waypoint(memory.to_propose);
}

void Proposer::on_recovered(Instant now) {
  memory_.change(now) = {};
  proposal_.reset();
  next_replay_from_.reset();
}

void Proposer::add_waypoint(std::vector<ledger::Checkpoint>& waypoints, Instant now) {
  constexpr std::size_t kWaypointsMax = 32;
  const ledger::Tip& last =
      (waypoints.empty() ? floors_.known(context_.self).checkpoint : waypoints.back()).tip;
  if (saver_.saved().height <= last.height) return;
  const Duration period = context_.periods.checkpoint(
      context_.roster->retention, context_.roster->members.size(), saver_.saved().offset - last.offset);
  // Every member fetches each floor, so origins that began together should not propose together.
  if (!added_at_) added_at_ = now + random_.up_to(period) - period;
  if (now - *added_at_ < period) return;
  added_at_ = now;
  waypoints.push_back(saver_.checkpoint());
  // While a member is away they pile up. Doing without one only makes a step of trimming larger.
  if (waypoints.size() > kWaypointsMax)
    waypoints.erase(waypoints.begin() + 1 + static_cast<std::ptrdiff_t>(random_.below(kWaypointsMax - 1)));
}

// A replay begins between one and two steps before the end, and so finds every receipt still on its way.
void Proposer::shorten_replay(WaypointMemory& memory, Instant now) {
  if (next_replay_from_) {
    const auto& [checkpoint, since] = *next_replay_from_;
    if (saver_.saved().offset - checkpoint.tip.offset < context_.settings.replay_bytes ||
        now - since < context_.periods.lease())
      return;
    memory.replay_from = checkpoint;
  }
  next_replay_from_ = {saver_.checkpoint(), now};
}

// The newest that every member has passed. Failing that the oldest, so that the voters can say who has not.
void Proposer::propose_waypoint(const std::vector<ledger::Checkpoint>& waypoints) {
  ledger::Sequence passed = consumers_.passed(context_.self);
  for (const MemberId peer : context_.peers) passed = std::min(passed, spread_.of(peer).consumed);
  const ledger::Checkpoint* chosen = nullptr;
  for (const ledger::Checkpoint& waypoint : waypoints) {
    if (waypoint.tip.height > ages_.height_past_retention(context_.self)) break;
    if (chosen == nullptr || waypoint.tip.next_sequence <= passed) chosen = &waypoint;
  }
  if (chosen != nullptr) proposal_ = {*chosen};
}

// A floor that no longer counts is proposed again, for the members that have not stored it yet.
void Proposer::follow_roster() {
  if (std::exchange(checked_under_, context_.roster) == context_.roster) return;
  if (!proposal_ && floors_.height(context_.self) > 0 && !floors_.is_ordered(context_.self))
    proposal_ = floors_.known(context_.self);
  if (!proposal_) return;
  proposal_->drop_invalid(*context_.roster);
  if (proposal_->counts(*context_.roster)) proposal_.reset();
}

// Its own comes first, voter or not: the others may not have heard yet of a member that lacks the blocks.
void Proposer::on_endorsement(MemberId voter, const Endorsement& endorsement, Instant now) {
  follow_roster();
  if (!proposal_) return;
  const ledger::Digest digest = proposal()->digest(context_.network);
  if (voter == context_.self) agreed_ = digest;
  if (agreed_ != digest || proposal_->signatures.contains(voter)) return;
  if (!ledger::is_signed_by_voter(*context_.roster, voter, digest, endorsement.signature)) return;
  proposal_->signatures[voter] = endorsement.signature;
  if (proposal_->counts(*context_.roster)) floors_.add(*std::exchange(proposal_, std::nullopt), now);
}

}  // namespace tallyrun::custody
