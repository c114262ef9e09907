// What the parts say to each peer, and hear from it, with the heartbeats.
#include "engine/parts.h"

namespace tallyrun::engine {

void Parts::on_note(MemberId peer, const custody::Note& note, Instant now) {
  fences.on_note(peer, note, now);
  rosters.on_heard_of(note.roster_version, peer, now);
  clearance.on_heard_of(peer, note.checkpoint, peer, now);
  jumps.on_note(peer, note);
  startup.on_note(peer, note, now);
  handover.on_note(peer, note, service && note.promised == startup.incarnation() && !note.answer);
  // A note that does not know of this start may be older than what was delivered before it.
  if (note.saved && note.promised == startup.incarnation()) {
    catch_up.on_announced(peer, *note.saved, now);
    follow_catch_up(peer);
  }
  if (service) on_report(peer, note, now);

  Correspondent& correspondent = correspondents[index_of(peer)];
  // A counter that this node never reached renews no lease, and only a settled claim takes it back.
  const bool needs_claim = note.answer || note.counter_synced > keeper.latest().counter;
  correspondent.settled_on = needs_claim ? 0 : note.promised;
  correspondent.claims = note.claim.has_value();
  correspondent.wants_prompt = note.prompt;
  // A start waits for promises. Only a client waits for blocks to be synced.
  correspondent.wants_sync = note.hurry && !note.claim;
  hurry_sync_for(peer);
  if (note.hurry && keeper.latest().peer(peer) != keeper.stored().peer(peer)) keeper.hurry(now);
  correspondent.hurried = note.hurry;
  // A start that is still asking has not had our answer. Two that hurry would repeat theirs for ever.
  if (note.claim && !note.claim->settled && !headline.hurry) correspondent.sent_at_once = false;
  if (note.hurry) post_note(peer, true);
  if (!std::exchange(correspondent.heard, true)) on_first_note(peer, now);
}

void Parts::hurry_sync_for(MemberId origin) {
  if (!correspondents[index_of(origin)].wants_sync) return;
  const store::Extent extent = archive->extent(origin);
  if (extent.durable != extent.end) disks.hurry();
}

// Through a forwarder, a note counts only once its heartbeat can echo one of the peer's. So far ours could
// not.
void Parts::on_first_note(MemberId peer, Instant now) {
  if (headline.hurry && startup.awaits(peer)) multicast.repeat_note(peer);
  reminders.begin(context.periods, now);
}

void Parts::remind_silent_peers(Instant now) {
  if (now < reminders.next_deadline()) return;
  std::vector<MemberId> silent = context.peers;
  std::erase_if(silent, [&](MemberId peer) { return !headline.hurry || !startup.awaits(peer); });
  if (!reminders.take_turn(silent.size(), context.peers.size(), context.periods, now)) return;
  for (const MemberId peer : silent) multicast.repeat_note(peer);
}

void Parts::on_report(MemberId peer, const custody::Note& note, Instant now) {
  spread.on_note(peer, note, note.promised == startup.incarnation() && !note.answer);
  if (note.promised == startup.incarnation()) lease.on_synced(peer, note.counter_synced);
  const bool holds_more =
      note.promised == startup.incarnation() && note.answer && note.answer->end > service->base;
  if (holds_more && is_astray(*note.answer)) {
    inquire_of(peer, *note.answer, now);
    complain(peer, "holds another history of this node's stream, and should have its replicas wiped", now);
  } else if (holds_more || note.promised > startup.incarnation()) {
    on_late_news(peer, note, now);
  }
}

// More bytes than were trimmed, in fewer blocks. No recovery can adopt them, and no seal is left to compare.
bool Parts::is_astray(const custody::Answer& answer) const {
  const ledger::Tip begin = archive->extent(context.self).begin;
  return answer.landmark.height < begin.height && answer.end > begin.offset;
}

void Parts::inquire_of(MemberId peer, const custody::Answer& answer, Instant now) {
  if (now < service->inquire_at) return;
  service->inquire_at = now + context.periods.hurried();
  fork_detector.inquire(context.self, peer, answer.landmark.height);
}

void Parts::complain(MemberId peer, std::string_view what, Instant now) {
  if (now < service->complain_at) return;
  service->complain_at = now + context.periods.lease();
  context.alarm("fork", fmt::format("{} {}", context.name_of(peer), what));
}

// A member that did not answer in time may hold what this disk has lost.
void Parts::on_late_news(MemberId peer, const custody::Note& note, Instant now) {
  if (saver.saved().offset == service->base && saver.idle() && !startup.ignores(peer)) {
    service.reset();
    lease = {};
    feed.set_recovered(false);
    keeper.distrust(now);
    startup.begin(now);
    startup.on_note(peer, note, now);
    intake.set_door(door(now));
    return;
  }
  if (!note.answer) return;
  inquire_of(peer, *note.answer, now);
  if (note.answer->end > archive->extent(context.self).end.offset)
    complain(peer, "says that it holds more of this node's stream than this node does", now);
}

custody::Note Parts::note_for(MemberId peer) const {
  const store::Extent extent = archive->extent(peer);
  custody::Note note{
      .roster_version = headline.roster_version,
      .counter = headline.counter,
      .consumers = consumers.count(),
      .checkpoint = checkpoints.of(context.self).tip.height,
      .final = headline.final,
      .hurry = headline.hurry,
      .prompt = std::find(prompt_peers.begin(), prompt_peers.end(), peer) != prompt_peers.end(),
      .held = extent.durable.next_sequence,
      .received = std::max(extent.durable.next_sequence, extent.end.next_sequence)};
  // Until it has settled, this node cannot tell whether it has lost consumers.
  note.consumed = service ? std::min(note.held, consumers.passed(peer)) : 0;
  const Correspondent& correspondent = correspondents[index_of(peer)];
  if (!service || correspondent.settled_on != startup.incarnation() || !catch_up.has_heard(peer))
    note.claim = headline.claim;
  if (service && (correspondent.claims || note.final)) note.saved = saver.saved().next_sequence;
  fences.describe(peer, note);
  if (note.answer) note.answer->checkpoint = checkpoints.of(peer).tip.height;
  return note;
}

// A note without a claim comes from a node in service, so one that has nothing to claim yet says nothing.
void Parts::post_note(MemberId peer, bool urgent) {
  if (!headline.claim) return;
  Bytes note = custody::encode(note_for(peer));
  Correspondent& correspondent = correspondents[index_of(peer)];
  if (note == correspondent.note && (correspondent.sent_at_once || !urgent)) return;
  correspondent.note = note;
  correspondent.sent_at_once = urgent;
  multicast.set_note(peer, std::move(note), urgent);
}

void Parts::post_notes() {
  for (const MemberId peer : context.peers) post_note(peer, correspondents[index_of(peer)].hurried);
}

// While members start, all others write again and again, and each write concerns only a few of their notes.
void Parts::on_stored(const custody::Memory& before) {
  const custody::Memory& stored = keeper.stored();
  if (stored.consumers != before.consumers || stored.consumers_lost != before.consumers_lost)
    return post_notes();
  for (const MemberId peer : context.peers) {
    if (stored.peer(peer) != before.peer(peer)) post_note(peer, correspondents[index_of(peer)].hurried);
  }
}

void Parts::post_headline(Instant now) {
  const custody::Periods& periods = context.periods;
  if (spread.is_awaited()) awaited_at = now;
  const bool lease_is_short = !service || now - renewal().at > periods.lease() * 3 / 4;
  // When a large network is founded all start together, and hurrying would only be a storm.
  const bool founding = first_start && periods.heartbeat > 1s && !(service && service->was_leased);
  const Headline next{.roster_version = context.roster->version,
                      .counter = keeper.stored().counter,
                      .claim = startup.claim(),
                      .hurry = !founding && (lease_is_short || now - awaited_at < periods.background()),
                      .final = service && state(now) == custody::State::kLeaving && saver.idle() &&
                               handover.is_done(saver.saved().next_sequence)};
  if (next == headline) return;
  headline = next;
  for (const MemberId peer : context.peers) post_note(peer, headline.hurry);
}

// The nearest two, so that this node soon learns that a block no longer depends on its disk alone.
void Parts::choose_prompt_peers(Instant now) {
  choose_at = now + context.periods.background();
  std::vector<std::pair<Duration, MemberId>> nearest;
  for (const multicast::MemberStatus& member : multicast.status(now).members) {
    if (member.id == context.self || !member.live || member.catching_up) continue;
    nearest.emplace_back(member.direct && member.round_trip > 0s ? member.round_trip : 1h, member.id);
  }
  std::sort(nearest.begin(), nearest.end());
  nearest.resize(std::min<std::size_t>(nearest.size(), 2));
  prompt_peers.clear();
  for (const auto& [round_trip, peer] : nearest) prompt_peers.push_back(peer);
}

}  // namespace tallyrun::engine
