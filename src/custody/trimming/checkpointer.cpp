#include "custody/trimming/checkpointer.h"

#include "custody/delivering/walk.h"
#include "quorum/counting.h"

namespace tallyrun::custody {
namespace {

// The memory is written whole, every second, and a checkpoint grows with its producers' gaps. A waypoint that
// finds no room does without its numbers, until it is proposed.
constexpr std::size_t kWaypointBytesMax = 256 << 10;
constexpr std::size_t kReplayPointBytesMax = 8 << 20;

// Of the certified checkpoints that wait for a release. Doing without one only makes a step larger.
constexpr std::size_t kCertifiedMax = 16, kCertifiedBytesMax = 1 << 20;

}  // namespace

void Checkpointer::tick(Instant now) {
  WaypointMemory& memory = memory_.change(kNever);
  follow_roster();
  raise_floor(now);
  const std::uint64_t floor = floors_.height(context_.self);
  // The last one that is certified stays, since a restart must have it certified again.
  std::erase_if(memory.to_propose, [&](const ledger::Checkpoint& it) {
    return it.tip.height <= floor || (keepers_.are_few() && it.tip.height < certified_height());
  });
  add_waypoint(memory.to_propose, now);
  shorten_replay(memory, now);
  if (proposal_ && proposal_->checkpoint.tip.height < floor + (proposal_->signatures.is_complete() ? 1 : 0))
    proposal_.reset();
  // Voters that have trimmed past a proposal can never sign it.
  if (!proposal_ || proposal_->signatures.is_complete() || proposal_->made_at < now - 4 * patience())
    propose_waypoint(memory.to_propose, now);
  step_back(now);
  if (!proposal_ || proposal_->signatures.is_complete()) return;
  for (const MemberId voter : proposal_->signatures.silent()) keepers_.ask(voter, context_.self);
}

void Checkpointer::on_recovered(Instant now) {
  memory_.change(now) = {};
  proposal_.reset();
  certified_.clear();
  next_replay_from_.reset();
  walked_to_ = 0;
  ++recoveries_;
}

void Checkpointer::add_waypoint(std::vector<ledger::Checkpoint>& waypoints, Instant now) {
  constexpr std::size_t kWaypointsMax = 32;
  const ledger::Tip& last =
      (waypoints.empty() ? floors_.known(context_.self).checkpoint : waypoints.back()).tip;
  if (saver_.saved().next_sequence <= last.next_sequence) return;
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
void Checkpointer::shorten_replay(WaypointMemory& memory, Instant now) {
  if (next_replay_from_) {
    const auto& [checkpoint, since] = *next_replay_from_;
    if (saver_.saved().offset - checkpoint.tip.offset < context_.settings.replay_bytes ||
        now - since < context_.periods.lease())
      return;
    if (checkpoint.producers.size() <= kReplayPointBytesMax) memory.replay_from = checkpoint;
  }
  next_replay_from_ = {saver_.checkpoint(), now};
}

// By enough members to be of use: by all or, where the rest can leave it to the keepers, by most voters.
// Nobody passes what is not committed, and without a quorum that can last.
ledger::Sequence Checkpointer::passed() const {
  std::vector<MemberId> members = keepers_.are_few() ? context_.roster->voters() : keepers_.awaited();
  if (!keepers_.are_few()) members.push_back(context_.self);
  std::vector<ledger::Sequence> passed;
  for (const MemberId member : members)
    passed.push_back(member == context_.self ? consumers_.passed(member) : spread_.of(member).consumed);
  const std::size_t enough = keepers_.are_few() ? members.size() / 2 + 1 : members.size();
  return std::min(spread_.committed(), quorum::reached_by(enough, std::move(passed)));
}

// The newest that is passed. Failing that the oldest, so that the keepers can say who has not passed it.
void Checkpointer::propose_waypoint(const std::vector<ledger::Checkpoint>& waypoints, Instant now) {
  const ledger::Sequence limit = passed();
  const ledger::Checkpoint* chosen = nullptr;
  for (const ledger::Checkpoint& waypoint : waypoints) {
    if (waypoint.tip.height > ages_.height_past_retention(context_.self)) break;
    if (chosen == nullptr || waypoint.tip.next_sequence <= limit) chosen = &waypoint;
  }
  if (chosen == nullptr || (proposal_ && chosen->tip.height <= proposal_->checkpoint.tip.height)) return;
  chosen->producers.empty() ? propose_by_walk(chosen->tip.next_sequence, now) : propose(*chosen, now);
}

void Checkpointer::propose(ledger::Checkpoint checkpoint, Instant now) {
  const ledger::Digest digest = checkpoint.digest(context_.network);
  proposal_ = {std::move(checkpoint),
               quorum::Collector::of(digest, quorum::Configuration::of(*context_.roster)), now};
}

// What lies before a proposal is past the retention too.
void Checkpointer::step_back(Instant now) {
  const ledger::Sequence passed = this->passed();
  const bool is_out_of_reach = proposal_ && proposal_->checkpoint.tip.next_sequence > passed;
  out_of_reach_since_ = is_out_of_reach ? std::min(out_of_reach_since_, now) : kNever;
  if (out_of_reach_since_ < now - patience() &&
      passed > floors_.known(context_.self).checkpoint.tip.next_sequence)
    propose_by_walk(passed, now);
}

// A member that is merely late gets a lease, and one that stays late causes no more floors than are
// affordable.
Duration Checkpointer::patience() const {
  return std::max(context_.periods.lease(), context_.periods.checkpoint({}, context_.roster->members.size()));
}

void Checkpointer::propose_by_walk(ledger::Sequence goal, Instant now) {
  if (now < walk_at_ || goal == walked_to_) return;
  walk_at_ = kNever;
  const ledger::Checkpoint* from = &floors_.known(context_.self).checkpoint;
  for (const auto& [height, floor] : certified_) {
    if (floor.checkpoint.tip.next_sequence <= goal) from = &floor.checkpoint;
  }
  walk_to(context_, context_.self, *from, {.next_sequence = goal},
          [this, goal, recoveries = recoveries_](absl::StatusOr<ledger::Checkpoint> reached, Instant at) {
            const bool counts = reached.ok() && recoveries == recoveries_;
            walk_at_ = counts ? at : at + patience();
            walked_to_ = counts && (reached->tip.height <= floors_.height(context_.self) ||
                                    !reached->is_sound(context_.network))
                             ? goal
                             : 0;
            if (counts && walked_to_ == 0) propose(*std::move(reached), at);
          });
}

// A floor that no longer counts is proposed again, for the members that have not taken it yet.
void Checkpointer::follow_roster() {
  if (std::exchange(checked_under_, context_.roster) == context_.roster) return;
  if (proposal_) propose(proposal_->checkpoint, proposal_->made_at);
  if (ledger::Floor own = floors_.known(context_.self); !proposal_ && !own.signatures.empty()) {
    own.drop_invalid(*context_.roster);
    if (!own.counts(*context_.roster)) propose(std::move(own.checkpoint), kLongAgo);
  }
  for (auto& [height, floor] : certified_) floor.drop_invalid(*context_.roster);
  std::erase_if(certified_, [&](const auto& it) { return !it.second.counts(*context_.roster); });
}

// A voter may sign with a key that only a later roster has, so a false signature is not its last try.
void Checkpointer::on_signed(MemberId voter, const Keeping::Signed& word, Instant now) {
  follow_roster();
  if (!proposal_ || proposal_->checkpoint.tip.mark != word.mark) return;
  quorum::Collector& collector = proposal_->signatures;
  if (collector.is_complete() || !collector.silent().contains(voter) ||
      !ledger::is_signed_by_voter(*context_.roster, voter, collector.statement(), word.signature))
    return;
  collector.on_signature(voter, word.signature);
  collector.on_checked(collector.take_unchecked());
  if (!collector.is_complete()) return;
  const ledger::Checkpoint& checkpoint = proposal_->checkpoint;
  certified_[checkpoint.tip.height] = {checkpoint, collector.certificate().signatures};
  while (certified_.size() >
         std::clamp<std::size_t>(kCertifiedBytesMax / checkpoint.producers.size(), 2, kCertifiedMax))
    certified_.erase(
        std::next(certified_.begin(), 1 + static_cast<std::ptrdiff_t>(random_.below(certified_.size() - 2))));
  raise_floor(now);
}

// The governors' floor is nobody's release, and must not pass for one by being signed.
void Checkpointer::raise_floor(Instant now) {
  const bool is_ordered = floors_.is_ordered(context_.self);
  if (is_ordered) certified_.erase(certified_.begin(), certified_.upper_bound(floors_.height(context_.self)));
  if (certified_.empty()) return;
  const ledger::Sequence released =
      std::max(is_ordered ? 0 : releases_.floor_at(context_.self),
               keepers_.released_by_all(context_.self, releases_.released(context_.self)));
  while (!certified_.empty() && certified_.begin()->second.checkpoint.tip.next_sequence <= released)
    floors_.add(std::move(certified_.extract(certified_.begin()).mapped()), now);
}

}  // namespace tallyrun::custody
