#pragma once

#include "custody/trimming/ages.h"
#include "custody/trimming/announcements.h"
#include "custody/trimming/consumers.h"

namespace tallyrun::custody {

// Signs this node's watermarks. One names a block that the node has synced and knows to be committed, that
// its named consumers have passed, and whose retention is over, by its own clock or by a weak quorum's.
//
// It announces such blocks once in a round, and signs them as soon as the announcement is confirmed.
class WatermarkSigner {
 public:
  WatermarkSigner(const Context& context, const Ages& ages, const Consumers& consumers, const Floors& floors,
                  const FloorTally& tally, Checkpoints& checkpoints, Announcements& announcements,
                  Lists& lists)
      : context_{context},
        ages_{ages},
        consumers_{consumers},
        floors_{floors},
        tally_{tally},
        checkpoints_{checkpoints},
        announcements_{announcements},
        lists_{lists} {}

  // Only once the node knows its consumers.
  void tick(ledger::Incarnation epoch, Instant now);

 private:
  Goal unneeded(MemberId origin);
  ledger::Tip or_erased_end(MemberId origin, const ledger::Checkpoint* checkpoint) const;
  ledger::Watermark watermark_of(MemberId origin);

  const Context& context_;
  const Ages& ages_;
  const Consumers& consumers_;
  const Floors& floors_;
  const FloorTally& tally_;
  Checkpoints& checkpoints_;
  Announcements& announcements_;
  Lists& lists_;
  Instant announced_at_ = kLongAgo, signed_at_ = kLongAgo;
  bool owes_signature_ = false;  // for the last announcement
};

}  // namespace tallyrun::custody
