#include "rpc/convert.h"
#include "tests/api/fixture.h"

namespace tallyrun::tests {
namespace {

using testing::ElementsAre;

class Delivery : public Nodes {
 protected:
  // Returns when every member has them.
  void save(std::size_t index, const std::vector<std::string>& payloads) {
    const auto sender = producer(index);
    ledger::Receipt last;
    for (const std::string& payload : payloads) last = must(sender->save(payload));
    ASSERT_EQ(client(index).await(last, v1::LEVEL_DELIVERED_TO_ALL), absl::OkStatus());
  }

  std::vector<std::string> read(std::size_t index, const v1::SubscribeRequest& request, std::size_t count) {
    client::Subscriber subscriber{client(index), request};
    return read_payloads(subscriber, count);
  }
};

v1::SubscribeRequest from(const ledger::Cursor& cursor) {
  v1::SubscribeRequest request;
  *request.mutable_cursor() = rpc::to_message(cursor);
  return request;
}

TEST_F(Delivery, WithThreadsGivesALongHistoryOfLargeBatchesInOrderAndThenGoesOn) {
  start_network(2, [](node::Config& config) {
    config.threads = 2;
    config.uplink = config.downlink = Rate::megabits(500);
  });
  std::vector<std::string> payloads;
  for (char mark = 0; mark < 60; ++mark) payloads.emplace_back(700'000 + 997 * mark, mark);
  save(0, payloads);

  v1::SubscribeRequest request;
  request.set_start(v1::SubscribeRequest::START_OLDEST);
  client::Subscriber subscriber{client(1), request};
  EXPECT_TRUE(read_payloads(subscriber, payloads.size()) == payloads);
  save(0, {"later"});
  EXPECT_THAT(read_payloads(subscriber, 1), ElementsAre("later"));
}

TEST_F(Delivery, FromTheOldestBatchDoesNotWaitForAQuorum) {
  start_network(4);
  save(1, {"b1"});
  ASSERT_THAT(read(0, {}, 1), ElementsAre("b1"));
  ASSERT_THAT(read(1, {}, 1), ElementsAre("b1"));
  kill(2);
  kill(3);
  network_->stop(0, SIGTERM);
  start(0);
  ASSERT_TRUE(eventually([&] { return client(0).status().ok(); }));
  EXPECT_THAT(command(0, "tail --count 1").output, testing::HasSubstr("b1"));
}

// Without the client's library, which would call again.
TEST_F(Delivery, FromNewBatchesWaitsAfterAStartBesideADeadMember) {
  start_network(4);
  save(1, {"old"});
  kill(3);
  network_->stop(0, SIGTERM);
  start(0);
  const client::Node node = client(0);
  ASSERT_TRUE(eventually([&] { return node.status().ok(); }));
  v1::SubscribeRequest request;
  request.set_start(v1::SubscribeRequest::START_NEW);
  grpc::ClientContext context;
  const auto call = v1::Delivery::NewStub(node.channel())->Subscribe(&context, request);
  v1::SubscribeResponse response;
  ASSERT_TRUE(call->Read(&response)) << call->Finish().error_message();
  EXPECT_EQ(must(rpc::from_message(response.start())).positions.at(member(1).id).next, 2);
  context.TryCancel();
}

TEST_F(Delivery, GivesOnlyTheStreamsAskedFor) {
  start_network(3);
  save(0, {"a1"});
  save(1, {"b1", "b2"});
  v1::SubscribeRequest request;
  request.add_origins(index_of(member(1).id));
  request.set_consumer("of-one");
  request.set_start(v1::SubscribeRequest::START_OLDEST);
  EXPECT_THAT(read(2, request, 2), ElementsAre("b1", "b2"));
  EXPECT_THAT(must(client(2).consumers()).at("of-one").positions, ElementsAre(testing::Key(member(1).id)));

  request.add_origins(999);
  EXPECT_TRUE(absl::IsNotFound(client::Subscriber(client(2), request).next().status()));
}

TEST_F(Delivery, TakesACursorFromOneNodeToAnother) {
  start_network(3);
  save(0, {"1", "2"});
  client::Subscriber first{client(1), {}};
  ASSERT_THAT(read_payloads(first, 2), ElementsAre("1", "2"));
  save(0, {"3"});
  EXPECT_THAT(read(2, from(first.cursor()), 1), ElementsAre("3"));
}

TEST_F(Delivery, ReportsOneStreamsFaultAndGoesOnWithTheOthers) {
  start_network(2);
  save(0, {"a1", "a2"});
  const v1::SubscribeRequest astray = from({{{member(0).id, {.next = 2, .hash = {1}}}}});
  client::Subscriber careless{client(1), astray};
  EXPECT_TRUE(absl::IsFailedPrecondition(careless.next().status()));
  EXPECT_TRUE(absl::IsFailedPrecondition(careless.next().status())) << "it cannot be read past";

  std::vector<v1::StreamFault> faults;
  client::Subscriber subscriber{client(1), astray, [&](const auto& fault) { faults.push_back(fault); }};
  save(1, {"b1"});
  EXPECT_THAT(read_payloads(subscriber, 1), ElementsAre("b1"));
  kill(1);
  start(1);
  save(1, {"b2"});
  EXPECT_THAT(read_payloads(subscriber, 1), ElementsAre("b2"));
  ASSERT_EQ(faults.size(), 1);
  EXPECT_EQ(faults[0].origin(), index_of(member(0).id));
  EXPECT_EQ(faults[0].kind(), v1::StreamFault::KIND_OTHER_HISTORY);
}

TEST_F(Delivery, ResumesANamedConsumerAfterAKill) {
  start_network(3);
  save(0, {"1", "2", "3"});
  const v1::Run second = must(client(1).fetch(member(0).id, 2));
  ASSERT_EQ(client(1).commit("ledger", {{{member(0).id, rpc::position_after(second, 1)}}}), absl::OkStatus());
  kill(1);
  start(1);

  v1::SubscribeRequest request;
  request.set_consumer("ledger");
  EXPECT_THAT(read(1, request, 1), ElementsAre("3"));
  EXPECT_EQ(must(client(1).consumers()).at("ledger").of(member(0).id).next, 3);
  EXPECT_EQ(client(1).remove_consumer("ledger"), absl::OkStatus());
  EXPECT_TRUE(absl::IsNotFound(client(1).remove_consumer("ledger")));
  EXPECT_TRUE(absl::IsInvalidArgument(client(1).commit("../ledger", {})));
}

TEST_F(Delivery, AConsumerSkipsNoStreamThatItHasNotCommittedYet) {
  start_network(2);
  ASSERT_EQ(client(0).commit("ledger", {{{member(0).id, {}}}}), absl::OkStatus());
  save(1, {"unread"});
  save(0, {"own"});
  v1::SubscribeRequest request;
  request.set_consumer("ledger");
  request.set_start(v1::SubscribeRequest::START_NEW);
  client::Subscriber subscriber{client(0), request};
  ASSERT_TRUE(subscriber.next().ok());
  EXPECT_EQ(subscriber.start().of(member(1).id).next, 1);
}

TEST_F(Delivery, TellsANewSubscriberWhereItBegins) {
  start_network(2);
  save(0, {"old"});
  v1::SubscribeRequest request;
  request.set_start(v1::SubscribeRequest::START_NEW);
  grpc::ClientContext context;
  const auto reader = v1::Delivery::Stub{client(1).channel()}.Subscribe(&context, request);
  v1::SubscribeResponse first;
  ASSERT_TRUE(reader->Read(&first));
  context.TryCancel();

  save(0, {"new"});
  EXPECT_THAT(read(1, from(must(rpc::from_message(first.start()))), 1), ElementsAre("new"));
  EXPECT_TRUE(absl::IsNotFound(client(1).fetch(member(0).id, 3).status()));
}

}  // namespace
}  // namespace tallyrun::tests
