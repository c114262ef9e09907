#include "api/services.h"
#include "grpc/health/v1/health.pb.h"

namespace tallyrun::api {
namespace {

using grpc::health::v1::HealthCheckRequest;
using grpc::health::v1::HealthCheckResponse;

// A node that is catching up already saves, so that one service is healthy before the others.
HealthCheckResponse health_of(const std::string& service, const engine::Engine& engine, Instant now) {
  HealthCheckResponse response;
  const bool serving = engine.state(now) == custody::State::kServing &&
                       (service == "tallyrun.v1.Submission" || !engine.is_catching_up(now));
  response.set_status(serving ? HealthCheckResponse::SERVING : HealthCheckResponse::NOT_SERVING);
  return response;
}

// Looks four times a second, and writes when the answer is not the `last`.
void watch_health(Backend& backend, Call& watcher, const std::string& service,
                  HealthCheckResponse::ServingStatus last) {
  backend.ask([&backend, service, last, reply = Reply{watcher}](engine::Engine& engine, Instant now) {
    reply.post([&backend, service, last, reply, health = health_of(service, engine, now)](Call& call) {
      const auto look_again = [&backend, service, reply, status = health.status()] {
        reply.after(
            250ms, [&backend, service, status](Call& call) { watch_health(backend, call, service, status); });
      };
      health.status() == last ? look_again() : call.write(serialize(health), look_again);
    });
  });
}

}  // namespace

void add_monitoring(Router& router, Backend& backend) {
  router.add<v1::GetStatusRequest>(
      {"tallyrun.v1.Monitoring", "GetStatus", Role::kAnyone},
      [&](Call& call, const auto& request) { backend.status(request.brief(), Reply{call}); });

  const std::string health = "grpc.health.v1.Health";
  const auto known = [&router](const HealthCheckRequest& request) {
    return request.service().empty() || router.services().contains(request.service());
  };
  router.add<HealthCheckRequest>(
      {health, "Check", Role::kAnyone}, [&backend, known](Call& call, const auto& request) {
        if (!known(request)) return call.finish(absl::NotFoundError("no such service"));
        backend.ask([service = request.service(), reply = Reply{call}](engine::Engine& engine, Instant now) {
          reply(health_of(service, engine, now));
        });
      });
  router.add<HealthCheckRequest>(
      {health, "Watch", Role::kAnyone}, [&backend, known](Call& call, const auto& request) {
        if (known(request))
          return watch_health(backend, call, request.service(), HealthCheckResponse::UNKNOWN);
        HealthCheckResponse response;
        response.set_status(HealthCheckResponse::SERVICE_UNKNOWN);
        call.write(serialize(response), [] {});
      });
}

}  // namespace tallyrun::api
