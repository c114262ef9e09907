#include "engine/service.h"

namespace tallyrun::engine {

using custody::Reason;
using custody::State;

void Service::follow_roster() {
  for (const ledger::Member* member : context_.roster->everybody()) {
    if (context_.is_voter(member->id)) continue;
    lease_.forget(member->id);
    if (term_) term_->ahead.erase(member->id);
  }
}

void Service::poll(Instant now) {
  failover_.poll(was_leased(), now);
  if (may_be_replaced(now)) failover_.on_out_of_touch(now);
  if (term_ && !parts_.startup.settled()) {  // it has begun again
    term_.reset();
    lease_ = {};
    parts_.spread.dismiss();

    parts_.feed.set_recovered(false);
  }
  // Where the stream has forked, or the member is removed, a start may never settle. What it has saved must
  // not wait for that.
  rests_ = !parts_.startup.settled() && (is_halted() || is_removed()) && (rests_ || parts_.startup.rest());
  parts_.feed.trust_ends(knows_roster(now));
  if (retiring_ && parts_.saver.idle()) parts_.startup.stop();
  if (!parts_.startup.settled() || parts_.startup.is_stopped()) return;
  if (!term_) {
    term_ = Term{now, now + context_.periods.background(), parts_.startup.raise_counter(now)};
    lease_.on_raised(term_->first_counter, now);
    parts_.feed.on_announced(context_.self, ledger::kFirstSequence);
    parts_.feed.set_recovered(true);
    parts_.fresh_numbers.begin(parts_.saver.incarnation(), parts_.standings.was_proven());
  }
  if (parts_.spread.is_awaited()) awaited_at_ = now;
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

void Service::on_note(MemberId peer, const custody::Note& note, Instant now) {
  failover_.on_note(peer, note, now);
  if (rests_) parts_.spread.on_note(peer, note, /*settled=*/true, now);
  if (!has_begun()) return;
  const bool is_fresh = note.echo.epoch == parts_.startup.epoch();
  // So that it saves under an outdated roster for no more than a lease, and misses no floor in a newer one.
  if (note.roster_version > context_.roster->version) return;
  parts_.spread.on_note(peer, note, is_fresh, now);
  if (is_fresh && context_.is_voter(peer)) on_echo(peer, note.echo.counter, now);
}

// A machine that is put back with its memory goes on in an epoch that has gone further. Its counter would
// catch up in time, and the voters renew its lease.
void Service::on_echo(MemberId voter, std::uint64_t counter, Instant now) {
  if (counter <= parts_.keeper.latest().own.counter) return lease_.on_echo(voter, counter);
  term_->ahead.insert(voter);
  if (term_->ahead.size() >= std::min(context_.roster->weak_quorum(), context_.other_voters.size()))
    parts_.startup.doubt("the voters have heard more of this run than it knows: the machine was put back",
                         now);
}

State Service::state(Instant now) const {
  const ledger::Member* self = context_.roster->find(context_.self);
  if (self == nullptr) return State::kRemoved;
  if (is_halted()) return State::kHalted;
  if (failover_.has_given_way()) return *failover_.state();
  if (parts_.saver.failed() || parts_.disks.origin_failed()) return State::kDiskFailed;
  if (retiring_) return State::kStopping;
  if (const std::optional<State> aside = failover_.state()) return *aside;
  if (!term_) return parts_.keeper.latest().own.recovering ? State::kRecovering : State::kStarting;
  return self->leaving ? State::kLeaving : state_in_term(now);
}

State Service::state_in_term(Instant now) const {
  if (lacks_own_roster()) return State::kStarting;
  if (parts_.saver.disk_full(now) || parts_.disks.is_nearly_full()) return State::kDiskFull;
  const State state = state_given_room(now);
  if (state != State::kServing || parts_.allowances.beyond(admitted_end()) > 0) return state;
  return parts_.disks.is_at_margin() ? State::kDiskFull : State::kNetworkBusy;
}

State Service::state_given_room(Instant now) const {
  if (now - renewal().at <= context_.periods.own_lease()) {
    const custody::Uptake& uptake = parts_.spread.uptake();
    if (parts_.startup.is_open() && uptake.quorum_gets_on(now))
      return uptake.quorum_stores(now) ? State::kServing : State::kNetworkBusy;
    return uptake.quorum_gets_on(now) || now - term_->began_at < context_.periods.lease() / 2
               ? State::kStarting
               : State::kNotReplicated;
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
      {State::kStandby, Reason::kStandby},
      {State::kReplaced, Reason::kStandby},
      {State::kRemoved, Reason::kLeft},
      {State::kHalted, Reason::kHalted},
      {State::kNotReplicated, Reason::kNotReplicated},
      {State::kNetworkBusy, Reason::kNetworkBusy}};
  const State present = state(now);
  const bool is_leaving = present == State::kLeaving;
  // Until the epoch block is committed, a tail that this start has not seen may yet be.
  const bool may_judge = rests_ || (has_begun() && (parts_.startup.is_open() || present != State::kStarting));
  // A halted origin will never learn what its lost log held.
  const Reason unknown = is_removed() ? Reason::kRecovering : Reason::kTooOld;
  return {.recovered = may_judge && !lacks_own_roster(),
          .closed = may_be_old() ? unknown : kClosedFor.at(is_leaving ? state_in_term(now) : present),
          .forked = is_halted(),
          .may_be_old = may_be_old(),
          .may_be_replaced = may_be_replaced(now) && !is_removed(),
          .is_leaving = is_leaving,
          .allowed_bytes = parts_.allowances.beyond(admitted_end())};
}

bool Service::may_save_entries(Instant now) const {
  const std::optional<Reason> closed = parts_.triage.door().closed;
  const bool lacks_room = closed == Reason::kDiskFull || closed == Reason::kNetworkBusy;
  return !closed || (lacks_room && state_given_room(now) == State::kServing);
}

}  // namespace tallyrun::engine
