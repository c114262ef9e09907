// A node without a copy begins at a floor that enough voters name. They must come to name one.
#include <gmock/gmock.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

void enact(TestNetwork& network, const Members& at, const std::function<void(ledger::Roster&)>& change) {
  ledger::Roster next = *network.roster;
  change(next);
  network.roster = network.enact(next);
  for (const std::size_t member : at)
    ASSERT_EQ(network[member].set_roster(network.roster, network.now), absl::OkStatus());
}

// Of m0's three blocks, m1 signs all by the longest lag, which is then withdrawn, and m0 signs and trims two.
// m1's consumer keeps it from trimming more than one.
void let_two_floors_differ(TestNetwork& network) {
  network.set_retention(2s);
  network.start_all();
  ASSERT_EQ(network.commit(1, "ledger", {{{member_at(0), {1}}}}), absl::OkStatus());
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed({1}, 0, {"a"}));
  ASSERT_EQ(network.commit(1, "ledger", {{{member_at(0), {2}}}}), absl::OkStatus());
  ASSERT_TRUE(network.run_until_trimmed(1, 0, 2));
  enact(network, {0, 1}, [](ledger::Roster& roster) { roster.longest_lag = 1s; });
  network.save(0, 2, "b");
  ASSERT_TRUE(network.run_until_trimmed(0, 0, 3));
  network.save(0, 3, "c");
  network.run(2500ms);
  network.kill(0);
  network.run(5s);
  enact(network, {1}, [](ledger::Roster& roster) { roster.longest_lag = {}; });
}

TEST(TwoFloorsThatDiffer, LetNewcomersBegin) {
  TestNetwork network{2};
  ASSERT_NO_FATAL_FAILURE(let_two_floors_differ(network));
  enact(network, {1}, [](ledger::Roster& roster) {
    for (const std::size_t index : {2, 3}) roster.members.push_back(test_member(index));
  });
  for (const std::size_t index : {2, 3}) network.add_node(), network.start(index);
  network.start(0);
  EXPECT_TRUE(network.run_until_read({2, 3}, 0, {"c"}, {3}));
}

TEST(TwoFloorsThatDiffer, LetTheVoterWithTheHigherRecoverFromTheOther) {
  TestNetwork network{2};
  ASSERT_NO_FATAL_FAILURE(let_two_floors_differ(network));
  network.start(0);
  network.run(10s);
  network.wipe(1);
  network.start(1);
  EXPECT_TRUE(network.run_until_read({1}, 0, {"c"}, {3}));
}

// m3 gets no checkpoint, and no word on who has the batch.
TEST(AFloorWithoutProof, BringsNoAdviceToGiveUpBatchesBeforeThePeersHaveAnswered) {
  TestNetwork network{4};
  network.set_retention(2s);
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_trimmed(0, 0, 2));
  network.run(5s);
  network.wipe(3);
  network.passes = [](auto, std::size_t to, ByteView datagram) {
    return to != 3 || std::ranges::none_of(messages_in(datagram), [](const custody::Message& message) {
             const auto* fragment = std::get_if<custody::Fragment>(&message);
             return std::holds_alternative<custody::Keeping>(message) ||
                    (fragment != nullptr && fragment->subject.kind == custody::Subject::Kind::kCheckpoint);
           });
  };
  network.start(3);
  network.run(30s);
  EXPECT_THAT(network.node(3).log, testing::HasSubstr("still fetching what this node lacks"));
  EXPECT_THAT(network.node(3).log, testing::Not(testing::HasSubstr("roster floor")));
}

// m2 hears of no floor, and so keeps the batch. m3 gets neither that nor a checkpoint.
TEST(AFloorWithoutProof, BringsNoAdviceToGiveUpBatchesThatAPeerHas) {
  TestNetwork network{5};
  network.set_retention(2s);
  network.start_all();
  bool is_wiped = false;
  network.passes = [&](auto, std::size_t to, ByteView datagram) {
    using enum custody::Subject::Kind;
    const auto is_withheld = [&](const custody::Message& message) {
      const auto* fragment = std::get_if<custody::Fragment>(&message);
      return fragment != nullptr &&
             (to == 2 ? fragment->subject.kind == kFloors : fragment->subject.kind == kCheckpoint);
    };
    return std::ranges::none_of(messages_in(datagram), is_withheld) &&
           !(is_wiped && to == 3 && carries_chunk(datagram));
  };
  network.save(0, 1, "a");
  for (const std::size_t member : {0, 1, 4}) ASSERT_TRUE(network.run_until_trimmed(member, 0, 2));
  network.wipe(3);
  is_wiped = true;
  network.start(3);
  network.run(30s);
  ASSERT_EQ(network.status(2).streams.at(0).first_sequence, 1);
  EXPECT_THAT(network.node(3).log, testing::HasSubstr("which m2 may have"));
  EXPECT_THAT(network.node(3).log, testing::Not(testing::HasSubstr("roster floor")));
}

// After its restart, m1 signs less of m0's stream than before, and more of its own.
TEST(AListThatIsHigherInOnlyOneStream, IsKeptAsTheProofOfATrim) {
  TestNetwork network{2};
  ASSERT_NO_FATAL_FAILURE(let_two_floors_differ(network));
  network.start(0);
  network.run(10s);
  network.kill(1);
  network.start(1);
  ASSERT_TRUE(network.run_until_serving(1));
  network.save(1, 1, "d");
  ASSERT_TRUE(network.run_until_committed({1}, 1, {"d"}));
  ASSERT_EQ(network.commit(1, "ledger", {{{member_at(0), {3}}, {member_at(1), {2}}}}), absl::OkStatus());
  ASSERT_TRUE(network.run_until_trimmed(0, 1, 2));
  network.wipe(1);
  network.lose_power(0);
  for (const std::size_t index : {0, 1}) network.start(index);
  ASSERT_TRUE(network.run_until_serving(1));
  EXPECT_EQ(network.save(1, 2, "e").sequence, 2);
}

}  // namespace
}  // namespace tallyrun::engine
