// Responses that are read from the stores.
#pragma once

#include "api/services.h"

namespace tallyrun::api {

using MakeResponse = std::function<absl::StatusOr<Encoded>()>;

// Damage is mended from other members, so to a client it is only a reason to ask again.
absl::Status for_client(const absl::Status& status);

// Runs `make` where it may wait for the disk, once the outbox has room, and then `take` on the call's loop.
void make_response(Backend& backend, Call& call, MakeResponse make,
                   std::function<void(Call&, const absl::StatusOr<Encoded>&)> take);
// Ends the call with that response. From any thread.
void reply_with(Backend& backend, const Reply& reply, MakeResponse make);

}  // namespace tallyrun::api
