// Reads a SubmitRequest by hand. The generated code would copy the payload, keep the room of one that a later
// field replaces, and unpack millions of unknown fields to eight times their size.
#pragma once

#include "absl/status/statusor.h"
#include "api/senders.h"
#include "base/time.h"
#include "ledger/block.h"

namespace tallyrun::api {

struct SubmitRequest {
  ledger::Batch batch;  // its payload keeps hardly more than itself alive
  bool has_signature = false;
  Duration admission_timeout{};
  Sender sender{};
};

absl::StatusOr<SubmitRequest> parse_submit_request(const Slice& bytes);

}  // namespace tallyrun::api
