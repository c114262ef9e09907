#include "custody/trimming/voter.h"

namespace tallyrun::custody {

// After a start, the same height may be of another history, and the member may have forgotten what it has
// released.
void Voter::on_note(MemberId origin, const Note& note, Instant now) {
  if (note.claim && !note.claim->settled) on_away(origin, now);
  if (note.claim &&
      std::exchange(members_[origin].incarnation, note.claim->incarnation) != note.claim->incarnation)
    forget_confirmations_of(origin);
  members_[origin].floor = note.floor;
  const std::uint64_t height = note.claim ? 0 : note.proposal;
  const auto held = proposals_.find(origin);
  if (held != proposals_.end() && held->second.checkpoint.tip.height == height) return;
  proposals_.erase(origin);
  if (height > 0) downloads_.fetch({Subject::Kind::kProposal, origin}, origin, floors_.size_max(origin), now);
}

// No floor can be signed without it. And should it have lost its disk, it inherits what this node releases
// until it has asked, and would tell consumers that were never late that they are.
void Voter::on_away(MemberId member, Instant now) {
  forget_confirmations_of(member);
  members_[member].away_until = now + context_.periods.lease() / 2;
}

void Voter::release(MemberId origin, ledger::Sequence next, Instant now) {
  if (away_.empty() && next <= releasable(origin)) releases_.release(origin, next, now);
}

void Voter::forget_confirmations_of(MemberId member) {
  for (auto& [origin, proposal] : proposals_) proposal.confirmed_by.erase(member);
}

void Voter::on_fetched(MemberId origin, ByteView document) {
  const absl::StatusOr<ledger::Checkpoint> checkpoint = ledger::parse_checkpoint(document);
  if (checkpoint.ok() && checkpoint->origin == origin && checkpoint->is_sound(context_.network))
    return set_proposal(origin, &*checkpoint);
  ++outbox_.counters.malformed_messages;
}

void Voter::set_proposal(MemberId origin, const ledger::Checkpoint* checkpoint) {
  if (checkpoint == nullptr) {
    proposals_.erase(origin);
  } else if (Proposal& proposal = proposals_[origin]; proposal.checkpoint != *checkpoint) {
    proposal = {*checkpoint, checkpoint->digest(context_.network)};
  }
}

// Again if the stream has been cut since.
void Voter::compare_with_chain(Proposal& proposal) {
  const ledger::Checkpoint& checkpoint = proposal.checkpoint;
  if (context_.archive.extent(checkpoint.origin).end.height < checkpoint.tip.height) {
    proposal.place = Place::kUnknown;
    return;
  }
  // One at a time, however fast the origin changes its proposal.
  if (proposal.place != Place::kUnknown || !comparing_.insert(checkpoint.origin).second) return;
  proposal.place = Place::kComparing;
  context_.run(
      context_.reads_of(checkpoint.origin),
      [&archive = context_.archive, origin = checkpoint.origin, offset = checkpoint.tip.offset] {
        return archive.tip_at(origin, offset);
      },
      [this, checkpoint](const absl::StatusOr<ledger::Tip>& held, Instant) {
        comparing_.erase(checkpoint.origin);
        const auto found = proposals_.find(checkpoint.origin);
        if (found == proposals_.end() || found->second.checkpoint != checkpoint) return;
        Place& place = found->second.place;
        place = held.ok() && *held == checkpoint.tip ? Place::kOnChain : Place::kOffChain;
        // Until the damage is mended, or the disk reads again.
        if (absl::IsDataLoss(held.status()) || absl::IsUnavailable(held.status())) place = Place::kUnknown;
        if (place == Place::kOffChain) on_mismatch_(checkpoint.seal);
      });
}

bool Voter::is_floor_already(const Proposal& proposal) const {
  const MemberId origin = proposal.checkpoint.origin;
  return floors_.known(origin).checkpoint == proposal.checkpoint && !floors_.is_ordered(origin);
}

// At the floor of a rival roster, or of a void one. What was taken back is mended from its end.
bool Voter::has_skipped_alone(MemberId origin) const {
  const std::uint64_t floor = floors_.height(origin);
  if (context_.is_peer(origin) && floors_.is_ordered(origin) && members_.of(origin).floor < floor)
    return true;
  const ledger::Tip begin = context_.archive.extent(origin).begin;
  const auto is_at_begin = [&](const store::Damage& it) {
    return it.origin == origin && it.range.begin == begin.offset;
  };
  return begin.height >= floor &&
         (begin.height > floor || std::ranges::any_of(context_.archive.proven_damage(), is_at_begin)) &&
         context_.was_a_roster_set_aside();
}

// A stream that has forked is evidence, and stays as it is.
ledger::Sequence Voter::releasable(MemberId origin) const {
  if (keeper_.has_forked(origin) || has_skipped_alone(origin)) return 0;
  return std::min(context_.archive.extent(origin).durable.next_sequence, consumers_.passed(origin));
}

ledger::Sequence Voter::spared(MemberId origin) const {
  const ledger::Sequence floor = floors_.known(origin).checkpoint.tip.next_sequence;
  return std::min(releasable(origin), std::max(releases_.released(origin), floor));
}

bool Voter::confirms(const Proposal& proposal) const {
  const ledger::Checkpoint& checkpoint = proposal.checkpoint;
  if (is_floor_already(proposal)) return !keeper_.has_forked(checkpoint.origin);
  return proposal.place == Place::kOnChain && spared(checkpoint.origin) >= checkpoint.tip.next_sequence;
}

bool Voter::is_due(const Proposal& proposal) const {
  return proposal.checkpoint.tip.height <= ages_.height_past_retention(proposal.checkpoint.origin);
}

void Voter::tick(Instant now) {
  std::erase_if(proposals_, [&](const auto& entry) {
    return entry.first != context_.self &&
           !(context_.is_peer(entry.first) && context_.carrier.is_live(entry.first, now));
  });
  // A member that is out of reach may be starting on an empty disk, and may waive this one.
  away_.clear();
  for (const MemberId peer : context_.peers) {
    if (!context_.carrier.is_live(peer, now)) on_away(peer, now);
    if (now < members_.of(peer).away_until) away_.push_back(peer);
  }
  std::vector<const Proposal*> due;
  for (auto& [origin, proposal] : proposals_) {
    compare_with_chain(proposal);
    if (proposal.place == Place::kOnChain) release(origin, proposal.checkpoint.tip.next_sequence, now);
    if (!confirms(proposal)) continue;
    if (origin != context_.self && !context_.is_voter(context_.self)) continue;
    if (is_due(proposal)) {
      proposal.due_since = proposal.due_since.value_or(now);
      due.push_back(&proposal);
    }
    const auto has_confirmed = [&confirmed = proposal.confirmed_by](MemberId peer) {
      return confirmed.contains(peer);
    };
    const bool is_agreed = is_due(proposal) && std::ranges::all_of(context_.peers, has_confirmed);
    if (is_floor_already(proposal) || is_agreed) endorse(proposal, now);
  }
  ask_for_confirmations(due, now);

  pinned_by_.clear();
  find_who_pins(context_.self, now);
  if (!context_.is_voter(context_.self)) return;
  for (const MemberId origin : context_.peers) find_who_pins(origin, now);
}

void Voter::endorse(Proposal& proposal, Instant now) {
  const ledger::SigningKey* key = context_.signing_key();
  if (key == nullptr || now < proposal.endorse_at) return;
  proposal.endorse_at = now + context_.periods.exchange();
  ++outbox_.counters.checkpoints_signed;
  on_endorsed_(proposal.checkpoint.origin, {key->sign(proposal.digest)}, now);
}

// A few peers at each tick, about all streams together.
void Voter::ask_for_confirmations(std::span<const Proposal* const> due, Instant now) {
  constexpr std::size_t kPeersMin = 8, kTicksForAll = 8;
  const std::vector<MemberId>& peers = context_.peers;
  const std::size_t count = std::min(peers.size(), std::max(kPeersMin, peers.size() / kTicksForAll + 1));
  for (std::size_t asked = 0; asked < count && !due.empty(); ++asked) {
    const MemberId peer = peers[(index_of(context_.self) + turn_++) % peers.size()];
    std::vector<const Proposal*> lacking;
    std::ranges::copy_if(due, std::back_inserter(lacking),
                         [&](const Proposal* it) { return !it->confirmed_by.contains(peer); });
    if (lacking.empty()) continue;
    send(peer, lacking, true);
    const Proposal& drawn = *lacking[random_.below(lacking.size())];
    if (now - *drawn.due_since > context_.periods.lease() / 2)
      outbox_.send(peer, ChainQuery{drawn.checkpoint.origin, Landmark::at(drawn.checkpoint.tip)});
  }
}

void Voter::on_confirmations(MemberId peer, const Confirmations& confirmations) {
  std::vector<const Proposal*> confirmed;
  for (const auto& [origin, tag] : confirmations.proposals) {
    const auto found = proposals_.find(origin);
    if (found == proposals_.end() || tag != confirmations.tag_of(found->second.digest)) continue;
    found->second.confirmed_by.insert(peer);
    if (confirms(found->second)) confirmed.push_back(&found->second);
  }
  if (confirmations.wants_reply) send(peer, confirmed, false);
}

// For the next time that it is asked. Anybody may ask about any block, so it goes by its own retention.
void Voter::on_chain_query(const ChainQuery& query) {
  const MemberId origin = query.origin;
  const std::uint64_t height = query.landmark.height;
  if (height <= floors_.height(origin) || height > ages_.height_past_retention(origin) ||
      spared(origin) >= releasable(origin) || !looking_up_.insert(origin).second)
    return;
  context_.run(
      context_.reads_of(origin),
      [&archive = context_.archive, origin, height] {
        const absl::StatusOr<store::StoredBlock> block = archive.read_block(origin, height);
        return block.ok() ? block->header.next_sequence() : 0;
      },
      [this, origin](ledger::Sequence next, Instant now) {
        looking_up_.erase(origin);
        release(origin, next, now);
      });
}

void Voter::on_chain_reply(MemberId peer, const ChainReply& reply) {
  const auto found = proposals_.find(reply.query.origin);
  if (found == proposals_.end() || !reply.agrees) return;
  const ledger::Tip& tip = found->second.checkpoint.tip;
  if (reply.query.landmark == Landmark::at(tip) && reply.spared >= tip.next_sequence)
    found->second.confirmed_by.insert(peer);
}

void Voter::send(MemberId peer, std::span<const Proposal* const> proposals, bool wants_reply) {
  Confirmations message{.salt = random_.next(), .wants_reply = wants_reply};
  for (const Proposal* proposal : proposals) {
    message.proposals[proposal->checkpoint.origin] = message.tag_of(proposal->digest);
    if (message.proposals.size() < Confirmations::kStreamsMax && proposal != proposals.back()) continue;
    outbox_.send(peer, message);
    message.proposals.clear();
  }
}

// Those who are away; or else those who have not confirmed the proposal; or else its origin, which has made
// none that will do.
void Voter::find_who_pins(MemberId origin, Instant now) {
  const std::uint64_t floor = floors_.height(origin);
  if (ages_.height_past_retention(origin) <= floor || keeper_.has_forked(origin)) {
    overdue_.erase(origin);
    return;
  }
  Overdue& overdue = overdue_.try_emplace(origin, Overdue{floor, now}).first->second;
  if (overdue.floor != floor) overdue = {floor, now};
  const Periods& periods = context_.periods;
  if (now - overdue.since <
      periods.checkpoint(context_.roster->retention, context_.roster->members.size()) + periods.lease())
    return;

  const auto found = proposals_.find(origin);
  std::vector<MemberId> members = away_;
  if (members.empty() && found != proposals_.end() && found->second.place == Place::kOnChain &&
      is_due(found->second)) {
    members = confirms(found->second) ? context_.peers : std::vector{context_.self};
    std::erase_if(members, [&](MemberId member) { return found->second.confirmed_by.contains(member); });
  }
  if (members.empty() && origin != context_.self) members = {origin};
  pinned_by_[origin] = std::move(members);
}

}  // namespace tallyrun::custody
