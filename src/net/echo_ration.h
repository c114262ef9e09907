// Echoes for `tallyrun doctor` leave unpaced, for an address that their sender chooses. So each member gets
// enough of them for several probes in a row, and after that only a trickle.
#pragma once

#include <map>

#include "base/ids.h"
#include "base/rate.h"

namespace tallyrun::net {

class EchoRation {
 public:
  static constexpr Rate kRate{16'000};
  static constexpr Duration kBurst = 60s;

  // False, at no cost, if the member has had its due.
  [[nodiscard]] bool spend(MemberId member, std::size_t packet_bytes, Instant now) {
    Instant& paid_until = paid_until_[member];
    if (paid_until > now + kBurst) return false;
    paid_until = std::max(paid_until, now) + kRate.time_for(static_cast<double>(packet_bytes));
    return true;
  }

 private:
  std::map<MemberId, Instant> paid_until_;
};

}  // namespace tallyrun::net
