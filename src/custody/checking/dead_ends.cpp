#include "custody/checking/dead_ends.h"

namespace tallyrun::custody {

void DeadEnds::tick(Instant now) {
  std::erase_if(stalls_, [&](const auto& entry) {
    return !is_stalled(entry.first) || entry.second.height != next_height(entry.first);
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
  stall.is_origin_mute = std::exchange(stall.is_asked, true) || origin == context_.self;
  const ChainQuery query{origin, Landmark{stall.height}};
  if (origin != context_.self) outbox_.send(origin, query);
  if (!stall.is_origin_mute || context_.roster->find_present_or_former(origin)->retired_keys.empty()) return;
  for (const MemberId voter : context_.roster->voters()) {
    if (voter != context_.self && voter != origin) outbox_.send(voter, query);
  }
}

bool DeadEnds::is_believed(MemberId origin, MemberId holder) {
  if (holder == origin) return true;
  const auto stall = stalls_.find(origin);
  if (stall == stalls_.end() || !context_.is_voter(holder)) return false;
  stall->second.holders.insert(holder);
  return stall->second.holders.size() >= context_.roster->weak_quorum();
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
