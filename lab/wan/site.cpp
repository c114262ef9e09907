#include "lab/wan/site.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <cerrno>
#include <cstring>
#include <fstream>
#include <thread>

#include "base/check.h"
#include "fmt/format.h"

namespace tallyrun::lab::wan {
namespace {

constexpr std::uint32_t kNetwork = 10U << 24 | 60U << 16;
constexpr std::uint32_t kNetmask = 0xffff0000;
constexpr const char* kDeviceName = "wan0";

std::uint32_t number_of(std::size_t site) { return kNetwork + 1 + static_cast<std::uint32_t>(site); }

// Configures a device in the calling thread's namespace. Each step says whether it worked.
class Interface {
 public:
  explicit Interface(const char* name) { std::strncpy(request_.ifr_name, name, IFNAMSIZ - 1); }

  bool attach(int device) {
    request_.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
    return ::ioctl(device, TUNSETIFF, &request_) == 0;
  }
  bool set_mtu(int bytes) {
    request_.ifr_mtu = bytes;
    return apply(SIOCSIFMTU);
  }
  // Over netlink, because the ioctl for this predates user namespaces.
  bool set_queue_length(std::uint32_t packets) {
    if (!apply(SIOCGIFINDEX)) return false;
    const struct {
      nlmsghdr header;
      ifinfomsg link;
      rtattr attribute;
      std::uint32_t value;
    } message{{sizeof message, RTM_SETLINK, NLM_F_REQUEST | NLM_F_ACK},
              {.ifi_index = request_.ifr_ifindex},
              {RTA_LENGTH(sizeof packets), IFLA_TXQLEN},
              packets};
    struct {
      nlmsghdr header;
      nlmsgerr outcome;
    } answer{};
    const Descriptor kernel{::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE)};
    if (::send(kernel.get(), &message, sizeof message, 0) < 0) return false;
    if (::recv(kernel.get(), &answer, sizeof answer, 0) < 0) return false;
    errno = -answer.outcome.error;
    return errno == 0;
  }
  bool set_address(unsigned long setting, std::uint32_t address) {
    const sockaddr_in value{.sin_family = AF_INET, .sin_addr = {htonl(address)}};
    std::memcpy(&request_.ifr_addr, &value, sizeof value);
    return apply(setting);
  }
  bool bring_up() {
    request_.ifr_flags = IFF_UP | IFF_NOARP;
    return apply(SIOCSIFFLAGS);
  }

 private:
  bool apply(unsigned long setting) { return ::ioctl(control_.get(), setting, &request_) == 0; }

  Descriptor control_{::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  ifreq request_{};
};

bool enable_offloads(int device) {
  constexpr unsigned kTcp = TUN_F_CSUM | TUN_F_TSO4;
  // TUN_F_USO4 and TUN_F_USO6. Before Linux 6.2 the kernel cuts UDP up itself, which is only slower.
  constexpr unsigned kUdp = 0x20 | 0x40;
  return ::ioctl(device, TUNSETOFFLOAD, kTcp | kUdp) == 0 || ::ioctl(device, TUNSETOFFLOAD, kTcp) == 0;
}

// A persistent device goes with its namespace, and those are removed many at once. Otherwise closing each
// descriptor would wait for its device's removal.
bool tie_to_namespace(int device) { return ::ioctl(device, TUNSETPERSIST, 1) == 0; }

bool put_setting(const std::string& name, const std::string& value) {
  return static_cast<bool>(std::ofstream{"/proc/sys/net/" + name} << value << std::flush);
}

}  // namespace

std::string address_of(std::size_t site) {
  const std::uint32_t number = number_of(site);
  return fmt::format("{}.{}.{}.{}", number >> 24, number >> 16 & 0xff, number >> 8 & 0xff, number & 0xff);
}

std::optional<std::size_t> site_at(std::uint32_t address) {
  if ((address & kNetmask) != kNetwork || address == kNetwork) return std::nullopt;
  return address - number_of(0);
}

absl::StatusOr<Site> Site::create(std::size_t index, int mtu, int queue_length) {
  Site site;
  const auto build = [&]() -> absl::Status {
    const auto failed = [&](const char* step) {
      return absl::ErrnoToStatus(errno, fmt::format("site {}: cannot {}", index, step));
    };
    if (::unshare(CLONE_NEWNET) != 0) return failed("create a network namespace");
    site.namespace_ = Descriptor{::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
    if (!site.namespace_.valid()) return failed("open its network namespace");
    site.device_ = Descriptor{::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC)};
    Interface wan{kDeviceName};
    if (!site.device_.valid() || !wan.attach(site.device())) return failed("create a TUN device");
    const bool up = tie_to_namespace(site.device()) && enable_offloads(site.device()) && wan.set_mtu(mtu) &&
                    wan.set_queue_length(queue_length) && wan.set_address(SIOCSIFADDR, number_of(index)) &&
                    wan.set_address(SIOCSIFNETMASK, kNetmask) && wan.bring_up() && Interface{"lo"}.bring_up();
    return up ? absl::OkStatus() : failed("configure its devices");
  };
  absl::Status status;
  std::thread{[&] { status = build(); }}.join();
  if (!status.ok()) return status;
  return site;
}

void Site::run_inside(const std::function<void()>& work) const {
  std::thread{[&] {
    TALLYRUN_CHECK(::setns(namespace_.get(), CLONE_NEWNET) == 0);
    work();
  }}.join();
}

absl::StatusOr<Process> Site::spawn(const Command& command) const {
  return Process::spawn(command, namespace_.get());
}

absl::Status Site::allow_tcp_window(std::size_t bytes) const {
  // The kernel counts its own bookkeeping against a socket's buffer, up to half of it.
  const std::string sizes = fmt::format("4096 131072 {}", std::min<std::size_t>(2 * bytes, 1U << 30));
  absl::Status status;
  run_inside([&] {
    if (put_setting("ipv4/tcp_rmem", sizes) && put_setting("ipv4/tcp_wmem", sizes) &&
        put_setting("ipv4/tcp_slow_start_after_idle", "0")) {
      return;
    }
    status = absl::ErrnoToStatus(errno, "cannot set a site's TCP buffers");
  });
  return status;
}

}  // namespace tallyrun::lab::wan
