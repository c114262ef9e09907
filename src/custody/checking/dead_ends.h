// Finds the streams that go on with a block for which the roster has no key: that key was retired too early,
// or only a void roster listed it. From a relay such a block looks like garbage, and is fetched again for
// ever. So the origin is asked, whose word suffices, since it could as well stall its stream.
// If it does not answer, as when it is gone or is this node, a weak quorum must show a block that a retired
// key has signed. Fewer may have stolen that key, so on their word the copy is only disputed, which stops
// nothing, and only while it ends just where the key was retired.
#pragma once

#include <map>
#include <set>

#include "custody/delivering/replicator.h"

namespace tallyrun::custody {

class DeadEnds {
 public:
  DeadEnds(const Context& context, Outbox& outbox, Replicator& replicator, Feed& feed)
      : context_{context}, outbox_{outbox}, replicator_{replicator}, feed_{feed} {}

  void on_chain_reply(MemberId peer, const ChainReply& reply);
  void tick(Instant now);

 private:
  struct Stall {
    std::uint64_t height = 0;  // of the block that does not come
    Instant since;
    bool is_asked = false;
    bool is_origin_mute = false;  // it has left the last question unanswered
    std::set<MemberId> holders;   // the peers that have shown such a block
    bool is_outnumbered = false;  // the voters have had a lease to join them
  };

  bool is_stalled(MemberId origin) const {
    return replicator_.stuck(origin) && !replicator_.flaw(origin) && !replicator_.is_complete(origin);
  }
  std::uint64_t next_height(MemberId origin) const { return replicator_.taken(origin).height + 1; }

  void follow(MemberId origin, Instant now);
  std::optional<std::string> complaint(MemberId origin, const Stall& stall) const;
  bool is_believed(MemberId origin, MemberId holder);
  void examine(MemberId holder, const ledger::Seal& seal);

  const Context& context_;
  Outbox& outbox_;
  Replicator& replicator_;
  Feed& feed_;
  std::map<MemberId, Stall> stalls_;
};

}  // namespace tallyrun::custody
