// A producer's conversation with its node: signing, sending, and sending again.
#pragma once

#include <deque>
#include <map>

#include "absl/functional/function_ref.h"
#include "clients/cpp/uncommitted.h"

namespace tallyrun::client {

class Pipeline {
 public:
  Pipeline(const Node& node, const Signer& key, v1::Identity identity, ledger::ProducerId producer,
           const ProducerOptions& options);
  ~Pipeline();

  // From any thread. All else happens on the loop's. With a number, an earlier attempt is in doubt.
  void submit(std::optional<std::uint64_t> number, std::string payload, Producer::Done on_answered,
              Producer::Done on_settled);

 private:
  using Entry = PendingBatch;
  // By producer_sequence. A batch that is repeated before its commit is here twice, and goes once at a time.
  using Entries = std::multimap<std::uint64_t, Entry>;

  struct Stream {
    grpc::ClientContext context;
    std::unique_ptr<grpc::ClientAsyncReaderWriter<v1::SubmitRequest, v1::SubmitResponse>> call;
    v1::SubmitResponse response;
    grpc::Status status;
    bool writable = false;
  };

  struct Greeting {
    grpc::ClientContext context;
    std::unique_ptr<grpc::ClientAsyncResponseReader<v1::Identity>> call;
    v1::Identity identity;
    grpc::Status status;
  };

  void end_turn() const;
  void fail(const Entry& batch, const absl::Status& why);
  void sign_for_a_while();
  void take_on(Entry entry);
  void enqueue(Entry entry, std::optional<std::uint64_t> number = {});
  void connect();
  void greet();
  void read();
  void write();
  void on_outcome(const v1::Outcome& outcome);
  void catch_up(std::uint64_t overtaken);
  void on_number_lost(Entry entry, const absl::Status& why);
  void on_refusal(Entries::node_type answered, const v1::Refusal& refusal);
  void on_unconfirmed(Entry entry, const absl::Status& answer);
  void send_again(Entry entry);
  void on_broken();
  void on_rejected(std::uint64_t oldest, const grpc::Status& status);
  void doubt_the_sent();
  Instant deadline_of(const Entry& entry) const { return std::max(entry.deadline, patient_until_); }
  void give_up_overdue();
  void keep_giving_up_unanswered(Duration patience_in_doubt);
  void give_up(Entries& entries, absl::FunctionRef<bool(const Entry&)> is_hopeless);

  const Node node_;
  const Signer key_;
  const ledger::ProducerId producer_;
  const v1::Identity identity_;
  const std::uint64_t sender_;
  const Duration patience_;
  const std::size_t uncommitted_bytes_max_;
  ledger::NetworkId network_{};

  std::uint64_t sequence_last_, skip_ = 0, skipped_to_ = 0;
  std::deque<Entry> unsigned_;
  Entries unsent_, sent_;
  Uncommitted uncommitted_;
  std::shared_ptr<Stream> stream_;
  std::unique_ptr<Greeting> greeting_;
  std::string obstacle_ = "the node does not answer";  // the latest
  bool resting_ = false;                               // as a retry hint asked
  bool closing_ = false, has_left_doubt_ = false;
  // After a break, new batches go one at a time until one is saved. A node that is slow to start would turn
  // the first away while it holds later ones, and then save those first. That wait costs no patience.
  bool is_probing_ = false;
  std::uint64_t probe_ = 0;
  Instant patient_until_ = kLongAgo;
  // A node whose member has left the roster may never learn what it has saved.
  Instant hopeless_from_ = kNever;
  rpc::Loop loop_;
};

}  // namespace tallyrun::client
