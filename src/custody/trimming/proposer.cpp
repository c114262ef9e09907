#include "custody/trimming/proposer.h"

#include "custody/delivering/walk.h"

namespace tallyrun::custody {
namespace {

// The memory is written whole, every second, and a checkpoint grows with its producers' gaps. A waypoint that
// finds no room does without its numbers, until it is proposed.
constexpr std::size_t kWaypointBytesMax = 256 << 10;
constexpr std::size_t kReplayPointBytesMax = 8 << 20;

}  // namespace

void Proposer::tick(Instant now) {
  WaypointMemory& memory = memory_.change(kNever);
  const std::uint64_t floor = floors_.height(context_.self);
  std::erase_if(memory.to_propose, [&](const ledger::Checkpoint& it) { return it.tip.height <= floor; });
  add_waypoint(memory.to_propose, now);
  shorten_replay(memory, now);
  follow_roster();
  if (proposal_ && proposal_->checkpoint.tip.height < floor) proposal_.reset();
  if (!proposal_ || proposal_->checkpoint.tip.height == floor) propose_waypoint(memory.to_propose, now);
  step_back(now);
}

void Proposer::on_recovered(Instant now) {
  memory_.change(now) = {};
  proposal_.reset();
  next_replay_from_.reset();
  walked_to_ = 0;
  ++recoveries_;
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
  std::size_t bytes = 0;
  for (const ledger::Checkpoint& waypoint : waypoints) bytes += waypoint.producers.size();
  if (bytes > kWaypointBytesMax) waypoints.back().producers = Bytes{};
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
    if (checkpoint.producers.size() <= kReplayPointBytesMax) memory.replay_from = checkpoint;
  }
  next_replay_from_ = {saver_.checkpoint(), now};
}

ledger::Sequence Proposer::passed_by_all() const {
  ledger::Sequence passed = consumers_.passed(context_.self);
  for (const MemberId peer : context_.peers) passed = std::min(passed, spread_.of(peer).consumed);
  return passed;
}

// The newest that every member has passed. Failing that the oldest, so that the voters can say who has not.
void Proposer::propose_waypoint(const std::vector<ledger::Checkpoint>& waypoints, Instant now) {
  const ledger::Sequence passed = passed_by_all();
  const ledger::Checkpoint* chosen = nullptr;
  for (const ledger::Checkpoint& waypoint : waypoints) {
    if (waypoint.tip.height > ages_.height_past_retention(context_.self)) break;
    if (chosen == nullptr || waypoint.tip.next_sequence <= passed) chosen = &waypoint;
  }
  if (chosen == nullptr) return;
  if (chosen->producers.empty()) return propose_by_walk(chosen->tip.next_sequence, now);
  proposal_ = {*chosen};
}

// What lies before a proposal is past the retention too.
void Proposer::step_back(Instant now) {
  const ledger::Sequence passed = passed_by_all();
  const bool is_out_of_reach = proposal_ && proposal_->checkpoint.tip.next_sequence > passed;
  out_of_reach_since_ = is_out_of_reach ? std::min(out_of_reach_since_, now) : kNever;
  if (out_of_reach_since_ < now - patience() &&
      passed > floors_.known(context_.self).checkpoint.tip.next_sequence)
    propose_by_walk(passed, now);
}

// A member that is merely late gets a lease, and one that stays late causes no more floors than are
// affordable.
Duration Proposer::patience() const {
  return std::max(context_.periods.lease(), context_.periods.checkpoint({}, context_.roster->members.size()));
}

void Proposer::propose_by_walk(ledger::Sequence goal, Instant now) {
  if (now < walk_at_ || goal == walked_to_) return;
  walk_at_ = kNever;
  ledger::Checkpoint floor = floors_.known(context_.self).checkpoint;
  floor.origin = context_.self;
  walk_on(std::move(floor), goal);
}

void Proposer::walk_on(ledger::Checkpoint from, ledger::Sequence goal) {
  const std::uint64_t height = from.tip.height;
  context_.run(
      Executor::kOriginReads,
      [&context = context_, from = std::move(from), goal] {
        return walk(context.archive, context.network, from, {.next_sequence = goal});
      },
      [this, height, goal, recoveries = recoveries_](absl::StatusOr<ledger::Checkpoint> reached,
                                                     Instant now) {
        const bool counts = reached.ok() && recoveries == recoveries_;
        if (counts && reached->tip.height > height) return walk_on(*std::move(reached), goal);
        walk_at_ = counts ? now : now + patience();
        walked_to_ = counts && height <= floors_.height(context_.self) ? goal : 0;
        if (counts && walked_to_ == 0) proposal_ = {*std::move(reached)};
      });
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
