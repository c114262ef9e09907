// m2 has skipped a batch of m0, at the floor of a roster that m0 does not follow.
#include <gtest/gtest.h>

#include "engine/test_network.h"
#include "ledger/roster_chain.h"

namespace tallyrun::engine {
namespace {

class ForeignFloor : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    ASSERT_TRUE(network.commit(0, "keeps the log", {}).ok());
    network.kill(2);
    skipped = network.save(0, 1, "a");
    ledger::Roster next = *network.roster;
    next.members[0].floor = encode(network[0].checkpoint(member_at(0), /*at_end=*/true).value());
    network.roster = network.enact(next);
    network.passes = [this](std::size_t, std::size_t to, ByteView datagram) {
      return to != 2 || feeds_m2 || !carries_chunk(datagram);
    };
  }

  void give_m0(ledger::Roster& roster) {
    roster.sign(test_key(0, kGovernorKey));
    ASSERT_TRUE(network[0].set_roster(std::make_shared<ledger::Roster>(roster), network.now).ok());
  }
  void let_m2_skip() {
    network.start(2);
    ASSERT_TRUE(network.run_until_trimmed(2, 0, 2));
  }
  void replace_the_floor() {
    ++other.version;
    other.replaces = {network.roster->digest()};
    give_m0(other);
  }
  absl::StatusCode await_all() {
    std::optional<absl::Status> answer;
    network[0].await(
        skipped, custody::Level::kDeliveredToAll, network.now + 30s, [&](absl::Status it) { answer = it; },
        network.now);
    EXPECT_TRUE(network.run_until([&] { return answer.has_value(); }));
    return answer.value().code();
  }
  void expect_it_to_be_held_only_once_fetched() {
    EXPECT_EQ(await_all(), absl::StatusCode::kDeadlineExceeded);
    feeds_m2 = true;
    EXPECT_EQ(await_all(), absl::StatusCode::kOk);
    EXPECT_EQ(network[2].delivery().fetch(member_at(0), 1).status(), absl::OkStatus());
  }

  TestNetwork network{3};
  ledger::Roster other = ledger::child_of(network.roster);
  ledger::Receipt skipped;
  bool feeds_m2 = false;
};

TEST_F(ForeignFloor, OfARivalMakesNoBatchHeld) {
  other.retention *= 2;
  give_m0(other);
  network.run(3s);
  let_m2_skip();
  EXPECT_EQ(await_all(), absl::StatusCode::kDeadlineExceeded);
  EXPECT_TRUE(network.run_until_serving(0));
}

TEST_F(ForeignFloor, ThatWasVoidMakesNoBatchHeldThoughLaterOnesAre) {
  feeds_m2 = true;
  network.isolate({2});
  let_m2_skip();
  network.heal();
  network.save(0, 2, "b");
  ASSERT_TRUE(network.run_until_read({2}, 0, {"b"}, {2}));
  feeds_m2 = false;
  replace_the_floor();
  expect_it_to_be_held_only_once_fetched();
}

TEST_F(ForeignFloor, ThatTheOriginFollowedTooMakesNoBatchHeld) {
  let_m2_skip();
  ASSERT_TRUE(network.run_until([&] { return network[0].roster()->version == network.roster->version; }));
  network.run(3s);
  replace_the_floor();
  expect_it_to_be_held_only_once_fetched();
}

}  // namespace
}  // namespace tallyrun::engine
