// Whatever a client makes a node hold or do is charged to it. Memory is judged by the resident size.
#include <fmt/core.h>
#include <sys/resource.h>

#include <deque>
#include <thread>

#include "grpc/reflection/v1alpha/reflection.grpc.pb.h"
#include "rpc/convert.h"
#include "tallyrun/v1/cuts.grpc.pb.h"
#include "tallyrun/v1/operation.grpc.pb.h"
#include "tests/api/fixture.h"
#include "tests/api/raw_connection.h"

namespace tallyrun::tests {
namespace {

using testing::HasSubstr;

constexpr std::string_view kSubscribe = "/tallyrun.v1.Delivery/Subscribe";
constexpr std::string_view kSubmit = "/tallyrun.v1.Submission/Submit";
constexpr std::string_view kSubmitStream = "/tallyrun.v1.Submission/SubmitStream";
constexpr std::string_view kFetch = "/tallyrun.v1.Delivery/Fetch";
constexpr std::string_view kReadCut = "/tallyrun.v1.Cuts/ReadCut";
constexpr std::string_view kCheck = "/grpc.health.v1.Health/Check";
constexpr std::size_t kLargest = 16 << 20, kFrameBytesMax = 256 << 10;
// Announces a request of 16 MiB.
const std::string kLargestPrefix{"\0\1\0\0\0", 5};

class Flood : public Nodes {
 protected:
  const std::string& api() const { return member(0).config.api_listen; }

  long peak_memory() { return peak_memory_of(process(0)); }
  // The rest of the least limit is for what a hostile member can add, and none does here.
  void expect_within_its_memory() {
#ifndef TALLYRUN_SANITIZED  // a sanitizer holds on to freed memory
    EXPECT_LT(peak_memory(), 192'000'000);
#endif
  }
  void expect_serving() { EXPECT_EQ(producer(0)->save("still here").status(), absl::OkStatus()); }

