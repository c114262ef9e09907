#include "clients/cpp/node.h"

#include <thread>

#include "absl/strings/match.h"
#include "base/try.h"
#include "clients/cpp/connection.h"
#include "rpc/convert.h"

namespace tallyrun::client {
namespace {

constexpr Duration kRetryPause = 50ms;

template <typename Stub, typename Request, typename Response>
absl::StatusOr<Response> call_at(const std::shared_ptr<grpc::Channel>& channel, Duration timeout,
                                 grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&,
                                                              Response*),
                                 const Request& request) {
  finish_reconnecting(*channel);
  grpc::ClientContext context;
  context.set_deadline(gpr_time_from_nanos(timeout.count(), GPR_TIMESPAN));
  Response response;
  const grpc::Status status = (Stub{channel}.*method)(&context, request, &response);
  if (!status.ok()) return ending_of(status);
  return response;
}

// A call that ends because the client has left its node is made again at the other.
template <typename Stub, typename Request, typename Response>
absl::StatusOr<Response> call(Connection& connection, Duration timeout,
                              grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Response*),
                              const Request& request) {
  std::shared_ptr<grpc::Channel> channel = connection.channel();
  for (const Instant began = Instant::clock::now();;) {
    const Duration left = timeout - (Instant::clock::now() - began);
    absl::StatusOr<Response> response = call_at(channel, std::max<Duration>(left, 1ms), method, request);
    if (!absl::IsUnavailable(response.status())) return response;
    if (const auto used = std::exchange(channel, connection.channel()); used == channel) return response;
  }
}

// Calls again while the trouble is one that passes.
auto persist(Connection& connection, Instant deadline, auto method, const auto& request) {
  for (;; std::this_thread::sleep_for(kRetryPause)) {
    auto response =
        call(connection, std::max<Duration>(deadline - Instant::clock::now(), 1ms), method, request);
    if (!is_passing(response.status())) return response;
    if (Instant::clock::now() + kRetryPause >= deadline)
      return decltype(response){absl::DeadlineExceededError(response.status().message())};
  }
}

v1::AwaitRequest await_request(const ledger::Receipt& receipt, v1::Level level) {
  v1::AwaitRequest request;
  *request.mutable_receipt() = rpc::to_message(receipt);
  request.set_level(level);
  return request;
}

v1::CommitRequest commit_request(const std::string& consumer, const ledger::Cursor& cursor,
                                 bool only_these_streams) {
  v1::CommitRequest request;
  request.set_only_these_streams(only_these_streams);
  request.set_consumer(consumer);
  *request.mutable_cursor() = rpc::to_message(cursor);
  return request;
}

}  // namespace

absl::Status ending_of(const grpc::Status& call) {
  const bool is_reset = call.error_code() == grpc::INTERNAL || call.error_code() == grpc::UNKNOWN;
  return is_reset ? absl::UnavailableError(call.error_message()) : rpc::from_grpc(call);
}

bool is_passing(const absl::Status& status) {
  if (absl::StrContains(status.message(), "larger than max")) return false;
  return absl::IsUnavailable(status) || absl::IsCancelled(status) || absl::IsResourceExhausted(status) ||
         absl::IsDeadlineExceeded(status);
}

void finish_reconnecting(grpc::Channel& channel) {
  if (channel.GetState(/*try_to_connect=*/false) != GRPC_CHANNEL_TRANSIENT_FAILURE) return;
  channel.WaitForConnected(gpr_time_from_millis(50, GPR_TIMESPAN));
}

absl::StatusOr<Node> Node::at(const Endpoint& endpoint, Duration timeout) {
  const auto tls = rpc::read_tls_files(endpoint.tls_ca, endpoint.tls_certificate, endpoint.tls_key);
  TALLYRUN_TRY(tls);
  return Node{std::make_shared<Connection>(endpoint, *tls), timeout};
}

std::shared_ptr<grpc::Channel> Node::channel() const { return connection_->channel(); }
std::shared_ptr<grpc::Channel> Node::another_channel() const { return connection_->another_channel(); }

absl::StatusOr<v1::Identity> Node::describe(std::optional<ledger::ProducerId> producer) const {
  v1::DescribeRequest request;
  if (producer) request.set_producer(static_cast<std::uint32_t>(*producer));
  return send_describe(request, timeout_);
}

