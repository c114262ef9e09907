#include "custody/checking/dissent.h"

#include "custody/talking/compare.h"

namespace tallyrun::custody {

// Once the governors have retired the key anew, everything is judged anew.
Dissent::Case& Dissent::case_of(MemberId origin) {
  const std::vector<ledger::RetiredKey>& keys = context_.roster->find_present_or_former(origin)->retired_keys;
  Case& dispute = cases_[origin];
  if (dispute.retired_keys != keys) dispute = {.retired_keys = keys};
  return dispute;
}

bool Dissent::proves(MemberId peer, const Fork& fork, Instant now) {
  const MemberId origin = fork.other.origin;
  Case& dispute = case_of(origin);
  dispute.shown[peer] = fork.other;
  if (peer == origin || is_named(fork.other) || has_weak_quorum(dispute, fork.other)) return true;

  const auto [raised, is_first] = dispute.raised_at.try_emplace(peer, kLongAgo);
  if (now - raised->second <= context_.periods.lease()) return false;
  raised->second = now;
  doubt(origin);
  raise(peer, fork, is_first);
  return false;
}

void Dissent::report_excess(MemberId holder, const ledger::Seal& seal) {
  Case& dispute = case_of(seal.origin);
  if (holder == context_.self) dispute.own_excess = seal.height;
  if (!dispute.in_excess.insert(holder).second) return;
  outbox_.alarm(
      kFork, fmt::format(
                 "{0} shows a block {1} of {2} under a retired key, beyond the block at which that key was "
                 "retired: its ledger may have read batches that others never will; if they are genuine, the "
                 "governors can let them pass with `tallyrun roster retire-keys {2}`, at the node of {0}",
                 context_.name_of(holder), seal.height, context_.name_of(seal.origin)));
}

// Its own stream a node has on its own word.
void Dissent::doubt(MemberId origin) {
  if (origin == context_.self) return;
  const ledger::Tip end = context_.archive.extent(origin).end;
  context_.run(
      Executor::kReads,
      [&context = context_, roster = context_.roster, origin, end] {
        const auto last = seal_at(context.archive, context.network, origin, end.height);
        const auto is_unbacked = [&](const ledger::RetiredKey& it) {
          return it.last.hash != end.hash && last->signed_by(context.network, {&it.key, 1});
        };
        return last && std::ranges::any_of(roster->find_present_or_former(origin)->retired_keys, is_unbacked);
      },
      [this, roster = context_.roster, origin, end](bool is_unbacked, Instant now) {
        std::optional<Doubt>& doubt = case_of(origin).doubt;
        if (is_unbacked && roster == context_.roster && !(doubt && doubt->end == end))
          doubt = Doubt{end, now};
      });
}

void Dissent::ask_who_is_ahead(MemberId origin, Doubt& doubt, Instant now) {
  if (now - doubt.since > context_.periods.lease() || now - doubt.asked_at < context_.periods.exchange())
    return;
  doubt.asked_at = now;
  for (const MemberId voter : context_.roster->voters()) {
    if (voter != context_.self && !doubt.ahead.contains(voter))
      outbox_.send(voter, ChainQuery{origin, Landmark::at(doubt.end)});
  }
}

void Dissent::on_chain_reply(MemberId peer, const ChainReply& reply) {
  const auto found = cases_.find(reply.query.origin);
  if (found == cases_.end() || !found->second.doubt || !reply.agrees || !context_.is_voter(peer)) return;
  Doubt& doubt = *found->second.doubt;
  if (reply.query.landmark == Landmark::at(doubt.end) && reply.synced > doubt.end.offset)
    doubt.ahead.insert(peer);
}

// Whoever of them lies, a weak quorum is left that will supply the next block, and vouch for it.
bool Dissent::merely_lags(const Doubt& doubt) const {
  return doubt.ahead.size() >= 2 * context_.roster->weak_quorum() - 1;
}

// A copy that lags usually grows within a lease, and only by blocks that are proven.
std::optional<std::string> Dissent::complaint(MemberId origin, Instant now) {
  const Case& dispute = case_of(origin);
  const store::Extent held = context_.archive.extent(origin);
  if (dispute.own_excess > held.begin.height && dispute.own_excess <= held.end.height) {
    return fmt::format(
        "block {} of {} is signed by a retired key, beyond the block at which that was retired; other "
        "members may never deliver it",
        dispute.own_excess, context_.name_of(origin));
  }
  if (!dispute.doubt || dispute.doubt->end != held.end || merely_lags(*dispute.doubt) ||
      now - dispute.doubt->since < context_.periods.lease())
    return std::nullopt;
  return fmt::format(
      "a member shows another history of {}, and only a retired key stands behind this node's; members may "
      "have read different batches",
      context_.name_of(origin));
}

void Dissent::tick(Instant now) {
  for (auto& [origin, dispute] : cases_) {
    if (dispute.doubt) ask_who_is_ahead(origin, *dispute.doubt, now);
    feed_.set_dispute(origin, Feed::Ground::kRetiredKey, complaint(origin, now));
  }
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
