// The batches that have a receipt, and are not known to be committed. Until then the node can lose them with
// its disk, so the producer keeps them. One call at a time asks about the last, which vouches for those
// before it.
#pragma once

#include <map>

#include "clients/cpp/producer.h"
#include "rpc/loop.h"

namespace tallyrun::client {

// A batch from its submission until its commit.
struct PendingBatch {
  // What a batch takes of a window besides its payload, so that tiny ones are bounded too.
  static constexpr std::size_t kOverhead = 1024;

  v1::SubmitRequest request;
  ledger::Digest digest{};
  Instant deadline;
  Producer::Done on_answered;  // with its first receipt
  Producer::Done on_settled;   // after that: with its last, once that is committed
  std::optional<ledger::Receipt> receipt;
  bool is_pinned = false;  // the caller chose its number, so it never gets another
  // An attempt's outcome is unknown, so it must not be given up as refused.
  bool in_doubt = false;
  bool was_unconfirmed = false;  // the node could not say whether it is committed
  // Calls in a row that were rejected while it was their oldest unanswered batch. After one it goes alone.
  int rejections = 0;

  std::uint64_t number() const { return request.batch().producer_sequence(); }
  // And not that of a number which it has given up since.
  bool has_own_receipt() const { return receipt && receipt->digest == digest; }
  std::size_t bytes() const { return request.batch().payload().size() + kOverhead; }
};

class Uncommitted {
 public:
  // After each call. With a batch, the node's answer about that one was final, but no commit.
  using OnAsked = std::function<void(std::optional<PendingBatch> unconfirmed, const absl::Status& answer)>;

  // All its calls are for the loop's thread.
  Uncommitted(Node node, rpc::Loop& loop, OnAsked on_asked)
      : node_{std::move(node)}, loop_{loop}, on_asked_{std::move(on_asked)} {}

  void add(PendingBatch batch);
  // After some were added.
  void ask();
  std::vector<PendingBatch> take_all();
  std::size_t bytes() const { return bytes_; }

 private:
  using Place = std::pair<ledger::Incarnation, ledger::Sequence>;
  using Batches = std::multimap<Place, PendingBatch>;
  struct Call {
    Batches::iterator asked;
    grpc::ClientContext context;
    std::unique_ptr<grpc::ClientAsyncResponseReader<v1::AwaitResponse>> reader;
    v1::AwaitResponse response;
    grpc::Status status;
  };

  Batches::iterator to_ask_about();
  void keep_reminding(std::shared_ptr<Call> call);
  void on_answer(const Call& call);
  PendingBatch take(Batches::iterator batch);

  const Node node_;
  rpc::Loop& loop_;
  const OnAsked on_asked_;
  Batches batches_;
  Place awaited_;
  std::size_t bytes_ = 0;
  std::shared_ptr<Call> call_;
  Duration last_call_took_{};
  bool is_resting_ = false;
};

}  // namespace tallyrun::client
