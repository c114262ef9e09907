#pragma once

#include "custody/keeping/keeper.h"

namespace tallyrun::custody {

// Which of this member's producers may have inherited another's numbers. A stream lists the used numbers by
// id, and a roster that turned out void may have given an id to another key. The chain in force keeps no
// trace of that, so the node notes every key that it has known under an id.
class SharedIds {
 public:
  SharedIds(const Context& context, const Keeper& keeper);

  void follow_roster();
  // Tries again to store what a full disk has refused.
  void tick();

  bool may_be_shared(const ledger::Producer& producer) const;

 private:
  using Record = ProducersRecord;

  bool may_have_forgotten() const;
  bool may_be_void_rosters_too(const ledger::Producer& producer) const;

  const Context& context_;
  const Keeper& keeper_;
  Record record_;
  bool is_unstored_ = false;
};

}  // namespace tallyrun::custody
