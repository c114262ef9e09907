#include "custody/delivering/revocations.h"

#include <bit>

namespace tallyrun::custody {

// To which the block must be shown to lead.
const ledger::Boundary* Revocations::boundary_for(const SignedBlock& block) const {
  const bool is_built_on = built_on_.of(block.header.origin).contains({block.header.height, block.hash});
  return context_.withdrawals.of(block.header.origin)
      .boundary_for(block, is_built_on ? std::nullopt : block.retired_key);
}

Revocations::Verdict Revocations::judge(const SignedBlock& block) const {
  const MemberId origin = block.header.origin;
  const ledger::Withdrawals& withdrawn = context_.withdrawals.of(origin);
  // Governors used to name a key's last block. That holds until the voters have set a boundary.
  if (block.retired_key && !withdrawn.keys.contains(*block.retired_key) &&
      std::ranges::count(keys_at(*context_.roster, origin, block.header.height), *block.retired_key) == 0)
    return Verdict::kBeyond;
  const ledger::Boundary* boundary = withdrawn.boundary_for(block, block.retired_key);
  if (boundary == nullptr) return Verdict::kPasses;
  if (!boundary->admits(block.header)) return Verdict::kBeyond;
  boundary = boundary_for(block);
  const auto inquiry = inquiries_.find(origin);
  if (boundary == nullptr ||
      (inquiry != inquiries_.end() && inquiry->second.proven.contains({block.header.height, block.hash})))
    return Verdict::kPasses;
  const ledger::Digest* hash = lineages_.ancestor(boundary->tip, block.header.height);
  if (hash == nullptr) return Verdict::kUnproven;
  return *hash == block.hash ? Verdict::kPasses : Verdict::kForged;
}

void Revocations::on_taken(const ledger::Tip& before, const SignedBlock& block) {
  const MemberId origin = block.header.origin;
  const ledger::Withdrawals& withdrawn = context_.withdrawals.of(origin);
  if (!withdrawn.frozen_by) return;
  for (const ledger::Batch& batch : block.batches) {
    const ledger::Producer* producer = context_.roster->find_present_or_former(origin)->find(batch.producer);
    if (producer != nullptr && producer->revoked_in && !withdrawn.producers.contains(producer->id) &&
        block.header.height > producer->ratified.height)
      before_unbounded_[origin].try_emplace(*producer->revoked_in, before);
  }
}

void Revocations::study(const ledger::Tip& taken, Chain chain) {
  if (chain.empty()) return;
  const MemberId origin = chain.front()->header.origin;
  built_on_[origin].clear();
  const auto is_signed = [](const SignedBlock* block) { return !block->retired_key; };
  for (auto block = std::find_if(chain.rbegin(), chain.rend(), is_signed); block != chain.rend(); ++block)
    built_on_[origin].insert({(*block)->header.height, (*block)->hash});

  std::vector<ledger::Tip> tips;
  for (const SignedBlock* block : chain) tips.push_back(block->tip_after(tips.empty() ? taken : tips.back()));
  std::set<ledger::Digest> tried;
  for (const SignedBlock* block : chain) {
    const ledger::Boundary* boundary = boundary_for(*block);
    if (boundary != nullptr && tried.insert(boundary->tip.hash).second &&
        lineages_.learn(origin, boundary->tip, tips))
      inquiries_[origin] = {.proven = std::move(inquiries_[origin].proven)};
  }
}

bool Revocations::inquire(const ledger::Tip& taken, Chain chain, Instant now) {
  const MemberId origin = chain.front()->header.origin;
  Inquiry& inquiry = inquiries_[origin];
  const auto first =
      std::ranges::find_if(chain, [&](const SignedBlock* it) { return judge(*it) == Verdict::kUnproven; });
  inquiry.chain.clear();
  for (const SignedBlock* block : Chain{first, chain.end()})
    inquiry.chain.push_back({block->header.height, block->hash});
  if (std::exchange(inquiry.has_failed, false)) {
    lineages_.trace(origin, taken, boundary_for(**first)->tip, now);
    return false;
  }
  if (inquiry.ends_at != kNever) return true;
  inquiry.ends_at = now + context_.periods.exchange();
  ask(origin, inquiry);
  return true;
}

// The last blocks may be a thief's, and a voter may have trimmed the first. So it asks about the last block,
// then about the one halfway to it, and so on down to the first, and round again.
void Revocations::ask(MemberId origin, Inquiry& inquiry) {
  const std::size_t size = inquiry.chain.size();
  const Landmark& block = inquiry.chain[(size >> (inquiry.questions++ % std::bit_width(size))) - 1];
  for (const MemberId voter : context_.other_voters) outbox_.send(voter, ChainQuery{origin, block});
}

void Revocations::on_chain_reply(MemberId peer, const ChainReply& reply, Instant now) {
  const MemberId origin = reply.query.origin;
  const Landmark& block = reply.query.landmark;
  const auto found = inquiries_.find(origin);
  if (found == inquiries_.end()) return;
  Inquiry& inquiry = found->second;
  const auto is_asked = [&](const Landmark& it) { return std::ranges::binary_search(inquiry.chain, it); };
  if (!reply.agrees || !is_asked(block)) return;
  Landmark& held = inquiry.held[peer];
  if (held < block || !is_asked(held)) held = block;
  const auto holds = [&](MemberId it) { return inquiry.held[it] >= block && is_asked(inquiry.held[it]); };
  // Between two members, the other's word is all that there is.
  if (std::cmp_less(std::ranges::count_if(context_.other_voters, holds),
                    std::min(context_.roster->weak_quorum(), context_.other_voters.size())))
    return;
  std::set<Landmark> proven{inquiry.chain.begin(), std::ranges::upper_bound(inquiry.chain, block)};
  proven.insert(inquiry.proven.lower_bound({context_.archive.extent(origin).end.height + 1}),
                inquiry.proven.end());
  inquiry = {.proven = std::move(proven)};
  on_verdict_(origin, now);
}

// It asks at each tick: the first replies come amid the very blocks that were fetched, and may find the link
// full.
void Revocations::tick(Instant now) {
  for (auto& [origin, inquiry] : inquiries_) {
    if (inquiry.ends_at == kNever) continue;
    if (now < inquiry.ends_at) {
      ask(origin, inquiry);
      continue;
    }
    inquiry.ends_at = kNever;
    inquiry.has_failed = true;
    on_verdict_(origin, now);
  }
}

}  // namespace tallyrun::custody
