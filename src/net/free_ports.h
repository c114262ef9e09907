#pragma once

#include <cstdint>
#include <vector>

#include "absl/status/statusor.h"

namespace tallyrun::net {

// Ports on which nobody listens now, for UDP or TCP. They lie below those that the kernel gives to outgoing
// connections, so a node that is down for a while finds its own still free. No other search is given them
// in the next minute.
absl::StatusOr<std::vector<std::uint16_t>> find_free_ports(std::size_t count);

}  // namespace tallyrun::net
