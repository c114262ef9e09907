#include "engine/notes.h"

namespace tallyrun::engine {

void Notes::on_note(MemberId peer, const custody::Note& note, Instant now) {
  Correspondent& correspondent = correspondents_[peer];
  if (note.hurry && parts_.keeper.latest().peer(peer) != parts_.keeper.stored().peer(peer))
    parts_.keeper.hurry(now);
  // A start that is still asking has not had our answer. Two that hurry would repeat theirs for ever.
  if (note.claim && !note.claim->settled && !headline_.hurry) correspondent.sent_at_once.clear();
  if (note.hurry) send_if_changed(peer);
  if (std::exchange(correspondent.heard, true)) return;
  // Through a forwarder, a note counts only once its heartbeat can echo one of the peer's. So far ours could
  // not.
  if (headline_.hurry && parts_.startup.awaits(peer)) parts_.multicast.hurry_note(peer);
  reminders_.begin(context_.periods, now);
}

// All members reply to an origin that hurries, so they do not do it for every block.
void Notes::on_offered(MemberId origin) {
  const custody::Note& heard = parts_.last_notes.of(origin);
  if (heard.prompt) return send_if_changed(origin);
  owes_replies_ |= heard.hurry;
}

void Notes::poll(Instant now) {
  polled_at_ = now;
  if (now >= choose_at_) choose_prompt_peers(now);
  update_headline(now);
  remind_silent_peers(now);
  if (now < reply_at_ || !std::exchange(owes_replies_, false)) return;
  reply_at_ = now + context_.periods.hurried();
  on_synced();
}

void Notes::remind_silent_peers(Instant now) {
  if (now < reminders_.next_deadline()) return;
  std::vector<MemberId> silent = context_.peers;
  std::erase_if(silent, [&](MemberId peer) { return !headline_.hurry || !parts_.startup.awaits(peer); });
  if (!reminders_.take_turn(silent.size(), context_.peers.size(), context_.periods, now)) return;
  for (const MemberId peer : silent) parts_.multicast.hurry_note(peer);
}

custody::Note Notes::note_for(MemberId peer) const {
  custody::Note note{
      .roster_version = headline_.roster_version,
      .floor = parts_.floors.height(context_.self),
      .final = headline_.final,
      .hurry = headline_.hurry,
      .prompt = std::find(prompt_peers_.begin(), prompt_peers_.end(), peer) != prompt_peers_.end(),
      .held = ledger::Reach::at(parts_.syncer.synced(peer))};
  // Until it has settled, this node cannot tell whether it has lost consumers.
  note.consumed = service_.has_begun() ? std::min(note.held.next, parts_.consumers.passed(peer)) : 0;
  const custody::Note& heard = parts_.last_notes.of(peer);
  if (!service_.has_begun() || heard.answer || heard.promised != parts_.startup.incarnation() ||
      !parts_.feed.stream(peer).announced)
    note.claim = headline_.claim;
  if (note.claim) name_last_heard(*note.claim, heard.promised);
  if (service_.has_begun() && (heard.claim || note.final)) note.saved = parts_.saver.saved().next_sequence;
  if (note.tells_previous()) note.previous = parts_.startup.seal().incarnation;
  parts_.fences.describe(peer, note);
  if (note.claim || (note.hurry && heard.counter_synced < attestation_.counter))
    note.attestation = attestation_;

  if (service_.has_begun() && parts_.checkpointer.proposal())
    note.proposal = parts_.checkpointer.proposal()->tip.height;
  const ledger::Tip& floor = parts_.floors.known(peer).checkpoint.tip;
  if (floor.height > heard.floor) note.floor_held = floor.height;
  if (parts_.trimmer.is_taking_back(peer)) note.floor_held = std::max(floor.height, heard.floor) + 1;
  if (note.answer && floor.may_follow(parts_.replicator.taken(peer)))
    note.answer = {floor.offset, custody::Landmark::at(floor), note.answer->intact, note.answer->vouches};
  return note;
}

void Notes::name_last_heard(custody::Claim& claim, ledger::Incarnation promised) const {
  if (!std::ranges::binary_search(parts_.continuity.earlier_attempts(), promised)) return;
  claim.attempts.resize(std::min(claim.attempts.size(), custody::Claim::kAttemptsMax - 1));
  claim.attempts.push_back(promised);
}

// A peer vouches, or does not, at the first claim that it hears. After a long crash loop that must name the
// start which the peer knows. But the peer may be waiting for the same reason.
bool Notes::lets_speak_first(MemberId peer) {
  Correspondent& correspondent = correspondents_[peer];
  if (correspondent.heard || parts_.continuity.earlier_attempts().empty()) return false;
  if (parts_.multicast.is_live(peer, polled_at_))
    correspondent.live_since = std::min(correspondent.live_since, polled_at_);
  return correspondent.live_since > polled_at_ - 2 * context_.periods.exchange();
}

// A note without a claim comes from a node in service, so one that has nothing to claim yet says nothing.
Bytes Notes::write(MemberId peer) {
  if (!headline_.claim || lets_speak_first(peer)) return {};
  custody::Note note = note_for(peer);
  // No reason to write before the next heartbeat.
  note.underway = !parts_.syncer.is_waiting(peer) && parts_.replicator.is_underway(peer, polled_at_);
  // In each note it would be half of the control traffic. If this one is lost, the next rise makes up for it.
  if (!std::exchange(correspondents_[peer].is_attested, true)) note.attestation = attestation_;
  return encode(note);
}

void Notes::send_if_changed(MemberId peer) {
  if (!headline_.claim) return;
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
      .own = parts_.keeper.stored().own,
      .claim = parts_.startup.claim(),
      .hurry = !founding && (lease_is_short || now - service_.awaited_at() < periods.background()),
      .final = service_.has_begun() && service_.state(now) == custody::State::kLeaving &&
               parts_.saver.idle() && parts_.releaser.has_handed_over() &&
               parts_.handover.is_done(parts_.saver.saved().next_sequence)};
  if (next == headline_) return;
  // Peers would keep an unsigned one in place of the last that counts, and a removal may turn out void.
  const ledger::SigningKey* key = context_.signing_key();
  if (key != nullptr && (next.own != headline_.own || next.roster_version != headline_.roster_version)) {
    attestation_ = {next.own.incarnation, next.own.counter, parts_.consumers.tags(), next.roster_version};
    attestation_.signature = key->sign(attestation_.digest(context_.network, context_.self));
    for (auto& [peer, correspondent] : correspondents_) correspondent.is_attested = false;
  }
  headline_ = next;
  if (headline_.hurry) std::ranges::for_each(context_.peers, std::bind_front(&Notes::send_if_changed, this));
}

// The nearest two, so that this node soon learns that a block no longer depends on its disk alone.
void Notes::choose_prompt_peers(Instant now) {
  choose_at_ = now + context_.periods.background();
  std::vector<std::pair<Duration, MemberId>> nearest;
  for (const multicast::MemberStatus& member : parts_.multicast.status(now).members) {
    if (member.id == context_.self || !member.live || member.catching_up) continue;
    nearest.emplace_back(member.direct && member.round_trip > 0s ? member.round_trip : 1h, member.id);
  }
  std::sort(nearest.begin(), nearest.end());
  nearest.resize(std::min<std::size_t>(nearest.size(), 2));
  prompt_peers_.clear();
  for (const auto& [round_trip, peer] : nearest) prompt_peers_.push_back(peer);
}

}  // namespace tallyrun::engine
