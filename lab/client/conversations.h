// The lab's clients of a Tallyrun node. They use only the public API.
#pragma once

#include "lab/client/orders.h"
#include "lab/load/system.h"
#include "ledger/keys.h"

namespace tallyrun::lab {

// Any thread may call it. It gives one digest the same signature every time.
using Signer = std::function<ledger::Signature(const ledger::Digest&)>;
// As the member's producer 0. A batch's producer_sequence is its serial plus one.
Opener submitting(std::size_t site, const Signer& sign, Producer& producer);
struct CommitSchedule {
  Duration period{}, phase{};
};
// Every `count`th stream, from the `first` on.
struct Partition {
  std::size_t first = 0, count = 1;
};
// As a named consumer that keeps its own cursor. A tentative subscriber has no name, and commits nothing.
// With `orders`, any other reads the one order, and complains if it differs from another site's.
Opener consuming(Subscriber& subscriber, CommitSchedule schedule, Partition partition = {},
                 Orders* orders = nullptr);
Opener certifying(Auditor& auditor);
Opener observing(Inquiry& inquiry);

}  // namespace tallyrun::lab
