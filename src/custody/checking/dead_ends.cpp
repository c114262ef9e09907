#include "custody/checking/dead_ends.h"

namespace tallyrun::custody {

// A roster that lists the key may be on its way, so it asks only after a lease, and then once in each.
void DeadEnds::tick(Instant now) {
  std::erase_if(stalls_, [&](const auto& entry) {
    return !is_stalled(entry.first) || entry.second.height != next_height(entry.first);
  });
  for (const MemberId origin : context_.peers) {
    if (!is_stalled(origin)) continue;
    Stall& stall = stalls_.try_emplace(origin, Stall{next_height(origin), now}).first->second;
    if (now - stall.since < context_.periods.lease()) continue;
    stall = {stall.height, now, /*is_asked=*/true};
    outbox_.send(origin, ChainQuery{origin, Landmark{stall.height}});
  }
}

void DeadEnds::on_chain_reply(MemberId peer, const ChainReply& reply) {
  const auto stall = stalls_.find(peer);
  if (stall == stalls_.end() || !reply.instead || reply.instead->origin != peer ||
      reply.instead->height != stall->second.height || !std::exchange(stall->second.is_asked, false))
    return;
  context_.run(
      Executor::kReads,
      [roster = context_.roster, seal = *reply.instead] {
        return seal.signed_by(roster->network,
                              roster->find_present_or_former(seal.origin)->keys_at(seal.height));
      },
      [this, roster = context_.roster, peer, height = stall->second.height](bool has_key, Instant) {
        if (has_key || roster != context_.roster || !is_stalled(peer) || height != next_height(peer)) return;
        replicator_.set_flaw(
            peer,
            fmt::format("no key in the roster stands for block {0}; if it is genuine, the governors can "
                        "let it pass with `tallyrun roster retire-keys {1}` at the node of {1}, or, if "
                        "only a void roster had its key, by giving {1} that key again",
                        height, context_.name_of(peer)));
      });
}

}  // namespace tallyrun::custody
