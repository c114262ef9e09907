#include "custody/checking/dead_ends.h"

namespace tallyrun::custody {

// A roster that lists the key may be on its way, so it asks only after a lease, and then once in each.
void DeadEnds::tick(Instant now) {
  std::erase_if(stalls_, [&](const auto& entry) {
    return !is_stalled(entry.first) || entry.second.height != next_height(entry.first);
  });
  for (const MemberId origin : context_.origins) {
    if (!is_stalled(origin)) continue;
    Stall& stall = stalls_.try_emplace(origin, Stall{next_height(origin), now}).first->second;
    if (now - stall.since < context_.periods.lease()) continue;
    stall = {stall.height, now, /*is_asked=*/true, /*is_origin_mute=*/stall.is_asked};
    outbox_.send(origin, ChainQuery{origin, Landmark{stall.height}});
  }
}

// The fork detector asks peers at random for the next block of a stream that has a retired key.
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
        if (!is_dead_end || roster != context_.roster || !is_stalled(origin) || height != next_height(origin))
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
