#pragma once

#include <string>

#include "base/ids.h"

namespace tallyrun::custody {

// Why a subscriber gets no more of one stream. The other streams go on.
struct StreamFault {
  enum class Kind {
    // These last, for this subscription.
    kTrimmed,       // its position lies before what is retained
    kOtherHistory,  // its position comes from another history
    kForked,        // the origin has signed two histories; what the node holds of one is still delivered
    // These may pass, and then the stream goes on.
    kDamaged,  // the next block is damaged, and no member has supplied it yet
    kInvalid,  // the origin has signed a block that breaks the rules, so the node takes nothing from there on
    kIncomplete,  // the stream is known to go further, and nobody has supplied the next block
    kStalled,  // it stands still, and the node cannot tell whether the next block is genuine, or can be had
  };

  MemberId origin{};
  Kind kind{};
  std::string message;

  bool operator==(const StreamFault&) const = default;
};

}  // namespace tallyrun::custody
