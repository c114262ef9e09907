#include "quorum/voting.h"

#include <gtest/gtest.h>

namespace tallyrun::quorum {
namespace {

constexpr MemberId kOrigin = member_at(0);
constexpr Duration kPatience = 600ms;

// Members 0 to 3 vote, and 4 does not. All hold parts of one stream.
class Voters : public testing::Test {
 protected:
  Voters() {
    for (std::size_t index = 0; index < nodes.size(); ++index) start(index);
  }

  static Link link(Height height, std::uint64_t history = 0) {
    return {{.height = height, .hash = std::bit_cast<ledger::Digest>(std::array<Height, 4>{height, history})},
            1};
  }
  void start(std::size_t index) {
    nodes.at(index).emplace(member_at(index)).set_epoch(++starts);
    node(index).add_streams(nodes.size());
    configure(index, 3);
    node(index).set_current(kOrigin, true);
  }
  void configure(std::size_t index, std::size_t quorum) {
    const Configuration configuration{.voters = {member_at(0), member_at(1), member_at(2), member_at(3)},
                                      .quorum = quorum};
    node(index).reconfigure(JointConfiguration::of(configuration), [index](MemberId peer) {
      return ledger::PairSecret{static_cast<std::uint8_t>(1U << index | 1U << index_of(peer))};
    });
  }
  void store(const std::vector<std::size_t>& holders, Height until, std::uint64_t history = 0,
             bool syncs = true) {
    for (const std::size_t index : holders) {
      for (Height height = node(index).chain(kOrigin).end().height() + 1; height <= until; ++height)
        node(index).on_block(kOrigin, link(height, history));
      if (syncs) node(index).on_synced(kOrigin, link(until, history).tip);
    }
  }
  void run(Duration span = 50ms) {
    for (const Instant end = now + span; now < end; now += 50ms) {
      for (std::size_t from = 0; from < nodes.size(); ++from) take_turn(from);
    }
  }
  void take_turn(std::size_t from) {
    for (const auto& [client, origin, height] : node(from).poll(kPatience, now).lookups) {
      node(from).on_found(client, origin, link(height));
      ++lookups;
    }
    for (std::size_t to = 0; to < nodes.size(); ++to) {
      Bytes text;
      if (to != from) node(from).write(member_at(to), 1000, text, may_bundle);
      bytes_sent += text.size();
      if (text.empty() || !passes(from, to)) continue;
      EXPECT_TRUE(node(to).on_votes(member_at(from), text, now));
    }
  }
  Voting& node(std::size_t index) { return nodes.at(index).value(); }
  std::vector<Height> committed() {
    std::vector<Height> heights;
    for (std::size_t index = 0; index < nodes.size(); ++index)
      heights.push_back(node(index).committed(kOrigin).height);
    return heights;
  }

  using Heights = std::vector<Height>;
  std::array<std::optional<Voting>, 5> nodes;
  std::function<bool(std::size_t from, std::size_t to)> passes = [](auto...) { return true; };
  Instant now{1h};
  Epoch starts = 0;
  std::size_t bytes_sent = 0, lookups = 0;
  bool may_bundle = true;
};

TEST_F(Voters, ABlockCommitsOnlyOnceAQuorumOfVotersHasSyncedIt) {
  store({0, 1, 4}, 3);
  store({2}, 3, 0, /*syncs=*/false);
  run(5s);
  EXPECT_EQ(committed(), (Heights{0, 0, 0, 0, 0}));
  store({2}, 3);
  run();
  EXPECT_EQ(committed(), (Heights{3, 3, 3, 0, 3}));
}

TEST_F(Voters, VotesThatComeBeforeTheirBlockCountWhenItComes) {
  store({0, 1, 2}, 2);
  run();
  store({4}, 2);
  EXPECT_EQ(committed()[4], 2);
}

TEST_F(Voters, NothingIsSentOnceAllIsCommitted) {
  store({0, 1, 2, 3, 4}, 2);
  run();
  bytes_sent = 0;
  run(10s);
  EXPECT_EQ(bytes_sent, 0);
  EXPECT_EQ(node(0).next_deadline(), kNever);
}

TEST_F(Voters, AnOriginThatSignsTwoHistoriesGetsAtMostOneCommitted) {
  store({0, 1, 2}, 2);
  store({3, 4}, 2, /*history=*/1);
  run(5s);
  EXPECT_EQ(committed(), (Heights{2, 2, 2, 0, 0}));
}

TEST_F(Voters, VotesCountOnlyInTheirOwnConfiguration) {
  configure(2, 4);
  store({0, 1, 2}, 1);
  run(5s);
  EXPECT_EQ(committed(), (Heights{0, 0, 0, 0, 0}));
  configure(2, 3);
  run(2s);
  EXPECT_EQ(committed(), (Heights{1, 1, 1, 0, 0}));
}

TEST_F(Voters, HeartbeatsRepeatALostVoteOnce) {
  passes = [](std::size_t from, std::size_t) { return from != 2; };
  store({0, 1, 2, 4}, 1);
  run();
  passes = [](auto...) { return true; };
  const auto beat = [&] {
    bytes_sent = 0;
    node(2).on_heartbeat_sent(member_at(4));
    run();
    return bytes_sent;
  };
  EXPECT_EQ(beat(), 0);
  EXPECT_EQ(beat(), 7);
  EXPECT_EQ(beat(), 0);
  EXPECT_EQ(committed(), (Heights{0, 0, 1, 0, 1}));
}

TEST_F(Voters, ANodeThatHasRestartedAsks) {
  store({0, 1, 2, 4}, 5);
  run();
  start(4);
  node(4).reset(kOrigin, {link(5).tip});
  store({4}, 5);
  run(3 * kPatience);
  EXPECT_EQ(committed()[4], 5);
}

TEST_F(Voters, ANodeThatMissedTheVotesOnAThousandStreamsAsksAsFastAsItIsAnswered) {
  constexpr std::size_t kStreams = 1000;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    node(index).add_streams(kStreams);
    for (std::size_t stream = 0; stream < kStreams; ++stream) {
      node(index).set_current(member_at(stream), true);
      node(index).on_block(member_at(stream), link(1));
      node(index).on_synced(member_at(stream), link(1).tip);
    }
  }
  std::size_t frames_of_queries = 0;
  passes = [&](std::size_t from, std::size_t to) {
    frames_of_queries += from == 4 && to == 0 ? 1 : 0;
    return to != 4;
  };
  run(5 * kPatience);
  EXPECT_LE(frames_of_queries, 4);

