#include "api/cuts.h"
#include "api/dismissal.h"
#include "api/services.h"
#include "api/submit_stream.h"
#include "api/turns.h"
#include "base/try.h"
#include "rpc/convert.h"

namespace tallyrun::api {
namespace {

constexpr Duration kAwaitMax = 10min;

absl::StatusOr<v1::Identity> describe(const engine::Engine& engine, const Options& options, Turns& turns,
                                      const v1::DescribeRequest& request, Instant now) {
  const auto roster = engine.roster();
  const ledger::Member* self = roster->find(options.self);
  if (self == nullptr) return absl::FailedPreconditionError("this node has left the roster");

  v1::Identity identity;
  identity.set_network(roster->network.data(), roster->network.size());
  identity.set_member(index_of(self->id));
  identity.set_member_name(self->name);
  identity.set_payload_bytes_max(options.payload_bytes_max);
  for (const ledger::Producer& producer : self->producers) {
    v1::Identity::Producer& added =
        *(producer.revoked_in ? identity.add_revoked_producers() : identity.add_producers());
    added.set_id(static_cast<std::uint32_t>(producer.id));
    added.set_name(producer.name);
    added.set_public_key(producer.key.data(), producer.key.size());
  }
  if (request.has_producer()) {
    const auto producer = static_cast<ledger::ProducerId>(request.producer());
    TALLYRUN_TRY(engine.check_not_replaced(now));
    const auto last = engine.high_water(producer);
    TALLYRUN_TRY(last);
    identity.set_producer_sequence_last(*last);
    turns.end(producer, request.ends_turn());
    Turns::Turn turn{.first_number = engine.fresh_number(producer)};
    if (request.begins_turn() && std::ranges::count(self->producers, producer, &ledger::Producer::id) > 0)
      turn = turns.begin(producer, turn.first_number, engine.status(now, true).custody.incarnation);
    identity.set_producer_sequence_fresh(turn.first_number);
    identity.set_turn(turn.id);
  }
  return identity;
}

void answer(Call& call, custody::Outcome outcome) {
  if (auto* saved = std::get_if<custody::Saved>(&outcome)) {
    return call.reply(serialize(rpc::to_message(saved->receipt)),
                      with_patience(*call.loop(), std::move(saved->hold)));
  }
  const v1::Refusal refusal = to_message(std::get<custody::Refusal>(outcome));
  call.finish(
      Ending{{static_cast<absl::StatusCode>(refusal.code()), refusal.message()},
             {{"reason", refusal.reason()}, {"retry-after-ms", std::to_string(refusal.retry_after_ms())}}});
}

void submit_one(Backend& backend, const Budget& inbox, Call& call, Request request) {
  absl::StatusOr<SubmitRequest> parsed = parse_submit_request(request.bytes);
  if (!parsed.ok()) return call.finish(parsed.status());
  // Only the engine can tell a retry from a new batch, so only it may refuse one. A request that has a charge
  // has had its turn already.
  if (!request.charge && inbox.spent())
    return answer(call, custody::Refusal{custody::Reason::kUnchecked, 10ms});
  submit(backend, inbox, {*std::move(parsed)}, std::move(request.charge),
         [reply = Reply{call}.without_slot()](SubmitAnswer given) {
           reply.post([outcome = std::move(given.outcome)](Call& call) mutable {
             answer(call, std::move(outcome));
           });
         });
}

struct Awaited {
  ledger::Receipt receipt;
  std::optional<ledger::Number> number;  // by which to follow it
  custody::Level level{};
  bool certify = false, knows_commit = false, has_moved = false;
  Instant deadline;
  Reply reply;
  std::function<bool()> has_left;
};

void await_at_place(Backend& backend, const Awaited& awaited);

void follow(Backend& backend, const Awaited& awaited) {
  const auto on_receipt = [shared = backend.weak_from_this(),
                           moved = awaited](const absl::StatusOr<ledger::Receipt>& receipt) mutable {
    if (!receipt.ok()) return moved.reply(receipt.status());
    moved.has_moved = std::exchange(moved.receipt, *receipt) != *receipt;
    moved.number.reset();
    if (const std::shared_ptr<Backend> backend = shared.lock()) await_at_place(*backend, moved);
  };
  backend.ask([awaited, on_receipt](engine::Engine& engine, Instant now) {
    engine.follow(awaited.receipt, *awaited.number, awaited.deadline, on_receipt, now, awaited.has_left);
  });
}

void await_at_place(Backend& backend, const Awaited& awaited) {
  const auto on_done = [shared = backend.weak_from_this(), awaited](const absl::Status& status) {
    const std::shared_ptr<Backend> backend = shared.lock();
    if (backend == nullptr) return;
    if (awaited.number && (absl::IsFailedPrecondition(status) || absl::IsOutOfRange(status)))
      return follow(*backend, awaited);
    if (!status.ok()) return awaited.reply(status);
    if (awaited.certify) {
      return awaited.reply.post([&backend = *backend, awaited](Call& call) {
        await_certificate(backend, call, awaited.receipt, awaited.deadline);
      });
    }
    // An empty response needs no room, which large proofs may have taken.
    if (!awaited.has_moved) return awaited.reply(status);
    v1::AwaitResponse response;
    *response.mutable_moved() = rpc::to_message(awaited.receipt);
    awaited.reply(response);
  };
  backend.ask([awaited, on_done](engine::Engine& engine, Instant now) {
    engine.await(awaited.receipt, awaited.level, awaited.deadline, on_done, now, awaited.has_left,
                 awaited.knows_commit);
  });
}

void await(Backend& backend, Call& call, const v1::AwaitRequest& request) {
  constexpr std::array kLevels{custody::Level::kSaved, custody::Level::kHeldByMajority,
                               custody::Level::kDeliveredToAll, custody::Level::kCommitted};
  const absl::StatusOr<ledger::Receipt> receipt = rpc::from_message(request.receipt());
  if (!receipt.ok()) return call.finish(receipt.status());
  if (!v1::Level_IsValid(request.level())) return call.finish(absl::InvalidArgumentError("unknown level"));
  if (request.certify() && request.level() != v1::LEVEL_COMMITTED)
    return call.finish(absl::InvalidArgumentError("a certificate needs LEVEL_COMMITTED"));

  const ledger::Number number{static_cast<ledger::ProducerId>(request.producer()),
                              request.producer_sequence()};
  await_at_place(backend, {.receipt = *receipt,
                           .number = number.second == 0 ? std::nullopt : std::optional{number},
                           .level = kLevels[request.level()],
                           .certify = request.certify(),
                           .knows_commit = request.known_committed(),
                           .deadline = std::min(call.deadline(), Instant::clock::now() + kAwaitMax),
                           .reply = Reply{call},
                           .has_left = [caller = call.weak_from_this()] { return caller.expired(); }});
}

}  // namespace

void add_submission(Router& router, Backend& backend, Dismissal& dismissal) {
  const std::string service = "tallyrun.v1.Submission";
  const Options& options = backend.options();
  const Budget inbox{options.memory_bytes / 2};
  // With room to spare, so that a batch that is somewhat too large gets the engine's own clear answer.
  const std::size_t request_bytes_max = options.payload_bytes_max + (1 << 20);
  const Budget arrivals{options.batches_bytes()};
  const auto turns = std::make_shared<Turns>();  // for the engine's thread

  router.add<v1::DescribeRequest>(
      {service, "Describe", Role::kSubmitter}, [&, turns](Call& call, const v1::DescribeRequest& request) {
        backend.ask([&backend, turns, request, reply = Reply{call}](engine::Engine& engine, Instant now) {
          const absl::StatusOr<v1::Identity> identity =
              describe(engine, backend.options(), *turns, request, now);
          identity.ok() ? reply(*identity) : reply(identity.status());
        });
      });

  router.add({service, "Submit", Role::kSubmitter, ThreadGroup::kCalls, 1024, request_bytes_max, arrivals},
             [&backend, inbox](Call& call) {
               call.read_single([&backend, inbox, &call](Request request) {
                 submit_one(backend, inbox, call, std::move(request));
               });
             });

  router.add(
      {service, "SubmitStream", Role::kSubmitter, ThreadGroup::kCalls, 64, request_bytes_max, arrivals},
      [&backend, &dismissal,
       budgets = SubmitStream::Budgets{inbox, Budget{options.memory_bytes / 4}}](Call& call) {
        const auto stream = std::make_shared<SubmitStream>(call, backend, budgets);
        call.keep(stream);
        dismissal.watch(call);
        stream->read();
      });

  router.add<v1::AwaitRequest>(
      {service, "Await", Role::kSubmitter, ThreadGroup::kCalls, 1024},
      [&](Call& call, const v1::AwaitRequest& request) { await(backend, call, request); });
}

}  // namespace tallyrun::api
