// A roster's order to go on after a cut, and whether that leaves out cuts which a node has.
#pragma once

#include "ledger/roster.h"
#include "order/page.h"

namespace tallyrun::custody {

struct Resumption {
  // The cut that it follows, and one more. That begins a generation, once the roster is in force.
  order::Page page;
  // The slot of the cut that it follows. Release 0.6.0 does not say.
  std::optional<order::Slot> follows;
  // All who had a cut before it agree up to this one.
  std::uint64_t agreed = 0;

  // What the governors sign, to go on after the last cut of `own` with a cut at those tips.
  static Bytes propose(const ledger::Roster& roster, order::Page own,
                       const std::map<MemberId, ledger::Tip>& tips);
  // Nothing unless `next` resumes the order.
  static std::optional<Resumption> between(const ledger::Roster& before, const ledger::Roster& next);

  const order::Milestone& named() const { return page.milestones.front(); }
  // Along one history, slots rise with the numbers. So a later slot tells of another, whatever its number.
  bool omits(std::uint64_t number, const order::Slot& slot) const {
    return follows && slot != order::Slot{} ? slot > *follows : number > named().number;
  }
  bool omits_last_of(const order::Page& own) const;
};

// The resumptions that lead to the present order. A later one may have gone on without an earlier.
class Resumptions {
 public:
  void add(Resumption next, order::Generation generation);
  // Those that a node with that last cut has yet to pass, the earliest first.
  std::span<const Resumption> after(const order::Cut& last) const;

 private:
  std::vector<Resumption> line_;
};

}  // namespace tallyrun::custody