absl::StatusOr<v1::Identity> Node::send_describe(const v1::DescribeRequest& request, Duration timeout) const {
  return call(*connection_, timeout, &v1::Submission::Stub::Describe, request);
}

absl::StatusOr<v1::NodeStatus> Node::status(bool brief) const {
  v1::GetStatusRequest request;
  request.set_brief(brief);
  return call(*connection_, timeout_, &v1::Monitoring::Stub::GetStatus, request);
}

absl::Status Node::await(const ledger::Receipt& receipt, v1::Level level) const {
  return await(receipt, level, Instant::clock::now() + timeout_);
}

absl::Status Node::await(const ledger::Receipt& receipt, v1::Level level, Instant deadline) const {
  return persist(*connection_, deadline, &v1::Submission::Stub::Await, await_request(receipt, level))
      .status();
}

absl::Status Node::await_spread(const ledger::Receipt& committed, v1::Level level, Instant deadline) const {
  v1::AwaitRequest request = await_request(committed, level);
  request.set_known_committed(true);
  return persist(*connection_, deadline, &v1::Submission::Stub::Await, request).status();
}

absl::StatusOr<ledger::Receipt> Node::follow(const ledger::Receipt& receipt, ledger::ProducerId producer,
                                             std::uint64_t number, v1::Level level) const {
  v1::AwaitRequest request = await_request(receipt, level);
  request.set_producer(static_cast<std::uint32_t>(producer));
  request.set_producer_sequence(number);
  const auto response =
      persist(*connection_, Instant::clock::now() + timeout_, &v1::Submission::Stub::Await, request);
  TALLYRUN_TRY(response);
  return response->has_moved() ? rpc::from_message(response->moved()) : receipt;
}

absl::StatusOr<v1::CertifiedReceipt> Node::certify(const ledger::Receipt& receipt) const {
  v1::AwaitRequest request = await_request(receipt, v1::LEVEL_COMMITTED);
  request.set_certify(true);
  auto response =
      persist(*connection_, Instant::clock::now() + timeout_, &v1::Submission::Stub::Await, request);
  TALLYRUN_TRY(response);
  return std::move(*response->mutable_certified());
}

absl::StatusOr<v1::Certificate> Node::cut() const {
  return persist(*connection_, Instant::clock::now() + timeout_, &v1::Cuts::Stub::GetCut,
                 v1::GetCutRequest{});
}

absl::StatusOr<v1::HoldsCutResponse> Node::holds(const v1::Certificate& cut) const {
  v1::HoldsCutRequest request;
  *request.mutable_cut() = cut;
  return persist(*connection_, Instant::clock::now() + timeout_, &v1::Cuts::Stub::HoldsCut, request);
}

absl::StatusOr<v1::CertifiedReceipt> Node::prove(const v1::Certificate& certificate, MemberId origin,
                                                 ledger::Sequence sequence) const {
  v1::ProveRequest request;
  *request.mutable_certificate() = certificate;
  request.set_origin(index_of(origin));
  request.set_sequence(sequence);
  return persist(*connection_, Instant::clock::now() + timeout_, &v1::Cuts::Stub::Prove, request);
}

absl::StatusOr<v1::Run> Node::fetch(MemberId origin, ledger::Sequence sequence) const {
  v1::FetchRequest request;
  request.set_origin(index_of(origin));
  request.set_sequence(sequence);
  return call(*connection_, timeout_, &v1::Delivery::Stub::Fetch, request);
}

absl::StatusOr<v1::Cursor> Node::seek(ledger::WallTime time, std::span<const std::uint32_t> origins) const {
  v1::SeekRequest request;
  request.set_time_ms(ledger::milliseconds_of(std::max(time, ledger::WallTime{})));
  request.mutable_origins()->Add(origins.begin(), origins.end());
  return persist(*connection_, Instant::clock::now() + timeout_, &v1::Audit::Stub::Seek, request);
}

absl::StatusOr<v1::Blocks> Node::fetch_blocks(MemberId origin, Offset offset, bool or_oldest) const {
  v1::FetchBlocksRequest request;
  request.set_origin(index_of(origin));
  request.set_offset(offset);
  request.set_or_oldest(or_oldest);
  return call(*connection_, timeout_, &v1::Audit::Stub::FetchBlocks, request);
}

