// Weighs blocks that contradict this node's copy, but that a retired key has signed. A thief can sign any
// number of those, so the signature proves no fork. What counts instead is who holds the block.
//
// Where that decides nothing, one member's word must not halt a stream. But it can make a node look at its
// own copy: unless the roster or a present key stands behind that, the readers are told that it is disputed.
// Of two copies that differ, at most one has that backing, or they would prove a fork. Nor is a copy
// disputed that merely lags behind two thirds of the voters: enough of those are honest for it to grow.
#pragma once

#include <map>
#include <set>

#include "custody/delivering/feed.h"
#include "custody/state/context.h"
#include "custody/talking/outbox.h"

namespace tallyrun::custody {

class Dissent {
 public:
  Dissent(const Context& context, Outbox& outbox, Feed& feed)
      : context_{context}, outbox_{outbox}, feed_{feed} {}

  // That peer says that it holds `fork.other`. True if that is surely another history of the stream: the
  // governors have named the block, its origin stands by it, or so many voters hold it that one is honest.
  [[nodiscard]] bool proves(MemberId peer, const Fork& fork, Instant now);
  // That member, which may be this one, holds a block that a retired key has signed beyond its last.
  void report_excess(MemberId holder, const ledger::Seal& seal);
  void on_chain_reply(MemberId peer, const ChainReply& reply);
  void tick(Instant now);

 private:
  struct Doubt {
    ledger::Tip end;  // of the copy: a retired key has signed that block, and the roster does not name it
    Instant since;
    Instant asked_at = kLongAgo;
    std::set<MemberId> ahead;  // the voters that say they have that block, and more
  };
  struct Case {
    std::map<MemberId, ledger::Seal> shown;  // the last by each peer
    std::map<MemberId, Instant> raised_at;   // by each peer, so that none can drown another's
    std::set<MemberId> in_excess;            // as reported
    std::uint64_t own_excess = 0;            // the height of such a block of this node's
    std::optional<Doubt> doubt;
    std::vector<ledger::RetiredKey> retired_keys;  // under which all that was found
  };

  Case& case_of(MemberId origin);
  void doubt(MemberId origin);
  bool merely_lags(const Doubt& doubt) const;
  void ask_who_is_ahead(MemberId origin, Doubt& doubt, Instant now);
  std::optional<std::string> complaint(MemberId origin, Instant now);
  bool is_named(const ledger::Seal& seal) const;
  bool has_weak_quorum(const Case& dispute, const ledger::Seal& seal) const;
  void raise(MemberId peer, const Fork& fork, bool is_first);

  const Context& context_;
  Outbox& outbox_;
  Feed& feed_;
  std::map<MemberId, Case> cases_;  // by origin
};

}  // namespace tallyrun::custody
