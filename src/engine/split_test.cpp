// Every member has a node at each of two sites, and the path between the sites is cut. Half of the members
// are in service at either. The test stands in for the transport, as in failover_test.cpp.
#include "base/incumbent.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

// The parameter is the number of members, n. Member m has the nodes m and n + m.
class TwoSites : public testing::TestWithParam<std::size_t> {
 protected:
  void SetUp() override {
    network.passes = std::bind_front(&TwoSites::carry, this);
    ledger::Roster roster = *network.roster;
    for (ledger::Member& member : roster.members) member.other_addresses = {member.name + ".second:7400"};
    roster.feature_level = ledger::kFeatureLevel;
    network.found(roster);
    for (std::size_t member = 0; member < size; ++member) {
      network.add_node();
      network.wipe(size + member);
      start(member);
    }
    for (std::size_t member = 0; member < size; ++member) ASSERT_TRUE(network.run_until_serving(member));
  }

  void start(std::size_t index) {
    TestNetwork::Node& node = network.node(index);
    network.settings.multicast.self = member_at(index % size);
    const custody::Slate slate{node.slate, [&node](ByteView it) { node.slate.assign(it.begin(), it.end()); }};
    const Host host{node.disk, node, {test_key(index % size)}, network.roster, ++seed, slate};
    node.engine = Engine::open(network.settings, host, network.now).value();
  }
  // The second node keeps its mark, and nobody tells it that the first has taken over again.
  void fail_over_and_back(std::size_t member) {
    for (const auto& [from, to] : {std::pair{member, size + member}, {size + member, member}}) {
      network.stop(from);
      network.run(8s);
      start(to);
      ASSERT_TRUE(network.run_until_serving(to));
      network.run(2s);
    }
  }
  void restart_unheard(std::size_t index) {
    for (int starts = 0; starts < 8; ++starts) {
      unheard = index;
      start(index);
      network.run(100ms);
      network.kill(index);
    }
    unheard.reset();
  }
  // Those that can make a quorum of either half.
  Members needed_seconds() const {
    Members members;
    for (std::size_t count = 0; count < network.roster->commit_quorum() - size / 2; ++count)
      members.insert(members.end(), {count, size - 1 - count});
    return members;
  }
  // m0's client gives each half another batch.
  void split_and_pay_twice(Duration until_seconds_start = 8s) {
    is_split = true;
    network.run(until_seconds_start);
    incumbents.clear();
    for (std::size_t member = 0; member < size; ++member) start(size + member);
    network.run(20s);
    network.submit(0, network.batch(0, 1, "here"));
    network.submit(size, network.batch(0, 1, "there"));
    network.run(2s);
    EXPECT_EQ(network.read_committed(0, 0), Payloads{});
    EXPECT_EQ(network.read_committed(size - 1, 0), Payloads{});
  }
  void expect_firsts_to_go_on_after_the_heal() {
    is_split = false;
    for (std::size_t member = 0; member < size; ++member) ASSERT_TRUE(network.run_until_serving(member));
    network.save(0, 1, "here");
    EXPECT_TRUE(network.run_until_committed({0, size - 1}, 0, {"here"}));
  }

  bool site_of(std::size_t node) const { return (node % size < size / 2) == (node < size); }
  bool carry(std::size_t from, std::size_t member, ByteView datagram) {
    for (const std::size_t to : {member, size + member}) {
      if (from == unheard || !network.node(from).engine || !network.node(to).engine) continue;
      if (!is_split || site_of(from) == site_of(to)) deliver(from, to, datagram);
    }
    return false;
  }
  void deliver(std::size_t from, std::size_t to, ByteView datagram) {
    const auto must_wait = [&](std::size_t caller, std::size_t called) {
      return incumbents[{called, caller % size}].wait_for(HostId{caller}, network[called].lease(),
                                                          network.now) > 0s;
    };
    if (must_wait(to, from)) return;
    const bool is_refused = must_wait(from, to);
    network[from].on_verdict(
        member_at(to % size),
        {is_refused ? std::optional{"other:7400"} : std::nullopt, network[to].candidacy().posture},
        network.now);
    if (is_refused || stands_by(network.state(from)) || stands_by(network.state(to))) return;
    Incumbent& incumbent = incumbents[{to, from % size}];
    incumbent.appoint(HostId{from});
    incumbent.on_heard(HostId{from}, network.now);
    network[to].on_datagram({member_at(from % size), datagram, network.now}, network.now);
  }

  const std::size_t size = GetParam();
  TestNetwork network{size};
  std::map<std::pair<std::size_t, std::size_t>, Incumbent> incumbents;  // at a node, of a member
  std::optional<std::size_t> unheard;
  std::uint64_t seed = 0;
  bool is_split = false;
};

TEST_P(TwoSites, CommitNothingBesideSecondNodesThatHaveServedBefore) {
  for (const std::size_t member : needed_seconds()) ASSERT_NO_FATAL_FAILURE(fail_over_and_back(member));
  split_and_pay_twice();
  expect_firsts_to_go_on_after_the_heal();
}

TEST_P(TwoSites, CommitNothingHoweverOftenThoseHaveStartedSince) {
  for (const std::size_t member : needed_seconds()) {
    ASSERT_NO_FATAL_FAILURE(fail_over_and_back(member));
    restart_unheard(size + member);
  }
  split_and_pay_twice();
  expect_firsts_to_go_on_after_the_heal();
}

// Their leases still run, as on slow clocks.
TEST_P(TwoSites, CommitNothingThoughTheFirstNodesStillCallThemselvesCurrent) {
  split_and_pay_twice(100ms);
  expect_firsts_to_go_on_after_the_heal();
}

INSTANTIATE_TEST_SUITE_P(OfSoManyMembers, TwoSites, testing::Values(4, 8));

}  // namespace
}  // namespace tallyrun::engine
