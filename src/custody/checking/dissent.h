// Weighs blocks that contradict this node's copy, but that a retired key has signed. A thief can sign any
// number of those, so the signature proves no fork. What counts instead is who holds the block.
#pragma once

#include <map>
#include <set>

#include "custody/state/context.h"
#include "custody/talking/outbox.h"

namespace tallyrun::custody {

class Dissent {
 public:
  Dissent(const Context& context, Outbox& outbox) : context_{context}, outbox_{outbox} {}

  // That peer says that it holds `fork.other`. True if that is surely another history of the stream: the
  // governors have named the block, its origin stands by it, or so many voters hold it that one is honest.
  [[nodiscard]] bool proves(MemberId peer, const Fork& fork, Instant now);
  // That member, which may be this one, holds a block that a retired key has signed beyond its last.
  void report_excess(MemberId holder, const ledger::Seal& seal);

 private:
  struct Case {
    std::map<MemberId, ledger::Seal> shown;  // the last by each peer
    std::map<MemberId, Instant> raised_at;   // by each peer, so that none can drown another's
    std::set<MemberId> in_excess;            // as reported
  };

  bool is_named(const ledger::Seal& seal) const;
  bool has_weak_quorum(const Case& dispute, const ledger::Seal& seal) const;
  void raise(MemberId peer, const Fork& fork, bool is_first);

  const Context& context_;
  Outbox& outbox_;
  std::map<MemberId, Case> cases_;  // by origin
};

}  // namespace tallyrun::custody