absl::Status Node::commit(const std::string& consumer, const ledger::Cursor& cursor,
                          bool only_these_streams) const {
  return send_commit(commit_request(consumer, cursor, only_these_streams));
}

absl::Status Node::rewind(const std::string& consumer, const ledger::Cursor& cursor,
                          bool only_these_streams) const {
  v1::CommitRequest request = commit_request(consumer, cursor, only_these_streams);
  request.set_rewind(true);
  return send_commit(std::move(request));
}

absl::Status Node::commit_cut(const std::string& consumer, std::uint64_t cut, bool rewind,
                              const std::string& digest) const {
  v1::CommitRequest request = commit_request(consumer, {}, false);
  request.clear_cursor();
  request.set_cut(cut);
  request.set_cut_digest(digest);
  request.set_rewind(rewind);
  return send_commit(std::move(request));
}

absl::Status Node::send_commit(v1::CommitRequest request) const {
  for (request.set_fence(0);;) {
    const auto response = call(*connection_, timeout_, &v1::Delivery::Stub::Commit, request);
    if (!response.ok() || !response->has_fence()) return response.status();
    request.set_fence(response->fence());
  }
}

absl::StatusOr<std::map<std::string, ConsumerCursor>> Node::consumers() const {
  const auto response = call(*connection_, timeout_, &v1::Delivery::Stub::ListConsumers, {});
  TALLYRUN_TRY(response);
  std::map<std::string, ConsumerCursor> consumers;
  for (const auto& consumer : response->consumers()) {
    absl::StatusOr<ledger::Cursor> cursor = rpc::from_message(consumer.cursor());
    TALLYRUN_TRY(cursor);
    ConsumerCursor& added =
        consumers[consumer.name()] = {*std::move(cursor), consumer.only_these_streams(), consumer.rewound()};
    for (const std::uint32_t origin : consumer.left_out()) added.left_out.insert(member_at(origin));
  }
  return consumers;
}

absl::Status Node::remove_consumer(const std::string& consumer) const {
  v1::RemoveConsumerRequest request;
  request.set_consumer(consumer);
  return call(*connection_, timeout_, &v1::Delivery::Stub::RemoveConsumer, request).status();
}

absl::Status Node::declare_current() const {
  return call_at(connection_->channel_to_first(), timeout_, &v1::Operation::Stub::DeclareCurrent,
                 v1::DeclareCurrentRequest{})
      .status();
}

absl::StatusOr<std::uint64_t> Node::apply_roster(const std::string& roster_toml) const {
  v1::ApplyRosterRequest request;
  request.set_roster_toml(roster_toml);
  const auto response = call(*connection_, timeout_, &v1::Operation::Stub::ApplyRoster, request);
  TALLYRUN_TRY(response);
  return response->version();
}

absl::StatusOr<v1::GetRosterResponse> Node::roster() const {
  return call(*connection_, timeout_, &v1::Operation::Stub::GetRoster, v1::GetRosterRequest{});
}

absl::StatusOr<v1::GetCheckpointResponse> Node::checkpoint(MemberId origin, bool at_end) const {
  v1::GetCheckpointRequest request;
  request.set_origin(index_of(origin));
  request.set_at_end(at_end);
  return call(*connection_, timeout_, &v1::Operation::Stub::GetCheckpoint, request);
}

absl::StatusOr<ledger::Position> Node::position_before(MemberId origin, ledger::Sequence next) const {
  v1::GetPositionRequest request;
  request.set_origin(index_of(origin));
  request.set_next_sequence(next);
  const auto response = call(*connection_, timeout_, &v1::Operation::Stub::GetPosition, request);
  TALLYRUN_TRY(response);
  ledger::Position position{next};
  if (response->hash().empty() || rpc::copy_exactly(response->hash(), position.hash)) return position;
  return absl::DataLossError("the node's answer has a malformed hash");
}

absl::StatusOr<v1::CompareCopiesResponse> Node::compare_copies(MemberId origin) const {
  v1::CompareCopiesRequest request;
  request.set_origin(index_of(origin));
  return call(*connection_, timeout_, &v1::Operation::Stub::CompareCopies, request);
}

}  // namespace tallyrun::client
