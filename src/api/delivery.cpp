#include <fmt/core.h>

#include "api/consumer_name.h"
#include "api/cuts.h"
#include "api/dismissal.h"
#include "api/feed.h"
#include "api/opening.h"
#include "api/respond.h"
#include "api/rewinds.h"
#include "api/run_encoding.h"
#include "api/services.h"
#include "api/signs_of_life.h"
#include "api/unpacked.h"
#include "rpc/convert.h"
#include "tallyrun/v1/delivery.pb.h"

namespace tallyrun::api {
namespace {

constexpr std::size_t kCursorBytesMax = 256 << 10;
// Of a subscription that waits to learn where the streams begin. Each look costs the engine a status.
constexpr Duration kBetweenLooks = 250ms;
// A Fetch that follows an Await finds the batch here and its votes on their way, and need not fail for that.
constexpr Duration kFetchWaitMax = 2s, kBetweenFetches = 10ms;

// A subscription keeps tables by member.
std::size_t bytes_for_members(const custody::Interest& interest, const ledger::Roster& roster) {
  constexpr std::size_t kStreamBytes = 240, kIndexBytes = 32;
  const std::size_t members = index_of(roster.next_member_id());
  return (interest.origins.empty() ? members : interest.origins.size()) * kStreamBytes +
         members * kIndexBytes;
}

// A cursor may also name members that the node has not heard of yet.
std::size_t bytes_for_strangers(const custody::Interest& interest, const ledger::Roster& roster) {
  constexpr std::size_t kEntryBytes = 128, kIndexBytes = 16;
  const auto& positions = interest.cursor.positions;
  const auto first = positions.lower_bound(roster.next_member_id());
  if (first == positions.end()) return 0;
  const std::size_t span = index_of(positions.rbegin()->first) - index_of(roster.next_member_id());
  return std::distance(first, positions.end()) * kEntryBytes + span * kIndexBytes;
}

using Begin = std::function<void(Call& call, custody::Interest interest, const ledger::Roster& roster,
                                 const std::string& waiting)>;

void send_away_with(Call& call, const v1::SubscribeResponse& response) {
  if (!call.open()) return;
  call.write(serialize(response), [] {});
  call.finish(absl::UnavailableError(response.waiting().reason()));
}

void open(Backend& backend, Call& call, Opening opening, Begin begin) {
  backend.ask([&backend, opening = std::move(opening), begin = std::move(begin), reply = Reply{call}](
                  engine::Engine& engine, Instant now) mutable {
    const Opening::OnOpen on_open = [&engine, begin, reply, now](absl::StatusOr<custody::Interest> interest) {
      if (!interest.ok()) return reply(interest.status());
      // Or a reader that is dismissed would hear each time that its wait is over.
      const std::string waiting = stands_by(engine.state(now)) ? engine.status(now, true).custody.detail : "";
      // Its copies may end in batches that the member's other node has long seen replaced.
      if (!interest->committed && stands_by(engine.state(now))) {
        v1::SubscribeResponse only;
        *only.mutable_start() = rpc::to_message(interest->cursor);
        only.mutable_waiting()->set_reason(
            "only the node that is in service gives batches before they commit; " + waiting);
        return reply.post([only](Call& call) { send_away_with(call, only); });
      }
      reply.post(
          [begin, waiting, interest = *std::move(interest), roster = engine.roster()](Call& call) mutable {
            if (call.open()) begin(call, std::move(interest), *roster, waiting);
          });
    };
    if (opening.open(engine, on_open, now)) return;
    const auto again = [&backend, opening = std::move(opening), begin](Call& call) {
      if (call.open()) open(backend, call, opening, begin);
    };
    reply.post([again](Call& call) { Reply{call}.after(kBetweenLooks, again); });
  });
}

void subscribe(Backend& backend, const Budget& cursors, const Budget& tables, Call& call,
               const v1::SubscribeRequest& request) {
  const absl::StatusOr<Budget::Charge> unpacked = charge_unpacked(cursors, request);
  if (!unpacked.ok()) return call.finish(unpacked.status());
  absl::StatusOr<Opening> opening = Opening::of(request, call.caller());
  if (!opening.ok()) return call.finish(opening.status());

  const Duration linger = std::min<Duration>(std::chrono::milliseconds{request.linger_ms()}, 1s);
  const Begin begin = [&backend, cursors, tables, linger, unpacked](Call& call, custody::Interest interest,
                                                                    const ledger::Roster& roster,
                                                                    const std::string& waiting) {
    if (tables.spent())
      return call.finish(absl::UnavailableError("too many subscriptions for this node's memory; try again"));
    const std::size_t extra_bytes = bytes_for_strangers(interest, roster);
    if (extra_bytes > 0 && cursors.spent())
      return call.finish(absl::UnavailableError("too many cursors name unknown members; try again"));
    const bool has_all = interest.origins.empty() && interest.share_count == 1;
    const auto feed =
        std::make_shared<Feed>(call, linger, backend.readers(), backend.replayers(),
                               backend.calls_loop().get(), has_all ? backend.options().delivery_threads : 1);
    call.keep(feed);
    call.keep(cursors.charge(extra_bytes));
    call.keep(tables.charge(bytes_for_members(interest, roster)));
    feed->start(backend.delivery(), std::move(interest), waiting);
  };
  open(backend, call, *std::move(opening), begin);
}

void fetch(Backend& backend, Call& call, const v1::FetchRequest& request, Duration wait = kFetchWaitMax) {
  const absl::StatusOr<MemberId> origin = rpc::to_member(request.origin());
  if (!origin.ok()) return call.finish(origin.status());
  if (wait > 0s && backend.delivery().awaits_commit(*origin, request.sequence())) {
    return Reply{call}.after(kBetweenFetches, [&backend, request, wait](Call& call) {
      if (call.open()) fetch(backend, call, request, wait - kBetweenFetches);
    });
  }
  const auto read = [&backend, origin = *origin, sequence = request.sequence(),
                     outbox = call.route().outbox] {
    absl::StatusOr<custody::Run> run = backend.delivery().fetch_committed(origin, sequence);
    Budget::Charge charge = run.ok() ? outbox.charge(run->block->bytes.size()) : nullptr;
    return std::pair{std::move(run), std::move(charge)};
  };
  const auto answer = [](Call& call, const auto& fetched) {
    const absl::StatusOr<custody::Run>& run = fetched.first;
    if (run.ok()) call.write(encode_run(*run), [] {});
    call.finish(run.status());
  };
  ReadingTurns{call, backend.readers(), backend.calls_loop().get()}.run(call, read, answer);
}

// What keeps late commits from undoing a rewind or removal. For the engine's thread.
struct Guards {
  Rewinds rewinds{Instant::clock::now()};
  SignsOfLife signs_of_life;

