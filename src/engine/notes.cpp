#include "engine/notes.h"

#include "quorum/counting.h"

namespace tallyrun::engine {
namespace {

std::uint64_t time_of(const std::map<MemberId, std::uint64_t>& times, MemberId origin) {
  const auto found = times.find(origin);
  return found == times.end() ? 0 : found->second;
}

}  // namespace

void Notes::on_note(MemberId peer, const custody::Note& note, Instant now) {
  Correspondent& correspondent = correspondents_[peer];
  custody::Pulse& echo = echoes_.change(kNever)[peer];
  if (note.pulse.epoch != echo.epoch || note.pulse > echo) echo = note.pulse;
  keep_times(peer, note);
  correspondent.was_settled |= note.settled;
  // A start that is still asking may not have had our answer. Two that hurry would repeat theirs for ever.
  if (!note.settled && !headline_.hurry) correspondent.sent_at_once.clear();
  if (note.hurry) send_if_changed(peer);
  if (std::exchange(correspondent.heard, true)) return;
  // Through a forwarder, a note counts only once its heartbeat can echo one of the peer's. So far ours could
  // not.
  if (headline_.hurry && awaits(peer)) parts_.multicast.hurry_note(peer);
  reminders_.begin(context_.periods, now);
}

// A checkpoint has no time, so the members keep that of a log which is trimmed whole, in case its origin
// loses its disk. It comes with the announcement, and so before the watermark.
void Notes::keep_times(MemberId peer, const custody::Note& note) {
  if (note.time_ms > time_of(times_.latest(), peer)) times_.change(kNever)[peer] = note.time_ms;
  // This member may have lost that time too, or joined later. But what is trimmed was saved before now.
  const ledger::Sequence trimmed = parts_.floors.known(peer).tip.next_sequence;
  if (!note.settled && time_of(times_.latest(), peer) == 0 && trimmed > ledger::kFirstSequence &&
      trimmed >= parts_.syncer.synced(peer).next_sequence)
    times_.change(kNever)[peer] = context_.settings.wall_clock().time_since_epoch() / 1ms;
  if (note.echoed_time_ms <= parts_.saver.latest_time_ms() || service_.has_begun()) return;
  std::vector<std::uint64_t> echoed;
  for (const MemberId voter : context_.other_voters)
    echoed.push_back(parts_.last_notes.of(voter).echoed_time_ms);
  const std::size_t liars = quorum::hostile_max(context_.roster->voters().size());
  parts_.saver.recall_time(quorum::reached_by(liars + 1, std::move(echoed)));
}

bool Notes::awaits(MemberId peer) const {
  return !headline_.settled && parts_.last_notes.of(peer).echo.epoch != headline_.pulse.epoch;
}

// All members reply to an origin that hurries, so they do not do it for every block.
void Notes::on_offered(MemberId origin) { owes_replies_ |= parts_.last_notes.of(origin).hurry; }

void Notes::poll(Instant now) {
  polled_at_ = now;
  update_headline(now);
  remind_silent_peers(now);
  if (now < reply_at_ || !std::exchange(owes_replies_, false)) return;
  reply_at_ = now + context_.periods.hurried();
  on_synced();
}

void Notes::remind_silent_peers(Instant now) {
  if (now < reminders_.next_deadline()) return;
  std::vector<MemberId> silent = context_.peers;
  std::erase_if(silent, [&](MemberId peer) { return !headline_.hurry || !awaits(peer); });
  if (!reminders_.take_turn(silent.size(), context_.peers.size(), context_.periods, now)) return;
  for (const MemberId peer : silent) parts_.multicast.hurry_note(peer);
}

custody::Note Notes::note_for(MemberId peer) const {
  custody::Note note{.roster_version = headline_.roster_version,
                     .pulse = headline_.pulse,
                     .floor = parts_.floors.height(context_.self),
                     .final = headline_.final,
                     .settled = headline_.settled,
                     .hurry = hurries(peer),
                     .echo = echoes_.latest().contains(peer) ? echoes_.latest().at(peer) : custody::Pulse{},
                     .held = ledger::Reach::at(parts_.syncer.synced(peer))};
  // Until it has settled, this node cannot tell whether it has lost consumers.
  note.consumed = service_.has_begun() ? std::min(note.held.next, parts_.consumers.passed(peer)) : 0;
  const custody::Note& heard = parts_.last_notes.of(peer);
  // A later start has replaced that one.
  if (note.echo.epoch < parts_.commits.voting().promises().of(peer).epoch) note.echo.counter = 0;
  const auto is_elder = [&] {
    return context_.self < peer || context_.roster->chain().front()->find(context_.self) != nullptr;
  };
  note.is_witness = !heard.settled &&
                    (correspondents_.of(peer).was_settled || (is_elder() && parts_.ages.has_first_disk()));
  const custody::Feed::Stream stream = parts_.feed.stream(peer);
  note.wants_saved = !stream.announced || stream.has_open_question();
  // After a lost disk it may go on with less than it once announced.
  const bool is_news = heard.wants_saved || heard.echo <= service_.first_pulse();
  if (service_.has_begun() && (is_news || note.final)) note.saved = parts_.saver.saved().next_sequence;
  const ledger::Sequence saved = parts_.saver.saved().next_sequence;
  const ledger::Sequence trimmed = parts_.floors.known(context_.self).tip.next_sequence;
  if (service_.has_begun() && std::max(parts_.announcements.announced(context_.self), trimmed) >= saved &&
      (trimmed < saved || note.saved))
    note.time_ms = parts_.saver.latest_time_ms();
  if (!heard.settled) note.echoed_time_ms = time_of(times_.latest(), peer);
  if (parts_.floors.is_ordered(peer) && parts_.floors.height(peer) > heard.floor)
    note.floor_held = parts_.floors.height(peer);
  parts_.lists.fill_in(note, peer);
  return note;
}

Bytes Notes::write(MemberId peer) {
  custody::Note note = note_for(peer);
  // No reason to write before the next heartbeat.
  note.underway = !parts_.syncer.is_waiting(peer) && parts_.replicator.is_underway(peer, polled_at_);
  note.has_orphans = parts_.orphan_holder.may_hold_any_of(peer);
  note.allowance = parts_.allowances.given_to(peer);
  note.awaits_floor = parts_.floor_taker.awaits_proof();
  note.passed = parts_.absences.passed_in(peer);
  note.restarts = service_.failover().restarts();
  note.has_taken_over = service_.failover().has_taken_over();
  note.stops_clear = service_.failover().stops_clear();
  parts_.standbys.fill_in(note, peer);
  return encode(note);
}

void Notes::send_if_changed(MemberId peer) {
  const Bytes note = encode(note_for(peer));
  if (std::exchange(correspondents_[peer].sent_at_once, note) != note) parts_.multicast.hurry_note(peer);
}

void Notes::on_synced() {
  for (const MemberId peer : context_.peers) {
    if (parts_.last_notes.of(peer).hurry) send_if_changed(peer);
  }
}

void Notes::update_headline(Instant now) {
  const custody::Periods& periods = context_.periods;
  // Where the own lease is the shorter, a hurried renewal has just as long.
  const Duration hurry_after = periods.own_lease() - periods.lease() / 4;
  const bool lease_is_short = !service_.has_begun() || now - service_.renewal().at > hurry_after;
  // When a large network is founded all start together, and hurrying would only be a storm.
  const bool founding = parts_.is_first_start && periods.heartbeat > 1s && !service_.was_leased();
  parts_.multicast.set_overdue(lease_is_short && !founding);
  const Headline next{
      .roster_version = context_.roster->version,
      .pulse = {parts_.startup.epoch(), parts_.keeper.stored().own.counter},
      .settled = service_.has_begun(),
      .hurry = !founding && (lease_is_short || now - service_.awaited_at() < periods.background()),
      .hurries_all = !service_.was_leased() || now - service_.awaited_at() < periods.background(),
      .final = service_.has_begun() && service_.state(now) == custody::State::kLeaving &&
               parts_.saver.idle() && parts_.handover.is_done(parts_.saver.saved().next_sequence, now)};
  if (next == headline_) return;
  headline_ = next;
  for (const MemberId peer : context_.peers) {
    if (hurries(peer)) send_if_changed(peer);
  }
}

}  // namespace tallyrun::engine
