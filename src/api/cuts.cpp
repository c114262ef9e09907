#include "api/cuts.h"

#include "api/respond.h"
#include "api/run_encoding.h"
#include "api/unpacked.h"
#include "custody/delivering/inventory.h"
#include "rpc/certificates.h"
#include "rpc/convert.h"
#include "tallyrun/v1/cuts.pb.h"
#include "tallyrun/v1/submission.pb.h"

namespace tallyrun::api {
namespace {

using Certificate = std::shared_ptr<const quorum::Certificate>;
using Inventory = std::shared_ptr<const custody::Inventory>;

constexpr Duration kGetCutMax = 1min;
// A cut is usually here already, or milliseconds away. Beyond that, the reader should hear what is missing.
constexpr Duration kBetweenLooks = 5ms, kAwaitCutMax = 3s;
// A tip and two positions take a third of a kilobyte.
constexpr std::size_t kRequestBytesMax = 1 << 20;
constexpr std::size_t kResponseBytes = 1 << 20, kSeedBytesMax = 64, kCallsMax = 16;

// It is charged for as long as it is kept, which may be long while the readers' threads wait for a disk.
absl::StatusOr<Certificate> unpack(const Budget& certificates, const v1::Certificate& message) {
  constexpr std::size_t kUnpackingFactor = 2;
  if (certificates.spent()) return absl::UnavailableError("too many large certificates; try again");
  absl::StatusOr<quorum::Certificate> parsed = rpc::from_message(message);
  TALLYRUN_TRY(parsed);
  const auto charged = std::make_shared<std::pair<quorum::Certificate, Budget::Charge>>(
      *std::move(parsed), certificates.charge(message.ByteSizeLong() * kUnpackingFactor));
  return Certificate{charged, &charged->first};
}

// Goes on, on a reader's thread, only with a certificate that is true.
void check(Backend& backend, const Budget& certificates, Call& call, const v1::Certificate& message,
           std::function<void(const Reply&, const Inventory&, const Certificate&)> go_on) {
  absl::StatusOr<Certificate> parsed = unpack(certificates, message);
  if (!parsed.ok()) return call.finish(parsed.status());
  backend.ask([&backend, certificate = *std::move(parsed), go_on = std::move(go_on), reply = Reply{call}](
                  engine::Engine& engine, Instant) {
    const auto judge = [=, inventory = engine.inventory()] {
      const absl::Status verdict = inventory->check(*certificate);
      verdict.ok() ? go_on(reply, inventory, certificate) : reply(verdict);
    };
    reply.post([&backend, judge](Call&) { asio::post(backend.readers(), judge); });
  });
}

void get_cut(Backend& backend, Call& call) {
  const Instant deadline = std::min(call.deadline(), Instant::clock::now() + kGetCutMax);
  backend.ask([&backend, deadline, reply = Reply{call}, caller = call.weak_from_this()](
                  engine::Engine& engine, Instant now) {
    const auto on_cut = [&backend, reply](const absl::StatusOr<Certificate>& cut) {
      if (!cut.ok()) return reply(cut.status());
      reply_with(backend, reply, [cut] { return serialize(rpc::to_message(**cut)); });
    };
    engine.certify_cut(deadline, on_cut, now, [caller] { return caller.expired(); });
  });
}

absl::StatusOr<Encoded> holds_cut(const custody::Inventory& inventory, const quorum::Certificate& cut) {
  const absl::StatusOr<std::vector<MemberId>> missing = inventory.missing(cut.tips());
  TALLYRUN_TRY(missing);
  v1::HoldsCutResponse response;
  response.set_held(missing->empty());
  for (const MemberId origin : *missing) response.add_missing(index_of(origin));
  return serialize(response);
}

void prove(Backend& backend, const Budget& certificates, Call& call, const v1::ProveRequest& request) {
  const absl::StatusOr<MemberId> origin = rpc::to_member(request.origin());
  if (!origin.ok()) return call.finish(origin.status());
  check(backend, certificates, call, request.certificate(),
        [&backend, origin = *origin, sequence = request.sequence()](
            const Reply& reply, const Inventory& inventory, const Certificate& certificate) {
          reply_with(backend, reply, [=]() -> absl::StatusOr<Encoded> {
            auto certified = inventory->prove(*certificate, origin, sequence);
            TALLYRUN_TRY(certified);
            return encode_certified(*std::move(certified));
          });
        });
}

// Sends one response at a time, so that what a slow reader has yet to get stays in the stores.
class CutFeed : public std::enable_shared_from_this<CutFeed> {
 public:
  CutFeed(Backend& backend, Inventory inventory, custody::CutRange range, quorum::Tips unread,
          Budget::Charge unpacked)
      : backend_{backend},
        inventory_{std::move(inventory)},
        range_{std::move(range)},
        unpacked_{std::move(unpacked)},
        awaited_{std::move(unread)} {}

  void go_on(Call& call) {
    const auto self = shared_from_this();
    make_response(backend_, call, std::bind_front(&CutFeed::read, self),
                  std::bind_front(&CutFeed::send, self));
  }

 private:
  absl::StatusOr<Encoded> read() {
    if (!reader_.ok()) {
      TALLYRUN_TRY(inventory_->await(awaited_));
      TALLYRUN_TRY(reader_ = inventory_->read(range_));
    }
    absl::StatusOr<std::vector<custody::Run>> runs = reader_->read(kResponseBytes);
    TALLYRUN_TRY(runs);
    static_assert(int{v1::ReadCutResponse::kRunsFieldNumber} == v1::SubscribeResponse::kRunsFieldNumber);
    return encode_subscribe_response({*std::move(runs)});
  }

