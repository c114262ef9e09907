#include "api/server.h"

#include <fmt/core.h>

#include "api/http.h"
#include "api/services.h"
#include "base/try.h"
#include "net/address.h"

namespace tallyrun::api {
namespace {

// More would take too much memory, however many descriptors there are.
constexpr std::size_t kSeatsMax = 584, kLobbyPlacesMax = 128;
constexpr std::size_t kLargeFramersMax = 8;
// For the last receipts to leave.
constexpr Duration kFarewell = 100ms;

absl::StatusOr<std::vector<Socket>> listen_for(std::string_view table, const std::string& address) {
  absl::StatusOr<std::vector<Socket>> sockets = listen_on(address);
  if (sockets.ok()) return sockets;
  return absl::UnavailableError(fmt::format("{} cannot listen on {}: {}; change [{}] in the configuration",
                                            table == "api" ? "the API" : "HTTP", address,
                                            std::string{sockets.status().message()}, table));
}

}  // namespace

absl::StatusOr<Tls> tls_for(const std::string& listen, const Access& access) {
  if (!access.tls.empty() || net::is_local(listen)) return Tls::load(access.tls);
  return absl::InvalidArgumentError(fmt::format(
      "the API may listen on {} only with tls_certificate, tls_key and tls_client_ca; or use 127.0.0.1",
      listen));
}

struct Server::Parts {
  std::shared_ptr<Backend> backend;
  std::shared_ptr<Dismissal> dismissal = std::make_shared<Dismissal>(*backend);
  Router router{std::bind_front(&Dismissal::on_call, dismissal)};
  Hall hall{router,
            backend->calls_loop(),
            {},
            Budget{backend->options().memory_bytes / 8},
            Budget{kLargeFramersMax}};
  Loop door_loop{"door"};
  std::optional<Door> door;
  std::shared_ptr<Observer> observer;
  std::optional<HttpServer> http;
};

absl::StatusOr<std::unique_ptr<Server>> Server::start(const Options& options, engine::Engine& engine,
                                                      custody::Workers& workers) {
  absl::StatusOr<Tls> tls = tls_for(options.listen, options.access);
  TALLYRUN_TRY(tls);
  absl::StatusOr<std::vector<Socket>> http_sockets = std::vector<Socket>{};
  if (!options.http_listen.empty()) http_sockets = listen_for("http", options.http_listen);
  TALLYRUN_TRY(http_sockets);
  absl::StatusOr<std::vector<Socket>> sockets = listen_for("api", options.listen);
  TALLYRUN_TRY(sockets);

  std::unique_ptr<Parts> parts{new Parts{std::make_shared<Backend>(options, engine, workers)}};
  while (parts->hall.delivery_loops.size() < options.delivery_threads)
    parts->hall.delivery_loops.push_back(std::make_shared<Loop>("rpc"));
  parts->router.enforce(options.access.roles);
  add_submission(parts->router, *parts->backend, *parts->dismissal);
  add_delivery(parts->router, *parts->backend, *parts->dismissal);
  add_operation(parts->router, *parts->backend);
  add_monitoring(parts->router, *parts->backend, parts->hall.calls_loop);
  add_reflection(parts->router);

  const std::size_t eighth = std::max<std::size_t>(options.descriptors_max / 8, 2);
  const std::size_t lobby_places = std::min(eighth, kLobbyPlacesMax);
  parts->door.emplace(
      parts->door_loop, *std::move(sockets), parts->hall,
      Door::Settings{lobby_places, std::min(6 * eighth, kSeatsMax), *std::move(tls), options.complain});
  if (!http_sockets->empty()) {
    parts->observer = std::make_shared<Observer>(*parts->backend, *parts->door);
    parts->observer->start(parts->hall.calls_loop);
    parts->http.emplace(parts->door_loop, *std::move(http_sockets), lobby_places, *parts->observer,
                        *parts->door, net::is_local(options.http_listen));
  }
  return std::unique_ptr<Server>{new Server{std::move(parts)}};
}

Server::Server(std::unique_ptr<Parts> parts) : parts_{std::move(parts)} {}

// No client can make this last: the loops close their connections as they are.
Server::~Server() {
  parts_->door_loop.stop();
  parts_->hall.announce_closing();
  if (parts_->router.has_calls()) std::this_thread::sleep_for(kFarewell);
  parts_->hall.calls_loop->stop();
  for (const std::shared_ptr<Loop>& loop : parts_->hall.delivery_loops) loop->stop();
  parts_->backend->stop_readers();
}

absl::Status Server::change_access(const Access& access) {
  absl::StatusOr<Tls> tls = tls_for(parts_->backend->options().listen, access);
  TALLYRUN_TRY(tls);
  parts_->door->change_access(*std::move(tls), access.roles);
  return absl::OkStatus();
}

}  // namespace tallyrun::api
