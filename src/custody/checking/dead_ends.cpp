#include "custody/checking/dead_ends.h"

namespace tallyrun::custody {

void DeadEnds::tick(Instant now) {
  std::erase_if(stalls_, [&](const auto& entry) {
    const auto& [origin, stall] = entry;
    const bool is_over = !is_stalled(origin) || stall.height != next_height(origin);
    feed_.set_dispute(origin, Feed::Ground::kLoneHolder, is_over ? std::nullopt : complaint(origin, stall));
    return is_over;
  });
  for (const MemberId origin : context_.origins) follow(origin, now);
  follow(context_.self, now);
}

// A roster that lists the key may be on its way, so it asks only after a lease, and then once in each.
void DeadEnds::follow(MemberId origin, Instant now) {
  if (!is_stalled(origin)) return;
  Stall& stall = stalls_.try_emplace(origin, Stall{next_height(origin), now}).first->second;
  if (now - stall.since < context_.periods.lease()) return;
  stall.since = now;
  stall.is_outnumbered = !stall.holders.empty();
  stall.is_origin_mute = std::exchange(stall.is_asked, true) || origin == context_.self;
  const ChainQuery query{origin, Landmark{stall.height}};
  if (origin != context_.self) outbox_.send(origin, query);
  if (!stall.is_origin_mute || context_.roster->find_present_or_former(origin)->retired_keys.empty()) return;
  for (const MemberId voter : context_.roster->voters()) {
    if (voter != context_.self && voter != origin) outbox_.send(voter, query);
  }
}

std::optional<std::string> DeadEnds::complaint(MemberId origin, const Stall& stall) const {
  if (!stall.is_origin_mute || !stall.is_outnumbered) return std::nullopt;
  const auto holder = std::ranges::find_if(stall.holders, [&](MemberId it) { return context_.is_peer(it); });
  const auto is_retired_there = [&](const ledger::RetiredKey& it) {
    return it.last.height + 1 == stall.height;
  };
  if (holder == stall.holders.end() ||
      std::ranges::none_of(context_.roster->find_present_or_former(origin)->retired_keys, is_retired_there))
    return std::nullopt;
  return fmt::format(
      "{0} shows a next block of {1} under a retired key, and {1} does not answer; if it is genuine, the "
      "stream waits here for `tallyrun roster retire-keys {1}` at the node of {0}",
      context_.name_of(*holder), context_.name_of(origin));
}

bool DeadEnds::is_believed(MemberId origin, MemberId holder) {
  if (holder == origin) return true;
  const auto stall = stalls_.find(origin);
  if (stall == stalls_.end()) return false;
  std::set<MemberId>& holders = stall->second.holders;
  holders.insert(holder);
  const auto voters = std::ranges::count_if(holders, [&](MemberId it) { return context_.is_voter(it); });
  return std::cmp_greater_equal(voters, context_.roster->weak_quorum());
}

void DeadEnds::on_chain_reply(MemberId peer, const ChainReply& reply) {
  const MemberId origin = reply.query.origin;
  const auto found = stalls_.find(origin);
  if (found == stalls_.end() || reply.query.landmark.height != found->second.height) return;
  Stall& stall = found->second;
  if (peer == origin) stall.is_origin_mute = false;
  const bool counts = peer == origin ? std::exchange(stall.is_asked, false) : stall.is_origin_mute;
  if (counts && reply.instead && reply.instead->origin == origin && reply.instead->height == stall.height)
    examine(peer, *reply.instead);
}

void DeadEnds::examine(MemberId holder, const ledger::Seal& seal) {
  context_.run(
      Executor::kReads,
      [roster = context_.roster, holder, seal] {
        const ledger::Member& origin = *roster->find_present_or_former(seal.origin);
        return !seal.signed_by(roster->network, origin.keys_at(seal.height)) &&
               (holder == origin.id || seal.signed_by(roster->network, origin.keys_at(0)));
      },
      [this, roster = context_.roster, holder, origin = seal.origin, height = seal.height](bool is_dead_end,
                                                                                           Instant) {
        if (!is_dead_end || roster != context_.roster || !is_stalled(origin) ||
            height != next_height(origin) || !is_believed(origin, holder))
          return;
        replicator_.set_flaw(
            origin,
            fmt::format("no key in the roster stands for block {0}; if it is genuine, the governors can "
                        "let it pass with `tallyrun roster retire-keys {1}` at the node of {2}, or, if "
                        "only a void roster had its key, by giving {1} that key again",
                        height, context_.name_of(origin), context_.name_of(holder)));
      });
}

}  // namespace tallyrun::custody
