// Whether the order stands still at this node, so that the governors may resume it.
//
// A resumption takes hours to sign. If the order goes on meanwhile, the roster's cut contradicts one that
// ledgers have read. So a voter is for it only while it has no later cut, and the order has had its chance.
#pragma once

#include "custody/ordering/cut_log.h"
#include "custody/state/context.h"

namespace tallyrun::custody {

class Standstill {
 public:
  Standstill(const Context& context, const CutLog& log) : context_{context}, log_{log} {}

  void tick(Instant now);
  // FAILED_PRECONDITION: that successor of the roster in force resumes the order without a cut of this node.
  absl::Status check(const ledger::Roster& next) const;
  bool allows_vote_for(const ledger::Roster& next) const {
    return !resumes(next) || (has_lasted_ && check(next).ok());
  }

 private:
  bool resumes(const ledger::Roster& next) const;

  const Context& context_;
  const CutLog& log_;
  std::uint64_t last_ = 0;
  // Since then it has heard a quorum, and no cut has come.
  Instant since_ = kNever, ticked_at_ = kLongAgo;
  bool has_lasted_ = false;
};

}  // namespace tallyrun::custody