  passes = [](auto...) { return true; };
  run(2 * kPatience);
  for (std::size_t stream = 0; stream < kStreams; ++stream)
    ASSERT_EQ(node(4).committed(member_at(stream)).height, 1) << stream;
}

TEST_F(Voters, ANodeThatHearsTooFewVotersTakesAWeakQuorumsWordButNotOneVoters) {
  passes = [](std::size_t from, std::size_t to) { return to != 4 || from == 0; };
  store({0, 1, 2, 4}, 5);
  run(5s);
  EXPECT_EQ(committed()[4], 0);
  passes = [](std::size_t from, std::size_t to) { return to != 4 || from <= 1; };
  run(2 * kPatience);
  EXPECT_EQ(committed()[4], 5);
}

TEST_F(Voters, ANodeFarBehindCommitsAsItCatchesUp) {
  store({0, 1, 2}, 50'000);
  run();
  store({4}, 100);
  run(3 * kPatience);
  EXPECT_EQ(committed()[4], 100);
  EXPECT_EQ(lookups, 3);
}

TEST_F(Voters, AVoterFarBehindCompletesTheQuorumAsItCatchesUp) {
  store({0, 1, 4}, 50'000);
  store({2}, 100);
  run(10 * kPatience);
  EXPECT_EQ(committed(), (Heights{100, 100, 100, 0, 100}));
}

TEST_F(Voters, AVotersStartCancelsItsVotes) {
  store({0, 2, 4}, 1);
  run(200ms);
  start(2);
  store({2}, 1, /*history=*/1);
  run();
  store({1}, 1);
  run(5s);
  EXPECT_EQ(committed()[4], 0);
}

TEST_F(Voters, AFloodOfQueriesDrawsABoundedAnswer) {
  store({0, 1, 2}, 1);
  run();
  Bytes flood;
  Writer out{flood};
  write_votes(out, {1, std::vector(300, Entry{.kind = Entry::Kind::kQuery, .height = 1})});
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(node(0).on_votes(member_at(4), flood, now));
  bytes_sent = 0;
  run(5s);
  EXPECT_GT(bytes_sent, 0);
  EXPECT_LT(bytes_sent, 8 * VoteWriter::kQueuedMax);
}

// Member 3 is away, so member 4 needs every other voter's votes. Those on two more streams share a MAC.
class BundledVotes : public Voters {
 protected:
  static constexpr MemberId kSound = member_at(3), kStalled = member_at(4);

  BundledVotes() {
    for (const std::size_t index : {0, 1, 2}) {
      for (const MemberId origin : {kSound, kStalled}) node(index).set_current(origin, true);
    }
  }
  void give(std::size_t index, MemberId origin, Height at, std::uint64_t history = 0) {
    const Link block = link(at, 2 * history + index_of(origin));
    node(index).on_block(origin, block);
    node(index).on_synced(origin, block.tip);
  }
  // But for the stalled stream at member 4.
  void grow() {
    ++height;
    give(4, kSound, height);
    for (const std::size_t index : {0, 1, 2}) give(index, kSound, height), give(index, kStalled, height);
    run();
  }
  Height read() { return node(4).committed(kSound).height; }

  Height height = 0;
};

TEST_F(BundledVotes, TakeOneMacAndCountOnceAllTheirBlocksHaveCome) {
  grow();
  EXPECT_EQ(bytes_sent, 3 * 4 * (2 + 5 + 2));
  EXPECT_EQ(read(), 0);
  give(4, kStalled, 1);
  run();
  EXPECT_EQ(read(), 1);
  EXPECT_EQ(node(4).committed(kStalled).height, 1);
}

TEST_F(BundledVotes, AreSentSinglyWhereTheLinksAllowAndThenWaitForNoOtherStream) {
  may_bundle = false;
  grow();
  EXPECT_EQ(read(), 1);
}

TEST_F(BundledVotes, CountForNoOtherHistoryWhichHoldsUpNoOtherStream) {
  give(4, kStalled, 1, /*history=*/1);
  grow();
  EXPECT_EQ(read(), 0);
  run();
  EXPECT_EQ(read(), 1);
  run(5s);
  EXPECT_EQ(node(4).committed(kStalled).height, 0);
}

TEST_F(BundledVotes, LetAStalledStreamDelayOthersOnlyBrieflyAndEverMoreRarely) {
  int late = 0;
  for (int count = 0; count < 2000; ++count) {
    grow();
    ASSERT_LE(height - read(), 4);
    late += read() < height ? 1 : 0;
  }
  EXPECT_LT(late, 30);
}

TEST_F(BundledVotes, ThatWaitAreCancelledByTheirVotersStart) {
  store({2}, 1);
  run(200ms);
  grow();
  start(2);
  store({2}, 1);
  run();
  give(4, kStalled, 1);
  run();
  EXPECT_EQ(read(), 0);
}

}  // namespace
}  // namespace tallyrun::quorum
