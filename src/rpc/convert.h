// Between the API's messages and the ledger's types.
#pragma once

#include <grpcpp/support/status.h>

#include "absl/status/statusor.h"
#include "ledger/cursor.h"
#include "tallyrun/v1/delivery.pb.h"

namespace tallyrun::rpc {

// Abseil and gRPC number their codes alike.
inline absl::Status from_grpc(const grpc::Status& status) {
  return {static_cast<absl::StatusCode>(status.error_code()), status.error_message()};
}
inline grpc::Status to_grpc(const absl::Status& status) {
  return {static_cast<grpc::StatusCode>(status.code()), std::string{status.message()}};
}

v1::Batch to_message(const ledger::Batch& batch);
v1::Receipt to_message(const ledger::Receipt& receipt);
v1::Cursor to_message(const ledger::Cursor& cursor);
v1::Tip to_message(const ledger::Tip& tip);

absl::StatusOr<MemberId> to_member(std::uint32_t number);
absl::StatusOr<ledger::Receipt> from_message(const v1::Receipt& message);
absl::StatusOr<ledger::Cursor> from_message(const v1::Cursor& message);
absl::StatusOr<ledger::Tip> from_message(const v1::Tip& message);

// False unless `text` has exactly the array's size.
template <std::size_t Size>
[[nodiscard]] bool copy_exactly(std::string_view text, std::array<std::uint8_t, Size>& array) {
  if (text.size() != Size) return false;
  std::memcpy(array.data(), text.data(), Size);
  return true;
}

// Of a reader that has taken so many of its batches.
ledger::Position position_after(const v1::Run& run, int batches);
// Moves the cursor past a run. INTERNAL unless that is the next of its stream.
absl::Status advance(ledger::Cursor& cursor, const v1::Run& run);

}  // namespace tallyrun::rpc
