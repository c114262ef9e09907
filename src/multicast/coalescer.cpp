#include "multicast/coalescer.h"

namespace tallyrun::multicast {

Actions Coalescer::take_due(const Pace& pace, Instant now) {
  Actions due = std::exchange(pending_, {});
  if (now < blocks_due_) {
    pending_.candidates.swap(due.candidates);
  } else if (!due.candidates.empty()) {
    blocks_due_ = std::max(now + pace.store_interval, pace.gather_until);
  }
  return due;
}

Instant Coalescer::next_deadline() const { return pending_.candidates.empty() ? kNever : blocks_due_; }

}  // namespace tallyrun::multicast
