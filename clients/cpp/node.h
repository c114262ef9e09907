// A connection to one node, and the calls that need no more than a request and an answer.
#pragma once

#include <grpcpp/channel.h>

#include <filesystem>
#include <set>

#include "absl/status/statusor.h"
#include "base/time.h"
#include "ledger/block.h"
#include "ledger/cursor.h"
#include "tallyrun/v1/audit.grpc.pb.h"
#include "tallyrun/v1/cuts.grpc.pb.h"
#include "tallyrun/v1/delivery.grpc.pb.h"
#include "tallyrun/v1/monitoring.grpc.pb.h"
#include "tallyrun/v1/operation.grpc.pb.h"
#include "tallyrun/v1/submission.grpc.pb.h"

namespace tallyrun::client {

class Connection;

struct Endpoint {
  std::string address = "127.0.0.1:7401";  // or "unix:PATH"
  // PEM files: all three, or none for a node on loopback. Renewed ones are used for the next connection.
  std::filesystem::path tls_ca, tls_certificate, tls_key;
  // The member's other nodes. Calls go to the one that is in service, and end with UNAVAILABLE when the
  // client leaves it. If an address is another member's or network's, they may all fail with
  // INVALID_ARGUMENT.
  std::vector<std::string> other_addresses;
};

struct ConsumerCursor : ledger::Cursor {
  bool only_these_streams = false;
  bool rewound = false;         // with the node's disk, so these may not be its last positions
  std::set<MemberId> left_out;  // by a rewind, so it holds all that is left of these streams

  bool holds(MemberId origin) const { return !only_these_streams || positions.contains(origin); }
};

// Cheap to copy, and safe to use from any thread. It connects when needed, and again after every break.
class Node {
 public:
  // `timeout` is for each of the calls below, which block.
  static absl::StatusOr<Node> at(const Endpoint& endpoint, Duration timeout = 10s);

  absl::StatusOr<v1::Identity> describe(std::optional<ledger::ProducerId> producer = {}) const;
  absl::StatusOr<v1::Identity> send_describe(const v1::DescribeRequest& request, Duration timeout) const;
  absl::StatusOr<v1::NodeStatus> status(bool brief = false) const;
  // Outlasts a restart of the node. Covers the earlier receipts of the same incarnation; see Producer::await.
  absl::Status await(const ledger::Receipt& receipt, v1::Level level) const;
  absl::Status await(const ledger::Receipt& receipt, v1::Level level, Instant deadline) const;
  // The same for a receipt that is known to be committed. It does not matter if the batch is trimmed by now.
  absl::Status await_spread(const ledger::Receipt& committed, v1::Level level, Instant deadline) const;
  // For one batch, wherever it is or comes to be after the node has lost its disk. Gives its receipt there.
  absl::StatusOr<ledger::Receipt> follow(const ledger::Receipt& receipt, ledger::ProducerId producer,
                                         std::uint64_t number, v1::Level level) const;

  // These outlast a restart too. certificates.h checks what they give, and cut_reader.h reads a cut.
  // Waits until the batch is committed.
  absl::StatusOr<v1::CertifiedReceipt> certify(const ledger::Receipt& receipt) const;
  absl::StatusOr<v1::Certificate> cut() const;
  absl::StatusOr<v1::HoldsCutResponse> holds(const v1::Certificate& cut) const;
  absl::StatusOr<v1::CertifiedReceipt> prove(const v1::Certificate& certificate, MemberId origin,
                                             ledger::Sequence sequence) const;

  absl::StatusOr<v1::Run> fetch(MemberId origin, ledger::Sequence sequence) const;
  // Where a subscription must begin, to get all that was saved at or after that time. No origins are all.
  absl::StatusOr<v1::Cursor> seek(ledger::WallTime time, std::span<const std::uint32_t> origins = {}) const;
  absl::StatusOr<v1::Blocks> fetch_blocks(MemberId origin, Offset offset, bool or_oldest) const;
  // Changes only the streams that `cursor` names. If it creates the consumer, that holds back all streams, or
  // `only_these_streams`. It moves no position back, nor beyond what the node has.
  absl::Status commit(const std::string& consumer, const ledger::Cursor& cursor,
                      bool only_these_streams = false) const;
  // The same for a reader of the order that has stored this cut. A digest of another history is refused.
  absl::Status commit_cut(const std::string& consumer, std::uint64_t cut, bool rewind = false,
                          const std::string& digest = {}) const;
  // A commit that may also move positions back. A stream that it leaves out is held whole until it is
  // committed.
  absl::Status rewind(const std::string& consumer, const ledger::Cursor& cursor,
                      bool only_these_streams = false) const;
  // Either of those, with all of the request's fields. It sets the fence itself.
  absl::Status send_commit(v1::CommitRequest request) const;
  absl::StatusOr<std::map<std::string, ConsumerCursor>> consumers() const;
  absl::Status remove_consumer(const std::string& consumer) const;

  // It is about one disk, so it goes to the endpoint's `address`, and never to another.
  absl::Status declare_current() const;
  // Returns the roster's version.
  absl::StatusOr<std::uint64_t> apply_roster(const std::string& roster_toml) const;
  absl::StatusOr<v1::GetRosterResponse> roster() const;
  absl::StatusOr<v1::GetCheckpointResponse> checkpoint(MemberId origin, bool at_end) const;
  absl::StatusOr<ledger::Position> position_before(MemberId origin, ledger::Sequence next) const;
  absl::StatusOr<v1::CompareCopiesResponse> compare_copies(MemberId origin) const;

  Duration timeout() const { return timeout_; }
  // For the generated stubs. It takes the largest batches, and reconnects within a quarter of a second.
  // Ask for it anew for each call, to use renewed TLS files and the node that is in service.
  std::shared_ptr<grpc::Channel> channel() const;
  // A new one, with a connection of its own.
  std::shared_ptr<grpc::Channel> another_channel() const;

 private:
  Node(std::shared_ptr<Connection> connection, Duration timeout)
      : connection_{std::move(connection)}, timeout_{timeout} {}

  std::shared_ptr<Connection> connection_;
  Duration timeout_;
};

// How a call has ended. One that a proxy has reset is UNAVAILABLE, like any other that broke.
absl::Status ending_of(const grpc::Status& call);

// The node is away, stopping, starting or busy, or has ended a long call.
bool is_passing(const absl::Status& status);

// Call it before each call on a channel. gRPC notices that a broken connection is back only while somebody
// waits on it, or else after five seconds.
void finish_reconnecting(grpc::Channel& channel);

}  // namespace tallyrun::client
