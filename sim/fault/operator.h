// Plays the members' operators and the governors. Each step that they take costs something, so they take it
// only if status asks for it, and only where the nodes could not have managed by themselves.
#pragma once

#include "sim/fault/faults.h"

namespace tallyrun::sim::fault {

class Operator {
 public:
  Operator(World& world, Faults& faults) : world_{world}, faults_{faults} {}

  // A quorum that is gone is restored at once. All else waits until progress is overdue.
  void attend(bool is_overdue);
  // The last resort, for each stream that is stuck at a block of which neither a copy nor a floor that counts
  // is left. The governors sign a floor if any node can name a point beyond it; otherwise its origin gives up
  // its log. False if nothing was done.
  bool give_up_holes();

 private:
  void enact_without_voters();
  void restore_quorum(MemberId origin, bool is_overdue);
  void dismiss_within_bound(MemberId member);
  void wipe_holders_of_ruins(MemberId origin, const custody::Status& status);
  void move_stray_ruin_aside(MemberId origin, const custody::Status& status);
  void press_withholder(MemberId origin, const custody::Status& status);
  bool sign_floor_beyond(const Entry& hole);
  void replace_log(MemberId origin);
  void offer_again(const Entry& entry);
  bool move_log_aside(const Entry& hole);
  bool is_remembered(MemberId origin);
  std::optional<ledger::Checkpoint> first_checkpoint_beyond(const Entry& hole);

  World& world_;
  Faults& faults_;
};

}  // namespace tallyrun::sim::fault
