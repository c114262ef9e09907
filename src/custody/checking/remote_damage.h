// Finds the streams whose next block this node has never had, and which is damaged at those who had it. Their
// own readers are told by their menders, but here such a stream would merely seem to have ended.
//
// One peer is asked for that block, and if its copy is damaged, the voters. It takes the word of more voters
// than may be lying, or that of the origin, which could as well stall its stream.
#pragma once

#include <map>
#include <set>

#include "custody/delivering/replicator.h"
#include "custody/trimming/floors.h"

namespace tallyrun::custody {

class RemoteDamage {
 public:
  RemoteDamage(const Context& context, Outbox& outbox, Random& random, const Replicator& replicator,
               const Floors& floors, Feed& feed)
      : context_{context},
        outbox_{outbox},
        random_{random},
        replicator_{replicator},
        floors_{floors},
        feed_{feed} {}

  void on_chain_reply(MemberId peer, const ChainReply& reply, Instant now);
  void tick(Instant now);

  // By those voters: the stream goes on beyond this node's copy, and its next block is damaged.
  bool is_vouched_for(MemberId origin) const;

 private:
  struct Gap {
    ledger::Tip after;
    Instant since, ask_at;
    bool is_named = false;          // some peer has said that it holds more
    std::optional<MemberId> drawn;  // and yet to answer
    std::set<MemberId> damaged_at;
    Instant damaged_since = kNever;
  };

  bool stands_still(MemberId origin, Instant now) const;
  Gap& gap_of(MemberId origin, Instant now);
  void ask(MemberId origin, Gap& gap, Instant now);
  void report(MemberId origin, const Gap& gap, Instant now);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  const Replicator& replicator_;
  const Floors& floors_;
  Feed& feed_;
  std::map<MemberId, Gap> gaps_;  // by origin
};

}  // namespace tallyrun::custody
