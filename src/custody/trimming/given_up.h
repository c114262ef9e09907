#pragma once

#include "custody/keeping/records.h"
#include "custody/state/context.h"

namespace tallyrun::custody {

// What the governors' floors have given up of this node's stream. Members go on from such a floor without
// ever having held what lies below it, and a receipt answers for the earlier ones of its incarnation.
//
// Only a node that is running when a floor comes can tell how far those batches had spread. It stores that.
// A start that finds no record of that very floor assumes the worst, so a lost or old record is harmless.
class GivenUp {
 public:
  // For each level, the first sequence that has not reached it.
  struct Reached {
    ledger::Sequence majority = 0, all = 0;
  };

  explicit GivenUp(const Context& context);

  void follow_roster(Reached reached);
  // Writes the record, and again if that fails.
  void poll(Instant now);

  // The first sequence that is not given up.
  ledger::Sequence until() const { return record_.floor.next_sequence; }
  // Whether a batch of that incarnation may have been given up before it reached that level.
  bool has_gap(Level level, ledger::Incarnation incarnation) const {
    return incarnation <= (level == Level::kHeldByMajority ? record_.gap_for_majority : record_.gap_for_all);
  }

 private:
  using Record = GivenUpRecord;

  Record at_worst() const;

  const Context& context_;
  Record record_;
  Instant store_at_ = kNever;
  bool is_storing_ = false;
};

}  // namespace tallyrun::custody
