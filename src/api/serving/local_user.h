// Which user of this machine is at the other end of a connection. The kernel says so, not the client.
#pragma once

#include <sys/socket.h>
#include <sys/types.h>

#include "absl/status/statusor.h"

namespace tallyrun::api {

// For a connected Unix socket, or TCP over loopback. Fails if the other end is not, or no longer, open in a
// process of this network namespace.
absl::StatusOr<uid_t> peer_user_of(int descriptor);

// For TCP. False also if the kernel does not say.
bool nobody_listens_on(const sockaddr* address, socklen_t size);

// Passes root, this process's user, and the members of its group: those who could open a file of mode 660.
// It may wait long for the directory of users. Others get UNAVAILABLE, since a directory that is down gives
// the same answer for a member as for a stranger.
absl::Status check_user_or_group(uid_t user);

// Whether the kernel alone shows that this connection's `user` is one of those.
bool is_plainly_trusted(int descriptor, uid_t user);

}  // namespace tallyrun::api
