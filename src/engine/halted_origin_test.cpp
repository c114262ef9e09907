// m0 saves a batch that all deliver. Its stream forks after that, and it restarts. Its start can never
// settle, because m1 and m2 hold the other history.
#include <gtest/gtest.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using custody::Reason;

class AHaltedOrigin : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    receipt = network.save(0, 1, "a");
    ASSERT_TRUE(network.run_until_read({1, 2, 3, 4}, 0, {"a"}));
    network.isolate({0, 1, 2});
    for (const std::uint64_t number : {2, 3}) network.save(0, number, "one history");
    ASSERT_TRUE(network.run_until_read({1, 2}, 0, {"a", "one history", "one history"}));
    network.wipe(0);
    network.isolate({1, 2});
    network.start(0);
    ASSERT_TRUE(network[0].waive({member_at(1), member_at(2)}, network.now).ok());
    ASSERT_TRUE(network.run_until_serving(0));
    network.save(0, 4, "another");
    network.run(1s);
    network.heal();
    ASSERT_TRUE(network.run_until([&] { return network.state(0) == custody::State::kHalted; }));
    network.run(2s);
    network.kill(0);
  }

  TestNetwork network{5};
  ledger::Receipt receipt;
};

TEST_F(AHaltedOrigin, AnswersARetryFromItsLogWithoutAnyPeer) {
  network.isolate({0});
  network.start(0);
  EXPECT_EQ(network.save(0, 1, "a"), receipt);
  EXPECT_EQ(network.refusal(0, network.batch(0, 5, "new")), Reason::kHalted);
}

TEST_F(AHaltedOrigin, StillDoesWhenTheOtherHistoryHasMadeItDoubtItsDisk) {
  network.start(0);
  network.run(20s);
  EXPECT_EQ(network.save(0, 1, "a"), receipt);
}

TEST_F(AHaltedOrigin, DoesNotRefuseASavedBatchWhoseReceiptItHasForgotten) {
  network.settings.custody.memory_bytes = 512;  // one receipt
  network.start(0);
  EXPECT_EQ(network.refusal(0, network.batch(0, 1, "a")), Reason::kAlreadySaved);
}

TEST_F(AHaltedOrigin, CannotSayWhileItsLogIsLost) {
  network.wipe(0);
  network.start(0);
  ASSERT_TRUE(network.run_until([&] { return network.state(0) == custody::State::kHalted; }));
  network.isolate({0});
  EXPECT_EQ(network.refusal(0, network.batch(0, 2, "one history")), Reason::kRecovering);
}

TEST_F(AHaltedOrigin, StillShowsAndDeliversWhatItHas) {
  network.start(0);
  network.run(5s);
  EXPECT_EQ(network.status(0).streams[0].next_sequence, 3);
  EXPECT_TRUE(network[0].delivery().fetch(member_at(0), 1).ok());
}

}  // namespace
}  // namespace tallyrun::engine
