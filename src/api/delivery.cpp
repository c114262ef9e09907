#include "absl/strings/ascii.h"
#include "api/feed.h"
#include "api/run_encoding.h"
#include "api/services.h"
#include "base/try.h"
#include "rpc/convert.h"
#include "tallyrun/v1/delivery.pb.h"

namespace tallyrun::api {
namespace {

absl::Status check_consumer_name(std::string_view name) {
  const auto allowed = [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '.' || letter == '_' || letter == '-';
  };
  if (!name.empty() && name.size() <= 64 && std::all_of(name.begin(), name.end(), allowed)) return {};
  return absl::InvalidArgumentError("a consumer's name is 1 to 64 letters, digits, '.', '_' or '-'");
}

absl::StatusOr<custody::Interest> interest_of(const v1::SubscribeRequest& request) {
  if (!request.consumer().empty()) {
    TALLYRUN_TRY(check_consumer_name(request.consumer()));
  }
  if (!v1::SubscribeRequest::Start_IsValid(request.start()))
    return absl::InvalidArgumentError("unknown start");
  absl::StatusOr<ledger::Cursor> cursor = rpc::from_message(request.cursor());
  TALLYRUN_TRY(cursor);

  std::set<MemberId> origins;
  for (const std::uint32_t number : request.origins()) {
    const absl::StatusOr<MemberId> origin = rpc::to_member(number);
    TALLYRUN_TRY(origin);
    origins.insert(*origin);
  }
  return custody::Interest{{origins.begin(), origins.end()}, *std::move(cursor)};
}

// A subscription on its way through the engine's thread, where it learns where to begin.
struct Opening {
  custody::Interest interest;
  std::string consumer;
  bool brings_cursor = false;
  v1::SubscribeRequest::Start start{};
  std::function<void(absl::StatusOr<custody::Interest>)> on_open;

  void open(engine::Engine& engine, Instant now) {
    for (const MemberId origin : interest.origins) {
      if (!engine.roster()->keys_of(origin).empty()) continue;
      return on_open(absl::NotFoundError("the roster has no member " + std::to_string(index_of(origin))));
    }
    absl::StatusOr<ledger::Cursor> stored = consumer.empty() ? ledger::Cursor{} : engine.resume(consumer);
    const bool must_commit =
        absl::IsNotFound(stored.status()) || (absl::IsFailedPrecondition(stored.status()) && brings_cursor);
    if (!stored.ok() && !must_commit) return on_open(stored.status());
    if (stored.ok()) interest.cursor.positions.merge(stored->positions);

    if (absl::Status placed = place_other_streams(engine, now); !placed.ok()) return on_open(placed);
    if (!must_commit) return on_open(std::move(interest));
    custody::OnDone on_committed = [on_open = on_open, interest = interest](const absl::Status& status) {
      status.ok() ? on_open(interest) : on_open(status);
    };
    engine.commit(consumer, interest.cursor, std::move(on_committed), now);
  }

  // "Oldest" and "new" become positions, so that the subscriber can come back to exactly this start.
  absl::Status place_other_streams(const engine::Engine& engine, Instant now) {
    if (start == v1::SubscribeRequest::START_BEGINNING) return {};
    const custody::Status status = engine.status(now).custody;
    if (status.state == custody::State::kStarting || status.state == custody::State::kRecovering) {
      return absl::UnavailableError("the node is starting: " + status.detail);
    }
    for (const custody::StreamStatus& stream : status.streams) {
      const bool oldest = start == v1::SubscribeRequest::START_OLDEST;
      interest.cursor.positions.insert(
          {stream.origin, {oldest ? stream.first_sequence : stream.next_sequence}});
    }
    return {};
  }
};

void subscribe(Backend& backend, Budget& outbox, Call& call, const v1::SubscribeRequest& request) {
  absl::StatusOr<custody::Interest> asked = interest_of(request);
  if (!asked.ok()) return call.finish(asked.status());

  const Duration linger = std::min<Duration>(std::chrono::milliseconds{request.linger_ms()}, 1s);
  auto on_open = [&backend, &outbox, linger,
                  reply = Reply{call}](absl::StatusOr<custody::Interest> interest) {
    reply.post([&backend, &outbox, linger, interest = std::move(interest)](Call& call) mutable {
      if (!interest.ok() || !call.open()) return call.finish(interest.status());
      const auto feed = std::make_shared<Feed>(call, outbox, linger);
      call.keep(feed);
      feed->start(backend.delivery(), *std::move(interest));
    });
  };
  Opening opening{*std::move(asked), request.consumer(), request.has_cursor(), request.start(), on_open};
  backend.ask([opening = std::move(opening)](engine::Engine& engine, Instant now) mutable {
    opening.open(engine, now);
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
  // Apart, so that a stalled Fetch cannot hold up the subscribers.
  const auto subscribers = std::make_shared<Budget>(backend.options().memory_bytes / 8 * 3);
  const auto fetches = std::make_shared<Budget>(backend.options().memory_bytes / 8);

  router.add<v1::SubscribeRequest>(
      {service, "Subscribe", Lane::kDelivery, 256},
      [&, subscribers](Call& call, const auto& request) { subscribe(backend, *subscribers, call, request); });
  router.add<v1::FetchRequest>(
      {service, "Fetch", Lane::kDelivery},
      [&, fetches](Call& call, const auto& request) { fetch(backend, *fetches, call, request); });
  router.add<v1::CommitRequest>({service, "Commit"},
                                [&](Call& call, const auto& request) { commit(backend, call, request); });
  router.add<v1::ListConsumersRequest>({service, "ListConsumers"}, [&](Call& call, const auto&) {
    backend.ask([reply = Reply{call}](engine::Engine& engine, Instant) { reply(list_consumers(engine)); });
  });
  router.add<v1::RemoveConsumerRequest>({service, "RemoveConsumer"}, [&](Call& call, const auto& request) {
    backend.ask([consumer = request.consumer(), reply = Reply{call}](engine::Engine& engine, Instant now) {
      engine.remove_consumer(consumer, reply, now);
    });
  });
}

}  // namespace tallyrun::api
