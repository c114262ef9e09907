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
    network.passes = [this](std::size_t from, std::size_t to, ByteView datagram) {
      return from == 2 ? hears_m2 : to != 2 || feeds_m2 || !carries_chunk(datagram);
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
  void let_m2_skip_unheard() {
    hears_m2 = false;
    let_m2_skip();
    hears_m2 = feeds_m2 = true;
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
  bool feeds_m2 = false, hears_m2 = true;
};

TEST_F(ForeignFloor, OfARivalMakesNoBatchHeld) {
  other.retention *= 2;
  give_m0(other);
  network.run(3s);
  let_m2_skip();
  EXPECT_EQ(await_all(), absl::StatusCode::kDeadlineExceeded);
  EXPECT_TRUE(network.run_until_serving(0));
}

TEST_F(ForeignFloor, OfARivalLetsTheOriginsLedgerReadNoBatchThatIsOnOneDisk) {
  network.kill(1);
  network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !carries_chunk(datagram); };
  network.save(0, 2, "b");
  ledger::Roster rival = other;
  rival.members[0].floor = encode(network[0].checkpoint(member_at(0), /*at_end=*/true).value());
  rival.sign(test_key(0, kGovernorKey));
  network.roster = std::make_shared<ledger::Roster>(rival);
  other.retention *= 2;
  give_m0(other);
  network.start(2);
  ASSERT_TRUE(network.run_until_trimmed(2, 0, 3));
  network.run(20s);
  EXPECT_EQ(network.read(0, 0, {2}).value(), Payloads{});
}

TEST_F(ForeignFloor, ThatWasVoidMakesNoBatchHeldThoughLaterOnesAre) {
  let_m2_skip_unheard();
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

// Else the others would erase it, and the origin would take m2 for a holder again.
TEST_F(ForeignFloor, OfARivalMakesNoBatchHeldAfterARetention) {
  other.retention = 1s;
  give_m0(other);
  ASSERT_TRUE(network.commit(0, "keeps the log", {{{member_at(0), {2}}}}).ok());
  ledger::Roster rival = *network.roster;
  rival.retention = 1s;
  rival.signatures.clear();
  rival.sign(test_key(0, kGovernorKey));
  network.roster = std::make_shared<ledger::Roster>(rival);
  network.run(3s);
  let_m2_skip();
  feeds_m2 = true;
  network.run(60s);
  skipped = network.save(0, 2, "b");
  EXPECT_EQ(await_all(), absl::StatusCode::kDeadlineExceeded);
}

TEST_F(ForeignFloor, ThatWasVoidMakesNoBatchHeldAfterARetention) {
  let_m2_skip_unheard();
  network.save(0, 9, "between");
  ASSERT_TRUE(network.run_until_read({2}, 0, {"between"}, {2}));
  feeds_m2 = false;
  other.retention = 1s;
  replace_the_floor();
  ASSERT_TRUE(network.run_until([&] { return network.status(2).streams[0].damaged_bytes > 0; }));
  ASSERT_TRUE(network.commit(0, "keeps the log", {{{member_at(0), {3}}}}).ok());
  network.run(60s);
  EXPECT_EQ(network.status(0).streams[0].floor.next_sequence, 1);
  feeds_m2 = true;
  EXPECT_TRUE(network.run_until_trimmed(2, 0, 3));
}

// m2 held a block that m0 lost and replaced. It shares a segment with m1's, so it stays on the disk.
TEST(AVoidFloor, BringsBackNoBlockOfAnotherHistory) {
  TestNetwork network{3};
  network.start_all();
  network.save(1, 1, "stays");
  ASSERT_TRUE(network.run_until_read({2}, 1, {"stays"}));
  network.isolate({1});
  network.save(0, 1, "x");
  ASSERT_TRUE(network.run_until_read({2}, 0, {"x"}));
  network.kill(2);
  network.wipe(0);
  network.run(1s);
  network.heal();
  network.start(0);
  ASSERT_TRUE(network[0].force_waiver({member_at(2)}, network.now).ok());
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 1, "a");
  network.save(0, 2, "b");
  ledger::Roster replacement = ledger::child_of(network.roster), next = *network.roster;
  next.members[0].floor = encode(network[0].checkpoint(member_at(0), /*at_end=*/true).value());
  next.retention = 1s;
  network.roster = network.enact(next);
  network.isolate({2});
  network.start(2);
  ASSERT_TRUE(network.run_until_trimmed(2, 0, 3));
  network.heal();
  network.save(0, 3, "c");
  ASSERT_TRUE(network.run_until_read({2}, 0, {"c"}, {3}));

  network.isolate({2});
  ++replacement.version;
  replacement.replaces = {next.digest()};
  replacement.sign(test_key(0, kGovernorKey));
  ASSERT_TRUE(network[2].set_roster(std::make_shared<ledger::Roster>(replacement), network.now).ok());
  ASSERT_TRUE(network.run_until_trimmed(2, 0, 1));
  network.run(3s);
  network.kill(2);
  network.start(2);
  network.heal();
  EXPECT_TRUE(network.run_until_read({2}, 0, {"a", "b", "c"}))
      << testing::PrintToString(network.read(2, 0).value_or(Payloads{})) << network.node(2).log;
}

}  // namespace
}  // namespace tallyrun::engine