  void send(Call& call, const absl::StatusOr<Encoded>& response) {
    const auto again = std::bind_front(&CutFeed::go_on, shared_from_this());
    if (!awaited_.empty() && absl::IsUnavailable(response.status()) && Instant::clock::now() < patient_until_)
      return Reply{call}.after(kBetweenLooks, again);
    if (!response.ok() || response->pieces.empty()) return call.finish(response.status());
    call.write(*response, [again, &call] { again(call); });
  }

  Backend& backend_;
  const Inventory inventory_;
  const custody::CutRange range_;
  const Budget::Charge unpacked_;
  const Instant patient_until_ = Instant::clock::now() + kAwaitCutMax;
  quorum::Tips awaited_;
  absl::StatusOr<custody::CutReader> reader_;
};

// Without the cut.
absl::StatusOr<custody::CutRange> range_of(const v1::ReadCutRequest& request) {
  if (request.seed().size() > kSeedBytesMax) return absl::InvalidArgumentError("a seed has at most 64 bytes");
  absl::StatusOr<ledger::Cursor> start = rpc::from_message(request.start());
  TALLYRUN_TRY(start);
  custody::CutRange range{.start = *std::move(start), .seed = {request.seed().begin(), request.seed().end()}};
  if (!request.has_progress()) return range;

  absl::StatusOr<ledger::Cursor> cursor = rpc::from_message(request.progress().cursor());
  TALLYRUN_TRY(cursor);
  const absl::StatusOr<MemberId> last_origin = rpc::to_member(request.progress().last_origin());
  TALLYRUN_TRY(last_origin);
  const auto is_behind = [&](const auto& it) { return it.second.next < range.start.of(it.first).next; };
  if (std::ranges::any_of(cursor->positions, is_behind) ||
      cursor->of(*last_origin).next <= range.start.of(*last_origin).next)
    return absl::InvalidArgumentError(
        "the progress must lie beyond the start in its last origin's stream, and before it in none");
  range.progress = {*std::move(cursor), *last_origin};
  return range;
}

void read_cut(Backend& backend, const Budget& cursors, const Budget& certificates, Call& call,
              const v1::ReadCutRequest& request) {
  const absl::StatusOr<Budget::Charge> unpacked = charge_unpacked(cursors, request);
  if (!unpacked.ok()) return call.finish(unpacked.status());
  absl::StatusOr<custody::CutRange> asked = range_of(request);
  if (!asked.ok()) return call.finish(asked.status());
  check(backend, certificates, call, request.cut(),
        [&backend, unpacked, asked = std::make_shared<custody::CutRange>(*std::move(asked))](
            const Reply& reply, const Inventory& inventory, const Certificate& cut) {
          custody::CutRange range = std::move(*asked);
          range.network = cut->network;
          range.tips = cut->tips();
          absl::StatusOr<quorum::Tips> unread = range.unread();
          if (!unread.ok()) return reply(unread.status());
          reply.post(
              std::bind_front(&CutFeed::go_on, std::make_shared<CutFeed>(backend, inventory, std::move(range),
                                                                         *std::move(unread), *unpacked)));
        });
}

}  // namespace

void await_certificate(Backend& backend, Call& call, const ledger::Receipt& receipt, Instant deadline) {
  backend.ask([&backend, receipt, deadline, reply = Reply{call}, caller = call.weak_from_this()](
                  engine::Engine& engine, Instant now) {
    const auto on_certificate = [&backend, inventory = engine.inventory(), receipt,
                                 reply](const absl::StatusOr<Certificate>& given) {
      if (!given.ok()) return reply(given.status());
      reply_with(backend, reply, [inventory, given, receipt]() -> absl::StatusOr<Encoded> {
        auto certified = inventory->prove(**given, receipt.origin, receipt.sequence);
        TALLYRUN_TRY(certified);
        if (certified->receipt != receipt) return absl::NotFoundError("this node has saved no such batch");
        return encode_certified(*std::move(certified), v1::AwaitResponse::kCertifiedFieldNumber);
      });
    };
    engine.certify(receipt, deadline, on_certificate, now, [caller] { return caller.expired(); });
  });
}

void add_cuts(Router& router, Backend& backend, const Budget& outbox, const Budget& cursors) {
  const Budget arrivals{kRequestBytesMax}, certificates{8 << 20};
  const auto route = [&](const std::string& method) {
    return Route{"tallyrun.v1.Cuts", method,           Role::kReader, ThreadGroup::kDelivery,
                 kCallsMax,          kRequestBytesMax, arrivals,      outbox};
  };
  router.add<v1::GetCutRequest>(route("GetCut"), [&](Call& call, const auto&) { get_cut(backend, call); });
  router.add<v1::HoldsCutRequest>(route("HoldsCut"), [&, certificates](Call& call, const auto& request) {
    check(backend, certificates, call, request.cut(),
          [&](const Reply& reply, const Inventory& inventory, const Certificate& cut) {
            reply_with(backend, reply, [=] { return holds_cut(*inventory, *cut); });
          });
  });
  router.add<v1::ReadCutRequest>(route("ReadCut"),
                                 [&, cursors, certificates](Call& call, const auto& request) {
                                   read_cut(backend, cursors, certificates, call, request);
                                 });
  router.add<v1::ProveRequest>(route("Prove"), [&, certificates](Call& call, const auto& request) {
    prove(backend, certificates, call, request);
  });
}

}  // namespace tallyrun::api
