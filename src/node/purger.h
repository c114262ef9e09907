// The allocator keeps what was freed for a while, and cannot make a large block of many small pieces. So
// memory that no queue counts stays resident. Near the limit, it is given back at once.
#pragma once

#include "base/time.h"

namespace tallyrun::node {

class Purger {
 public:
  Purger();
  Purger(const Purger&) = delete;
  Purger& operator=(const Purger&) = delete;
  ~Purger();

  // As often as the caller likes.
  void watch(std::size_t limit_bytes, Instant now);

 private:
  std::size_t resident_bytes() const;

  const int statm_;  // kept open, since descriptors may run out
  Instant watch_at_ = kLongAgo;
};

}  // namespace tallyrun::node
