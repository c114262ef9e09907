#include "rpc/convert.h"

#include <fmt/core.h>

#include "base/try.h"

namespace tallyrun::rpc {

v1::Batch to_message(const ledger::Batch& batch) {
  v1::Batch message;
  message.set_producer(static_cast<std::uint32_t>(batch.producer));
  message.set_producer_sequence(batch.producer_sequence);
  message.set_signature(batch.signature.data(), batch.signature.size());
  message.set_payload(batch.payload.data(), batch.payload.size());
  return message;
}

v1::Receipt to_message(const ledger::Receipt& receipt) {
  v1::Receipt message;
  message.set_origin(index_of(receipt.origin));
  message.set_incarnation(receipt.incarnation);
  message.set_sequence(receipt.sequence);
  message.set_digest(receipt.digest.data(), receipt.digest.size());
  return message;
}

v1::Cursor to_message(const ledger::Cursor& cursor) {
  v1::Cursor message;
  for (const auto& [origin, position] : cursor.positions) {
    v1::Position& added = *message.add_positions();
    added.set_origin(index_of(origin));
    added.set_next_sequence(position.next);
    if (position.has_hash()) added.set_hash(position.hash.data(), position.hash.size());
  }
  return message;
}

v1::Tip to_message(const ledger::Tip& tip) {
  v1::Tip message;
  message.set_bytes(tip.offset);
  message.set_height(tip.height);
  message.set_hash(tip.hash.data(), tip.hash.size());
  message.set_next_sequence(tip.next_sequence);
  message.set_mark(tip.mark);
  return message;
}

ledger::Position position_after(const v1::Run& run, int batches) {
  ledger::Position position{run.first_sequence() + batches};
  std::copy_n(run.hash().begin(), std::min(run.hash().size(), position.hash.size()), position.hash.begin());
  return position;
}

absl::Status advance(ledger::Cursor& cursor, const v1::Run& run) {
  ledger::Position& position = cursor.positions[member_at(run.origin())];
  if (run.first_sequence() != position.next)
    return absl::InternalError("the node skipped or repeated a batch");
  position = position_after(run, run.batches_size());
  return absl::OkStatus();
}

absl::StatusOr<MemberId> to_member(std::uint32_t number) {
  if (index_of(member_at(number)) == number) return member_at(number);
  return absl::InvalidArgumentError(fmt::format("{} is no member's number", number));
}

absl::StatusOr<ledger::Receipt> from_message(const v1::Receipt& message) {
  const absl::StatusOr<MemberId> origin = to_member(message.origin());
  TALLYRUN_TRY(origin);
  ledger::Receipt receipt{*origin, message.incarnation(), message.sequence()};
  if (!copy_exactly(message.digest(), receipt.digest)) {
    return absl::InvalidArgumentError("a receipt's digest has 32 bytes");
  }
  return receipt;
}

absl::StatusOr<ledger::Cursor> from_message(const v1::Cursor& message) {
  ledger::Cursor cursor;
  for (const v1::Position& position : message.positions()) {
    const absl::StatusOr<MemberId> origin = to_member(position.origin());
    TALLYRUN_TRY(origin);
    ledger::Position value{std::max(position.next_sequence(), ledger::kFirstSequence)};
    if (!position.hash().empty() && !copy_exactly(position.hash(), value.hash))
      return absl::InvalidArgumentError("a position's hash has 32 bytes, or none");
    if (!cursor.positions.emplace(*origin, value).second) {
      return absl::InvalidArgumentError(fmt::format("the cursor names stream {} twice", position.origin()));
    }
  }
  return cursor;
}

absl::StatusOr<ledger::Tip> from_message(const v1::Tip& message) {
  ledger::Tip tip{message.bytes(), message.height(), message.next_sequence(), {}, message.mark()};
  if (!copy_exactly(message.hash(), tip.hash)) return absl::InvalidArgumentError("a tip's hash has 32 bytes");
  return tip;
}

}  // namespace tallyrun::rpc
