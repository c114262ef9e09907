// m0 comes back with a disk from before it delivered m1's batches.
#include <gtest/gtest.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

class OldDisk : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    const auto copy = network.node(0).disk.snapshot();
    network.save(1, 1, std::string(100'000, 'a'));
    ASSERT_TRUE(network.run_until([&] { return fetch(1).ok(); }));
    network.rewind(0, *copy);
  }

  absl::Status fetch(ledger::Sequence sequence) {
    return network[0].delivery().fetch(member_at(1), sequence).status();
  }

  TestNetwork network{4};
};

TEST_F(OldDisk, CannotSayThatABatchIsNotThereUntilItHasCaughtUp) {
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 0 || datagram.size() < 1000;
  };
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_TRUE(absl::IsUnavailable(fetch(1))) << fetch(1);
  EXPECT_TRUE(network[0].is_catching_up(network.now));
  network.run(30s);
  EXPECT_EQ(network.status(0).catching_up_on, std::vector{member_at(1)});

  network.passes = [](auto...) { return true; };
  ASSERT_TRUE(network.run_until([&] { return fetch(1).ok(); }));
  EXPECT_FALSE(network[0].is_catching_up(network.now));
  EXPECT_TRUE(absl::IsNotFound(fetch(2))) << fetch(2);
}

TEST_F(OldDisk, CannotSayItOfADeadOriginsStreamButBecomesHealthy) {
  network.kill(1);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  ASSERT_TRUE(network.run_until([&] { return fetch(1).ok(); }));
  network.run(10s);
  EXPECT_FALSE(network[0].is_catching_up(network.now));
  EXPECT_TRUE(absl::IsUnavailable(fetch(2))) << fetch(2);
}

TEST_F(OldDisk, IsNeverHealthyBeforeItHasADeadOriginsStream) {
  network.kill(1);
  network.start(0);
  ASSERT_TRUE(network.run_until([&] { return !network[0].is_catching_up(network.now); }));
  EXPECT_EQ(fetch(1), absl::OkStatus());
}

TEST(Newcomer, ThatCannotSaveYetKeepsNobodyFromKnowingWhereItsStreamBegins) {
  TestNetwork network{4};
  network.start_all();
  network.run(60s);
  network.kill(3);
  ledger::Roster next = *network.roster;
  next.members.push_back(test_member(4));
  network.roster = network.enact(next);
  ASSERT_TRUE(network[0].set_roster(network.roster, network.now).ok());
  network.add_node();
  network.wipe(4);
  network.start(4);
  ASSERT_TRUE(network.run_until([&] { return network[0].is_catching_up(network.now); }));
  EXPECT_FALSE(network.status(0).streams[4].may_jump);
}

}  // namespace
}  // namespace tallyrun::engine
