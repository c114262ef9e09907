#include "api/respond.h"
#include "api/run_encoding.h"
#include "tallyrun/v1/order.pb.h"

namespace tallyrun::api {
namespace {

constexpr std::size_t kResponseBytes = 1 << 20, kCallsMax = 16;

// Sends one response at a time, so that what a slow reader has yet to get stays in the stores.
class OrderFeed : public std::enable_shared_from_this<OrderFeed> {
 public:
  explicit OrderFeed(Backend& backend) : backend_{backend} {}

  void start(Call& call, const custody::OrderPosition& after) {
    call.keep(shared_from_this());
    subscription_ =
        backend_.engine().subscribe_in_order(after, [weak = weak_from_this(), reply = Reply{call}] {
          reply.post([weak](Call& call) {
            if (const std::shared_ptr<OrderFeed> feed = weak.lock()) feed->go_on(call);
          });
        });
    go_on(call);
  }

 private:
  void go_on(Call& call) {
    const auto self = shared_from_this();
    make_response(backend_, call, std::bind_front(&OrderFeed::read, self),
                  std::bind_front(&OrderFeed::send, self));
  }

  // The next may begin on another thread as soon as the subscription has asked to be woken.
  absl::StatusOr<Encoded> read() {
    const std::lock_guard lock{mutex_};
    const absl::StatusOr<custody::OrderedReading> reading = subscription_->read(kResponseBytes);
    TALLYRUN_TRY(reading);
    return reading->empty() ? Encoded{} : encode_ordered(*reading);
  }

  void send(Call& call, const absl::StatusOr<Encoded>& response) {
    if (!response.ok()) return call.finish(response.status());
    if (!response->pieces.empty())
      call.write(*response, [self = shared_from_this(), &call] { self->go_on(call); });
  }

  Backend& backend_;
  std::mutex mutex_;
  std::unique_ptr<custody::OrderedSubscription> subscription_;
};

void read_order(Backend& backend, Call& call, const v1::ReadOrderRequest& request) {
  custody::OrderPosition after{request.after()};
  if (!request.digest().empty() && request.digest().size() != after.digest.size())
    return call.finish(absl::InvalidArgumentError("a cut's digest has 32 bytes"));
  std::ranges::copy(request.digest(), after.digest.begin());
  backend.ask([&backend, after, reply = Reply{call}](engine::Engine& engine, Instant now) {
    if (engine.roster()->order_from)
      return reply.post([&backend, after](Call& call) {
        if (call.open()) std::make_shared<OrderFeed>(backend)->start(call, after);
      });
    const absl::Status is_sure = engine.may_claim(engine::Claim::kRoster, now);
    reply(is_sure.ok()
              ? absl::FailedPreconditionError("this network has no order; see `tallyrun roster begin-order`")
              : is_sure);
  });
}

}  // namespace

void add_order(Router& router, Backend& backend, Dismissal& dismissal, const Budget& outbox) {
  router.add<v1::ReadOrderRequest>({.service = "tallyrun.v1.Order",
                                    .method = "Read",
                                    .role = Role::kReader,
                                    .threads = ThreadGroup::kDelivery,
                                    .calls_max = kCallsMax,
                                    .outbox = outbox},
                                   [&](Call& call, const auto& request) {
                                     dismissal.watch(call);
                                     read_order(backend, call, request);
                                   });
}

}  // namespace tallyrun::api
