// Checks what becomes of the batches of a block that a member has dropped as an orphan.
#pragma once

#include "sim/fault/oracle/chronicle.h"

namespace tallyrun::sim::fault {

struct World;

class RescueOracle {
 public:
  explicit RescueOracle(World& world) : world_{world} {}

  void on_dropped(MemberId holder, const Entry& orphan);
  // The origin has told a client to sign that batch anew, since this block has its number.
  void on_conflict(const Entry& rival);

  // Each such batch is in its stream again, or its holder has set it aside for a cause. Says what is still
  // lacking, or nothing.
  std::string lack_of_rescues();

 private:
  struct Drop {
    MemberId holder;
    const Entry* orphan;
    Moment at;
  };

  bool is_due(const Drop& drop);
  bool is_set_aside(const Drop& drop);
  bool has_cause(const Entry& orphan, const ledger::Batch& batch);

  World& world_;
  std::vector<Drop> drops_;
};

}  // namespace tallyrun::sim::fault
