#include "custody/checking/dissent.h"

namespace tallyrun::custody {

bool Dissent::proves(MemberId peer, const Fork& fork, Instant now) {
  const MemberId origin = fork.other.origin;
  Case& dispute = cases_[origin];
  dispute.shown[peer] = fork.other;
  if (peer == origin || is_named(fork.other) || has_weak_quorum(dispute, fork.other)) return true;

  const auto [raised, is_first] = dispute.raised_at.try_emplace(peer, kLongAgo);
  if (now - raised->second <= context_.periods.lease()) return false;
  raised->second = now;
  raise(peer, fork, is_first);
  return false;
}

void Dissent::report_excess(MemberId holder, const ledger::Seal& seal) {
  if (!cases_[seal.origin].in_excess.insert(holder).second) return;
  outbox_.alarm(
      kFork, fmt::format(
                 "{0} shows a block {1} of {2} under a retired key, beyond the block at which that key was "
                 "retired: its ledger may have read batches that others never will; if they are genuine, the "
                 "governors can let them pass with `tallyrun roster retire-keys {2}`, at the node of {0}",
                 context_.name_of(holder), seal.height, context_.name_of(seal.origin)));
}

bool Dissent::is_named(const ledger::Seal& seal) const {
  const ledger::Digest hash = seal.hash(context_.network);
  return std::ranges::any_of(context_.roster->find_present_or_former(seal.origin)->retired_keys,
                             [&](const ledger::RetiredKey& retired) { return retired.last.hash == hash; });
}

// Between two members, the other's word is all that there is.
bool Dissent::has_weak_quorum(const Case& dispute, const ledger::Seal& seal) const {
  const auto holds_it = [&](const auto& entry) {
    return context_.is_voter(entry.first) && entry.second == seal;
  };
  return std::cmp_greater_equal(std::ranges::count_if(dispute.shown, holds_it),
                                std::min(context_.roster->weak_quorum(), context_.peers.size()));
}

// It asks all voters about that very height, since their words add up only if they are about one block.
void Dissent::raise(MemberId peer, const Fork& fork, bool is_first) {
  const MemberId origin = fork.other.origin;
  for (const MemberId voter : context_.roster->voters()) {
    if (voter != context_.self && voter != peer)
      outbox_.send(voter, ChainQuery{origin, {fork.one.height, fork.one.hash(context_.network)}});
  }
  if (!is_first) return;
  outbox_.alarm(kFork,
                fmt::format("{0} shows a block {1} of {2} that contradicts this node's copy, under a retired "
                            "key: either {0} has another history of that stream, or it has that key",
                            context_.name_of(peer), fork.other.height, context_.name_of(origin)));
}

}  // namespace tallyrun::custody
