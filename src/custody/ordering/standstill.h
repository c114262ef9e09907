// Keeps the governors' resumption of the order from replacing a cut.
//
// It takes hours to sign. If the order goes on meanwhile, the roster's cut contradicts one that ledgers have
// read. So a voter that meets such a roster first holds its order still, and asks the other voters for their
// last cuts. It votes for the roster only if none has a later one. Otherwise it lets the order go on.
#pragma once

#include "custody/ordering/cut_log.h"
#include "custody/ordering/resumption.h"
#include "custody/talking/rosters.h"

namespace tallyrun::custody {

class Standstill {
 public:
  Standstill(const Context& context, Outbox& outbox, const Rosters& rosters, const CutLog& log)
      : context_{context}, outbox_{outbox}, rosters_{rosters}, log_{log} {}

  // That successor of the roster in force is before the voters. One that is locked will commit.
  void on_moved(const ledger::Roster& next, bool is_locked, Instant now);
  void on_reply(MemberId voter, const CutReply& reply, Instant now);
  void tick(Instant now);

  // FAILED_PRECONDITION: it resumes the order without a cut of this node, or at blocks that are gone here.
  absl::Status check(const ledger::Roster& next) const;
  bool allows_vote_for(const ledger::Roster& next) const;
  // The node then makes no cut, takes none, and helps to decide none.
  bool holds() const;

 private:
  struct Pending {
    ledger::Digest roster{}, parent{};
    Resumption resumption;
    // One that the roster takes the vote from cannot object, so no liar can keep the order from resuming.
    std::vector<MemberId> voters;
    Instant seen_at = kLongAgo, held_since = kNever;
    bool is_locked = false;
    std::map<MemberId, Instant> objections;
  };

  absl::Status check(const Resumption& resumption) const;
  void time_standstill(Instant now);

  const Context& context_;
  Outbox& outbox_;
  const Rosters& rosters_;
  const CutLog& log_;
  std::optional<Pending> pending_;
  std::uint64_t last_ = 0;
  // Since then it has heard a quorum, and no cut has come.
  Instant since_ = kNever, ticked_at_ = kLongAgo;
  bool has_lasted_ = false;
};

}  // namespace tallyrun::custody
