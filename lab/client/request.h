#pragma once

#include <functional>

#include "ledger/batch.h"

namespace tallyrun::lab {

// A SubmitRequest of producer 0, with gRPC's prefix. It is written by hand so that the payload is made where
// it will be sent from: `complete` fills it in, and returns its signature.
Slice framed_request(std::uint64_t producer_sequence, std::size_t payload_bytes, std::uint32_t timeout_ms,
                     const std::function<ledger::Signature(MutableByteView payload)>& complete);

}  // namespace tallyrun::lab
