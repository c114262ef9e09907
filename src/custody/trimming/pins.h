#pragma once

#include "custody/trimming/ages.h"
#include "custody/trimming/consumers.h"
#include "custody/trimming/lists.h"

namespace tallyrun::custody {

// Who holds the room: which streams this node keeps for longer than trimming takes, and for whom.
class Pins {
 public:
  Pins(const Context& context, const Ages& ages, const Consumers& consumers, const Floors& floors,
       const Lists& lists, Checkpoints& checkpoints)
      : context_{context},
        ages_{ages},
        consumers_{consumers},
        floors_{floors},
        lists_{lists},
        checkpoints_{checkpoints} {}

  // A node that stands by gets no lists, so it cannot tell.
  void tick(bool stands_by, Instant now);

  // By origin.
  const std::map<MemberId, std::vector<MemberId>>& pinned_by() const { return pinned_by_; }

 private:
  // What was past the retention at that time, and is not trimmed yet.
  struct Due {
    ledger::Tip tip;
    Instant since;
    Instant batches_since;  // the order's last entries are in no cut, and stay without anybody's fault
  };

  std::vector<MemberId> holders(MemberId origin, const ledger::Tip& due) const;

  const Context& context_;
  const Ages& ages_;
  const Consumers& consumers_;
  const Floors& floors_;
  const Lists& lists_;
  Checkpoints& checkpoints_;
  MemberMap<Due> due_;
  std::map<MemberId, std::vector<MemberId>> pinned_by_;
};

}  // namespace tallyrun::custody
