#include "engine/service.h"

namespace tallyrun::engine {

using custody::Reason;
using custody::State;

void Service::poll(Instant now) {
  if (!parts_.startup.settled()) return;
  if (!term_) {
    term_ = Term{.base = parts_.startup.claim()->adopted, .raise_at = now + context_.periods.background()};
    parts_.saver.begin(parts_.startup.incarnation(), parts_.archive->extent(context_.self).end,
                       parts_.startup.seal());
    lease_.on_raised(parts_.keeper.latest().counter, now);
    parts_.feed.set_recovered(true);
  }
  if (parts_.consumers.take_hurry()) term_->raise_at = awaited_at_ = now;
  if (now >= term_->raise_at) {
    term_->raise_at = now + context_.periods.background();
    lease_.on_raised(++parts_.keeper.change(now).counter, now);
  }
  term_->was_leased |= renewal().at != kLongAgo;
}

void Service::on_note(MemberId peer, const custody::Note& note, Instant now) {
  if (!term_) return;
  parts_.spread.on_note(peer, note, note.promised == parts_.startup.incarnation() && !note.answer);
  if (note.promised == parts_.startup.incarnation()) lease_.on_synced(peer, note.counter_synced);
  const bool holds_more =
      note.promised == parts_.startup.incarnation() && note.answer && note.answer->end > term_->base;
  if (holds_more && is_astray(*note.answer)) {
    inquire_of(peer, *note.answer, now);
    complain(peer, "holds another history of this node's stream, and should have its replicas wiped", now);
  } else if (holds_more || note.promised > parts_.startup.incarnation()) {
    on_late_news(peer, note, now);
  }
}

// More bytes than were trimmed, in fewer blocks. No recovery can adopt them, and no seal is left to compare.
bool Service::is_astray(const custody::Answer& answer) const {
  const ledger::Tip begin = parts_.archive->extent(context_.self).begin;
  return answer.landmark.height < begin.height && answer.end > begin.offset;
}

void Service::inquire_of(MemberId peer, const custody::Answer& answer, Instant now) {
  if (now < term_->inquire_at) return;
  term_->inquire_at = now + context_.periods.hurried();
  parts_.fork_detector.inquire(context_.self, peer, answer.landmark.height);
}

void Service::complain(MemberId peer, std::string_view what, Instant now) {
  if (now < term_->complain_at) return;
  term_->complain_at = now + context_.periods.lease();
  context_.alarm("fork", fmt::format("{} {}", context_.name_of(peer), what));
}

// A member that did not answer in time may hold what this disk has lost.
void Service::on_late_news(MemberId peer, const custody::Note& note, Instant now) {
  if (parts_.saver.saved().offset == term_->base && parts_.saver.idle() && !parts_.startup.ignores(peer)) {
    term_.reset();
    lease_ = {};
    parts_.feed.set_recovered(false);
    parts_.keeper.distrust(now);
    parts_.startup.begin(now);
    parts_.startup.on_note(peer, note, now);
    parts_.triage.set_door(door(now));
    return;
  }
  if (!note.answer) return;
  inquire_of(peer, *note.answer, now);
  if (note.answer->end > parts_.archive->extent(context_.self).end.offset)
    complain(peer, "says that it holds more of this node's stream than this node does", now);
}

State Service::state(Instant now) const {
  const ledger::Member* self = context_.roster->find(context_.self);
  if (self == nullptr) return State::kRemoved;
  if (parts_.keeper.latest().forks.contains(context_.self)) return State::kHalted;
  if (parts_.saver.failed() || parts_.disks.origin_failed()) return State::kDiskFailed;
  if (retiring_) return State::kStopping;
  if (!term_) return parts_.keeper.latest().recovering ? State::kRecovering : State::kStarting;
  if (self->leaving) return State::kLeaving;
  if (lacks_own_roster()) return State::kStarting;
  if (parts_.saver.disk_full(now) || parts_.disks.is_nearly_full()) return State::kDiskFull;
  if (now - renewal().at <= context_.periods.lease()) return State::kServing;
  // A rise of the counter waits for the write before it and then for its own, and may take half the lease.
  if (2 * parts_.keeper.write_time(now) > context_.periods.lease() / 2) return State::kDiskSlow;
  return term_->was_leased ? State::kNoMajority : State::kStarting;
}

custody::Triage::Door Service::door(Instant now) const {
  const auto closed = [&]() -> std::optional<Reason> {
    switch (state(now)) {
      case State::kServing:
        return std::nullopt;
      case State::kStarting:
      case State::kRecovering:
        return Reason::kRecovering;
      case State::kNoMajority:
        return Reason::kNoMajority;
      case State::kDiskSlow:
        return Reason::kDiskSlow;
      case State::kDiskFull:
        return Reason::kDiskFull;
      case State::kDiskFailed:
        return Reason::kDiskFailed;
      case State::kStopping:
        return Reason::kStopping;
      case State::kLeaving:
      case State::kRemoved:
        return Reason::kLeft;
      case State::kHalted:
        break;
    }
    return Reason::kHalted;
  };
  return {.recovered = term_ && !lacks_own_roster(),
          .closed = closed(),
          .forked = parts_.keeper.latest().forks.contains(context_.self)};
}

}  // namespace tallyrun::engine
