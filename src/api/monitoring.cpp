#include "api/services.h"
#include "grpc/health/v1/health.pb.h"

namespace tallyrun::api {
namespace {

using grpc::health::v1::HealthCheckRequest;
using grpc::health::v1::HealthCheckResponse;

// A node that is catching up already saves, so that one service is healthy before the others.
HealthCheckResponse health_of(const std::string& service, const engine::Engine& engine, Instant now) {
  HealthCheckResponse response;
  const bool serving =
      engine.state(now) == custody::State::kServing &&
      (service == "tallyrun.v1.Submission" || !(engine.is_catching_up(now) || engine.is_not_committing(now)));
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

// A status costs the engine time for every member, and needs no role. So all who wait share one, and the
// engine rests after it.
class StatusRounds : public std::enable_shared_from_this<StatusRounds> {
 public:
  StatusRounds(Backend& backend, std::shared_ptr<Loop> loop, bool brief)
      : backend_{backend}, loop_{std::move(loop)}, brief_{brief} {}

  // From any thread.
  void join(const Reply& reply) {
    handle().post([reply](StatusRounds& rounds) {
      rounds.waiting_.push_back(reply);
      if (!rounds.busy_) rounds.begin();
    });
  }

 private:
  static constexpr int kRestFactor = 9;
  // Or a thread that was kept from its core would seem to have worked for long.
  static constexpr Duration kRestMax = 100ms;

  Handle<StatusRounds> handle() { return {loop_, weak_from_this()}; }

  void begin() {
    busy_ = !waiting_.empty();
    if (!busy_) return;
    backend_.ask([&backend = backend_, brief = brief_, handle = handle(),
                  round = std::exchange(waiting_, {})](engine::Engine&, Instant now) {
      const Instant began = Instant::clock::now();
      const Encoded status = serialize(backend.status(brief, now));
      const Duration rest = std::min((Instant::clock::now() - began) * kRestFactor, kRestMax);
      for (const Reply& reply : round) reply(status);
      handle.post([rest](StatusRounds& rounds) { rounds.handle().after(rest, &StatusRounds::begin); });
    });
  }

  Backend& backend_;
  const std::shared_ptr<Loop> loop_;
  const bool brief_;
  std::vector<Reply> waiting_;
  bool busy_ = false;
};

}  // namespace

void add_monitoring(Router& router, Backend& backend, const std::shared_ptr<Loop>& loop) {
  const auto brief = std::make_shared<StatusRounds>(backend, loop, true);
  const auto full = std::make_shared<StatusRounds>(backend, loop, false);
  router.add<v1::GetStatusRequest>(
      {"tallyrun.v1.Monitoring", "GetStatus", Role::kAnyone},
      [=](Call& call, const auto& request) { (request.brief() ? brief : full)->join(Reply{call}); });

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