  std::string get(std::string_view path) const {
    const RawSocket socket{member(0).config.http_listen};
    socket.send(fmt::format("GET {} HTTP/1.1\r\n\r\n", path));
    return socket.receive(1 << 20);
  }
  void limit_descriptors(rlim_t count) {
    rlimit limit{};
    ASSERT_EQ(prlimit(process(0).id(), RLIMIT_NOFILE, nullptr, &limit), 0);
    limit.rlim_cur = std::min(count, limit.rlim_max);
    ASSERT_EQ(prlimit(process(0).id(), RLIMIT_NOFILE, &limit, nullptr), 0);
  }
  // Its first response has come.
  static void subscribe(const RawConnection& reader, std::string_view request = "") {
    reader.send(Frame::call(kSubscribe).bytes() + Frame::only_request(request).bytes());
    reader.next_frame_of(1);
  }
  static void read_until_a_large_response_begins(const RawConnection& reader) {
    for (std::optional<Frame> frame; (frame = reader.next_frame_of(1)) && frame->body.size() < 1000;)
      continue;
  }
  // Whether the node lets it send all of a request of 16 MiB.
  static bool begin_largest_submit(const RawConnection& sender, std::uint32_t stream) {
    sender.send(Frame::call(kSubmit, stream).bytes() +
                Frame{Frame::kData, Frame::kNone, stream, kLargestPrefix}.bytes());
    const std::optional<Frame> answer = sender.next_frame_of(stream);
    return answer && answer->type == Frame::kWindow;
  }
  static void send_filler(const RawConnection& sender, std::uint32_t stream, std::size_t bytes) {
    const Frame frame{Frame::kData, Frame::kNone, stream, std::string(kFrameBytesMax, 'x')};
    for (std::size_t sent = 0; sent < bytes; sent += kFrameBytesMax) sender.send(frame.bytes());
  }
};

TEST_F(Flood, OfIdleConnectionsLeavesTheStoresTheirDescriptorsAndLetsClientsIn) {
  start_network(1);
  std::deque<RawConnection> idle;
  for (int count = 0; count < 800; ++count) idle.emplace_back(api());
  expect_serving();
  EXPECT_LT(descriptors_of(process(0)), 700U);
  expect_within_its_memory();
}

TEST_F(Flood, OfBusyConnectionsMakesTheNodeUnreadyOnlyWhileItLasts) {
  start_network(1);
  EXPECT_TRUE(eventually([&] {
    std::deque<RawConnection> busy;
    for (int count = 0; count < 600; ++count) {
      // Each has a call before the next one comes.
      const RawConnection& connection = busy.emplace_back(api());
      connection.send(Frame::call("/tallyrun.v1.Submission/Submit").bytes() + Frame::call("/", 3).bytes());
      connection.next_frame_of(3);
    }
    return get("/readyz").find("no room for another client") != std::string::npos;
  }));
  expect_serving();
  EXPECT_TRUE(eventually([&] { return get("/readyz").starts_with("HTTP/1.1 200"); }));
}

TEST_F(Flood, ThatFindsTheNodeWithoutDescriptorsDoesNotEndTheApi) {
  start_network(1);
  limit_descriptors(3);
  const RawConnection waiting{api()};
  EXPECT_TRUE(eventually([&] { return network_->log(0).find("client_turned_away") != std::string::npos; }));
  limit_descriptors(RLIM_INFINITY);
  expect_serving();
}

TEST_F(Flood, OfUnfinishedHttpRequestsKeepsNoProbeWaiting) {
  start_network(1);
  std::deque<RawSocket> slow;
  for (int count = 0; count < 600; ++count) slow.emplace_back(member(0).config.http_listen).send("GET /");
  EXPECT_TRUE(eventually([&] { return get("/livez").starts_with("HTTP/1.1 200"); }));
  EXPECT_LT(descriptors_of(process(0)), 200U);
}

TEST_F(Flood, OfCancelledCallsOfEveryKindTakesNoMemory) {
  start_network(1);
  for (const std::string_view path : {"/tallyrun.v1.Monitoring/GetStatus",
                                      "/grpc.health.v1.Health/Check",
                                      "/grpc.health.v1.Health/Watch",
                                      "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo",
                                      "/tallyrun.v1.Submission/Describe",
                                      "/tallyrun.v1.Submission/Submit",
                                      "/tallyrun.v1.Submission/SubmitStream",
                                      "/tallyrun.v1.Submission/Await",
                                      "/tallyrun.v1.Delivery/Subscribe",
                                      "/tallyrun.v1.Delivery/Fetch",
                                      "/tallyrun.v1.Delivery/Commit",
                                      "/tallyrun.v1.Delivery/ListConsumers",
                                      "/tallyrun.v1.Delivery/RemoveConsumer",
                                      "/tallyrun.v1.Operation/DeclareCurrent",
                                      "/tallyrun.v1.Operation/ApplyRoster",
                                      "/tallyrun.v1.Operation/GetRoster",
                                      "/tallyrun.v1.Operation/GetCheckpoint",
                                      "/tallyrun.v1.Operation/GetPosition",
                                      "/tallyrun.v1.Operation/CompareCopies",
                                      "/no.Such/Method"}) {
    const RawConnection connection{api()};
    const std::uint32_t streams = path.ends_with("GetStatus") ? 400'000 : 20'000;
    for (std::uint32_t stream = 1; stream < streams;) {
      std::string calls, cancels;
      for (int count = 0; count < 200; ++count, stream += 2) {
        calls += Frame::call(path, stream).bytes() + Frame::only_request("", stream).bytes();
        cancels += Frame::cancel(stream).bytes();
      }
      connection.discard_what_has_come();
      if (!connection.send(calls + cancels)) break;
    }
    expect_serving();
  }
  expect_within_its_memory();
}

TEST_F(Flood, OfCallsWhoseRefusalsAreNeverReadIsCutOff) {
  start_network(1);
  const RawConnection connection{api()};
  std::uint32_t stream = 1;
  while (stream < 20'000'000 && connection.send(Frame::call("/no.Such/Method", stream).bytes())) stream += 2;
  EXPECT_LT(stream, 20'000'000U);
  expect_serving();
  expect_within_its_memory();
}

TEST_F(Flood, OfHeadersWithoutEndIsCutOff) {
  start_network(1);
  const RawConnection connection{api()};
  Frame first = Frame::call(kSubscribe);
  first.flags = Frame::kNone;
  // The value of the field "x" is said to be 256 MB long.
  first.body += std::string{"\0\1x\x7f\xff\xff\xff\x7f", 8};
  connection.send(first.bytes());
  const std::string more = Frame{Frame::kMore, Frame::kNone, 1, std::string(16'000, 'x')}.bytes();
  std::size_t sent = 0;
  while (sent < 64'000'000 && connection.send(more)) sent += more.size();
  EXPECT_LT(sent, 64'000'000U);
  expect_serving();
}

TEST_F(Flood, OfIdleProducersLeavesBusyOnesTheirWideWindows) {
  start_network(1);
  v1::SubmitRequest unsigned_batch;
  unsigned_batch.mutable_batch()->set_payload(std::string(8'000, 'x'));
  const std::string request = prefixed(unsigned_batch.SerializeAsString());
  std::deque<RawConnection> senders;
  for (int idle = 0; idle < 10; ++idle) {
    senders.emplace_back(api()).call(kSubmitStream);
    senders.back().next_frame_of(1);
  }
  for (int busy = 0; busy < 6; ++busy) {
    const RawConnection& sender = senders.emplace_back(api());
    sender.call(kSubmitStream);
    std::size_t window = 16 << 10;
    for (int frames = 0; window <= 128 << 10; ++frames) {
      ASSERT_LT(frames, 10'000) << busy;
      for (; window >= request.size(); window -= request.size()) sender.data(request);
      const Frame frame = sender.next_frame_of(1).value();
      std::size_t more = 0;
      for (const std::uint8_t byte : as_bytes(frame.body)) more = more << 8 | byte;
      if (frame.type == Frame::kWindow) window += more;
    }
  }
}

TEST_F(Flood, OfFramesBeyondTheirWindowsIsCutOff) {
  start_network(1);
  ASSERT_TRUE(producer(0)->save(std::string(kLargest, 'x')).ok());
  // Its socket is full, so that no reset of a stream can be sent to it.
  const RawConnection connection{api()};
  subscribe(connection);
  read_until_a_large_response_begins(connection);
  expect_serving();

  std::string body = kLargestPrefix;
  body.resize(kFrameBytesMax);
  for (std::uint32_t stream = 3; stream < 2'000; stream += 2)
    connection.send(Frame::call(kSubmit, stream).bytes() + Frame{Frame::kData, 0, stream, body}.bytes());
  expect_serving();
  expect_within_its_memory();
}

TEST_F(Flood, OfCancelledAwaitsLeavesTheEngineRoomForOthers) {
  // With HTTP, the node's own timing of a confirmation would take a place, and give it back.
  start_network(3, [](node::Config& config) { config.http_listen.clear(); });
  kill(2);
  const ledger::Receipt receipt = must(producer(0)->save("never delivered to all"));
  v1::AwaitRequest request;
  *request.mutable_receipt() = rpc::to_message(receipt);
  request.set_level(v1::LEVEL_DELIVERED_TO_ALL);

  const RawConnection connection{api()};
  for (std::uint32_t stream = 1; stream < 50'000; stream += 2) {
    std::string calls, cancels;
    for (int count = 0; count < 500; ++count, stream += 2) {
      calls += Frame::call("/tallyrun.v1.Submission/Await", stream).bytes() +
               Frame::only_request(request.SerializeAsString(), stream).bytes();
      cancels += Frame::cancel(stream).bytes();
    }
    // The engine answers this one after it has taken the others.
    connection.send(calls + Frame::call(kCheck, stream).bytes() + Frame::only_request("", stream).bytes());
    ASSERT_TRUE(connection.next_frame_of(stream));
    connection.send(cancels);
  }
  EXPECT_TRUE(eventually([&] { return client(0).await(receipt, v1::LEVEL_HELD_BY_MAJORITY).ok(); }));
}

TEST_F(Flood, OfTinyBatchesInHugeRequestsKeepsOnlyTheBatches) {
  // Batches wait, since the peer has never answered.
  network_.emplace(2);
  start(0);
  ASSERT_TRUE(eventually([&] { return client(0).status().ok(); }));
  grpc::ClientContext context;
  const auto stream = v1::Submission::Stub{client(0).channel()}.SubmitStream(&context);
  for (std::uint64_t number = 1; number <= 30; ++number) {
    v1::SubmitRequest request = signed_request(0, number, "");
    v1::Batch& batch = *request.mutable_batch();
    batch.mutable_payload()->resize(16'000'000);
    // It follows the known fields, and replaces the payload.
    batch.GetReflection()->MutableUnknownFields(&batch)->AddLengthDelimited(v1::Batch::kPayloadFieldNumber,
                                                                            "x");
    ASSERT_TRUE(stream->Write(request));
  }
  expect_within_its_memory();
  context.TryCancel();
}

TEST_F(Flood, OfReadersThatNeverReadTheirSocketsLeavesNoResponsesBehind) {
  start_network(1);
  ASSERT_TRUE(producer(0)->save(std::string(kLargest, 'x')).ok());
  ASSERT_TRUE(producer(0)->save(std::string(kLargest, 'y')).ok());
  std::deque<RawConnection> readers;
  for (int count = 0; count < 16; ++count) {
    subscribe(readers.emplace_back(api()));
    read_until_a_large_response_begins(readers.back());
  }
  client::Subscriber healthy{client(0), {}};
  EXPECT_EQ(read_payloads(healthy, 2).size(), 2U);
  expect_within_its_memory();
}

TEST_F(Flood, OfCursorsThatNameUnknownMembersIsRefusedInTheEnd) {
  start_network(1);
  v1::SubscribeRequest request;
  for (std::uint32_t origin = 25'000; origin < 65'000; ++origin)
    request.mutable_cursor()->add_positions()->set_origin(origin);
  v1::Delivery::Stub stub{client(0).channel()};
  std::deque<grpc::ClientContext> contexts;
  std::vector<std::unique_ptr<grpc::ClientReader<v1::SubscribeResponse>>> subscriptions;
  v1::SubscribeResponse response;
  for (int count = 0; count < 100; ++count)
    subscriptions.emplace_back(stub.Subscribe(&contexts.emplace_back(), request))->Read(&response);
  expect_serving();
  client::Subscriber healthy{client(0), {}};
  EXPECT_EQ(read_payloads(healthy, 1).size(), 1U);
  expect_within_its_memory();
}

TEST_F(Flood, OfCutReadersWithHugeCursorsIsRefusedInTheEnd) {
  start_network(1);
  ASSERT_TRUE(client(0).await(must(producer(0)->save(std::string(1 << 20, 'x'))), v1::LEVEL_COMMITTED).ok());
  v1::ReadCutRequest request;
  *request.mutable_cut() = must(client(0).cut());
  for (std::uint32_t origin = 25'000; origin < 65'000; ++origin)
    request.mutable_start()->add_positions()->set_origin(origin);
  std::deque<RawConnection> readers;
  const std::string body = Frame::only_request(request.SerializeAsString()).body;
  std::optional<Frame> answer;
  for (int count = 0; count < 16 && (!answer || (answer->flags & Frame::kEndStream) == 0); ++count) {
    const RawConnection& reader = readers.emplace_back(api(), 1000);
    reader.send(Frame::call(kReadCut).bytes() +
                Frame{Frame::kData, Frame::kNone, 1, body.substr(0, 5)}.bytes());
    ASSERT_EQ(reader.next_frame_of(1).value_or(Frame{}).type, Frame::kWindow);
    reader.send(Frame{Frame::kData, Frame::kEndStream, 1, body.substr(5)}.bytes());
    ASSERT_TRUE(answer = reader.next_frame_of(1));
  }
  EXPECT_NE(answer->flags & Frame::kEndStream, 0);
  EXPECT_GT(readers.size(), 1U);
}

TEST_F(Flood, OfTablesInARosterIsNotParsed) {
  start_network(1);
  v1::ApplyRosterRequest request;
  std::string tables;
  for (int depth = 0; depth < 100; ++depth) tables += ".a";
  for (int line = 0; line < 19'000; ++line)
    *request.mutable_roster_toml() += fmt::format("k{}{}=0\n", line, tables);
  grpc::ClientContext context;
  v1::ApplyRosterResponse response;
  EXPECT_EQ(v1::Operation::Stub{client(0).channel()}.ApplyRoster(&context, request, &response).error_code(),
            grpc::INVALID_ARGUMENT);
  expect_within_its_memory();
}

TEST_F(Flood, OfEmptyEntriesWithinTheLimitOfARequestIsNotUnpacked) {
  start_network(1);
  v1::HoldsCutRequest request;
  for (int count = 0; count < 500'000; ++count) request.mutable_cut()->add_tips();
  grpc::ClientContext context;
  v1::HoldsCutResponse response;
  EXPECT_THAT(v1::Cuts::Stub{client(0).channel()}.HoldsCut(&context, request, &response).error_message(),
              HasSubstr("entries is larger than max"));
}

// A page in a browser can post plain text anywhere, under the certificate of whoever looks at it.
TEST_F(Flood, OfRequestsThatAreNoGrpcIsRefused) {
  start_network(1);
  const RawConnection connection{api()};
  Frame call = Frame::call(kCheck);
  call.body.replace(call.body.find("application/grpc"), 16, "text/plain; a=bc");
  connection.send(call.bytes() + Frame::only_request("").bytes());
  EXPECT_NE(connection.next_frame_of(1).value_or(Frame{}).flags & Frame::kEndStream, 0);
}

TEST_F(Flood, OfMalformedTextsWritesNothingPastTheLogsLimits) {
  start_network(1);
  const RawConnection connection{api()};
  connection.send(Frame::call(kCheck).bytes() + Frame::only_request("\x0a\x01\xff").bytes());
  ASSERT_TRUE(connection.next_frame_of(1));
  EXPECT_THAT(network_->log(0), testing::Not(HasSubstr("UTF-8")));
}

TEST_F(Flood, OfDotsInASymbolIsNotLookedUp) {
  namespace reflection = grpc::reflection::v1alpha;
  start_network(1);
  grpc::ClientContext context;
  const auto stream = reflection::ServerReflection::Stub{client(0).channel()}.ServerReflectionInfo(&context);
  reflection::ServerReflectionRequest request;
  request.set_file_containing_symbol(std::string(20'000, '.'));
  stream->WriteLast(request, {});
  reflection::ServerReflectionResponse response;
  EXPECT_FALSE(stream->Read(&response));
  EXPECT_THAT(stream->Finish().error_message(), HasSubstr("too large"));
}

TEST_F(Flood, OfLargeSubmitsOnOneConnectionIsServedInTurn) {
  start_network(1);
  v1::Submission::Stub stub{client(0).channel()};
  std::vector<std::jthread> crowd;
  for (std::uint64_t sequence = 1; sequence <= 100; ++sequence) {
    crowd.emplace_back([&stub, request = signed_request(0, sequence, std::string(1 << 20, 'x'))] {
      EXPECT_TRUE(eventually([&] {
        grpc::ClientContext context;
        v1::Receipt receipt;
        return stub.Submit(&context, request, &receipt).ok();
      }));
    });
  }
  crowd.clear();
  expect_within_its_memory();
}

using SlowClient = Flood;

TEST_F(SlowClient, GetsTheLargestBatchAndHoldsUpNoOtherReader) {
  constexpr std::uint32_t kStep = 256 << 10;
  start_network(1);
  ASSERT_TRUE(producer(0)->save(std::string(kLargest, 'x')).ok());
  const RawConnection slow{api(), kStep};
  subscribe(slow);
  for (std::size_t read = 0, allowed = kStep; read < kLargest;) {
    const std::optional<Frame> frame = slow.next_frame_of(1);
    ASSERT_TRUE(frame && frame->type == Frame::kData) << "after " << read << " bytes";
    if ((read += frame->body.size()) < allowed) continue;
    std::this_thread::sleep_for(50ms);
    slow.send(Frame::allow(kStep, 1).bytes());
    allowed += kStep;
  }

  // This one never gets to the end.
  const RawConnection slower{api(), kStep};
  subscribe(slower);
  client::Subscriber other{client(0), {}};
  EXPECT_EQ(read_payloads(other, 1).size(), 1U);
}

// Otherwise the keepalive of gRPC's clients ends the connection.
TEST_F(SlowClient, HearsFromTheNodeWhileItsLargeRequestArrives) {
  start_network(1);
  const RawConnection slow{api()};
  slow.call(kSubmit);
  slow.data(kLargestPrefix);
  slow.next_frame_of(1);
  // Not with `data`, which would discard what the other thread is too slow to read.
  const std::string part = Frame{Frame::kData, Frame::kNone, 1, std::string(1000, 'x')}.bytes();
  const std::jthread sender{[&](const std::stop_token& stop) {
    while (!stop.stop_requested() && slow.send(part)) std::this_thread::sleep_for(50ms);
  }};
  for (int heard = 0; heard < 3; ++heard) ASSERT_TRUE(slow.next_frame());
}

TEST_F(SlowClient, WithAFullSocketDoesNotKeepTheNodeFromStopping) {
  start_network(1);
  const auto sender = producer(0);
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(sender->save(std::string(1'000'000, 'x')).ok());
  const RawConnection reader{api()};
  subscribe(reader);
  read_until_a_large_response_begins(reader);
  std::this_thread::sleep_for(1s);  // for the socket to fill
  EXPECT_EQ(network_->stop(0, SIGTERM), 0);
}

TEST_F(SlowClient, ThatNeverEndsItsLargeRequestsGivesWayToOthers) {
  start_network(1);
  const RawConnection idle{api()};
  for (const std::uint32_t stream : {1, 3, 5}) {
    idle.send(Frame::call(kSubmit, stream).bytes() +
              Frame{Frame::kData, Frame::kNone, stream, kLargestPrefix}.bytes());
  }
  idle.next_frame_of(3);
  EXPECT_TRUE(producer(0)->save(std::string(kLargest, 'x')).ok());
}

TEST_F(SlowClient, GetsAnAnswerBetweenTheFramesOfItsOwnSubscription) {
  start_network(1);
  ASSERT_TRUE(producer(0)->save(std::string(kLargest, 'x')).ok());
  const RawConnection connection{api()};
  subscribe(connection);
  read_until_a_large_response_begins(connection);
  connection.send(Frame::call(kCheck, 3).bytes() + Frame::only_request("", 3).bytes());
  expect_serving();  // by now the answer is ready

  std::size_t before = 0;
  std::optional<Frame> frame;
  while ((frame = connection.next_frame()) && (frame->stream != 3 || frame->type != Frame::kData))
    before += frame->body.size();
  ASSERT_TRUE(frame);
  EXPECT_LT(before, kLargest - (1 << 20));
}

TEST_F(SlowClient, MaySendItsLargeRequestsOneAfterTheOther) {
  start_network(1);
  // It tries again in case this process was kept from its core, and so truly stalled.
  EXPECT_TRUE(eventually([&] {
    const RawConnection sender{api()};
    if (!begin_largest_submit(sender, 1) || !begin_largest_submit(sender, 3)) return false;
    for (int step = 0; step < 15; ++step) {
      send_filler(sender, 1, 1 << 20);
      std::this_thread::sleep_for(250ms);
    }
    // Nothing has ended the second if the answer to a later call is the next thing that comes on any stream.
    sender.send(Frame::call("/", 5).bytes());
    std::optional<Frame> next;
    while ((next = sender.next_frame()) && next->stream == 0) continue;
    return next && next->stream == 5;
  }));
}

TEST_F(SlowClient, MayReadItsLargeResponsesOneAfterTheOther) {
  constexpr std::uint32_t kStep = 1 << 20;
  start_network(1);
  ASSERT_TRUE(producer(0)->save(std::string(kLargest, 'x')).ok());
  EXPECT_TRUE(eventually([&] {
    const RawConnection reader{api(), 16 << 10};
    for (const std::uint32_t stream : {1, 3})
      reader.send(Frame::call(kSubscribe, stream).bytes() + Frame::only_request("", stream).bytes());
    for (std::size_t read = 0, allowed = 0; allowed < 15 * kStep;) {
      if (read >= allowed) {
        std::this_thread::sleep_for(250ms);
        reader.send(Frame::allow(kStep, 1).bytes());
        allowed += kStep;
      }
      const std::optional<Frame> frame = reader.next_frame();
      if (!frame || frame->type == Frame::kReset) return false;
      if (frame->stream == 1 && frame->type == Frame::kData) read += frame->body.size();
    }
    return true;
  }));
}

// A block is charged only once it has been read, and so every thread may be reading one.
TEST_F(Flood, OfReadsOnManyThreadsStaysWithinTheLeastLimit) {
  constexpr std::uint64_t kBatches = 3, kReaders = 64, kRounds = 10;
  start_network(1, [](node::Config& config) {
    config.memory_bytes = node::kMemoryBytesMin;
    config.threads = 4 * kReaders;
  });
  for (std::uint64_t batch = 0; batch < kBatches; ++batch)
    ASSERT_TRUE(producer(0)->save(std::string(kLargest, 'x')).ok());
  v1::FetchRequest fetch;
  fetch.set_origin(index_of(member(0).id));
  fetch.set_sequence(1);
  for (std::uint64_t round = 0; round < kRounds; ++round) {
    std::deque<RawConnection> readers;
    for (std::uint64_t count = 0; count < kReaders; ++count) {
      readers.emplace_back(api()).send(Frame::call(kCheck).bytes() + Frame::only_request("").bytes());
      readers.back().next_frame_of(1);
    }
    for (const RawConnection& reader : readers)
      reader.send(Frame::call(kFetch, 3).bytes() + Frame::only_request(fetch.SerializeAsString(), 3).bytes());
    std::this_thread::sleep_for(100ms);
  }
  expect_within_its_memory();
  expect_serving();
}

// Each bound has room for one or two of the largest batches, and together they outgrow the least limit.
TEST_F(Flood, ThatFillsEveryBoundAtOnceStaysWithinTheLeastLimit) {
  constexpr std::size_t kMembers = 5, kSenders = 3, kRounds = 1;
  start_network(kMembers, [](node::Config& config) { config.memory_bytes = node::kMemoryBytesMin; });
  const auto save = [this](std::size_t index, std::uint64_t number) {
    const v1::SubmitRequest request = signed_request(index, number, std::string(kLargest, 'x'));
    while (!submit(index, request).ok()) std::this_thread::sleep_for(100ms);
    // A repeat takes a way of its own through the engine.
    submit(index, request).IgnoreError();
  };
  for (const std::uint64_t number : {1, 2}) save(0, number);

  std::deque<RawConnection> idle;
  for (int count = 0; count < 400; ++count) idle.emplace_back(api());
  // Those that stall are dropped after a while, so they come again and again.
  const std::jthread stallers{[this](const std::stop_token& stop) {
    v1::FetchRequest fetch;
    fetch.set_origin(index_of(member(0).id));
    for (std::uint64_t round = 0; !stop.stop_requested(); ++round) {
      std::deque<RawConnection> clients;
      for (std::uint64_t count = 0; count < 2; ++count) {
        fetch.set_sequence(1 + (round + count) % 2);
        clients.emplace_back(api()).send(Frame::call(kFetch).bytes() +
                                         Frame::only_request(fetch.SerializeAsString()).bytes());
        clients.emplace_back(api()).send(Frame::call(kSubscribe).bytes() + Frame::only_request("").bytes());
      }
      if (begin_largest_submit(clients.emplace_back(api()), 1))
        send_filler(clients.back(), 1, kLargest - kFrameBytesMax);
      std::this_thread::sleep_for(300ms);
    }
  }};
  std::vector<std::jthread> senders;
  for (std::size_t sender = 0; sender < kMembers * kSenders; ++sender) {
    senders.emplace_back([&save, sender] {
      for (std::size_t round = 0; round < kRounds; ++round)
        save(sender % kMembers, 3 + sender * kRounds + round);
    });
  }
  client::Subscriber healthy{client(0), {}};
  for (std::size_t read = 0; read < 2 + kMembers * kSenders * kRounds;) {
    const std::size_t more = read_payloads(healthy, 1).size();
    ASSERT_GT(more, 0U);
    read += more;
  }
  expect_within_its_memory();
}

}  // namespace
}  // namespace tallyrun::tests
