// Finds the streams whose next block this node has never had, and which is damaged at those who had it. Their
// own readers are told by their menders, but here such a stream would merely seem to have ended.
//
// One peer is asked for that block, and if its copy is damaged, the voters. On the word of a weak quorum the
// stream is incomplete. On that of its origin, or of a third of the voters, it is only stalled.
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

  // By some peer, though it stands still.
  bool is_said_to_go_on(MemberId origin) const { return gaps_.contains(origin) && gaps_.at(origin).is_named; }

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
  std::optional<StreamFault::Kind> judge(MemberId origin, const Gap& gap, Instant now) const;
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
