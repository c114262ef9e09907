// Signs payloads and has them saved, many at a time, each exactly once.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "clients/cpp/node.h"
#include "clients/cpp/signer.h"

namespace tallyrun::client {

class Pipeline;

struct ProducerOptions {
  // A refused batch is offered again, when the node's hint says, until this long after it was signed.
  Duration patience = 30s;
  // A batch without an answer is pursued for this much longer; by default, for as long as it takes.
  std::optional<Duration> patience_in_doubt;
  // submit blocks while this much is unanswered.
  std::size_t window_bytes = 32 << 20;
  // Batches are kept until they are committed. Beyond this much, no more are sent.
  std::size_t uncommitted_bytes = 256 << 20;
  // For a batch that is committed elsewhere than its receipt said, since the node has lost its disk. On the
  // producer's thread.
  std::function<void(const ledger::Receipt& first, const ledger::Receipt& committed)> on_moved;
  // For each batch that is given up after its receipt, with what `await` says of the first. On that thread
  // too.
  std::function<void(const absl::Status& why)> on_lost;
};

// Of a batch whose answer was UNKNOWN.
std::optional<std::uint64_t> number_in_doubt(const absl::Status& answer);

// Only one Producer may use a key at a time. Batches are saved in the order of submission, except that a
// refused or resent batch may be overtaken; to rule that out, flush between batches.
//
// It keeps each batch until it is committed, and sends it again if the node may have lost it. So call `await`
// before destroying it.
class Producer {
 public:
  // Called once for each batch, on the producer's thread; it must not block. There are three answers:
  //   - a receipt: the batch is saved;
  //   - UNKNOWN: an attempt may have saved it, and the producer could not find out. See `repeat`;
  //   - any other error: it is not saved, and will not be. RESOURCE_EXHAUSTED means that patience ran out.
  using Done = std::function<void(absl::StatusOr<ledger::Receipt>)>;

  // Asks the node which producer the key belongs to, and which number comes next. Within the node's timeout,
  // it waits for a node that is starting.
  static absl::StatusOr<std::unique_ptr<Producer>> open(const Node& node, const Signer& key,
                                                        ProducerOptions options = {});
  ~Producer();

  // From any thread.
  void submit(std::string payload, Done done);
  // Asks again for a batch that was UNKNOWN, under the number that it had, so that it is not saved twice.
  // It never gets another number: if that one is lost to it, the answer says that it is not saved.
  void repeat(std::uint64_t number, std::string payload, Done done);
  // Waits until every batch submitted so far is answered.
  void flush();
  // Submits, and waits for the answer.
  absl::StatusOr<ledger::Receipt> save(std::string payload);
  // Flushes, and waits within the node's timeout until every batch that got a receipt has spread so far.
  // Any level but LEVEL_SAVED includes the commit. FAILED_PRECONDITION: some batch may have lost its place,
  // and could not be saved again; see number_in_doubt. OUT_OF_RANGE: some are too old to tell, or the
  // governors have given them up. These stay true, so asking again gives the same. To await only later
  // batches, open another producer.
  absl::Status await(v1::Level level);

  std::size_t payload_bytes_max() const { return payload_bytes_max_; }

 private:
  struct LastReceipt {
    ledger::Receipt receipt;
    std::optional<v1::Level> confirmed;
  };

  Producer(const Node& node, const Signer& key, const v1::Identity& identity, ledger::ProducerId producer,
           const ProducerOptions& options);

  void send(std::optional<std::uint64_t> number, std::string payload, Done done);
  void settle(std::uint64_t id, const absl::StatusOr<ledger::Receipt>& committed);
  absl::Status await_commits(Instant deadline);

  const Node node_;
  const std::size_t window_bytes_, payload_bytes_max_;
  const decltype(ProducerOptions::on_moved) on_moved_;
  const decltype(ProducerOptions::on_lost) on_lost_;
  std::atomic<bool> is_closing_ = false;
  std::mutex mutex_;
  std::condition_variable answered_;
  std::set<std::uint64_t> unanswered_;
  std::size_t unanswered_bytes_ = 0;
  std::uint64_t id_last_ = 0;
  std::map<std::uint64_t, ledger::Receipt> uncommitted_;  // the first receipts, in the order of submission
  absl::Status failure_;                                  // the first of a batch that had a receipt
  // Of the committed ones. A receipt vouches only for its own incarnation.
  std::map<ledger::Incarnation, LastReceipt> last_receipts_;
  std::unique_ptr<Pipeline> pipeline_;
};

}  // namespace tallyrun::client
