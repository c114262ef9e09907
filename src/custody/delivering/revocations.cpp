#include "custody/delivering/revocations.h"

#include <bit>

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

bool Revocations::appeal(MemberId origin, std::vector<Landmark> chain, Instant now) {
  Appeal& appeal = appeals_[origin];
  if (std::exchange(appeal.is_lost, false)) return false;
  appeal.chain = std::move(chain);
  if (appeal.ends_at != kNever) return true;
  appeal.ends_at = now + context_.periods.exchange();
  ask(origin, appeal);
  return true;
}

// The last blocks may be a thief's, and a voter may have trimmed the first. So it asks about the last block,
// then about the one halfway to it, and so on down to the first, and round again.
void Revocations::ask(MemberId origin, Appeal& appeal) {
  const std::size_t size = appeal.chain.size();
  const Landmark& block = appeal.chain[(size >> (appeal.questions++ % std::bit_width(size))) - 1];
  for (const MemberId voter : context_.roster->voters()) {
    if (voter != context_.self && voter != origin) outbox_.send(voter, ChainQuery{origin, block});
  }
}

// The origin has vouched by signing.
void Revocations::on_chain_reply(MemberId peer, const ChainReply& reply, Instant now) {
  const MemberId origin = reply.query.origin;
  const Landmark& block = reply.query.landmark;
  const auto found = appeals_.find(origin);
  if (found == appeals_.end() || !reply.agrees) return;
  Appeal& appeal = found->second;
  const auto is_appealed = [&](const Landmark& it) { return std::ranges::binary_search(appeal.chain, it); };
  if (!is_appealed(block)) return;
  Landmark& held = appeal.held[peer];
  if (held < block || !is_appealed(held)) held = block;
  const auto vouches = [&](MemberId voter) {
    return voter == origin || (appeal.held[voter] >= block && is_appealed(appeal.held[voter]));
  };
  if (std::cmp_less(std::ranges::count_if(context_.roster->voters(), vouches),
                    context_.roster->weak_quorum()))
    return;
  std::set<Landmark> cleared{appeal.chain.begin(), std::ranges::upper_bound(appeal.chain, block)};
  cleared.insert(appeal.cleared.lower_bound({context_.archive.extent(origin).end.height + 1}),
                 appeal.cleared.end());
  appeal = {.cleared = std::move(cleared)};
  on_verdict_(origin, now);
}

// It asks at each tick: the first replies come amid the very blocks that were fetched, and may find the link
// full.
void Revocations::tick(Instant now) {
  for (auto& [origin, appeal] : appeals_) {
    if (appeal.ends_at == kNever) continue;
    if (now < appeal.ends_at) {
      ask(origin, appeal);
      continue;
    }
    appeal.ends_at = kNever;
    appeal.is_lost = true;
    appeal.first_lost_at = appeal.first_lost_at.value_or(now);
    on_verdict_(origin, now);
  }
}

ledger::BlockFlaw Revocations::objection(const ledger::HashedBlock& block, Instant now) const {
  const auto appeal = appeals_.find(block.header.origin);
  if (appeal == appeals_.end() || now - appeal->second.first_lost_at.value_or(now) < context_.periods.lease())
    return std::nullopt;
  return fmt::format(
      "block {0} has a batch of the revoked producer '{1}', and too few members had it in time; if it is "
      "genuine, the governors can let it pass with `tallyrun roster ratify {2} {1} HEIGHT`, where HEIGHT is "
      "that of the tip in {2}'s own `tallyrun status --json`",
      block.header.height, bars(block, now)->name, context_.name_of(block.header.origin));
}

}  // namespace tallyrun::custody
