// A producer's conversation with its node: signing, sending, and sending again.
#pragma once

#include <map>

#include "clients/cpp/producer.h"
#include "rpc/loop.h"

namespace tallyrun::client {

class Pipeline {
 public:
  Pipeline(const Node& node, const ledger::SigningKey& key, v1::Identity identity,
           ledger::ProducerId producer, Duration patience);
  ~Pipeline();

  // From any thread. All else happens on the loop's.
  void submit(std::string payload, Producer::Done done);

 private:
  struct Entry {
    v1::SubmitRequest request;
    ledger::Digest digest{};
    Instant deadline;
    Producer::Done done;
    // An attempt's outcome is unknown, so it must not be given up as refused.
    bool in_doubt = false;
  };
  // By producer_sequence.
  using Entries = std::map<std::uint64_t, Entry>;

  struct Stream {
    grpc::ClientContext context;
    std::unique_ptr<grpc::ClientAsyncReaderWriter<v1::SubmitRequest, v1::SubmitResponse>> call;
    v1::SubmitResponse response;
    grpc::Status status;
    bool writable = false;
  };

  void enqueue(Entry entry);
  void connect();
  void read();
  void write();
  void on_outcome(const v1::Outcome& outcome);
  void on_broken();
  void give_up_overdue(const absl::Status& why);

  const std::shared_ptr<grpc::Channel> channel_;
  const ledger::SigningKey key_;
  const ledger::ProducerId producer_;
  const v1::Identity identity_;
  const Duration patience_;
  ledger::NetworkId network_{};

  std::uint64_t sequence_last_;
  Entries unsent_, sent_;
  std::shared_ptr<Stream> stream_;
  bool resting_ = false;  // as a retry hint asked
  bool closing_ = false;
  rpc::Loop loop_;
};

}  // namespace tallyrun::client
