// One stream's trouble is reported to a subscriber of all streams, who goes on reading the others.
#include <gmock/gmock.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using Kind = custody::StreamFault::Kind;
using testing::ElementsAre;

class StreamFaults : public testing::Test {
 protected:
  void subscribe(std::size_t reader, const custody::Interest& interest = {}) {
    subscription = network[reader].delivery().subscribe(interest, [] {});
  }

  void read() {
    for (auto reading = subscription->read(1000); reading.ok() && !reading->empty();
         reading = subscription->read(1000)) {
      for (const custody::StreamFault& fault : reading->faults) faults.emplace_back(fault.origin, fault.kind);
      for (const custody::Run& run : reading->runs) {
        for (const ledger::Batch& batch : run.batches) payloads.emplace_back(as_text(batch.payload.view()));
      }
    }
  }

  // The stream of m0 has the fault, once, and that of m1 goes on.
  void expect_only(Kind kind) {
    EXPECT_TRUE(network.run_until([&] { return read(), !faults.empty(); }));
    network.save(1, 1, "later");
    EXPECT_TRUE(network.run_until([&] { return read(), !payloads.empty() && payloads.back() == "later"; }));
    EXPECT_THAT(faults, ElementsAre(std::pair{member_at(0), kind}));
  }

  ledger::Cursor read_a_longer_history_that_is_lost() {
    network.start_all();
    network.isolate({0});
    network.save(0, 1, "lost");
    network.save(0, 2, "lost too");
    const ledger::Position read_to = network[0].delivery().position_before(member_at(0), 3).value();
    network.wipe(0);
    network.run(1s);
    network.heal();
    network.start(0);
    EXPECT_TRUE(network.run_until_serving(0));
    network.save(0, 3, "in their place");
    network.run(10s);
    return {{{member_at(0), read_to}}};
  }

  TestNetwork network{5};
  std::unique_ptr<custody::Subscription> subscription;
  std::vector<std::pair<MemberId, Kind>> faults;
  Payloads payloads;
};

TEST_F(StreamFaults, Trimmed) {
  network.set_retention(1s);
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_trimmed(2, 0, 2));
  network.save(0, 2, "b");
  subscribe(2);
  expect_only(Kind::kTrimmed);
  EXPECT_EQ(payloads, Payloads{"later"}) << "it never skips";
}

TEST_F(StreamFaults, AnotherHistoryThatWasLongerThanTheOriginsOwn) {
  network.start_all();
  network.isolate({0});
  network.save(0, 1, "lost");
  network.save(0, 2, "lost too");
  const ledger::Position read_to = network[0].delivery().position_before(member_at(0), 3).value();
  network.wipe(0);
  network.run(1s);
  network.heal();
  network.start(0);
  subscribe(0, {.cursor = {{{member_at(0), read_to}}}});
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 3, "in their place");
  expect_only(Kind::kOtherHistory);
}

TEST_F(StreamFaults, AnotherHistoryThatWasLongerAlsoAtAnotherNode) {
  subscribe(2, {.cursor = read_a_longer_history_that_is_lost()});
  expect_only(Kind::kOtherHistory);
}

TEST_F(StreamFaults, StalledForAReaderOfCommitsFromALongerHistory) {
  subscribe(2, {.cursor = read_a_longer_history_that_is_lost(), .committed = true});
  expect_only(Kind::kStalled);
}

TEST_F(StreamFaults, NoneForAPositionFromAQuickerNode) {
  network.start_all();
  network.run(3s);
  network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !carries_chunk(datagram); };
  network.save(0, 1, "a");
  subscribe(2,
            {.cursor = {{{member_at(0), network[0].delivery().position_before(member_at(0), 2).value()}}}});
  EXPECT_FALSE(network.run_until([&] { return read(), !faults.empty(); }));
}

TEST_F(StreamFaults, NoneForAPositionThatTheOriginHasYetToRecoverOrToReach) {
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed({0}, 0, {"a"}));
  const ledger::Position read_to = network[0].delivery().position_before(member_at(0), 2).value();
  network.wipe(0);
  network.start(0);
  subscribe(0, {.cursor = {{{member_at(0), read_to}}}});
  EXPECT_TRUE(network.run_until([&] { return read(), network.state(0) == custody::State::kServing; }));
  subscribe(0, {.cursor = {{{member_at(0), {.next = 3}}}}});
  read();
  EXPECT_THAT(faults, testing::IsEmpty());
}

TEST_F(StreamFaults, AnotherHistoryAlsoAmongStreamsThatAreNamed) {
  network.start_all();
  network.save(0, 1, "a");
  network.save(0, 2, "b");
  subscribe(2, {{member_at(0), member_at(1)}, {{{member_at(0), {.next = 2, .hash = {1}}}}}});
  expect_only(Kind::kOtherHistory);
  EXPECT_EQ(payloads, Payloads{"later"});
}

TEST_F(StreamFaults, Fork) {
  network.start_all();
  network.isolate({4});
  network.save_at_clone(0, {4}, 1, "one");
  network.save(0, 2, "the other");
  subscribe(2);
  network.heal();
  expect_only(Kind::kForked);
}

TEST_F(StreamFaults, DamageOnlyOnceNobodyMendsItAndThenTheStreamGoesOn) {
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({2}, 0, {"a"}));
  network.run(3s);
  network.kill(2);
  for (const auto& [path, size] : network.node(2).disk.files()) {
    if (path.starts_with("replicas") && path.ends_with(".segment")) network.node(2).disk.lose_file(path);
  }
  network.isolate({2});
  network.start(2);
  subscribe(2);
  network.run(1s);
  read();
  EXPECT_THAT(faults, ElementsAre());
  ASSERT_TRUE(network.run_until([&] { return read(), !faults.empty(); }));
  network.heal();
  ASSERT_TRUE(network.run_until([&] { return read(), payloads == Payloads{"a"}; }));
  expect_only(Kind::kDamaged);
}

// A reader looks at the faults first.
TEST_F(StreamFaults, DamageNotTogetherWithTheBatchesBeforeIt) {
  const Payloads saved{"a", "doomed", "c"};
  network.start_all();
  for (std::size_t index = 0; index < saved.size(); ++index) network.save(0, index + 1, saved[index]);
  ASSERT_TRUE(network.run_until_read({2}, 0, saved));
  network.run(3s);
  network.kill(2);
  store::MemoryFileSystem& disk = network.node(2).disk;
  for (const auto& [path, size] : disk.files()) {
    Bytes bytes(size);
    ASSERT_TRUE(disk.open(path, store::Access::kRead).value()->read(0, bytes).ok());
    if (const std::size_t at = as_text(bytes).find("doomed"); at != std::string_view::npos)
      disk.flip_bit(path, 8 * at);
  }
  network.isolate({2});
  network.start(2);
  ASSERT_TRUE(network.run_until([&] { return !network.read_all(2).faults.empty(); }));

  subscribe(2);
  const custody::Reading first = subscription->read(SIZE_MAX).value();
  EXPECT_EQ(first.runs.size(), 1);
  EXPECT_THAT(first.faults, ElementsAre());
  read();
  EXPECT_THAT(faults, ElementsAre(std::pair{member_at(0), Kind::kDamaged}));
}

}  // namespace
}  // namespace tallyrun::engine
