// Reads the records of a subscriber's batches. It unpacks one batch at a time. See docs/records.md.
#pragma once

#include "clients/cpp/envelope.h"
#include "clients/cpp/subscriber.h"

namespace tallyrun::client {

struct Record {
  MemberId origin{};
  ledger::Sequence sequence = 0;  // of its batch
  std::uint32_t index = 0;        // in its batch
  ledger::ProducerId producer{};
  Slice payload;  // keeps its whole batch in memory
};

// The first `count` records of the batch `sequence` have been read, and it has more.
struct HalfRead {
  ledger::Sequence sequence = 0;
  std::uint32_t count = 0;
  ledger::Digest hash{};  // of its block, as in a position

  bool operator==(const HalfRead&) const = default;
};

class RecordReader {
 public:
  // Is given, from within `next`, a plain batch or a bad envelope, and the error of unpack_records. Reading
  // goes on behind that batch.
  using OnUnreadable = std::function<void(const Record& whole_batch, const absl::Status& why)>;

  // `subscriber` must be unread, and outlive this. To resume within a batch, give the earlier `half_read()`.
  RecordReader(Subscriber& subscriber, OnUnreadable on_unreadable,
               std::map<MemberId, HalfRead> half_read = {});

  // Blocks. The errors are those of Subscriber::next, and FAILED_PRECONDITION if a half-read batch has been
  // replaced.
  absl::StatusOr<Record> next();
  // After the batches whose every record `next` has returned. Store or commit this, never the subscriber's.
  // It is empty until the first batch has come. `next` changes it, and `half_read`: copy what you keep.
  const ledger::Cursor& cursor() const { return cursor_; }
  // What `next` has returned beyond the cursor.
  const std::map<MemberId, HalfRead>& half_read() const { return half_read_; }

 private:
  absl::Status open_next_batch();
  void close_batch();

  Subscriber& subscriber_;
  const OnUnreadable on_unreadable_;
  ledger::Cursor cursor_;
  std::map<MemberId, HalfRead> half_read_;

  v1::SubscribeResponse response_;
  int run_ = 0, batch_ = 0;     // the open batch, or the next
  std::vector<Slice> records_;  // of the open batch
  ledger::Position after_;      // the open batch
  Record next_;                 // but for its payload
};

}  // namespace tallyrun::client
