// Gathers small records into batches, so that one signature serves many. See docs/records.md.
#pragma once

#include <deque>
#include <set>
#include <thread>

#include "clients/cpp/envelope.h"
#include "clients/cpp/producer.h"

namespace tallyrun::client {

struct RecordOptions {
  // How long a batch's first record waits for more.
  Duration linger = 5ms;
  // A batch's size before compression. A larger record has a batch to itself.
  std::size_t batch_bytes = 256 << 10;
  // send blocks while this much is unanswered.
  std::size_t buffer_bytes = 32 << 20;
  // zstd makes ISO 20022 messages several times smaller. It is off since it spends CPU in vain on encrypted
  // or compact records. Turn it on for text, or where the links are the limit: see journal/records.md.
  Compression compression = Compression::kNone;
};

struct RecordReceipt {
  ledger::Receipt batch;
  std::uint32_t index = 0;  // in the batch
};

// Of a record whose answer was UNKNOWN: its batch's payload. Give that and number_in_doubt to
// Producer::repeat, once for all records of that number. To send such a record again could save it twice.
std::optional<std::string> envelope_in_doubt(const absl::Status& answer);

// For any number of threads. Records are saved in the order of sending, except that a refused or resent
// batch may be overtaken. A batch's records are saved together or not at all.
class RecordProducer {
 public:
  // Called once for each record, with one of the three answers of Producer::Done. It must not block, send or
  // flush. It runs on the producer's thread; for a record over kRecordBytesMax, within send.
  using Done = std::function<void(const absl::StatusOr<RecordReceipt>&)>;

  // `producer` must outlive this.
  explicit RecordProducer(Producer& producer, RecordOptions options = {});
  // Flushes. A failure that nobody has been told of goes to standard error.
  ~RecordProducer();

  // Without `done`, a failure is left for flush to tell.
  void send(std::string_view record, Done done = nullptr);
  // Waits until every record sent so far is answered. OK means that all of them are saved, so a failure
  // stays, for every thread to see. UNKNOWN goes before other errors.
  absl::Status flush();
  // flush, and then Producer::await.
  absl::Status await(v1::Level level);

 private:
  struct Batch {
    std::uint64_t id = 0;
    Instant due;
    EnvelopeBuilder envelope;
    std::vector<Done> callbacks;
    std::size_t bytes = 0;  // of the buffer
  };

  void end_linger();
  void keep_submitting();
  void submit(Batch batch);
  void answer(const Batch& batch, const absl::StatusOr<ledger::Receipt>& receipt);

  Producer& producer_;
  const RecordOptions options_;

  std::mutex mutex_;
  std::condition_variable due_, answered_;
  std::deque<Batch> unsent_;  // only the last takes more records
  std::set<std::uint64_t> unanswered_;
  std::uint64_t id_last_ = 0;
  std::size_t unanswered_bytes_ = 0;
  absl::Status failure_;    // the gravest
  std::size_t untold_ = 0;  // records that have failed since the last flush, and had no callback
  bool closing_ = false;
  std::thread thread_{[this] { keep_submitting(); }};
};

}  // namespace tallyrun::client
