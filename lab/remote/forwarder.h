// A node's API listens on its site's own loopback. This opens a way to it from outside the site.
#pragma once

#include <netinet/in.h>

#include <memory>

#include "absl/status/status.h"
#include "lab/wan/site.h"

namespace tallyrun::lab {

// Copies on a thread of its own until it is destroyed.
class Forwarder {
 public:
  Forwarder();
  ~Forwarder();

  // The site must outlive the forwarder.
  [[nodiscard]] absl::Status add(sockaddr_in outside, const wan::Site& site, sockaddr_in inside);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tallyrun::lab
