// Clients that stall, flood or lie cost the node bounded memory, and cost other clients nothing lasting.
#include <fmt/core.h>
#include <grpcpp/create_channel.h>

#include <deque>
#include <thread>

#include "tallyrun/v1/operation.grpc.pb.h"
#include "tests/api/fixture.h"
#include "tests/api/raw_connection.h"

namespace tallyrun::tests {
namespace {

class Hostile : public Nodes {
 protected:
  void expect_bounded_and_serving(std::size_t index) {
    EXPECT_EQ(producer(index)->save("still here").status(), absl::OkStatus());
#ifndef TALLYRUN_SANITIZED  // a sanitizer holds on to freed memory
    EXPECT_LT(peak_memory_of(process(index)), 256'000 * 1024);
#endif
  }
};

// A subscription that is never read, on a connection of its own.
struct Stalled {
  explicit Stalled(const client::Node& node)
      : reader{v1::Delivery::Stub{node.channel()}.Subscribe(&context, {})} {}
  ~Stalled() { context.TryCancel(); }

  grpc::ClientContext context;
  std::unique_ptr<grpc::ClientReader<v1::SubscribeResponse>> reader;
};

TEST_F(Hostile, SubscribersThatNeverReadHoldUpNobody) {
  constexpr std::size_t kBatches = 300;
  start_network(1);
  std::deque<Stalled> stalled;
  for (int count = 0; count < 40; ++count) stalled.emplace_back(client(0));
  const auto sender = producer(0);
  for (std::size_t count = 0; count < kBatches; ++count) {
    sender->submit(std::string(1 << 20, 'x'), [](const auto& receipt) { EXPECT_TRUE(receipt.ok()); });
  }
  sender->flush();
  client::Subscriber healthy{client(0), {}};
  for (std::size_t read = 0; read < kBatches;) read += read_payloads(healthy, 1).size();
  expect_bounded_and_serving(0);
}

TEST_F(Hostile, AProducerThatNeverReadsIsReadNoFurther) {
  start_network(1);
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + 5s);
  const auto stream = v1::Submission::Stub{client(0).channel()}.SubmitStream(&context);
  const v1::SubmitRequest empty = signed_request(0, 1, "");
  while (stream->Write(empty)) continue;
  expect_bounded_and_serving(0);
}

TEST_F(Hostile, AProducerThatTakesNoReceiptDoesNotStopTheStream) {
  start_network(2);
  grpc::ChannelArguments no_window;
  no_window.SetInt(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, 0);
  no_window.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  const auto channel =
      CreateCustomChannel(member(0).config.api_listen, grpc::InsecureChannelCredentials(), no_window);
  ASSERT_TRUE(submit(0, signed_request(0, 1, "served")).ok());
  client::Subscriber peer{client(1), {}};
  ASSERT_EQ(read_payloads(peer, 1).size(), 1U);

  grpc::ClientContext streaming, single;
  const auto stream = v1::Submission::Stub{channel}.SubmitStream(&streaming);
  for (const std::uint64_t number : {2, 3}) {
    ASSERT_TRUE(stream->Write(signed_request(0, number, "unread")));
    EXPECT_EQ(read_payloads(peer, 1).size(), 1U);
  }
  using grpc::internal::RpcMethod;  // the stub's own Submit would read the receipt
  const std::unique_ptr<grpc::ClientReader<v1::Receipt>> call{
      grpc::internal::ClientReaderFactory<v1::Receipt>::Create(
          channel.get(), {"/tallyrun.v1.Submission/Submit", RpcMethod::SERVER_STREAMING}, &single,
          signed_request(0, 4, "unread"))};
  EXPECT_EQ(read_payloads(peer, 1).size(), 1U);
  streaming.TryCancel(), single.TryCancel();
}

TEST_F(Hostile, AHugeMessageIsNotGathered) {
  start_network(1);
  v1::SubmitRequest request;
  request.mutable_batch()->mutable_payload()->resize(600'000'000);
  const absl::Status status = submit(0, request).status();
  EXPECT_EQ(status.code(), absl::StatusCode::kResourceExhausted) << status;
  expect_bounded_and_serving(0);
}

TEST_F(Hostile, ARosterThatNestsWithoutEndIsRefused) {
  start_network(1);
  v1::ApplyRosterRequest request;
  for (int depth = 0; depth < 500'000; ++depth) *request.mutable_roster_toml() += "a.";
  *request.mutable_roster_toml() += "a = 1";
  grpc::ClientContext context;
  v1::ApplyRosterResponse response;
  EXPECT_EQ(v1::Operation::Stub{client(0).channel()}.ApplyRoster(&context, request, &response).error_code(),
            grpc::INVALID_ARGUMENT);
  expect_bounded_and_serving(0);
}

TEST_F(Hostile, ARequestOfMillionsOfEmptyPartsIsNotUnpacked) {
  start_network(1);
  v1::CommitRequest request;
  request.set_consumer("ledger");
  for (int count = 0; count < 8'000'000; ++count) request.mutable_cursor()->add_positions();
  grpc::ClientContext context;
  v1::CommitResponse response;
  EXPECT_EQ(v1::Delivery::Stub{client(0).channel()}.Commit(&context, request, &response).error_code(),
            grpc::RESOURCE_EXHAUSTED);
  expect_bounded_and_serving(0);
}

TEST_F(Hostile, ACrowdWithTheLargestBatchesIsServedInTheEnd) {
  start_network(1);
  std::vector<std::jthread> crowd;
  for (std::uint64_t sequence = 1; sequence <= 24; ++sequence) {
    crowd.emplace_back([this, sequence] {
      const v1::SubmitRequest request = signed_request(0, sequence, std::string(16 << 20, 'x'));
      EXPECT_TRUE(eventually([&] { return submit(0, request).ok(); }));
    });
  }
  crowd.clear();
  expect_bounded_and_serving(0);
}

TEST_F(Hostile, AClientThatIgnoresFlowControlIsCutOff) {
  start_network(1);
  RawConnection connection{member(0).config.api_listen};
  connection.call("/tallyrun.v1.Submission/Submit");
  connection.data(std::string{"\0\x7f\xff\xff\xff", 5});
  const std::string filler(16'000, 'x');
  for (std::size_t sent = 0; sent < 1'000'000'000 && connection.data(filler);) sent += filler.size();
  expect_bounded_and_serving(0);
}

TEST_F(Hostile, NonsenseDoesNoHarm) {
  start_network(1);
  for (const char* method :
       {"Submission/Submit", "Submission/SubmitStream", "Delivery/Subscribe", "No/Such"}) {
    RawConnection connection{member(0).config.api_listen};
    connection.call(fmt::format("/tallyrun.v1.{}", method));
    connection.data(std::string{"\0\0\0\0\3\xff\xff\xff", 8});
    expect_bounded_and_serving(0);
  }
}

TEST_F(Hostile, AStreamThatEndsInsideARequestIsToldSo) {
  start_network(1);
  const RawConnection connection{member(0).config.api_listen};
  connection.call("/tallyrun.v1.Submission/SubmitStream");
  connection.send(Frame{Frame::kData, Frame::kEndStream, 1, prefixed("whole").substr(0, 7)}.bytes());
  std::optional<Frame> answer;
  while ((answer = connection.next_frame_of(1)) && answer->type != Frame::kHeaders) continue;
  ASSERT_TRUE(answer);
  // HPACK has a status of two digits as it is, after its length.
  EXPECT_THAT(answer->body, testing::HasSubstr(fmt::format("\2{}", int{grpc::INTERNAL})));
}

TEST_F(Hostile, OpenCallsDoNotKeepTheNodeFromStopping) {
  start_network(1);
  const Stalled stalled{client(0)};
  const auto sender = producer(0);
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(sender->save(std::string(1 << 20, 'x')).ok());
  RawConnection silent{member(0).config.api_listen};
  silent.call("/tallyrun.v1.Submission/Submit");
  EXPECT_EQ(network_->stop(0, SIGTERM), 0);
}

}  // namespace
}  // namespace tallyrun::tests
