#include "api/server.h"

#include <fmt/core.h>
#include <grpc/support/log.h>
#include <grpcpp/server.h>

#include "absl/synchronization/mutex.h"
#include "api/http.h"
#include "api/listener.h"
#include "api/services.h"
#include "base/try.h"
#include "net/address.h"

namespace tallyrun::api {

struct Server::Parts {
  std::shared_ptr<Backend> backend;
  Router router;
  std::vector<std::shared_ptr<rpc::Loop>> loops;
  std::unique_ptr<grpc::Server> grpc;
  std::shared_ptr<Observer> observer;
  std::optional<HttpServer> http;
};

absl::StatusOr<std::unique_ptr<Server>> Server::start(const Options& options, engine::Engine& engine,
                                                      custody::Workers& workers) {
  // gRPC would write a line for every bad handshake, past our log and its limits.
  if (std::getenv("GRPC_VERBOSITY") == nullptr) gpr_set_log_function([](gpr_log_func_args*) {});

  // Debian builds Abseil with its deadlock detector, which puts one global lock inside each of gRPC's.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);

  auto parts = std::make_unique<Parts>();
  parts->router.enforce(options.roles);
  parts->backend = std::make_shared<Backend>(options, engine, workers);
  add_submission(parts->router, *parts->backend);
  add_delivery(parts->router, *parts->backend);
  add_operation(parts->router, *parts->backend);
  add_monitoring(parts->router, *parts->backend);
  add_reflection(parts->router);

  if (!options.http_listen.empty()) {
    parts->observer = std::make_shared<Observer>(*parts->backend);
    absl::StatusOr<HttpServer> http = serve_http(options.http_listen, *parts->observer);
    TALLYRUN_TRY(http);
    parts->http = *std::move(http);
  }

  grpc::ServerBuilder builder;
  int port = 0;
  TALLYRUN_TRY(add_listener(builder, options, &port));
  builder.RegisterService(&parts->router);
  std::vector<std::unique_ptr<grpc::ServerCompletionQueue>> queues(1 + options.delivery_threads);
  for (auto& queue : queues) queue = builder.AddCompletionQueue();
  parts->grpc = builder.BuildAndStart();
  if (!parts->grpc) {
    return absl::UnavailableError(
        fmt::format("the API cannot listen on {}: the port is in use, the address is not this machine's, or "
                    "a TLS file is unusable; change [api] in the configuration",
                    options.listen));
  }
  if (net::is_local(options.listen)) stop_pacing_loopback(port);

  for (auto& queue : queues) {
    const auto& loop = parts->loops.emplace_back(std::make_shared<rpc::Loop>(std::move(queue)));
    const bool first = parts->loops.size() == 1;
    if (first) parts->router.serve(ThreadGroup::kCalls, loop);
    if (!first || options.delivery_threads == 0) parts->router.serve(ThreadGroup::kDelivery, loop);
  }
  if (parts->observer) parts->observer->start(parts->loops.front());
  return std::unique_ptr<Server>{new Server{std::move(parts)}};
}

Server::Server(std::unique_ptr<Parts> parts) : parts_{std::move(parts)} {}

Server::~Server() {
  // Time for the last receipts to leave. Then every call is cancelled.
  parts_->grpc->Shutdown(gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_millis(100, GPR_TIMESPAN)));
  for (const auto& loop : parts_->loops) loop->stop();
  parts_->backend->stop_readers();
}

}  // namespace tallyrun::api
