#include <gtest/gtest.h>

#include "quorum/collector.h"
#include "quorum/request_queue.h"

namespace tallyrun::quorum {
namespace {

constexpr MemberId kAsker = member_at(1);
constexpr std::size_t kMembers = 1000;

Link link(Height height) { return {{.height = height, .hash = {static_cast<std::uint8_t>(height)}}, 1}; }

class Requests : public testing::Test {
 protected:
  Requests() {
    voting.add_streams(kMembers);
    voting.reconfigure(JointConfiguration::of({.voters = {member_at(0), kAsker}, .quorum = 2}),
                       [](MemberId) { return ledger::PairSecret{}; });
  }
  void ask(std::uint64_t round, const Tips& tips) {
    for (const SignatureRequest& part : requests_for(round, tips)) queue.add(kAsker, part, kMembers, {});
  }

  Voting voting{member_at(0)};
  RequestQueue queue;
};

TEST_F(Requests, WaitUntilTheVoterKnowsOfTheCommitItself) {
  const Tips tips{{kAsker, link(1).tip}};
  voting.on_block(kAsker, link(1));
  voting.on_synced(kAsker, link(1).tip);
  ask(7, tips);
  EXPECT_TRUE(queue.poll(voting).granted.empty());

  voting.commit(kAsker, link(2));
  EXPECT_EQ(queue.poll(voting).granted.at(0).tips, tips);
  EXPECT_TRUE(queue.poll(voting).granted.empty());
}

TEST_F(Requests, ACutOfAThousandStreamsComesInPartsInAnyOrder) {
  Tips tips;
  for (std::size_t index = 3; index < kMembers; index += 1 + index % 2) {
    voting.commit(member_at(index), link(index << 20));
    tips[member_at(index)] = link(index << 20).tip;
  }
  std::vector<SignatureRequest> parts = requests_for(7, tips);
  ASSERT_GT(parts.size(), 2);
  for (; !parts.empty(); parts.pop_back()) {
    EXPECT_TRUE(queue.poll(voting).granted.empty());
    queue.add(kAsker, parts.back(), kMembers, {});
  }
  EXPECT_EQ(queue.poll(voting).granted.at(0).tips, tips);
}

TEST_F(Requests, AnOldBlockIsLookedUpOnce) {
  voting.commit(kAsker, link(9));
  ask(7, {{kAsker, link(4).tip}});
  const Lookup lookup{kAsker, kAsker, 4};
  EXPECT_EQ(queue.poll(voting).lookups, std::vector{lookup});
  EXPECT_TRUE(queue.poll(voting).lookups.empty());

  queue.on_found(lookup, link(4));
  EXPECT_EQ(queue.poll(voting).granted.at(0).tips.at(kAsker), link(4).tip);
}

TEST_F(Requests, ACutIsSignedThoughEachRoundLastsForOnlyOneRead) {
  Tips tips;
  for (std::size_t index = 0; index < 4; ++index) {
    voting.commit(member_at(index), link(9));
    tips[member_at(index)] = link(4).tip;
  }
  for (std::uint64_t round = 0; round < tips.size(); ++round) {
    const Instant now{round * 1s};
    queue.add(kAsker, requests_for(round, tips).at(0), kMembers, now);
    queue.drop_older_than(now);
    queue.on_found(queue.poll(voting).lookups.at(0), link(4));
  }
  EXPECT_EQ(queue.poll(voting).granted.size(), 1);
}

TEST_F(Requests, OnlyAMembersLatestAreKeptAndNoneThatOverrunsTheRoster) {
  for (std::uint64_t round = 0; round < 1000; ++round) ask(round, {{kAsker, link(1).tip}});
  queue.add(kAsker, {2000, member_at(999), 2, 0, {0, 0}}, kMembers, {});
  queue.add(kAsker, {2001, kAsker, 1, UINT32_MAX, {0}}, kMembers, {});
  voting.commit(kAsker, link(1));

  const RequestQueue::Ready ready = queue.poll(voting);
  EXPECT_EQ(ready.granted.size(), RequestQueue::kRequestsMax);
  EXPECT_EQ(ready.granted.back().round, 999);
}

TEST(Collector, ChecksNoMoreThanItNeedsAndGivesEachVoterOneTry) {
  Collector collector{{.voters = {member_at(0), member_at(1), member_at(2), member_at(3)}, .quorum = 3}, {}};
  collector.on_signature(member_at(9), {});
  collector.on_signature(member_at(3), {});
  collector.on_signature(member_at(3), {});
  EXPECT_TRUE(collector.take_unchecked().empty());

  collector.on_signature(member_at(2), {});
  collector.on_signature(member_at(1), {});
  EXPECT_EQ(collector.take_unchecked(), (Collector::Signatures{{member_at(2), {}}, {member_at(3), {}}}));
  collector.on_checked({{member_at(2), {}}});
  collector.on_signature(member_at(3), {});
  EXPECT_FALSE(collector.is_complete());

  EXPECT_EQ(collector.take_unchecked(), (Collector::Signatures{{member_at(1), {}}}));
  collector.on_checked({{member_at(1), {}}});
  EXPECT_TRUE(collector.is_complete());
  EXPECT_EQ(collector.silent(), std::set{member_at(0)});
}

}  // namespace
}  // namespace tallyrun::quorum
