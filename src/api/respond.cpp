#include "api/respond.h"

#include "api/reading_turns.h"

namespace tallyrun::api {

absl::Status for_client(const absl::Status& status) {
  return absl::IsDataLoss(status) ? absl::UnavailableError(status.message()) : status;
}

void make_response(Backend& backend, Call& call, MakeResponse make,
                   std::function<void(Call&, const absl::StatusOr<Encoded>&)> take) {
  if (!call.open()) return;
  const auto charged = [make = std::move(make), outbox = call.route().outbox] {
    absl::StatusOr<Encoded> response = make();
    if (!response.ok()) response = for_client(response.status());
    Budget::Charge charge = response.ok() ? outbox.charge(response->bytes_kept) : nullptr;
    return std::pair{std::move(response), std::move(charge)};
  };
  // Never on the call's own loop: the signatures of a large cut would hold up its other readers.
  ReadingTurns{call, backend.readers(), call.loop().get()}.run(
      call, charged, [take = std::move(take)](Call& call, const auto& made) { take(call, made.first); });
}

void reply_with(Backend& backend, const Reply& reply, MakeResponse make) {
  reply.post([&backend, make = std::move(make)](Call& call) {
    make_response(backend, call, make, [](Call& call, const absl::StatusOr<Encoded>& response) {
      if (response.ok()) call.write(*response, [] {});
      call.finish(response.status());
    });
  });
}

}  // namespace tallyrun::api