  void on_rewind(const engine::Engine& engine, const std::string& consumer, const ledger::Cursor& to,
                 const custody::Caller& caller, bool has_fence, Instant now) {
    rewinds.add(consumer, caller, now);
    const custody::Status status = engine.status(now).custody;
    std::vector<ledger::Sequence> ends(index_of(engine.roster()->next_member_id()));
    for (const custody::StreamStatus& stream : status.streams)
      ends.at(index_of(stream.origin)) = stream.tip.next_sequence;
    // A proxy may give one connection to several clients, and one that has a fence needs no such trust.
    signs_of_life.on_rewind(consumer, to, ends, has_fence ? std::nullopt : std::optional{caller.connected_at},
                            now);
  }
};

void refuse_as_stale(Call& call) {
  call.retire_connection();
  call.finish(absl::UnavailableError(
      "the consumer was rewound or removed after this connection was made; commit again"));
}

v1::CommitResponse ask_for(std::uint64_t fence) {
  v1::CommitResponse response;
  response.set_fence(fence);
  return response;
}

// A consumer of an earlier release has no mark, so only its positions can show that it is another reader's.
absl::Status check_may_mark(const engine::Engine& engine, const std::string& name,
                            const ledger::Cursor& cursor) {
  const auto is_ahead = [&](const auto& it) { return it.second.next > cursor.of(it.first).next; };
  for (const custody::Consumer& consumer : engine.consumers()) {
    if (consumer.name != name || consumer.is_marked ||
        std::ranges::none_of(consumer.cursor.positions, is_ahead))
      continue;
    return absl::AlreadyExistsError(
        fmt::format("the consumer {} belongs to another reader, which has read further; a backup of that one "
                    "goes on under "
                    "another name",
                    name));
  }
  return absl::OkStatus();
}

void commit(Backend& backend, const Budget& cursors, const std::shared_ptr<Guards>& guards, Call& call,
            const v1::CommitRequest& request) {
  const absl::StatusOr<Budget::Charge> unpacked = charge_unpacked(cursors, request);
  if (!unpacked.ok()) return call.finish(unpacked.status());
  if (absl::Status name = check_consumer_name(request.consumer()); !name.ok()) return call.finish(name);
  absl::StatusOr<ledger::Cursor> cursor = rpc::from_message(request.cursor());
  if (!cursor.ok()) return call.finish(cursor.status());
  const auto scope =
      request.only_these_streams() ? custody::Scope::kNamedStreams : custody::Scope::kAllStreams;
  const auto rewind = request.rewind() ? custody::Rewind::kAllowed : custody::Rewind::kRefused;
  const auto fence = request.has_fence() ? std::optional{request.fence()} : std::nullopt;
  custody::Caller caller = call.caller();
  caller.mark = request.mark();
  for (const auto& [origin, position] : cursor->positions) {
    if (request.heights().contains(index_of(origin)))
      caller.heights[origin] = request.heights().at(index_of(origin));
  }
  backend.ask([consumer = request.consumer(), cursor = *std::move(cursor), scope, rewind, guards, unpacked,
               fence, caller, is_cut = request.has_cut(),
               reply = Reply{call}](engine::Engine& engine, Instant now) mutable {
    // A cut is also a position in the streams that had no batch then, or did not exist.
    if (is_cut) {
      for (const ledger::Member* member : engine.roster()->everybody())
        cursor.positions.try_emplace(member->id);
    }
    Rewinds& rewinds = guards->rewinds;
    rewinds.add_all(engine.consumers_taken_over_at());
    if (fence && fence != rewinds.fence(consumer)) return reply(ask_for(rewinds.fence(consumer)));
    if (!fence && rewinds.may_precede_one(consumer, caller)) return reply.post(refuse_as_stale);
    if (!fence) {
      const absl::Status lives = guards->signs_of_life.check(consumer, cursor, caller.connected_at, now);
      if (!lives.ok()) return reply(lives);
    }
    if (caller.mark != 0) {
      if (const absl::Status may = check_may_mark(engine, consumer, cursor); !may.ok()) return reply(may);
    }
    const auto act = [&] {
      if (rewind == custody::Rewind::kAllowed)
        guards->on_rewind(engine, consumer, cursor, caller, fence.has_value(), now);
      engine.commit(consumer, cursor, reply, now, scope, rewind);
    };
    if (const absl::Status allowed = engine.act_as(caller, consumer, act, now); !allowed.ok()) reply(allowed);
  });
}

absl::Status check_cut_digest(const engine::Engine& engine, const v1::CommitRequest& request) {
  if (request.cut_digest().empty()) return absl::OkStatus();
  if (request.cut_digest().size() != sizeof(ledger::Digest))
    return absl::InvalidArgumentError("a cut's digest has 32 bytes");
  const absl::StatusOr<custody::OrderPosition> own = engine.position_after_cut(request.cut());
  TALLYRUN_TRY(own);
  if (as_text(own->digest) == request.cut_digest()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format("cut {} comes from another history", request.cut()));
}

void commit_cut(Backend& backend, const Budget& cursors, const std::shared_ptr<Guards>& guards, Call& call,
                const v1::CommitRequest& request) {
  if (request.has_cursor() || request.only_these_streams())
    return call.finish(
        absl::InvalidArgumentError("a cut is of all streams, and takes the place of a cursor"));
  asio::post(backend.readers(), [&backend, cursors, guards, request = request, slot = call.slot(),
                                 reply = Reply{call}]() mutable {
    const absl::StatusOr<ledger::Cursor> cursor = backend.engine().cursor_after_cut(request.cut());
    if (!cursor.ok()) return reply(for_client(cursor.status()));
    if (const absl::Status same = check_cut_digest(backend.engine(), request); !same.ok())
      return reply(for_client(same));
    *request.mutable_cursor() = rpc::to_message(*cursor);
    reply.post([&backend, cursors, guards, request](Call& call) {
      commit(backend, cursors, guards, call, request);
    });
  });
}

v1::ListConsumersResponse list_consumers(const engine::Engine& engine) {
  v1::ListConsumersResponse response;
  for (const custody::Consumer& consumer : engine.consumers()) {
    v1::ListConsumersResponse::Consumer& added = *response.add_consumers();
    added.set_name(consumer.name);
    *added.mutable_cursor() = rpc::to_message(consumer.cursor);
    added.set_rewound(consumer.rewound);
    added.set_only_these_streams(consumer.only_these_streams);
    for (const MemberId origin : consumer.left_out) added.add_left_out(index_of(origin));
  }
  return response;
}

}  // namespace

void add_delivery(Router& router, Backend& backend, Dismissal& dismissal) {
  const std::string service = "tallyrun.v1.Delivery";
  const Options& options = backend.options();
  const Budget readers{options.batches_bytes()};
  const Budget cursors{std::max<std::size_t>(options.memory_bytes / 4, 8 << 20)};
  const Budget tables{std::max<std::size_t>(options.memory_bytes / 2, 16 << 20)};
  const auto guards = std::make_shared<Guards>();

  add_cuts(router, backend, readers, cursors);
  add_audit(router, backend, readers);
  add_order(router, backend, dismissal, readers);
  router.add<v1::SubscribeRequest>({service, "Subscribe", Role::kReader, ThreadGroup::kDelivery, 256,
                                    kCursorBytesMax, Budget{1 << 20}, readers},
                                   [&, cursors, tables](Call& call, const auto& request) {
                                     dismissal.watch(call);
                                     subscribe(backend, cursors, tables, call, request);
                                   });
  router.add<v1::FetchRequest>({.service = service,
                                .method = "Fetch",
                                .role = Role::kReader,
                                .threads = ThreadGroup::kDelivery,
                                .outbox = readers},
                               [&](Call& call, const auto& request) { fetch(backend, call, request); });
  router.add<v1::CommitRequest>({service, "Commit", Role::kReader, ThreadGroup::kCalls, 64, kCursorBytesMax},
                                [&, cursors, guards](Call& call, const auto& request) {
                                  (request.has_cut() ? commit_cut : commit)(backend, cursors, guards, call,
                                                                            request);
                                });
  router.add<v1::ListConsumersRequest>(
      {service, "ListConsumers", Role::kReaderOrOperator}, [&](Call& call, const auto&) {
        backend.ask([reply = Reply{call}](engine::Engine& engine, Instant now) {
          const absl::Status status = engine.may_claim(engine::Claim::kConsumers, now);
          status.ok() ? reply(list_consumers(engine)) : reply(status);
        });
      });
  router.add<v1::RemoveConsumerRequest>(
      {service, "RemoveConsumer", Role::kOperator}, [&, guards](Call& call, const auto& request) {
        backend.ask([consumer = request.consumer(), guards, caller = call.caller(), reply = Reply{call}](
                        engine::Engine& engine, Instant now) {
          if (check_consumer_name(consumer).ok())
            guards->on_rewind(engine, consumer, {}, caller, /*has_fence=*/false, now);
          engine.remove_consumer(consumer, reply, now);
        });
      });
}

}  // namespace tallyrun::api
