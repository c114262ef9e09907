#include "engine/service.h"

namespace tallyrun::engine {

using custody::Reason;
using custody::State;

void Service::poll(Instant now) {
  if (term_ && !parts_.startup.settled()) {  // it has begun again
    term_.reset();
    lease_ = {};
    parts_.feed.set_recovered(false);
    parts_.consumers.on_start_repeated();
  }
  // Where the stream has forked, or the member is removed, a start may never settle. What it has saved must
  // not wait for that.
  const bool is_over = parts_.keeper.has_forked(context_.self) || is_removed();
  const bool rests = !term_ && is_over && parts_.startup.has_read_log();
  if (!std::exchange(rests_, rests) && rests) take_up_log();
  if (knows_roster(now)) parts_.feed.trust_ends();
  // A stop that is begun and not stored is worse than a crash, since the mark then fits no disk.
  const bool can_store = !parts_.keeper.is_writing() && !parts_.keeper.is_failing();
  if (retiring_ && parts_.saver.idle() && can_store && !parts_.startup.is_stopped()) stop(now);
  if (!parts_.startup.settled() || parts_.startup.is_stopped()) return;
  if (!term_) {
    term_ = Term{.began_at = now, .raise_at = now + context_.periods.background()};
    take_up_log();
    lease_.on_raised(parts_.keeper.latest().own.counter, now);
    parts_.feed.on_announced(context_.self, ledger::kFirstSequence);
    parts_.feed.set_recovered(true);
  }
  if (parts_.spread.is_awaited()) awaited_at_ = now;
  if (parts_.consumers.take_hurry()) term_->raise_at = awaited_at_ = now;
  if (now >= term_->raise_at) {
    term_->raise_at = now + context_.periods.background();
    lease_.on_raised(parts_.startup.raise_counter(now), now);
  }
  term_->was_leased |= renewal().at != kLongAgo;
}

// With its disk it may have lost a roster that only a few others have. A removed member hears no notes.
bool Service::knows_roster(Instant now) const {
  return is_removed() || parts_.agreement.is_beyond_doubt(now) || (term_ && parts_.agreement.is_current(now));
}

// The last rise of the counter confirms the commits that wait.
void Service::stop(Instant now) {
  parts_.startup.stop(now);
  if (term_) lease_.on_raised(parts_.keeper.latest().own.counter, now);
}

void Service::take_up_log() {
  parts_.saver.begin(parts_.startup.incarnation(), parts_.archive->extent(context_.self).end,
                     parts_.startup.seal());
}

void Service::on_note(MemberId peer, const custody::Note& note, Instant now) {
  if (rests_) parts_.spread.on_note(peer, note, /*settled=*/true, now);
  if (!has_begun()) return;
  const bool is_fresh = note.promised == parts_.startup.incarnation();
  // So that it saves under an outdated roster for no more than a lease, and misses no floor in a newer one.
  const bool is_ahead = note.roster_version > parts_.rosters.version_seen();
  if (!is_ahead) parts_.spread.on_note(peer, note, is_fresh && !note.answer, now);
  if (!is_fresh) return;
  const bool holds_more = note.answer && note.answer->end > parts_.startup.claim()->adopted;
  if (holds_more) on_more_held(peer, *note.answer, now);
  if (!is_ahead && !(holds_more && awaits_proof(peer, now))) lease_.on_synced(peer, note.counter_synced);
}

bool Service::has_saved() const {
  return parts_.archive->extent(context_.self).end.offset > parts_.startup.claim()->adopted;
}

// The note that says so must not give the lease under which those blocks are replaced. But it may be a lie.
bool Service::awaits_proof(MemberId peer, Instant now) {
  return !has_saved() &&
         now - term_->more_held_since.try_emplace(peer, now).first->second < context_.periods.lease();
}

// A member that did not answer in time may hold what this disk has lost. Its seal will tell.
void Service::on_more_held(MemberId peer, const custody::Answer& answer, Instant now) {
  const store::Extent log = parts_.archive->extent(context_.self);
  if (now >= term_->inquire_at) {
    term_->inquire_at = now + context_.periods.hurried();
    // Once this node has saved again, two seals of one height are the surest proof. But either may be
    // damaged.
    const std::uint64_t height = has_saved() && parts_.random.chance(0.5) ? log.end.height : UINT64_MAX;
    parts_.fork_detector.inquire(context_.self, peer, std::min(height, answer.landmark.height));
  }
  // More bytes than were trimmed, in fewer blocks: there may be no seal left to compare.
  const bool is_astray = answer.landmark.height < log.begin.height && answer.end > log.begin.offset;
  if (now < term_->complain_at || !(is_astray || (answer.end > log.end.offset && has_saved()))) return;
  term_->complain_at = now + context_.periods.lease();
  parts_.outbox.alarm(
      "dispute", peer,
      context_.name_of(peer) +
          (is_astray ? " holds another history of this node's stream, and should have its replicas wiped"
                     : " says that it holds more of this node's stream than this node does"));
}

State Service::state(Instant now) const {
  const ledger::Member* self = context_.roster->find(context_.self);
  if (self == nullptr) return State::kRemoved;
  if (parts_.keeper.has_forked(context_.self)) return State::kHalted;
  if (parts_.saver.failed() || parts_.disks.origin_failed()) return State::kDiskFailed;
  if (retiring_) return State::kStopping;
  if (!term_) return parts_.keeper.latest().own.recovering ? State::kRecovering : State::kStarting;
  if (self->leaving) return State::kLeaving;
  if (lacks_own_roster()) return State::kStarting;
  if (parts_.saver.disk_full(now) || parts_.disks.is_nearly_full()) return State::kDiskFull;
  if (now - renewal().at <= context_.periods.own_lease()) {
    if (parts_.spread.uptake().majority_gets_on(now))
      return parts_.spread.uptake().majority_stores(now) ? State::kServing : State::kNetworkBusy;
    return now - term_->began_at < context_.periods.lease() / 2 ? State::kStarting : State::kNotReplicated;
  }
  // A rise of the counter waits for the write before it and then for its own, and may take half the lease.
  if (2 * parts_.keeper.write_time(now) > context_.periods.own_lease() / 2) return State::kDiskSlow;
  return term_->was_leased ? State::kNoMajority : State::kStarting;
}

// No peer tells a removed member whether its disk is old; only the end of its stream can.
bool Service::may_lack_batches() const {
  if (parts_.keeper.latest().own.recovering) return true;
  const ledger::StreamEnd* closed = context_.end_of(context_.self);
  return is_removed() && (closed == nullptr || closed->tip != parts_.archive->extent(context_.self).end);
}

custody::Triage::Door Service::door(Instant now) const {
  static const std::map<State, std::optional<Reason>> kClosedFor{
      {State::kServing, std::nullopt},
      {State::kStarting, Reason::kRecovering},
      {State::kRecovering, Reason::kRecovering},
      {State::kNoMajority, Reason::kNoMajority},
      {State::kDiskSlow, Reason::kDiskSlow},
      {State::kDiskFull, Reason::kDiskFull},
      {State::kDiskFailed, Reason::kDiskFailed},
      {State::kStopping, Reason::kStopping},
      {State::kLeaving, Reason::kLeft},
      {State::kRemoved, Reason::kLeft},
      {State::kHalted, Reason::kHalted},
      {State::kNotReplicated, Reason::kNotReplicated},
      {State::kNetworkBusy, Reason::kNetworkBusy}};
  const bool may_be_old = rests_ && may_lack_batches();
  return {.recovered = knows_log() && !lacks_own_roster(),
          .closed = may_be_old ? Reason::kRecovering : kClosedFor.at(state(now)),
          .forked = parts_.keeper.has_forked(context_.self),
          .may_be_old = may_be_old};
}

}  // namespace tallyrun::engine
