#include "api/serving/local_user.h"

#include <fmt/core.h>
#include <grp.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>
#include <vector>

#include "api/serving/socket.h"

namespace tallyrun::api {
namespace {

constexpr uid_t kOverflowId = 65534;  // see user_namespaces(7)

union Address {
  sockaddr any;
  sockaddr_in v4;
  sockaddr_in6 v6;
  sockaddr_storage largest;
};

absl::Status unknown_user(int error) {
  const bool may_pass =
      error == EMFILE || error == ENFILE || error == ENOMEM || error == ENOBUFS || error == EAGAIN;
  return {may_pass ? absl::StatusCode::kUnavailable : absl::StatusCode::kPermissionDenied,
          fmt::format("the node cannot tell which user is calling ({}); call it from its own machine, on a "
                      "Unix socket, or "
                      "with TLS",
                      std::system_category().message(error))};
}

void copy_end(const Address& address, __be32 (&host)[4], __be16& port) {
  if (address.any.sa_family == AF_INET) {
    host[0] = address.v4.sin_addr.s_addr;
    port = address.v4.sin_port;
  } else {
    std::memcpy(host, &address.v6.sin6_addr, sizeof host);
    port = address.v6.sin6_port;
  }
}

// See sock_diag(7). If there is no such connection, a listener on `from` answers for it. Sets `errno`.
std::optional<inet_diag_msg> find_tcp_socket(const Address& from, const Address& to) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 socket;
  } question{{.nlmsg_len = sizeof question, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
             {.sdiag_family = static_cast<__u8>(from.any.sa_family),
              .sdiag_protocol = IPPROTO_TCP,
              .id = {.idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  copy_end(from, question.socket.id.idiag_src, question.socket.id.idiag_sport);
  copy_end(to, question.socket.id.idiag_dst, question.socket.id.idiag_dport);

  struct {
    nlmsghdr header;
    union {
      inet_diag_msg socket;
      nlmsgerr failure;
    };
  } answer{};
  // The kernel answers before `send` returns.
  const Socket kernel{socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_SOCK_DIAG)};
  if (kernel.descriptor() < 0 || send(kernel.descriptor(), &question, sizeof question, 0) < 0 ||
      recv(kernel.descriptor(), &answer, sizeof answer, 0) < 0)
    return std::nullopt;
  if (answer.header.nlmsg_type == SOCK_DIAG_BY_FAMILY) return answer.socket;
  errno = -answer.failure.error;
  return std::nullopt;
}

absl::StatusOr<uid_t> owner_of_tcp_socket(const Address& from, const Address& to) {
  const std::optional<inet_diag_msg> found = find_tcp_socket(from, to);
  if (!found) return unknown_user(errno);
  // A socket that its process has closed has no inode, and is reported as root's.
  if (found->idiag_state != TCP_ESTABLISHED || found->idiag_inode == 0) return unknown_user(ENOTCONN);
  return found->idiag_uid;
}

bool lists_group_for(const passwd& user, gid_t group) {
  int count = NGROUPS_MAX;
  std::vector<gid_t> groups(count);
  return getgrouplist(user.pw_name, user.pw_gid, groups.data(), &count) > 0 &&
         std::count(groups.begin(), groups.begin() + count, group) > 0;
}

bool lists_member(gid_t id, std::string_view name) {
  group entry{}, *found = nullptr;
  std::array<char, 16 << 10> strings{};
  getgrgid_r(id, &entry, strings.data(), strings.size(), &found);
  if (found == nullptr) return false;
  for (char** member = entry.gr_mem; *member != nullptr; ++member) {
    if (*member == name) return true;
  }
  return false;
}

// An entry comes from the first source that has it, but a user's list of groups waits for every source.
bool is_in_group(uid_t user, gid_t group) {
  passwd entry{}, *found = nullptr;
  std::array<char, 16 << 10> strings{};
  getpwuid_r(user, &entry, strings.data(), strings.size(), &found);
  return found != nullptr &&
         (entry.pw_gid == group || lists_member(group, entry.pw_name) || lists_group_for(entry, group));
}

// Only a Unix socket tells.
bool peer_has_group(int descriptor, gid_t group) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(descriptor, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.gid == group) return true;
  std::vector<gid_t> groups(NGROUPS_MAX);
  size = groups.size() * sizeof(gid_t);
  if (getsockopt(descriptor, SOL_SOCKET, SO_PEERGROUPS, groups.data(), &size) != 0) return false;
  groups.resize(size / sizeof(gid_t));
  return std::ranges::count(groups, group) > 0;
}

}  // namespace

absl::StatusOr<uid_t> peer_user_of(int descriptor) {
  Address ours{}, theirs{};
  socklen_t our_size = sizeof ours, their_size = sizeof theirs;
  if (getsockname(descriptor, &ours.any, &our_size) != 0 ||
      getpeername(descriptor, &theirs.any, &their_size) != 0)
    return unknown_user(errno);
  if (ours.any.sa_family != AF_UNIX) return owner_of_tcp_socket(theirs, ours);

  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(descriptor, SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return unknown_user(errno);
  return peer.uid;
}

bool nobody_listens_on(const sockaddr* address, socklen_t size) {
  Address local{};
  std::memcpy(&local, address, size);
  return !find_tcp_socket(local, Address{}) && errno == ENOENT;
}

absl::Status check_user_or_group(uid_t user) {
  if (user == kOverflowId) {
    return absl::PermissionDeniedError(
        "user 65534 also stands for all users outside the node's container; call as another, or with TLS");
  }
  if (user == 0 || user == geteuid() || is_in_group(user, getegid())) return absl::OkStatus();
  // Our subscribers know this refusal by its first two words.
  return absl::UnavailableError(
      fmt::format("without TLS the node serves only its own user and group; add user {} to group {}, or "
                  "give it a client certificate",
                  user, getegid()));
}

bool is_plainly_trusted(int descriptor, uid_t user) {
  if (user == kOverflowId) return false;
  return user == 0 || user == geteuid() ||
         (getegid() != kOverflowId && peer_has_group(descriptor, getegid()));
}

}  // namespace tallyrun::api
