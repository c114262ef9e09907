// Keeps the order from beginning at batches that are trimmed, or are about to be. No cut could have those.
//
// The node that takes such a roster holds its watermarks at the beginning from then on. But a standby or an
// empty disk does not know where its member's are. So the voters judge the roster too.
#pragma once

#include <absl/functional/function_ref.h>

#include "custody/talking/rosters.h"
#include "custody/trimming/floors.h"
#include "custody/trimming/lists.h"

namespace tallyrun::custody {

// The height after which that roster begins the order.
std::uint64_t start_in(const ledger::Roster& roster, MemberId origin);

class Beginning {
 public:
  Beginning(const Context& context, Rosters& rosters, const Floors& floors, const Lists& lists)
      : context_{context}, rosters_{rosters}, floors_{floors}, lists_{lists} {}

  // For an operator's chain. FAILED_PRECONDITION: this node can no longer hold back what the order needs.
  absl::Status check_offer(const ledger::Roster& offered) const;
  bool allows_vote_for(const ledger::Roster& next) const { return check_vote(next).ok(); }
  // Gives up a proposal that has turned out too late, since it holds back this node's watermarks.
  void tick();

 private:
  using HasPassed = absl::FunctionRef<bool(MemberId origin, std::uint64_t start)>;

  absl::Status check_vote(const ledger::Roster& next) const;
  absl::Status check(const ledger::Roster& roster, HasPassed have_watermarks_passed) const;

  const Context& context_;
  Rosters& rosters_;
  const Floors& floors_;
  const Lists& lists_;
};

}  // namespace tallyrun::custody
