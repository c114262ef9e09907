#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "lab/wan/descriptor.h"
#include "lab/wan/process.h"

namespace tallyrun::lab::wan {

// Site 0 is 10.60.0.1, site 1 is 10.60.0.2, and so on. These addresses exist only inside the sites.
std::string address_of(std::size_t site);
// `address` is in host byte order.
std::optional<std::size_t> site_at(std::uint32_t address);

// A network namespace with a loopback device, and one TUN device as its only way out. It has no name, so
// the kernel removes it when the last descriptor and process in it are gone.
class Site {
 public:
  // The device holds `queue_length` packets until they are read.
  static absl::StatusOr<Site> create(std::size_t index, int mtu, int queue_length);

  // Runs `work` on a new thread inside the site, and waits for it. Sockets that it opens stay in the site,
  // whichever thread uses them later. Unix sockets with a path need none of this.
  void run_inside(const std::function<void()>& work) const;
  absl::StatusOr<Process> spawn(const Command& command) const;

  // Lets a TCP connection have this many bytes in flight, as an operator of a long fat link would.
  [[nodiscard]] absl::Status allow_tcp_window(std::size_t bytes) const;

  int device() const { return device_.get(); }

 private:
  Descriptor namespace_;
  Descriptor device_;
};

}  // namespace tallyrun::lab::wan
