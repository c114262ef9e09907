// The members to whom something should go before their turn. The first go at once. Word for a thousand
// leaves in batches, since in one burst it would overflow a small uplink's buffer. What a late host cannot
// afford waits for its turn after all.
#pragma once

#include <deque>
#include <vector>

#include "base/ids.h"
#include "multicast/state/retry_budget.h"
#include "multicast/state/timing.h"

namespace tallyrun::multicast {

class UrgentQueue {
 public:
  static constexpr std::size_t kBatchMax = 128;

  void add(MemberId member) {
    is_waiting_.resize(std::max(is_waiting_.size(), index_of(member) + 1));
    if (is_waiting_[index_of(member)]) return;
    is_waiting_[index_of(member)] = true;
    queue_.push_back(member);
  }
  // It has been served in its turn after all. True if it was waiting.
  bool remove(MemberId member) {
    if (index_of(member) >= is_waiting_.size() || !is_waiting_[index_of(member)]) return false;
    is_waiting_[index_of(member)] = false;
    std::erase(queue_, member);
    return true;
  }

  Instant next_deadline() const { return queue_.empty() ? kNever : batch_due_; }
  std::vector<MemberId> take_due(const Timing& timing, RetryBudget& retries, Instant now) {
    std::vector<MemberId> batch;
    if (now < next_deadline()) return batch;
    batch_due_ = now + timing.haste();
    for (; !queue_.empty() && batch.size() < kBatchMax && retries.spend(1, now); queue_.pop_front()) {
      is_waiting_[index_of(queue_.front())] = false;
      batch.push_back(queue_.front());
    }
    return batch;
  }

 private:
  std::deque<MemberId> queue_;
  std::vector<bool> is_waiting_;  // by member
  Instant batch_due_ = kLongAgo;
};

}  // namespace tallyrun::multicast
