// Plays the members' operators and the governors. Each step that they take costs something, so they take it
// only if status asks for it, and only where the nodes could not have managed by themselves.
#pragma once

#include "sim/fault/faults.h"

namespace tallyrun::sim::fault {

class Operator {
 public:
  Operator(World& world, Faults& faults) : world_{world}, faults_{faults} {}

  // The dead are waived at once. All else waits until progress is overdue.
  void attend(bool is_overdue);
  // The last resort, for each stream that is stuck at a block of which neither a copy nor a floor that counts
  // is left. The governors sign a floor if any node can name a point beyond it; otherwise its origin gives up
  // its log. False if nothing was done.
  bool give_up_holes();

 private:
  void go_on_without(MemberId origin, const custody::Status& status, const std::vector<MemberId>& members);
  void dismiss_stand_in(MemberId member, const custody::Status& status);
  void waive_holders_of_ruins(MemberId origin, const custody::Status& status);
  void move_stray_ruin_aside(MemberId origin, const custody::Status& status);
  void waive_liars(MemberId origin, const custody::Status& status);
  void press_withholder(MemberId origin, const custody::Status& status);
  const Entry* block_to_name(const custody::StreamStatus& told, const ledger::Tip& named);
  std::size_t count_holders(const Entry& entry);
  void name_block_if_stranded(const custody::StreamStatus& told);
  bool sign_floor_beyond(const Entry& hole);
  void replace_log(MemberId origin);
  void offer_again(const Entry& entry);
  bool move_log_aside(const Entry& hole);
  bool needs(MemberId starter, const custody::Status& status, const std::vector<MemberId>& members);
  bool is_remembered(MemberId origin);
  bool is_behind_its_chain(MemberId origin);
  std::optional<ledger::Checkpoint> first_checkpoint_beyond(const Entry& hole);

  World& world_;
  Faults& faults_;
};

}  // namespace tallyrun::sim::fault
