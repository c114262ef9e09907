// The governors may end a stream before batches that some ledger has read as committed. The readers of every
// other node must then be told, so none of them hears of such an end before the members in touch were asked.
//
// A single member may have seen that commit. Its word counts if the origin has signed a block beyond the end.
// So a liar can at worst say that a tail was committed which the governors have indeed given up.
#pragma once

#include <map>

#include "custody/delivering/feed.h"
#include "custody/trimming/peer_copies.h"

namespace tallyrun::custody {

class LostTails {
 public:
  LostTails(const Context& context, Outbox& outbox, PeerCopies& copies, Feed& feed)
      : context_{context}, outbox_{outbox}, copies_{copies}, feed_{feed} {}

  // Before the feed learns of its ends.
  void follow_roster();
  void on_chain_reply(const ChainReply& reply);
  void tick(Instant now);

 private:
  struct Inquiry {
    ledger::Tip end;
    Instant since = kNever, ask_at = kLongAgo;
    bool goes_on = false;  // by the origin's signature
    bool is_settled = false;
  };

  void look_beyond(MemberId origin, Inquiry& inquiry, Instant now);

  const Context& context_;
  Outbox& outbox_;
  PeerCopies& copies_;
  Feed& feed_;
  std::map<MemberId, Inquiry> inquiries_;  // by origin
};

}  // namespace tallyrun::custody
