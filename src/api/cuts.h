#pragma once

#include "api/backend.h"
#include "api/serving/router.h"

namespace tallyrun::api {

// The methods of cuts.proto, which share the `outbox` and the `cursors` of all readers.
void add_cuts(Router& router, Backend& backend, const Budget& outbox, const Budget& cursors);

// The rest of an Await that asks for a certificate.
void await_certificate(Backend& backend, Call& call, const ledger::Receipt& receipt, Instant deadline);

}  // namespace tallyrun::api
