// Tells the readers and the log when the rest of a closed stream does not come. A quorum held the end that
// the voters set, so this takes lost disks, or an end that the governors have named.
#pragma once

#include <map>

#include "custody/delivering/replicator.h"
#include "custody/leaving/lost_tails.h"

namespace tallyrun::custody {

class Shortfalls {
 public:
  Shortfalls(const Context& context, Outbox& outbox, const Replicator& replicator, PeerCopies& copies,
             Feed& feed)
      : context_{context},
        outbox_{outbox},
        replicator_{replicator},
        feed_{feed},
        lost_tails_{context, outbox, copies, feed} {}

  void follow_roster() { lost_tails_.follow_roster(); }
  void on_chain_reply(MemberId peer, const ChainReply& reply);
  void on_growth(MemberId origin, const ledger::Tip& end);
  void tick(Instant now);

 private:
  struct Shortfall {
    ledger::StreamEnd end;
    ledger::Tip held;
    Instant since;                          // when either last changed, or bytes were last on their way
    Instant missing_since;                  // the peers in reach have had no more
    Instant lagging_since;                  // most of them have had more
    std::map<MemberId, Offset> peers_ends;  // by their own word
    Instant changed_at;
  };

  void follow(MemberId origin, const ledger::StreamEnd& end, Instant now);
  bool merely_lags(MemberId origin, const Shortfall& shortfall, Instant now) const;
  std::optional<Feed::Stream::Stop> stop_of(MemberId origin, const Shortfall& shortfall, Instant now) const;

  const Context& context_;
  Outbox& outbox_;
  const Replicator& replicator_;
  Feed& feed_;
  LostTails lost_tails_;
  std::map<MemberId, Shortfall> shortfalls_;
};

}  // namespace tallyrun::custody
