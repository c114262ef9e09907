#include "custody/delivering/revocations.h"

namespace tallyrun::custody {

// An origin's lease is not renewed by members with a newer roster. That takes one lease, and the other two
// are for its last blocks to spread.
void Revocations::follow_roster() {
  constexpr int kLeasesOfGrace = 3;
  binds_from_.try_emplace(context_.roster->version,
                          agreement_.majority_at() + kLeasesOfGrace * context_.periods.lease());
}

const ledger::Producer* Revocations::bars(const ledger::HashedBlock& block, Instant now) const {
  const auto appeal = appeals_.find(block.header.origin);
  if (appeal != appeals_.end() && appeal->second.cleared.contains({block.header.height, block.hash}))
    return nullptr;
  const ledger::Member& origin = *context_.roster->find_present_or_former(block.header.origin);
  for (const ledger::Batch& batch : block.batches) {
    const ledger::Producer* producer = origin.find(batch.producer);
    if (producer == nullptr || !producer->revoked_in || block.header.height <= producer->valid_through)
      continue;
    const auto binding = binds_from_.lower_bound(*producer->revoked_in);
    if (binding != binds_from_.end() && now >= binding->second) return producer;
  }
  return nullptr;
}

// The last blocks may be a thief's, so each loss halves what is asked about.
bool Revocations::appeal(std::span<const ledger::HashedBlock* const> barred, Instant now) {
  const MemberId origin = barred.front()->header.origin;
  Appeal& appeal = appeals_[origin];
  if (std::exchange(appeal.is_lost, false)) return false;
  if (appeal.ends_at != kNever) return true;
  barred = barred.first(std::max<std::size_t>(1, barred.size() >> std::min(appeal.losses, 32)));
  appeal.blocks.clear();
  for (const ledger::HashedBlock* block : barred) appeal.blocks.insert({block->header.height, block->hash});
  appeal.vouchers = {origin};  // by having signed it
  appeal.ends_at = now + context_.periods.exchange();
  ask(origin, appeal);
  return true;
}

// Again at each tick: the first replies come amid the very blocks that were fetched, and may find the link
// full.
void Revocations::ask(MemberId origin, const Appeal& appeal) {
  for (const MemberId voter : context_.roster->voters()) {
    if (voter != context_.self && !appeal.vouchers.contains(voter))
      outbox_.send(voter, ChainQuery{origin, *appeal.blocks.rbegin()});
  }
}

void Revocations::on_chain_reply(MemberId peer, const ChainReply& reply, Instant now) {
  const auto found = appeals_.find(reply.query.origin);
  if (found == appeals_.end() || found->second.blocks.empty() || !reply.agrees ||
      reply.query.landmark != *found->second.blocks.rbegin())
    return;
  Appeal& appeal = found->second;
  appeal.vouchers.insert(peer);
  const auto votes = std::ranges::count_if(appeal.vouchers, std::bind_front(&Context::is_voter, &context_));
  if (std::cmp_less(votes, context_.roster->weak_quorum())) return;
  const std::uint64_t taken = context_.archive.extent(reply.query.origin).end.height;
  appeal.blocks.insert(appeal.cleared.lower_bound({taken + 1}), appeal.cleared.end());
  appeal = {.cleared = std::move(appeal.blocks)};
  on_verdict_(reply.query.origin, now);
}

void Revocations::tick(Instant now) {
  for (auto& [origin, appeal] : appeals_) {
    if (appeal.ends_at == kNever) continue;
    if (now < appeal.ends_at) {
      ask(origin, appeal);
      continue;
    }
    appeal.ends_at = kNever;
    appeal.is_lost = true;
    if (appeal.losses++ == 0) appeal.first_lost_at = now;
    on_verdict_(origin, now);
  }
}

ledger::BlockFlaw Revocations::objection(const ledger::HashedBlock& block, Instant now) const {
  const auto appeal = appeals_.find(block.header.origin);
  if (appeal == appeals_.end() || appeal->second.losses == 0 ||
      now - appeal->second.first_lost_at < context_.periods.lease())
    return std::nullopt;
  return fmt::format(
      "block {0} has a batch of the revoked producer '{1}', and too few members had it in time; if it is "
      "genuine, the governors can let it pass with `tallyrun roster ratify {2} {1} HEIGHT`, where HEIGHT is "
      "that of the tip in {2}'s own `tallyrun status --json`",
      block.header.height, bars(block, now)->name, context_.name_of(block.header.origin));
}

}  // namespace tallyrun::custody
