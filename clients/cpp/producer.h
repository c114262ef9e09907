// Signs payloads and has them saved, many at a time, each exactly once.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>

#include "clients/cpp/node.h"

namespace tallyrun::client {

class Pipeline;

struct ProducerOptions {
  // A refused batch is offered again, when the node's hint says, until this long after submit. A batch whose
  // outcome is unknown is repeated for as long as it takes to learn it.
  Duration patience = 30s;
  // submit blocks while this much is unanswered.
  std::size_t window_bytes = 32 << 20;
};

// Only one Producer may use a key at a time. Batches are saved in the order of submission, except that a
// refused batch may be overtaken; to rule that out, flush between batches.
class Producer {
 public:
  // Called once for each batch, on the producer's thread; it must not block. RESOURCE_EXHAUSTED: patience
  // ran out, and the batch is not saved. CANCELLED: the producer was destroyed, and the outcome is unknown.
  // ALREADY_EXISTS: an attempt was in doubt, and its number is saved, but too long ago for a receipt.
  using Done = std::function<void(absl::StatusOr<ledger::Receipt>)>;

  // Asks the node which producer the key belongs to, and which number comes next. Within the node's timeout,
  // it waits for a node that is starting.
  static absl::StatusOr<std::unique_ptr<Producer>> open(const Node& node, const ledger::SigningKey& key,
                                                        ProducerOptions options = {});
  ~Producer();

  // From any thread.
  void submit(std::string payload, Done done);
  // Waits until every batch is answered.
  void flush();
  // Submits, and waits for the answer.
  absl::StatusOr<ledger::Receipt> save(std::string payload);

 private:
  Producer(std::unique_ptr<Pipeline> pipeline, std::size_t window_bytes);

  const std::size_t window_bytes_;
  std::mutex mutex_;
  std::condition_variable answered_;
  std::size_t unanswered_bytes_ = 0;
  std::unique_ptr<Pipeline> pipeline_;
};

}  // namespace tallyrun::client
