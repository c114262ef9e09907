// Asks every member what it holds of one stream, before the governors name a block on this node's word.
//
// Nothing that a node knows of itself shows that its copy is whole: the next block may be barred here, or
// large and slow, or have reached only some. So each member's first answer counts, and the node gets a lease
// to catch up with it. A shorter copy may lag or be of another history, so its holder is then asked about
// the block at which it should end. The answers are unsigned, and decide nothing: they are for people to
// read.
#pragma once

#include <list>

#include "custody/interface/copies.h"
#include "custody/state/context.h"
#include "custody/talking/outbox.h"

namespace tallyrun::custody {

class Census {
 public:
  Census(const Context& context, Outbox& outbox, const LastNotes& notes)
      : context_{context}, outbox_{outbox}, notes_{notes} {}

  void take(MemberId origin, OnCopies on_copies, Instant now);
  void on_chain_reply(MemberId peer, const ChainReply& reply);
  void tick(Instant now);

 private:
  struct Answer {
    Offset synced = 0;
    bool is_astray = false;
    bool is_final = false;            // it was given under this node's roster, or a later one
    bool is_in_doubt = false;         // it has not shown that its copy is a part of this node's
    std::optional<ChainQuery> check;  // which will tell
  };
  struct Count {
    ChainQuery query;
    Instant ends_at;
    OnCopies on_copies;
    MemberMap<Answer> answers;
  };

  ledger::Tip tip_of(MemberId origin) const;
  Copies result_of(const Count& count) const;
  void ask(const Count& count);
  void find_check(const ChainQuery& query, MemberId peer, Offset synced);

  const Context& context_;
  Outbox& outbox_;
  const LastNotes& notes_;
  std::list<Count> counts_;
};

}  // namespace tallyrun::custody
