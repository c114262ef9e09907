#pragma once

#include <map>

#include "base/ids.h"
#include "multicast/wire/pacer.h"

namespace tallyrun::multicast {

// Bounds the control bytes that one peer can make us send. They leave unpaced and ahead of all data, so
// without a bound any member could fill a narrower uplink than its own.
class Quota {
 public:
  // False, at no cost, if the peer has run ahead of `rate` by more than `burst`.
  [[nodiscard]] bool spend(double bytes, Rate rate, Duration burst, Instant now) {
    spent_.set_rate(rate, 0s, now);
    if (spent_.debt(now) > rate.bytes_in(burst)) return false;
    spent_.charge(bytes, now);
    return true;
  }

 private:
  Pacer spent_;
};

// Each member has a rate of its own, and beyond that draws on a pool. So many together get little more than
// one could alone, and none is shut out.
class SharedQuota {
 public:
  [[nodiscard]] bool spend(MemberId member, double bytes, Rate own, Rate pool, Duration burst, Instant now) {
    return own_[member].spend(bytes, own, burst, now) || pool_.spend(bytes, pool, burst, now);
  }

 private:
  std::map<MemberId, Quota> own_;
  Quota pool_;
};

}  // namespace tallyrun::multicast
