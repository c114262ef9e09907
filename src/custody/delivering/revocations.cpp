#include "custody/delivering/revocations.h"

namespace tallyrun::custody {

// An origin's lease is not renewed by members with a newer roster. That takes one lease, and the other two
// are for its last blocks to spread.
void Revocations::follow_roster() {
  constexpr int kLeasesOfGrace = 3;
  binds_from_.try_emplace(context_.roster->version,
                          agreement_.majority_at() + kLeasesOfGrace * context_.periods.lease());
}

const ledger::Producer* Revocations::revoked_in(const ledger::Block& block, Instant now) const {
  const ledger::Member& origin = *context_.roster->find_present_or_former(block.header.origin);
  if (origin.end) return nullptr;  // the governors have named the last block
  for (const ledger::Batch& batch : block.batches) {
    const ledger::Producer* producer = origin.find(batch.producer);
    if (producer == nullptr || !producer->revoked_in || block.header.height <= producer->valid_through)
      continue;
    const auto binding = binds_from_.lower_bound(*producer->revoked_in);
    if (binding != binds_from_.end() && now >= binding->second) return producer;
  }
  return nullptr;
}

bool Revocations::admits(const ledger::Block& block, const ledger::Tip& before, Instant now) {
  const MemberId origin = block.header.origin;
  const ledger::Producer* producer = revoked_in(block, now);
  if (producer == nullptr || before.offset < vouched_until(origin)) return true;
  const auto [appeal, is_new] = appeals_.try_emplace(origin);
  if (is_new || appeal->second.before != before) appeal->second = {before, producer->name, now};
  return false;
}

// The origin vouches for the block by having signed it.
Offset Revocations::vouched_until(MemberId origin) const {
  const auto appeal = appeals_.find(origin);
  if (appeal == appeals_.end()) return 0;
  std::vector<Offset> words;
  if (context_.is_voter(origin)) words.push_back(UINT64_MAX);
  for (const auto& [voter, synced] : appeal->second.synced) {
    if (context_.is_voter(voter)) words.push_back(synced);
  }
  std::ranges::sort(words, std::greater{});
  const std::size_t needed = context_.roster->weak_quorum();
  return words.size() < needed ? 0 : words[needed - 1];
}

bool Revocations::is_open(MemberId origin, const Appeal& appeal) const {
  return appeal.before == context_.archive.extent(origin).end &&
         vouched_until(origin) <= appeal.before.offset;
}

ledger::BlockFlaw Revocations::objection(MemberId origin, Instant now) const {
  const Appeal& appeal = appeals_.at(origin);
  if (now - appeal.since < context_.periods.lease()) return std::nullopt;
  return fmt::format(
      "block {0} has a batch of the revoked producer '{1}', and too few members had it in time; if it is "
      "genuine, the "
      "governors can let it pass with `tallyrun roster ratify {2} {1} {0}`, or with a later block's height",
      appeal.before.height + 1, appeal.producer, context_.name_of(origin));
}

void Revocations::on_chain_reply(MemberId peer, const ChainReply& reply, Instant now) {
  const MemberId origin = reply.query.origin;
  const auto found = appeals_.find(origin);
  if (found == appeals_.end() || peer == origin || !reply.agrees) return;
  Appeal& appeal = found->second;
  if (reply.query.landmark != Landmark::at(appeal.before)) return;
  const bool was_open = is_open(origin, appeal);
  appeal.synced[peer] = reply.synced;
  if (was_open && !is_open(origin, appeal)) on_vouched_(origin, now);
}

void Revocations::tick(Instant now) {
  if (appeals_.empty() || now < ask_at_) return;
  ask_at_ = now + context_.periods.exchange();
  for (const auto& [origin, appeal] : appeals_) {
    if (!is_open(origin, appeal)) continue;
    for (const MemberId voter : context_.roster->voters()) {
      if (voter != origin && voter != context_.self)
        outbox_.send(voter, ChainQuery{origin, Landmark::at(appeal.before)});
    }
  }
}

}  // namespace tallyrun::custody
