#include "lab/wan/privileges.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <fstream>

#include "fmt/format.h"
#include "lab/wan/descriptor.h"

namespace tallyrun::lab::wan {
namespace {

absl::Status missing(std::string_view what, std::string_view remedy) {
  return absl::FailedPreconditionError(
      fmt::format("The lab cannot {}: {}. {}", what, std::strerror(errno), remedy));
}

// A child tries it, so that we stay where we are.
bool may_create_network_namespaces() {
  const pid_t child = ::fork();
  if (child == 0) ::_exit(::unshare(CLONE_NEWNET) == 0 ? 0 : 1);
  int status = 0;
  return child > 0 && ::waitpid(child, &status, 0) == child && status == 0;
}

bool put(const char* path, const std::string& text) {
  return static_cast<bool>(std::ofstream{path} << text << std::flush);
}

bool become_root_of_user_namespace() {
  const uid_t user = ::geteuid();
  const gid_t group = ::getegid();
  return ::unshare(CLONE_NEWUSER) == 0 && put("/proc/self/setgroups", "deny") &&
         put("/proc/self/uid_map", fmt::format("0 {} 1", user)) &&
         put("/proc/self/gid_map", fmt::format("0 {} 1", group));
}

void lift_limit_on_open_files() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

absl::Status gain_network_privileges() {
  lift_limit_on_open_files();
  if (!Descriptor{::open("/dev/net/tun", O_RDWR | O_CLOEXEC)}.valid()) {
    return missing(
        "open /dev/net/tun",
        "It needs the tun module, and the device open to you (mode 0666 is usual). In a container, "
        "add --device /dev/net/tun.");
  }
  // A real root stays one, since only that can raise the emulator's priority.
  if (may_create_network_namespaces() || become_root_of_user_namespace()) return absl::OkStatus();
  return missing("create a user namespace",
                 "Run it as root, or have these settings checked: user.max_user_namespaces, "
                 "kernel.unprivileged_userns_clone, kernel.apparmor_restrict_unprivileged_userns. In a "
                 "container, add the capabilities SYS_ADMIN and NET_ADMIN.");
}

}  // namespace tallyrun::lab::wan
