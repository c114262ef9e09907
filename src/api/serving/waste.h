// The time that each machine's visits have taken and come to nothing. One handshake can be made to cost a
// hundred honest ones, and those who wait behind it are in the kernel's queue, where nobody is preferred.
#pragma once

#include <map>
#include <string>

#include "base/time.h"

namespace tallyrun::api {

// All who waste a thread's time get half of it together, in equal parts.
class Waste {
 public:
  explicit Waste(std::size_t sources_max) : sources_max_{sources_max} {}

  void add(const std::string& source, Duration time, Instant now);
  bool is_excessive(const std::string& source, Instant now) const;

 private:
  const std::size_t sources_max_;
  std::map<std::string, Instant> paid_off_at_;
};

}  // namespace tallyrun::api
