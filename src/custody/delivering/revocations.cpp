#include "custody/delivering/revocations.h"

#include <bit>

#include "ledger/keepers.h"

namespace tallyrun::custody {
namespace {

// All may be fetching from the only holder, and a trace comes last there. Or it lies, and supplies nothing.
constexpr int kLeasesForABusyHolder = 10;

}  // namespace

void Revocations::follow_roster() {
  binds_from_.try_emplace(context_.roster->version, vouching_.grace_ends_at());
}

bool Revocations::leads_to(const ledger::Tip& named, const SignedBlock& block) const {
  const ledger::Digest* hash = lineages_.ancestor(named, block.header.height);
  return hash != nullptr && *hash == block.hash;
}

bool Revocations::hangs_on_retired_key(const SignedBlock& block) const {
  return block.retirement && !leads_to(*block.retirement, block) &&
         !built_on_.of(block.header.origin).contains({block.header.height, block.hash});
}

std::optional<Revocations::Bar> Revocations::bars(const SignedBlock& block, Instant now) const {
  const auto appeal = appeals_.find(block.header.origin);
  if (appeal != appeals_.end() && appeal->second.cleared.contains({block.header.height, block.hash}))
    return std::nullopt;
  if (hangs_on_retired_key(block)) return Bar{.named = *block.retirement};
  const ledger::Member& origin = *context_.roster->find_present_or_former(block.header.origin);
  for (const ledger::Batch& batch : block.batches) {
    const ledger::Producer* producer = origin.find(batch.producer);
    if (producer == nullptr || !producer->revoked_in || leads_to(producer->ratified, block)) continue;
    const auto binding = binds_from_.lower_bound(*producer->revoked_in);
    if (binding == binds_from_.end() || now < binding->second) continue;
    const ledger::Tip held = once_held(block.header.origin);
    if (leads_to(held, block)) break;
    const bool may_have_held = block.header.height <= held.height;
    return Bar{producer,
               may_have_held && block.header.height > producer->ratified.height ? held : producer->ratified};
  }
  return std::nullopt;
}

bool Revocations::is_forged(const SignedBlock& block) const {
  return hangs_on_retired_key(block) && lineages_.ancestor(*block.retirement, block.header.height) != nullptr;
}

void Revocations::study(const ledger::Tip& taken, Chain chain, Instant now) {
  if (chain.empty()) return;
  const MemberId origin = chain.front()->header.origin;
  built_on_[origin].clear();
  const auto is_signed = [](const SignedBlock* block) { return !block->retirement; };
  for (auto block = std::find_if(chain.rbegin(), chain.rend(), is_signed); block != chain.rend(); ++block)
    built_on_[origin].insert({(*block)->header.height, (*block)->hash});

  std::vector<ledger::Tip> tips;
  for (const SignedBlock* block : chain) tips.push_back(block->tip_after(tips.empty() ? taken : tips.back()));
  std::set<ledger::Digest> tried;
  for (const SignedBlock* block : chain) {
    for (auto bar = bars(*block, now); bar && tried.insert(bar->named.hash).second; bar = bars(*block, now)) {
      if (lineages_.learn(origin, bar->named, tips))
        appeals_[origin] = {.cleared = std::move(appeals_[origin].cleared)};
    }
  }
}

bool Revocations::appeal(const ledger::Tip& taken, Chain chain, Instant now) {
  const MemberId origin = chain.front()->header.origin;
  Appeal& appeal = appeals_[origin];
  appeal.chain.clear();
  appeal.origin_vouches = true;
  std::optional<Bar> first;
  for (const SignedBlock* block : chain) {
    const std::optional<Bar> bar = bars(*block, now);
    if (!first) first = bar;
    if (first) appeal.chain.push_back({block->header.height, block->hash});
    appeal.origin_vouches &= !bar || bar->producer != nullptr;
  }
  if (std::exchange(appeal.is_lost, false)) {
    lineages_.trace(origin, taken, first.value().named, now);
    return false;
  }
  if (appeal.ends_at != kNever) return true;
  appeal.ends_at = now + context_.periods.exchange();
  ask(origin, appeal);
  ask_who_holds(origin, first.value().named, appeal);
  return true;
}

void Revocations::ask_who_holds(MemberId origin, const ledger::Tip& named, Appeal& appeal) {
  if (std::exchange(appeal.named, Landmark::at(named)) != Landmark::at(named)) appeal.is_named_held = false;
  if (appeal.is_named_held || named.height <= appeal.chain.front().height) return;
  for (const MemberId peer : context_.peers) {
    if (peer == origin || context_.roster->find(peer)->voter)
      outbox_.send(peer, ChainQuery{origin, appeal.named});
  }
}

void Revocations::on_traced(MemberId origin, Instant now) {
  appeals_[origin].first_lost_at.reset();
  on_verdict_(origin, now);
}

// The last blocks may be a thief's, and a voter may have trimmed the first. So it asks about the last block,
// then about the one halfway to it, and so on down to the first, and round again.
void Revocations::ask(MemberId origin, Appeal& appeal) {
  const std::size_t size = appeal.chain.size();
  const Landmark& block = appeal.chain[(size >> (appeal.questions++ % std::bit_width(size))) - 1];
  for (const MemberId voter : context_.roster->voters()) {
    if (voter != context_.self && !(voter == origin && appeal.origin_vouches))
      outbox_.send(voter, ChainQuery{origin, block});
  }
  for (const MemberId keeper : appeal.trimmed.empty() ? std::vector<MemberId>{} : keepers_of(origin)) {
    if (!context_.is_voter(keeper)) outbox_.send(keeper, ChainQuery{origin, block});
  }
}

// While this node was away.
std::vector<MemberId> Revocations::keepers_of(MemberId origin) const {
  std::vector<MemberId> keepers = rank_keepers(*context_.roster, origin, context_.roster->keepers + 1);
  if (std::erase(keepers, context_.self) == 0 && keepers.size() > context_.roster->keepers)
    keepers.pop_back();
  return keepers;
}

void Revocations::on_chain_reply(MemberId peer, const ChainReply& reply, Instant now) {
  const MemberId origin = reply.query.origin;
  const Landmark& block = reply.query.landmark;
  const auto found = appeals_.find(origin);
  if (found != appeals_.end() && reply.trimmed > block.height) found->second.trimmed[peer] = reply.trimmed;
  if (found == appeals_.end() || !reply.agrees) return;
  found->second.is_named_held |= block == found->second.named;
  if (reply.reservation != 0 && vouching_.is_outdated(origin, reply.reservation)) return;
  Appeal& appeal = found->second;
  const auto is_appealed = [&](const Landmark& it) { return std::ranges::binary_search(appeal.chain, it); };
  if (!is_appealed(block)) return;
  Landmark& held = appeal.held[peer];
  if (held < block || !is_appealed(held)) held = block;
  const auto holds = [&](MemberId voter) {
    return (voter == origin && appeal.origin_vouches) ||
           (appeal.held[voter] >= block && is_appealed(appeal.held[voter]));
  };
  // A voter that has trimmed that height has taken some block there. Most keepers must say which.
  const bool is_kept =
      !appeal.trimmed.empty() &&
      std::cmp_greater(2 * std::ranges::count_if(keepers_of(origin), holds), context_.roster->keepers);
  const auto vouches = [&](MemberId voter) {
    return holds(voter) || (is_kept && appeal.trimmed[voter] > block.height);
  };
  // Between two members, the other's word is all that there is.
  const std::size_t possible =
      context_.peers.size() + (appeal.origin_vouches && context_.roster->find(origin) ? 1 : 0);
  if (std::cmp_less(std::ranges::count_if(context_.roster->voters(), vouches),
                    std::min(context_.roster->weak_quorum(), possible)))
    return;
  std::set<Landmark> cleared{appeal.chain.begin(), std::ranges::upper_bound(appeal.chain, block)};
  cleared.insert(appeal.cleared.lower_bound({context_.archive.extent(origin).end.height + 1}),
                 appeal.cleared.end());
  appeal = {.cleared = std::move(cleared)};
  on_verdict_(origin, now);
}

ledger::Tip Revocations::once_held(MemberId origin) const {
  const auto found = memory_.latest().find(origin);
  return found == memory_.latest().end() ? ledger::Tip{} : found->second;
}

// On the other disk, and only what it would vouch for.
void Revocations::remember_what_is_held() {
  const auto is_revoked = [](const ledger::Producer& it) { return it.revoked_in.has_value(); };
  for (const MemberId origin : context_.origins) {
    if (std::ranges::none_of(context_.roster->find_present_or_former(origin)->producers, is_revoked))
      continue;
    const ledger::Tip held = context_.archive.extent(origin).durable;
    if (held.height > once_held(origin).height && vouching_.reservation(origin, held.height) == 0)
      memory_.change(kNever)[origin] = held;
  }
}

// It asks at each tick: the first replies come amid the very blocks that were fetched, and may find the link
// full.
void Revocations::tick(Instant now) {
  remember_what_is_held();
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

ledger::BlockFlaw Revocations::objection(const SignedBlock& block, Instant now) const {
  const auto appeal = appeals_.find(block.header.origin);
  if (appeal == appeals_.end() || now - appeal->second.first_lost_at.value_or(now) < context_.periods.lease())
    return std::nullopt;
  const Duration patience =
      context_.periods.lease() * (appeal->second.is_named_held ? kLeasesForABusyHolder : 1);
  if (lineages_.has_got_on(block.header.origin, now - patience)) return std::nullopt;
  const std::string name = context_.name_of(block.header.origin);
  if (const ledger::Producer* producer = bars(block, now).value().producer) {
    return fmt::format(
        "block {0} has a batch of the revoked producer '{1}', and too few members had it in time; if it is "
        "genuine, the governors can let it pass with `tallyrun roster ratify {2} {1}`, at a node that has it",
        block.header.height, producer->name, name);
  }
  return fmt::format(
      "block {} is signed by a retired key, too few members have it, and it is not known to lead to the "
      "block at which that key was retired; if it is genuine, the governors can let it pass with `tallyrun "
      "roster retire-keys {}`, at a node that has it",
      block.header.height, name);
}

}  // namespace tallyrun::custody
