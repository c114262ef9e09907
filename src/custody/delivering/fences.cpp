#include "custody/delivering/fences.h"

namespace tallyrun::custody {

void Fences::follow_roster(Instant now) {
  peers_.resize(std::max(peers_.size(), context_.id_limit), {now, now});
  std::vector<PeerMemory>& memories = memory_.change(kNever);
  // A newcomer knows nothing of what the older members did before it came.
  while (memories.size() < peers_.size()) {
    const bool is_older = !context_.is_founder() && member_at(memories.size()) < context_.self;
    memories.push_back({.intact = !memory_.keeper().latest().own.recovering && !is_older});
  }
  for (const MemberId peer : context_.origins) {
    const PeerMemory& memory = memories[index_of(peer)];
    replicator_.set_gate(peer, {memory.promised, memory.limit}, now);
  }
}

void Fences::distrust(Instant now) {
  for (PeerMemory& memory : memory_.change(now)) memory.intact = false;
}

void Fences::on_note(MemberId peer, const Note& note, Instant now) {
  if (note.claim && puts_off(peer, *note.claim, now)) return;
  PeerMemory memory = memory_.latest().at(index_of(peer));
  at(peer).heard_at = now;
  at(peer).outbid = note.claim && !hear_claim(peer, *note.claim, memory, now);
  if (at(peer).outbid) return;
  at(peer).promise_heard_at = now;
  if (note.attestation) {
    keep(peer, *note.attestation, !note.claim || note.claim->settled, memory);
    at(peer).has_gone_back = memory.served && memory.served->counter > note.attestation->counter;
  }
  replicator_.set_gate(peer, {memory.promised, memory.limit}, now);
  if (memory == memory_.latest()[index_of(peer)]) return;
  const Periods& periods = context_.periods;
  memory_.change(now + (note.claim ? periods.heartbeat : periods.background()))[index_of(peer)] = memory;
}

// Each start of a crash loop would renew the fence, and may die before it has adopted anything. So while a
// failed start holds blocks back, the next is not heard until it has had time for that. Until then it is as
// if its notes were lost: it gets no answer, and does not break the silence.
bool Fences::puts_off(MemberId peer, const Claim& claim, Instant now) {
  const PeerMemory& memory = memory_.latest().at(index_of(peer));
  if (memory.settled || !replicator_.is_at_gate(peer)) return false;
  if (claim.settled || claim.adopted > memory.limit || claim.incarnation <= memory.promised) return false;
  if (claim.incarnation > at(peer).put_off) {
    at(peer).put_off = claim.incarnation;
    at(peer).put_off_at = now;
  }
  return now - at(peer).put_off_at < 2 * context_.periods.exchange();
}

// Only their owner relies on them, so a signature is checked here only where one stands in another's way.
void Fences::keep(MemberId peer, const Attestation& attestation, bool in_service, PeerMemory& memory) const {
  if (attestation.incarnation != memory.promised) return;
  const bool has_served = memory.served && memory.served->incarnation == memory.promised;
  if (!in_service) {
    if (!has_served) memory.claimed = attestation;
    return;
  }
  if (has_served && attestation.counter < memory.served->counter &&
      memory.served->is_signed_by(peer, *context_.roster))
    return;
  memory.served = attestation;
  memory.claimed.reset();
  memory.intact = true;
}

bool Fences::hear_claim(MemberId peer, const Claim& claim, PeerMemory& memory, Instant now) {
  const bool vouches = memory.promised == claim.run ||
                       (memory.vouches && std::ranges::count(claim.attempts, memory.promised) > 0);
  // The peer believes only its own signature, so it could not outbid a promise that lacks it.
  const std::optional<Attestation>& proof = memory.proof_of_promise();
  if (claim.incarnation < memory.promised &&
      !(proof && proof->incarnation == memory.promised && proof->is_signed_by(peer, *context_.roster)))
    memory.promised = 0;
  // A lower claim is a late note, or a start that must bid higher. But one that has settled without this
  // node, and outlasts the promised incarnation, is the truth: that one never got a majority.
  const bool outlasted = claim.settled && now - at(peer).promise_heard_at > context_.periods.lease();
  if (claim.incarnation < memory.promised && !outlasted) return false;

  if (claim.incarnation != memory.promised) {
    if (proof) replicator_.restart(peer, now);
    memory.promised = claim.incarnation;
    memory.settled = false;
    memory.vouches = vouches;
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
void Fences::on_chain_reply(MemberId peer, const ChainReply& reply, Instant now) {
  const MemberId origin = reply.query.origin;
  if (origin == context_.self) return;
  const PeerMemory& memory = memory_.latest().at(index_of(origin));
  if (peer == origin && reply.agrees && at(origin).in_doubt) at(origin).confirmed = memory.promised;
  if (reply.synced <= std::max(memory.limit, replicator_.taken(origin).offset)) return;
  // The claim may have been false, and must not fence the stream off until its origin's next start.
  at(origin).wants_claim |= replicator_.stuck(origin);
  if (!is_silent(origin, now)) return;
  if (memory.settled && reply.promised <= memory.promised) {
    // It may have settled without that member. This node then answers it anew, in case it comes back.
    // But under a roster that this node lacks, that member may have left, and rightly have been left out.
    // The origin's word of such a roster counts until the other members have denied it.
    const bool may_know_better = context_.is_peer(origin) && !agreement_.is_beyond_doubt(now) &&
                                 notes_.of(origin).roster_version > context_.roster->version;
    if (!replicator_.stuck(origin) || may_know_better) return;
    memory_.change(now)[index_of(origin)].settled = false;
  }
  replicator_.set_gate(origin, {memory.promised, std::max(reply.synced, replicator_.gate(origin).limit)},
                       now);
}

void Fences::describe(MemberId peer, Note& note) const {
  const PeerMemory& stored = memory_.keeper().stored().peer(peer);
  note.promised = stored.promised;
  if (stored.served && stored.served->incarnation == stored.promised)
    note.counter_synced = stored.served->counter;
  // An answer must come with the last attestation from service, and a note has room for only one.
  if (at(peer).outbid) {
    note.kept = stored.proof_of_promise();
    return;
  }
  if (at(peer).has_gone_back) note.kept = stored.served;
  // An answer draws the peer's claim, and with it the attestation that makes this node a witness again.
  const bool is_intact = stored.intact && memory_.latest()[index_of(peer)].intact;
  if (stored.settled && !at(peer).wants_claim && is_intact) return;
  const ledger::Tip& tip = replicator_.taken(peer);
  note.answer = Answer{tip.offset, Landmark::at(tip), is_intact, stored.vouches};
  note.kept = stored.served;
}

bool Fences::is_silent(MemberId peer, Instant now) const {
  return now - at(peer).heard_at > context_.periods.lease();
}

}  // namespace tallyrun::custody
