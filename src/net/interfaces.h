#pragma once

#include <cstddef>

namespace tallyrun::net {

// The largest MTU among this host's interfaces that are up, without loopback. It is from 1500 to 9000.
std::size_t interface_mtu();

}  // namespace tallyrun::net
