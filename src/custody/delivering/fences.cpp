#include "custody/delivering/fences.h"

namespace tallyrun::custody {

void Fences::follow_roster(Instant now) {
  peers_.resize(std::max(peers_.size(), context_.id_limit()), {now, now});
  for (const MemberId peer : context_.origins) {
    const PeerMemory memory = keeper_.latest().peer(peer);
    replicator_.set_gate(peer, {memory.promised, memory.limit}, now);
  }
}

void Fences::on_note(MemberId peer, const Note& note, Instant now) {
  const PeerMemory before = keeper_.latest().peer(peer);
  PeerMemory memory = before;
  at(peer).heard_at = now;
  at(peer).roster_version = note.roster_version;
  if (note.claim && !hear_claim(peer, *note.claim, memory, now)) return;
  at(peer).promise_heard_at = now;

  // A counter goes back only by the word of an incarnation that has heard everyone, or waived this node.
  memory.counter = note.claim && note.claim->settled ? note.counter : std::max(memory.counter, note.counter);
  const bool is_late = note.counter < memory.counter;
  if ((!note.claim || note.claim->settled) && !is_late) {
    memory.consumers = note.consumers;
    memory.forgotten = false;
  }
  replicator_.set_gate(peer, {memory.promised, memory.limit}, now);
  if (memory == before) return;
  const Periods& periods = context_.periods;
  keeper_.change(now + (note.claim ? periods.heartbeat : periods.background())).set_peer(peer, memory);
}

bool Fences::hear_claim(MemberId peer, const Claim& claim, PeerMemory& memory, Instant now) {
  // A lower claim is a late note, or a start that must bid higher. But one that has settled without this
  // node, and outlasts the promised incarnation, is the truth: that one never got a majority.
  const bool outlasted = claim.settled && now - at(peer).promise_heard_at > context_.periods.lease();
  if (claim.incarnation < memory.promised && !outlasted) return false;

  if (claim.incarnation != memory.promised) {
    if (memory.promised != 0) replicator_.restart(peer, now);
    memory.promised = claim.incarnation;
    memory.settled = false;
  }
  // A note from before the origin settled may come after one from its previous run, and so pass for new.
  if (claim.settled || !memory.settled) memory.limit = claim.adopted;
  const bool within = replicator_.taken(peer).offset <= claim.adopted ||
                      replicator_.incarnation(peer) == claim.incarnation ||
                      at(peer).confirmed == claim.incarnation;
  memory.settled |= claim.settled && within;
  at(peer).wants_claim = false;
  at(peer).in_doubt = claim.settled && !memory.settled;
  return true;
}

// An origin that dies while starting must not keep its stream from evening out. So once it is silent, the
// gate opens to what another member has synced: that member's own answer covers it. The origin, for its
// part, counts no answer that is half as old as that silence.
void Fences::on_chain_reply(MemberId fork_detector, const ChainReply& reply, Instant now) {
  const MemberId origin = reply.query.origin;
  if (origin == context_.self) return;
  PeerMemory memory = keeper_.latest().peer(origin);
  if (fork_detector == origin && reply.agrees && at(origin).in_doubt) at(origin).confirmed = memory.promised;
  if (reply.synced <= std::max(memory.limit, replicator_.taken(origin).offset)) return;
  // The claim may have been false, and must not fence the stream off until its origin's next start.
  at(origin).wants_claim |= replicator_.stuck(origin);
  if (!is_silent(origin, now)) return;
  if (memory.settled && reply.promised <= memory.promised) {
    // It may have settled without that member. This node then answers it anew, in case it comes back.
    // But under a roster that this node lacks, that member may have left, and rightly have been left out.
    if (!replicator_.stuck(origin) || at(origin).roster_version > context_.roster->version) return;
    memory.settled = false;
    keeper_.change(now).set_peer(origin, memory);
  }
  replicator_.set_gate(origin, {memory.promised, reply.synced}, now);
}

void Fences::describe(MemberId peer, Note& note) const {
  const PeerMemory stored = keeper_.stored().peer(peer);
  note.promised = stored.promised;
  note.counter_synced = stored.counter;
  if (stored.settled && !at(peer).wants_claim) return;
  const ledger::Tip& tip = replicator_.taken(peer);
  note.answer = Answer{.end = tip.offset,
                       .landmark = Landmark::at(tip),
                       .intact = !keeper_.latest().peer(peer).forgotten && !stored.forgotten,
                       .consumers = stored.consumers};
}

bool Fences::is_silent(MemberId peer, Instant now) const {
  return now - at(peer).heard_at > context_.periods.lease();
}

}  // namespace tallyrun::custody
