#include "api/cuts.h"
#include "api/services.h"
#include "api/submit_stream.h"
#include "base/try.h"
#include "rpc/convert.h"

namespace tallyrun::api {
namespace {

constexpr Duration kAwaitMax = 10min;
constexpr std::size_t kWideWindows = 4;

absl::StatusOr<v1::Identity> describe(const engine::Engine& engine, const Options& options,
                                      const v1::DescribeRequest& request) {
  const auto roster = engine.roster();
  const ledger::Member* self = roster->find(options.self);
  if (self == nullptr) return absl::FailedPreconditionError("this node has left the roster");

  v1::Identity identity;
  identity.set_network(roster->network.data(), roster->network.size());
  identity.set_member(index_of(self->id));
  identity.set_member_name(self->name);
  identity.set_payload_bytes_max(options.payload_bytes_max);
  for (const ledger::Producer& producer : self->producers) {
    if (producer.revoked_in) continue;
    v1::Identity::Producer& added = *identity.add_producers();
    added.set_id(static_cast<std::uint32_t>(producer.id));
    added.set_name(producer.name);
    added.set_public_key(producer.key.data(), producer.key.size());
  }
  if (request.has_producer()) {
    const auto last = engine.high_water(static_cast<ledger::ProducerId>(request.producer()));
    TALLYRUN_TRY(last);
    identity.set_producer_sequence_last(*last);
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
  submit(
      backend, inbox, {*std::move(parsed)}, std::move(request.charge),
      [reply = Reply{call}.without_slot()](ledger::Number, custody::Outcome outcome) {
        reply.post([outcome = std::move(outcome)](Call& call) mutable { answer(call, std::move(outcome)); });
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

  const Instant deadline = std::min(call.deadline(), Instant::clock::now() + kAwaitMax);
  if (request.certify()) return await_certificate(backend, call, *receipt, deadline);
  backend.ask([receipt = *receipt, level = kLevels[request.level()], deadline, reply = Reply{call},
               caller = call.weak_from_this()](engine::Engine& engine, Instant now) {
    engine.await(receipt, level, deadline, reply, now, [caller] { return caller.expired(); });
  });
}

}  // namespace

void add_submission(Router& router, Backend& backend) {
  const std::string service = "tallyrun.v1.Submission";
  const Options& options = backend.options();
  const Budget inbox{options.memory_bytes / 2};
  // With room to spare, so that a batch that is somewhat too large gets the engine's own clear answer.
  const std::size_t request_bytes_max = options.payload_bytes_max + (1 << 20);
  const Budget arrivals{options.batches_bytes()};

  router.add<v1::DescribeRequest>(
      {service, "Describe", Role::kSubmitter}, [&](Call& call, const v1::DescribeRequest& request) {
        backend.ask([&backend, request, reply = Reply{call}](engine::Engine& engine, Instant) {
          const absl::StatusOr<v1::Identity> identity = describe(engine, backend.options(), request);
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
      [&backend, budgets = SubmitStream::Budgets{inbox, Budget{kWideWindows}}](Call& call) {
        const auto stream = std::make_shared<SubmitStream>(call, backend, budgets);
        call.keep(stream);
        stream->read();
      });

  router.add<v1::AwaitRequest>(
      {service, "Await", Role::kSubmitter, ThreadGroup::kCalls, 1024},
      [&](Call& call, const v1::AwaitRequest& request) { await(backend, call, request); });
}

}  // namespace tallyrun::api
