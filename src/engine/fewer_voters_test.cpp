// Voters are removed while another is down.
#include <gmock/gmock.h>

#include "base/known_issue.h"
#include "engine/test_network.h"
#include "ledger/roster_chain.h"

namespace tallyrun::engine {
namespace {

// At m0, which follows that roster when this returns.
void remove_last(TestNetwork& network, std::size_t count = 1) {
  ledger::Roster next = ledger::child_of(network[0].roster());
  for (std::size_t removed = 0; removed < count; ++removed) {
    next.former_members.insert(next.former_members.begin(), next.members.back());
    next.members.pop_back();
  }
  next.fit_voters();
  next.sign(test_key(0, kGovernorKey));
  network[0].apply_roster(
      std::make_shared<const ledger::Roster>(next), [](const absl::Status&) {}, network.now);
  ASSERT_TRUE(network.run_until([&] { return network[0].roster()->version == next.version; }));
}

class ARemovalBesideAnAbsentVoter : public testing::TestWithParam<std::size_t> {};

TEST_P(ARemovalBesideAnAbsentVoter, StopsNeitherCommitsNorThatVotersRemoval) {
  TestNetwork network{GetParam()};
  network.start_all();
  network.run(2s);
  network.kill(GetParam() - 2);
  remove_last(network);
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed({0, 1}, 0, {"a"}));
  ASSERT_TRUE(network.run_until([&] { return !network.status(0).in_handover; }));

  remove_last(network);
  network.save(0, 2, "b");
  EXPECT_TRUE(network.run_until_committed({0, 1}, 0, {"a", "b"}));
}

INSTANTIATE_TEST_SUITE_P(Among, ARemovalBesideAnAbsentVoter, testing::Values(4, 5, 6, 7));

// m2 and m3 vote for the removal of m3, and hear no more. With m1 they are a quorum of the first roster.
TEST(VotersThatHaveMissedARemoval, MakeNoEmptyDiskCurrentWithoutWhatWasCommittedSince) {
  TestNetwork network{4};
  network.start_all();
  network.run(2s);
  network.passes = [&](std::size_t from, std::size_t to, ByteView datagram) {
    const auto is_precommit = [](const custody::Message& message) {
      const auto* word = std::get_if<quorum::BallotWord>(&message);
      return word != nullptr && word->precommit;
    };
    return to < 2 || (network[from].roster()->version == 1 &&
                      std::ranges::none_of(messages_in(datagram), is_precommit));
  };
  remove_last(network);
  network.isolate({2, 3});
  network.save(1, 1, "paid");
  ASSERT_TRUE(network.run_until_committed({0}, 1, {"paid"}));
  ASSERT_EQ(network[2].roster()->version, 1);

  network.wipe(1);
  network.isolate({0});
  network.passes = [](std::size_t from, std::size_t, ByteView) { return from != 1; };
  network.run(1s);
  network.passes = [](std::size_t from, std::size_t to, ByteView it) {
    return (from == 2 && to == 1) || !carries<quorum::BallotWord>(it);  // the lock, but no commit
  };
  network.start(1);
  EXPECT_FALSE(network.run_until([&] { return network.status(1).streams[1].current; }));
  network.passes = [](auto...) { return true; };
  EXPECT_FALSE(network.run_until_serving(1));

  network.heal();
  ASSERT_TRUE(network.run_until_serving(1));
  EXPECT_TRUE(network.run_until_committed({1, 2}, 1, {"paid"}));
}

TEST(AHandoverThatLacksAnOldVoter, ShowsInTheStatusUntilThatIsBack) {
  TestNetwork network{6};
  network.start_all();
  network.run(2s);
  network.kill(3);
  remove_last(network, 2);
  network.save(0, 1, "a");
  network.run(30s);
  EXPECT_TRUE(network[1].is_not_committing(network.now));
  EXPECT_THAT(network.status(1).not_committing, testing::ElementsAre(member_at(0), member_at(1)));
  EXPECT_THAT(network.status(1).detail, testing::ContainsRegex("commits stand still.*Silent: m3"));

  network.start(3);
  EXPECT_TRUE(network.run_until([&] { return network.status(1).not_committing.empty(); }));
}

TEST(KnownIssueOfSeveralRemovals, BesideAnAbsentVoterCommitsGoOn) {
  TestNetwork network{6};
  network.start_all();
  network.run(2s);
  network.kill(3);
  remove_last(network, 2);
  network.save(0, 1, "a");
  const bool is_committed = network.run_until_committed({0}, 0, {"a"});
  EXPECTED_TO_FAIL(EXPECT_TRUE(is_committed));

  network.start(3);
  EXPECT_TRUE(network.run_until_committed({0}, 0, {"a"}));
}

}  // namespace
}  // namespace tallyrun::engine
