// After a disk has gone back, the numbers just above a producer's highest may be those of orphans. So a start
// that cannot prove its disk intact offers numbers far above them, by a leap that differs from epoch to
// epoch.
#pragma once

#include "custody/keeping/records.h"
#include "custody/saving/retry_state.h"
#include "custody/state/context.h"

namespace tallyrun::custody {

class FreshNumbers {
 public:
  FreshNumbers(const Context& context, const RetryState& retries);

  // Once that epoch is open, and before it saves. Further calls for the same epoch do nothing.
  void begin(ledger::Incarnation epoch, bool is_disk_intact);
  // No batch of that producer has this number or one of the next, not even an orphan.
  std::uint64_t of(ledger::ProducerId producer) const;

 private:
  const Context& context_;
  const RetryState& retries_;
  LeapRecord record_;
  bool has_begun_ = false;
};

}  // namespace tallyrun::custody
