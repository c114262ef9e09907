#include "api/feed.h"
#include "api/opening.h"
#include "api/run_encoding.h"
#include "api/services.h"
#include "rpc/convert.h"
#include "tallyrun/v1/delivery.pb.h"

namespace tallyrun::api {
namespace {

void subscribe(Backend& backend, Budget& outbox, Call& call, const v1::SubscribeRequest& request) {
  absl::StatusOr<Opening> opening = Opening::of(request);
  if (!opening.ok()) return call.finish(opening.status());

  const Duration linger = std::min<Duration>(std::chrono::milliseconds{request.linger_ms()}, 1s);
  Opening::OnOpen on_open = [&backend, &outbox, linger,
                             reply = Reply{call}](absl::StatusOr<custody::Interest> interest) {
    reply.post([&backend, &outbox, linger, interest = std::move(interest)](Call& call) mutable {
      if (!interest.ok() || !call.open()) return call.finish(interest.status());
      const auto feed = std::make_shared<Feed>(call, outbox, linger, backend.readers());
      call.keep(feed);
      feed->start(backend.delivery(), *std::move(interest));
    });
  };
  backend.ask([opening = *std::move(opening), on_open](engine::Engine& engine, Instant now) mutable {
    opening.open(engine, on_open, now);
  });
}

void fetch(Backend& backend, Budget& outbox, Call& call, const v1::FetchRequest& request) {
  const absl::StatusOr<MemberId> origin = rpc::to_member(request.origin());
  if (!origin.ok()) return call.finish(origin.status());
  if (outbox.spent()) return call.finish(absl::UnavailableError("too much is being sent; try again"));
  const absl::StatusOr<custody::Run> run = backend.delivery().fetch(*origin, request.sequence());
  if (!run.ok()) return call.finish(run.status());
  call.reply(encode_run(*run), outbox.charge(run->block->bytes.size()));
}

void commit(Backend& backend, Call& call, const v1::CommitRequest& request) {
  if (absl::Status name = check_consumer_name(request.consumer()); !name.ok()) return call.finish(name);
  absl::StatusOr<ledger::Cursor> cursor = rpc::from_message(request.cursor());
  if (!cursor.ok()) return call.finish(cursor.status());
  backend.ask([consumer = request.consumer(), cursor = *std::move(cursor), reply = Reply{call}](
                  engine::Engine& engine, Instant now) { engine.commit(consumer, cursor, reply, now); });
}

v1::ListConsumersResponse list_consumers(const engine::Engine& engine) {
  v1::ListConsumersResponse response;
  for (const custody::Consumer& consumer : engine.consumers()) {
    v1::ListConsumersResponse::Consumer& added = *response.add_consumers();
    added.set_name(consumer.name);
    *added.mutable_cursor() = rpc::to_message(consumer.cursor);
    added.set_rewound(consumer.rewound);
  }
  return response;
}

}  // namespace

void add_delivery(Router& router, Backend& backend) {
  const std::string service = "tallyrun.v1.Delivery";
  // Two budgets, so that a stalled Fetch cannot hold up the subscribers.
  const auto subscribers = std::make_shared<Budget>(backend.options().memory_bytes / 8 * 3);
  const auto fetches = std::make_shared<Budget>(backend.options().memory_bytes / 8);

  router.add<v1::SubscribeRequest>(
      {service, "Subscribe", Role::kReader, ThreadGroup::kDelivery, 256},
      [&, subscribers](Call& call, const auto& request) { subscribe(backend, *subscribers, call, request); });
  router.add<v1::FetchRequest>(
      {service, "Fetch", Role::kReader, ThreadGroup::kDelivery},
      [&, fetches](Call& call, const auto& request) { fetch(backend, *fetches, call, request); });
  router.add<v1::CommitRequest>({service, "Commit", Role::kReader},
                                [&](Call& call, const auto& request) { commit(backend, call, request); });
  router.add<v1::ListConsumersRequest>({service, "ListConsumers", Role::kReader}, [&](Call& call,
                                                                                      const auto&) {
    backend.ask([reply = Reply{call}](engine::Engine& engine, Instant) { reply(list_consumers(engine)); });
  });
  router.add<v1::RemoveConsumerRequest>(
      {service, "RemoveConsumer", Role::kOperator}, [&](Call& call, const auto& request) {
        backend.ask(
            [consumer = request.consumer(), reply = Reply{call}](engine::Engine& engine, Instant now) {
              engine.remove_consumer(consumer, reply, now);
            });
      });
}

}  // namespace tallyrun::api
