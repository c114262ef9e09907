// Follows a batch that has lost its place, by its producer and number, until it has another. Any member may
// still hold it, so it is never called lost.
#pragma once

#include <list>

#include "custody/saving/triage.h"

namespace tallyrun::custody {

class Follower {
 public:
  struct Call {
    ledger::Receipt receipt;
    ledger::Number number;
    Instant deadline;
    OnReceipt on_receipt;
    std::function<bool()> has_left;  // for any thread; null if it never leaves
  };

  Follower(const Context& context, const RetryState& retries, const Triage& triage)
      : context_{context}, retries_{retries}, triage_{triage} {}

  void follow(Call call, Instant now);
  void tick(Instant now);

 private:
  struct Waiter : Call {
    // It can never be saved again, if all before this sequence commits.
    std::optional<ledger::Sequence> excluded_by;
  };

  // False if it must wait on.
  bool answer(Waiter& waiter, Instant now);
  bool is_revoked(ledger::ProducerId id) const;
  void search(Waiter waiter);

  const Context& context_;
  const RetryState& retries_;
  const Triage& triage_;
  std::list<Waiter> waiters_;
  bool is_searching_ = false;  // for one at a time, since it may read much
};

}  // namespace tallyrun::custody
