// The sockets on which a server listens.
#pragma once

#include "api/serving/socket.h"

namespace tallyrun::api {

// "host:port" or "unix:PATH". A name may stand for several addresses.
absl::StatusOr<std::vector<Socket>> listen_on(const std::string& address);
// Takes a loopback "host:port" without listening. Callers are refused, and only this user can `listen_on` it.
absl::StatusOr<std::vector<Socket>> hold_port(const std::string& address);

struct Accepted {
  Socket socket;
  std::string source;  // the same for all that probably come from one machine
};

// NOT_FOUND: nobody is waiting. Any other error may pass, as a want of descriptors does.
absl::StatusOr<Accepted> accept_from(const Socket& listener);

}  // namespace tallyrun::api
