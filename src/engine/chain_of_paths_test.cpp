// Lasting cuts in a network that elects its hubs leave only paths which nobody has had a reason to try.
#include "base/known_issue.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

class ChainOfPaths : public testing::Test {
 protected:
  static constexpr std::size_t kMembers = 24;

  void SetUp() override {
    network.settings.multicast.all_hubs_up_to = 6;
    network.polls_only_when_due = true;
    network.start_all();
    network.run(30s);
    for (std::size_t index = 0; index < kMembers; ++index) (is_hub(index) ? hubs : others).push_back(index);
    ASSERT_GE(hubs.size(), 4);
    ASSERT_GT(others.size(), kMembers / 2);
  }
  bool is_hub(std::size_t index) { return network[index].status(network.now).multicast.members[index].hub; }

  TestNetwork network{kMembers};
  Members hubs, others;
};

TEST_F(ChainOfPaths, BetweenTwoMembersThatAreNoHubsReachesAMinorityWithHubsOfItsOwn) {
  Members minority{hubs[0], hubs[1]};
  minority.insert(minority.end(), others.begin(), others.begin() + 6);  // the rest are a quorum
  const auto is_in_minority = [&](std::size_t index) { return std::ranges::count(minority, index) > 0; };
  network.passes = [&](std::size_t from, std::size_t to, ByteView) {
    return is_in_minority(from) == is_in_minority(to);
  };
  network.run(8s);
  const auto is_no_hub = [&](std::size_t index) { return !is_hub(index); };
  const std::size_t inner = *std::ranges::find_if(others, is_no_hub);
  const std::size_t outer = *std::find_if(others.rbegin(), others.rend(), is_no_hub);
  ASSERT_TRUE(is_in_minority(inner) && !is_in_minority(outer));
  network.passes = [&](std::size_t from, std::size_t to, ByteView) {
    return is_in_minority(from) == is_in_minority(to) || std::minmax(from, to) == std::minmax(inner, outer);
  };

  network.save(hubs.back(), 1, "a");
  EXPECT_TRUE(network.run_until_read(minority, hubs.back(), {"a"}));
}

TEST_F(ChainOfPaths, ThroughAMemberThatIsNoHubServesAStartThatNeedsEveryone) {
  const std::size_t starter = others[0], witness = others[1], between = others[2];
  // Each keeps its paths to half of the hubs, and to that member.
  const auto is_cut = [&](std::size_t one, std::size_t other) {
    if ((one != starter && one != witness) || other == between) return false;
    const auto hub = std::ranges::find(hubs, other);
    return hub == hubs.end() || ((hub - hubs.begin()) % 2 == 0) == (one == starter);
  };
  network.passes = [&](std::size_t from, std::size_t to, ByteView) {
    return !is_cut(from, to) && !is_cut(to, from);
  };
  network.wipe(starter);
  network.start(starter);
  EXPECT_TRUE(network.run_until_serving(starter));
}

// They carry every heartbeat, so nothing is overdue and nobody searches.
TEST_F(ChainOfPaths, ToAnOriginThatIsNoHubServesAMemberToWhichNoHubSuppliesAnything) {
  const std::size_t reader = others[0], origin = others[1];
  network.passes = [&](std::size_t from, std::size_t to, ByteView datagram) {
    return to != reader || from == origin || !carries_chunk(datagram);
  };
  const Payloads payloads{"a", std::string(300'000, 'b')};
  for (std::size_t index = 0; index < payloads.size(); ++index)
    network.save(origin, index + 1, payloads[index]);
  EXPECT_TRUE(network.run_until_read({reader}, origin, payloads));
  EXPECT_FALSE(is_hub(reader) || is_hub(origin));
}

TEST_F(ChainOfPaths, IsNoLongerSearchedForOnceTheCutHasHealed) {
  const std::size_t starter = others[0];
  const Members absent(others.begin() + 1, others.begin() + 10);
  for (const std::size_t index : absent) network.kill(index);
  network.wipe(starter);
  network.start(starter);
  ASSERT_TRUE(network.run_until([&] { return is_hub(starter); }));
  for (const std::size_t index : absent) network.start(index);
  EXPECT_TRUE(network.run_until([&] { return !is_hub(starter); }));
}

TEST(KnownIssueOfARing, OfNineCommits) {
  TestNetwork network{9};
  network.polls_only_when_due = true;
  network.start_all();
  network.passes = [](std::size_t from, std::size_t to, ByteView) {
    return (from + 1) % 9 == to || (to + 1) % 9 == from;
  };
  network.save(0, 1, "a");
  const bool is_committed = network.run_until_committed({0}, 0, {"a"});
  EXPECTED_TO_FAIL(EXPECT_TRUE(is_committed));
  EXPECT_EQ(network.state(0) == custody::State::kServing, is_committed);
  EXPECT_EQ(network.status(0).not_committing.empty(), is_committed);
}

class KnownIssueOfEmptyHubs : public ChainOfPaths {};

TEST_F(KnownIssueOfEmptyHubs, AMemberGetsADeadOriginsBatchFromAHolderThatIsNoHub) {
  const std::size_t reader = others[0], origin = others[1], holder = others[2];
  Members supplied{holder};
  network.passes = [&](std::size_t, std::size_t to, ByteView datagram) {
    return std::ranges::count(supplied, to) > 0 || !carries_chunk(datagram);
  };
  network.save(origin, 1, "a");
  ASSERT_TRUE(network.run_until_read({holder}, origin, {"a"}));
  network.kill(origin);
  supplied.push_back(reader);
  const bool has_read = network.run_until_read({reader}, origin, {"a"});
  ASSERT_FALSE(is_hub(reader) || is_hub(holder));
  EXPECTED_TO_FAIL(EXPECT_TRUE(has_read));

  supplied.insert(supplied.end(), hubs.begin(), hubs.end());
  EXPECT_TRUE(network.run_until_read({reader}, origin, {"a"}));
}

}  // namespace
}  // namespace tallyrun::engine
