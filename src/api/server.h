// The node's face to its own member: the gRPC services of proto/, and HTTP for metrics and the status page.
#pragma once

#include <filesystem>

#include "api/roles.h"
#include "engine/engine.h"
#include "net/counters.h"

namespace tallyrun::api {

struct Options {
  MemberId self{};
  std::string listen;  // "host:port" or "unix:PATH"
  // All three or none. Without them, only loopback is allowed.
  std::filesystem::path tls_certificate, tls_key, tls_client_ca;
  Roles roles;              // only with TLS, since a client has no name without
  std::string http_listen;  // empty: off
  // For requests on their way to the engine, and responses on their way to subscribers.
  std::size_t memory_bytes = 32 << 20;
  std::size_t payload_bytes_max = custody::Settings{}.payload_bytes_max;
  // Threads that read and send for subscribers. One more serves all other calls, and with 0 those too: that
  // takes a third less CPU at low rates, but a receipt may then wait for a subscriber's read from disk.
  std::size_t delivery_threads = 0;

  // For the status, which reads them on the engine's thread.
  const net::Counters* transport_counters = nullptr;
};

class Server {
 public:
  // It reaches the engine only through `workers.post`, so any thread may start and destroy it.
  // Destroy it before the workers and the engine.
  static absl::StatusOr<std::unique_ptr<Server>> start(const Options& options, engine::Engine& engine,
                                                       custody::Workers& workers);
  ~Server();

 private:
  struct Parts;
  explicit Server(std::unique_ptr<Parts> parts);

  std::unique_ptr<Parts> parts_;
};

}  // namespace tallyrun::api
