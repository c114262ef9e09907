#include "net/interfaces.h"

#include <net/if.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <string_view>

namespace tallyrun::net {

std::size_t interface_mtu() {
  constexpr int kEthernet = 1500, kJumbo = 9000;
  auto* const interfaces = if_nameindex();
  if (interfaces == nullptr) return kEthernet;
  const int descriptor = socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  int largest = kEthernet;
  for (const auto* interface = interfaces; interface->if_index != 0; ++interface) {
    ifreq request{};
    std::string_view{interface->if_name}.copy(request.ifr_name, IFNAMSIZ - 1);
    const bool counts = ioctl(descriptor, SIOCGIFFLAGS, &request) == 0 &&
                        (request.ifr_flags & (IFF_UP | IFF_LOOPBACK)) == IFF_UP;
    if (counts && ioctl(descriptor, SIOCGIFMTU, &request) == 0) largest = std::max(largest, request.ifr_mtu);
  }
  close(descriptor);
  if_freenameindex(interfaces);
  return std::min(largest, kJumbo);
}

}  // namespace tallyrun::net
