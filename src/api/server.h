// The node's face to its own member: the gRPC services of proto/, and HTTP for metrics and the status page.
#pragma once

#include "api/serving/roles.h"
#include "api/serving/tls.h"
#include "engine/engine.h"
#include "net/transport.h"

namespace tallyrun::api {

// Who may call.
struct Access {
  TlsFiles tls;  // all three or none. Without them, only loopback is allowed
  Roles roles;   // only with TLS, since a client has no name without
};

// Fails if the files are unusable, or if the address needs them and there are none.
absl::StatusOr<Tls> tls_for(const std::string& listen, const Access& access);

struct Options {
  MemberId self{};
  std::string listen;  // "host:port" or "unix:PATH"
  Access access;
  std::string http_listen;  // empty: off
  // For requests on their way to the engine, and responses on their way to subscribers.
  std::size_t memory_bytes = 32 << 20;
  // For the connections of gRPC and HTTP together.
  std::size_t descriptors_max = 256;
  std::size_t payload_bytes_max = custody::Settings{}.payload_bytes_max;
  // Threads for the connections of subscribers; at least one. One more serves all other calls.
  std::size_t delivery_threads = 1;

  // Of a bound that the largest batch must pass: so much that one slow client does not spend it alone, if the
  // node can afford that.
  std::size_t batches_bytes() const {
    return std::max(memory_bytes / 2, std::min(memory_bytes, payload_bytes_max / 4 * 5));
  }

  // For the status, which reads them on the engine's thread.
  const net::Transport* transport = nullptr;
  // Whether the node has the memory for that roster. From any thread.
  std::function<absl::Status(const ledger::Roster&)> check_room = [](auto&) { return absl::OkStatus(); };
  // For the log, from any thread.
  std::function<void(std::string_view event, const std::string& text)> complain = [](auto&&...) {};
};

class Server {
 public:
  // It reaches the engine only through `workers.post`, so any thread may start and destroy it.
  // Destroy it before the workers and the engine.
  static absl::StatusOr<std::unique_ptr<Server>> start(const Options& options, engine::Engine& engine,
                                                       custody::Workers& workers);
  ~Server();

  // Holds for all calls from now on. Clients that may have lost a right lose their connections. On an error,
  // nothing changes.
  absl::Status change_access(const Access& access);

 private:
  struct Parts;
  explicit Server(std::unique_ptr<Parts> parts);

  std::unique_ptr<Parts> parts_;
};

}  // namespace tallyrun::api
