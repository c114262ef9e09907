// Reads and opens that fail for a while, on disks that are intact.
#include <gmock/gmock.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using Attempt = store::MemoryFileSystem::Attempt;
using testing::HasSubstr;
using testing::Not;

class Unreadable : public testing::Test {
 protected:
  void fail(std::size_t index, Attempt failing, absl::StatusCode code) {
    network.node(index).disk.set_trouble([=](Attempt attempt, const std::string& path) {
      return attempt == failing ? absl::Status{code, path} : absl::OkStatus();
    });
  }
  void fail_reads(std::size_t index) { fail(index, Attempt::kRead, absl::StatusCode::kUnavailable); }
  void take_descriptors(std::size_t index) {
    fail(index, Attempt::kOpen, absl::StatusCode::kResourceExhausted);
  }
  void fail_replicas_for_long(std::size_t index) {
    network.node(index).disk.set_trouble([](Attempt attempt, const std::string& path) {
      const bool fails =
          attempt == Attempt::kRead && path.starts_with("replicas") && path.ends_with(".segment");
      return fails ? absl::UnavailableError(path) : absl::OkStatus();
    });
    network.run(11min);
    ASSERT_THAT(network.node(index).log, HasSubstr("the damaged bytes"));
  }
  void heal(std::size_t index) { network.node(index).disk.set_trouble({}); }

  TestNetwork network{3};
  const std::string large = std::string(5000, 'a');  // fills a segment
};

TEST_F(Unreadable, ABatchThatOnlyItsOriginHasIsDeliveredOnceTheDiskReadsAgain) {
  network.start_all();
  for (const std::size_t peer : {1, 2}) network.kill(peer);
  network.save(0, 1, "a");
  fail_reads(0);
  network.run(20s);
  EXPECT_GT(network.status(0).streams[0].damaged_bytes, 0);
  EXPECT_THAT(network.node(0).log, Not(HasSubstr("give them up")));
  heal(0);
  for (const std::size_t peer : {1, 2}) network.start(peer);
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 0, {"a"}));
}

TEST_F(Unreadable, ABadSectorIsMendedFromPeers) {
  network.start_all();
  network.save(0, 1, large);
  network.save(0, 2, "b");
  ASSERT_TRUE(network.run_until_read({1, 2}, 0, {large, "b"}));
  network.kill(0);
  for (const auto& [path, size] : network.node(0).disk.files()) {
    if (size > large.size() && path.ends_with(".segment")) network.node(0).disk.spoil_sector(path, 2000);
  }
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_TRUE(network.run_until_read({0}, 0, {large, "b"}));
}

TEST_F(Unreadable, ASubscriberWaitsAndGoesOnByItself) {
  network.start_all();
  network.save(0, 1, large);
  network.save(0, 2, "b");
  network.run(3s);
  take_descriptors(0);
  bool is_woken = false;
  const auto subscription = network[0].delivery().subscribe({{member_at(0)}}, [&] { is_woken = true; });
  ASSERT_TRUE(subscription->read(SIZE_MAX).value().empty());
  heal(0);
  ASSERT_TRUE(network.run_until([&] { return is_woken; }));
  EXPECT_EQ(subscription->read(SIZE_MAX).value().runs.size(), 2);
}

TEST_F(Unreadable, ANodeWithoutDescriptorsStoresAndTrimsAgainAfterwards) {
  network.set_retention(10s);
  network.start_all();
  network.save(0, 1, large);
  network.run(6s);
  network.save(0, 2, large);
  network.save(0, 3, "c");
  network.run(2s);
  take_descriptors(0);
  network.save(1, 1, large);
  network.run(12s);
  heal(0);
  EXPECT_TRUE(network.run_until_trimmed(0, 0, 4));
  EXPECT_TRUE(network.run_until_trimmed(0, 1, 2));
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 4, "d");
}

// The blocks are appended, so no peer sends them again.
TEST_F(Unreadable, AWipedOriginWhoseFetchedLogCouldNotBeSyncedRecoversAfterwards) {
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed({1, 2}, 0, {"a"}));
  network.wipe(0);
  network.start(0);
  network.node(0).disk.set_trouble([](Attempt attempt, const std::string& path) {
    const bool fails = attempt == Attempt::kOpen && path.starts_with("origin/manifest");
    return fails ? absl::ResourceExhaustedError(path) : absl::OkStatus();
  });
  network.run(10s);
  ASSERT_THAT(network.node(0).log, HasSubstr("cannot store the stream of m0"));
  heal(0);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
}

// The proposal is compared with the chain only once, so a failed read must not count as an answer.
TEST_F(Unreadable, AVoterThatCouldNotReadAProposalsBlockAsksAgain) {
  network.set_retention(10s);
  network.start_all();
  network.save(0, 1, large);
  network.run(6s);
  network.save(0, 2, "b");
  network.run(2s);
  fail_reads(0);
  network.isolate({0});
  network.run(8s);
  heal(0);
  network.heal();
  EXPECT_TRUE(network.run_until_trimmed(0, 0, 3));
}

// The others have trimmed, so m2 has the only copy, and keeps it for a consumer that came too late.
TEST_F(Unreadable, ForLongIsNoReasonToGiveUpWhatAConsumerHolds) {
  network.set_retention(1s);
  network.start_all();
  network.save(0, 1, large);
  ASSERT_TRUE(network.run_until([&] { return network.status(0).streams[0].floor.height == 1; }));
  ASSERT_TRUE(network[2].enrol("late", {}, custody::Scope::kAllStreams, network.now).ok());
  for (const std::size_t node : {0, 1}) ASSERT_TRUE(network.run_until_trimmed(node, 0, 2));
  fail_replicas_for_long(2);
  heal(2);
  EXPECT_TRUE(network.run_until_read({2}, 0, {large}));
}

// Only m2 holds the block of m0's clone. That block proves the fork.
TEST_F(Unreadable, ForLongIsNoReasonToCutOffAnEnd) {
  network.start_all();
  network.isolate({2});
  network.save_at_clone(0, {2}, 1, large);
  ASSERT_TRUE(network.run_until_read({2}, 0, {large}));
  network.kill(2);
  ASSERT_EQ(network.save(0, 2, "b").sequence, 1);
  network.isolate({2});
  network.start(2);
  fail_replicas_for_long(2);
  network.heal();
  network.run(30s);
  EXPECT_THAT(network.node(2).log, Not(HasSubstr("giving it up")));
  heal(2);
  EXPECT_TRUE(network.run_until([&] { return network.status(2).streams[0].forked; }));
}

}  // namespace
}  // namespace tallyrun::engine
