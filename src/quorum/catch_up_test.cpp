#include "quorum/acceptor.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/overloaded.h"
#include "base/struct_codec.h"

namespace tallyrun::quorum {
namespace {

using Members = std::vector<std::size_t>;
using enum Standing;

constexpr MemberId kOrigin = member_at(0);
constexpr Duration kStep = 50ms;
constexpr Pace kPace{.retry = 600ms, .lease = 6s};

// Real signatures would take a thousand nodes seconds.
ledger::Signature signature_of(MemberId member, const ledger::Digest& digest) {
  ledger::Signature signature{};
  std::memcpy(std::ranges::copy(digest, signature.begin()).out, &member, sizeof member);
  return signature;
}

Link link(Height height, std::uint64_t history = 0, Epoch epoch = kFirstEpoch) {
  return {{.height = height, .hash = std::bit_cast<ledger::Digest>(std::array<Height, 4>{height, history})},
          epoch};
}

// All that is sent in one step arrives in that step, and a hard state is stored in the next.
class Rejoining : public testing::Test {
 protected:
  struct Node {
    Node(MemberId self, Rejoining& test)
        : voting{self},
          catch_up{self, voting, test.random, test.host(self)},
          acceptor{self, {}, voting, catch_up} {}

    Voting voting;
    CatchUp catch_up;
    Acceptor acceptor;
  };
  struct Disk {
    HardState state;
    std::vector<Link> blocks;
    bool hangs = false;
  };

  CatchUp::Host host(MemberId self) {
    return {
        .sign = [self](const ledger::Digest& digest) { return std::optional{signature_of(self, digest)}; },
        .verify =
            [](MemberId member, const ledger::Digest& digest, const ledger::Signature& signature) {
              return signature == signature_of(member, digest);
            },
        .secrets = [](MemberId) { return ledger::PairSecret{}; },
        .trimmed_to = [](MemberId) { return Height{0}; },
        .end_of = [](MemberId) { return UINT64_MAX; },
        .is_abandoned = [this](MemberId origin) { return has_forked && origin == kOrigin; }};
  }
  void found(std::size_t members, const Members& voters, std::size_t running) {
    nodes.resize(members);
    disks.resize(members);
    enact(voters);
    for (std::size_t index = 0; index < running; ++index) start(index, kUnproven);
    run(3s);
  }
  void enact(const Members& voters) {
    ledger::Roster next{.parent = {.roster = roster}};
    for (std::size_t index = 0; index < nodes.size(); ++index)
      next.members.push_back({.id = member_at(index), .voter = std::ranges::count(voters, index) > 0});
    roster = std::make_shared<const ledger::Roster>(std::move(next));
    for (const std::unique_ptr<Node>& node : nodes) {
      if (node) node->catch_up.follow(*roster);
    }
  }
  void start(std::size_t index, Standing most) {
    Node& node = *(nodes[index] = std::make_unique<Node>(member_at(index), *this));
    node.voting.add_streams(nodes.size());
    for (const Link& block : disks[index].blocks) sync(node, block);
    node.catch_up.follow(*roster);
    node.catch_up.start(disks[index].state, most);
  }
  void wipe(std::size_t index) {
    disks[index] = {};
    start(index, kBehind);
  }
  static void sync(Node& node, const Link& block) {
    node.voting.on_block(kOrigin, block);
    node.voting.on_synced(kOrigin, block.tip);
  }
  void store(const Members& holders, Height until, std::uint64_t history = 0, Epoch epoch = kFirstEpoch) {
    for (const std::size_t index : holders) {
      for (std::vector<Link>& blocks = disks[index].blocks; blocks.size() < until;)
        sync(*nodes[index], blocks.emplace_back(link(blocks.size() + 1, history, epoch)));
    }
  }

  void run(Duration span = kStep) {
    for (const Instant end = now + span; now < end; now += kStep) {
      for (std::size_t index = 0; index < nodes.size(); ++index) {
        if (nodes[index]) take_turn(index);
      }
    }
  }
  bool reaches(std::size_t from, MemberId to) {
    return index_of(to) != from && nodes[index_of(to)] && passes(from, index_of(to));
  }
  void take_turn(std::size_t from) {
    auto& [voting, catch_up, acceptor] = *nodes[from];
    Disk& disk = disks[from];
    if (!disk.hangs && disk.state.version != catch_up.version()) disk.state = catch_up.hard_state();
    catch_up.on_stored(disk.state.version);
    catch_up.tick(kPace, now);
    for (const MemberId voter : voting.configuration().voters) {
      if (nodes[index_of(voter)] && reaches(index_of(voter), member_at(from))) catch_up.on_heard(voter, now);
    }
    CatchUp::Ready ready = catch_up.poll(now);
    acceptor.poll(ready);
    if (catch_up.standing(member_at(from)) == kCurrent) catch_up.on_epoch_opened();
    for (const Letter& letter : ready.letters) deliver(from, letter);
    const Voting::Ready news = voting.poll(kPace.retry, now);
    for (const MemberId peer : news.has_news_for) send_votes(from, peer);
    for (std::size_t to = 0; to < nodes.size() && news.has_news_for_all; ++to)
      send_votes(from, member_at(to));
  }
  void deliver(std::size_t from, const Letter& letter) {
    bytes_sent[from] += encode_struct(letter.message).size();
    if (!reaches(from, letter.to)) return;
    Node& node = *nodes[index_of(letter.to)];
    const MemberId sender = member_at(from);
    std::visit(Overloaded{[&](const Question& it) { node.acceptor.on_question(sender, it, now); },
                          [&](Answer it) { edit(from, it), node.catch_up.on_answer(sender, it); },
                          [&](const PreparesQuery& it) { node.acceptor.on_query(sender, it); },
                          [&](const Prepares& it) { node.catch_up.on_prepares(sender, it); }},
               letter.message);
  }
  void send_votes(std::size_t from, MemberId to) {
    Bytes text;
    nodes[from]->voting.write(to, 1000, text);
    bytes_sent[from] += text.size();
    if (text.empty() || index_of(to) == deaf_to_votes || !reaches(from, to)) return;
    EXPECT_TRUE(nodes[index_of(to)]->voting.on_votes(member_at(from), text, now));
  }

  Standing standing(std::size_t index) { return nodes[index]->catch_up.standing(kOrigin); }
  bool is_behind(std::size_t index) { return nodes[index]->catch_up.is_behind(kOrigin); }
  Height committed(std::size_t index) { return nodes[index]->voting.committed(kOrigin).height; }
  bool hands_over(std::size_t index) { return nodes[index]->catch_up.handover().is_underway(); }
  const Prepare& promised(std::size_t voter, std::size_t member) {
    return nodes[voter]->voting.promises().of(member_at(member));
  }

  bool is_valid(const EpochProof& proof, std::size_t judge) {
    return proof.is_valid({}, nodes[judge]->catch_up.handover(), host(member_at(judge)).verify);
  }

  Random random{1};
  std::shared_ptr<const ledger::Roster> roster;
  std::vector<std::unique_ptr<Node>> nodes;
  std::vector<Disk> disks;
  std::function<bool(std::size_t from, std::size_t to)> passes = [](auto...) { return true; };
  std::function<void(std::size_t from, Answer& answer)> edit = [](auto&&...) {};
  std::map<std::size_t, std::size_t> bytes_sent;
  std::optional<std::size_t> deaf_to_votes;  // and to the starts that come with them
  bool has_forked = false;
  Instant now{1h};
};

// Members 0 to 3 vote, and 4 to 7 do not.
class FourVoters : public Rejoining {
 protected:
  FourVoters() { found(8, {0, 1, 2, 3}, 8); }
};

TEST_F(FourVoters, AWipedVoterDoesNotVoteForAnotherHistory) {
  store({0, 1, 2}, 1);
  run(2 * kStep);
  ASSERT_EQ(committed(0), 1);
  wipe(1), wipe(2);
  store({1, 2, 3}, 2, /*history=*/1);
  run(30s);
  EXPECT_EQ(standing(1), kBehind);
  EXPECT_EQ(committed(3), 0);
  EXPECT_EQ(nodes[1]->catch_up.standing(member_at(1)), kCurrent) << "one stream holds up no other";
}

TEST_F(FourVoters, AQuorumIsEnoughOnceTheNodeHoldsWhatItNamed) {
  store({0, 1, 2}, 5);
  nodes[3].reset();
  wipe(2);
  store({2}, 4);
  run(10s);
  EXPECT_EQ(standing(2), kBehind);
  store({0, 1}, 9);
  run(10s);
  store({2}, 5);
  run();
  EXPECT_EQ(standing(2), kCurrent);
  EXPECT_EQ(nodes[2]->catch_up.prove_epoch({}).value_or(EpochProof{}).promises.size(), 3);
}

TEST_F(FourVoters, WithoutProofOfTheirDisksTheyNeedEveryVoter) {
  nodes[3].reset();
  for (const std::size_t index : {0, 1, 2}) start(index, kUnproven);
  nodes[0]->catch_up.declare_intact();
  run(30s);
  EXPECT_EQ(standing(0), kIntact);
  start(3, kUnproven);
  run(2s);
  for (const std::size_t index : {0, 1, 2, 3}) EXPECT_EQ(standing(index), kCurrent);
}

TEST_F(FourVoters, IntactDisksCountButNotOneThatHadNotCaughtUp) {
  nodes[3].reset();
  wipe(1), wipe(2);
  run(5s);
  for (const std::size_t index : {0, 1, 2}) start(index, kIntact);
  run(30s);
  EXPECT_EQ(standing(0), kIntact);
  nodes[1]->catch_up.declare_intact();
  run(kPace.lease + 1s);
  EXPECT_EQ(standing(2), kCurrent);
}

TEST_F(FourVoters, APromiseStopsVotesUntilABlockOfItsEpochFollows) {
  start(0, kIntact);
  run(1s);
  store({0, 1, 2, 3, 4}, 1);
  run(10s);
  EXPECT_EQ(committed(4), 0);
  store({0, 1, 2, 4}, 2, /*history=*/0, nodes[0]->catch_up.epoch());
  run(2 * kStep);
  EXPECT_EQ(committed(4), 2);
}

TEST_F(FourVoters, AWipedVoterKeepsThePromiseThatItHasForgotten) {
  start(0, kIntact);
  run(1s);
  for (const std::size_t index : {1, 2, 3}) wipe(index), run(3s);
  store({1, 2, 3, 4}, 1);
  run(10s);
  EXPECT_EQ(standing(3), kCurrent);
  EXPECT_EQ(committed(4), 0);
}

TEST_F(FourVoters, AProofOrphansOnlyWhatNoQuorumHeld) {
  store({0, 1, 2}, 2);
  start(0, kIntact);
  run(1s);
  EXPECT_FALSE(nodes[0]->catch_up.prove_epoch({kFirstEpoch, 1}));
  const EpochProof proof = nodes[0]->catch_up.prove_epoch({kFirstEpoch, 2}).value_or(EpochProof{});
  ASSERT_TRUE(is_valid(proof, 5));
  EXPECT_TRUE(proof.orphans({kFirstEpoch, 3}));
  EXPECT_FALSE(proof.orphans({kFirstEpoch, 2}) || proof.orphans({proof.epoch, 3}));

  const std::vector<std::function<void(EpochProof&)>> forgeries{
      [](EpochProof& it) { --it.parent.height; },
      [](EpochProof& it) { ++it.epoch; },
      [](EpochProof& it) { ++it.configuration[0]; },
      [](EpochProof& it) { it.promises.erase(member_at(1)); },
      [](EpochProof& it) { it.promises[member_at(1)].tip = {}; },
      [&](EpochProof& it) {
        it.promises.erase(member_at(1));
        it.promises[member_at(5)] = nodes[5]->catch_up.promise({kOrigin, it.epoch, it.nonce});
      }};
  for (const auto& forge : forgeries) {
    EpochProof forged = proof;
    forge(forged);
    forged.signature = signature_of(kOrigin, forged.digest({}));
    EXPECT_FALSE(is_valid(forged, 5));
  }
}

TEST_F(FourVoters, WhatNewVotersPromiseDuringAHandoverProvesNothingWithoutTheOld) {
  enact({4, 5, 6, 7});
  EpochProof proof{kOrigin, 9, 0, nodes[4]->catch_up.question().configuration};
  for (const std::size_t index : {4, 5, 6})
    proof.promises[member_at(index)] = nodes[index]->catch_up.promise({kOrigin, 9});
  proof.signature = signature_of(kOrigin, proof.digest({}));
  run(3s);
  ASSERT_FALSE(hands_over(4));
  EXPECT_FALSE(is_valid(proof, 4));
}

TEST_F(FourVoters, TruncatingKeepsTheCommitPointAndNeverPassesIt) {
  store({0, 1, 2}, 2);
  store({1}, 4);
  run(1s);
  EXPECT_FALSE(nodes[1]->voting.truncate(kOrigin, link(1)));
  EXPECT_TRUE(nodes[1]->voting.truncate(kOrigin, link(3)));
  EXPECT_EQ(nodes[1]->voting.synced(kOrigin), link(3));
  EXPECT_EQ(committed(1), 2);
}

TEST_F(Rejoining, AFormattedDiskCountsAsIntactOnlyAtItsFirstUse) {
  found(4, {0, 1, 2, 3}, 3);
  EXPECT_EQ(standing(2), kCurrent);
  for (const std::size_t index : {1, 2}) disks[index] = {}, start(index, kUnproven);
  run(30s);
  EXPECT_EQ(standing(2), kBehind);
}

TEST_F(Rejoining, AnOriginThatDoesNotVoteComparesItsOwnStreamByHash) {
  found(5, {1, 2, 3, 4}, 5);
  store({1, 2, 3}, 1);
  store({0}, 2, /*history=*/1);
  start(0, kUnproven);
  run(30s);
  EXPECT_NE(standing(0), kCurrent);
}

TEST_F(FourVoters, NoVoterAnswersBeforeItHasStoredItsPromise) {
  nodes[3].reset();
  disks[0].hangs = true;
  wipe(2);
  run(10s);
  EXPECT_EQ(standing(2), kBehind);
  disks[0].hangs = false;
  run(1s);
  EXPECT_EQ(standing(2), kCurrent);
  EXPECT_EQ(std::ranges::count(disks[0].state.promised, disks[2].state.own), 1);
}

TEST_F(FourVoters, AWipedVoterOutbidsItsLostEpochsAndLearnsWhatItHadPromised) {
  for (int starts = 0; starts < 5; ++starts, run(1s)) start(2, kIntact);
  const Epoch lost = promised(0, 2).epoch;
  nodes[5].reset();
  wipe(2);
  run(2s);
  EXPECT_EQ(standing(2), kCurrent);
  EXPECT_GT(promised(0, 2).epoch, lost);
  EXPECT_EQ(promised(2, 5), disks[5].state.own);
}

// Member 4 does not hear voter 2 again.
TEST_F(FourVoters, AStartCancelsAVoteEvenWhereOnlyOtherVotersTellOfIt) {
  store({2, 4}, 1);
  run();
  passes = [](std::size_t from, std::size_t to) { return from != 2 || to != 4; };
  wipe(2);
  run(2s);
  store({0, 1}, 1);
  run(10s);
  EXPECT_EQ(committed(4), 0);
  store({3}, 1);
  run();
  EXPECT_EQ(committed(4), 1);
}

TEST_F(FourVoters, AVoterThatKeepsStartingDelaysNoCommitAndGetsTwoEpochsASecond) {
  store({0, 1, 2, 4}, 1);
  run(1s);
  passes = [](std::size_t from, std::size_t to) { return from != 3 || to == 0; };
  std::set<Epoch> epochs;
  for (Height height = 2; height <= 100; ++height) {
    start(3, kIntact);
    store({0, 1, 2, 4}, height);
    run();
    ASSERT_EQ(committed(4), height);
    epochs.insert(promised(0, 3).epoch);
  }
  EXPECT_EQ(epochs.size(), 10);
}

TEST_F(FourVoters, ALiarsAnswerIsAtWorstSilence) {
  const std::vector<std::function<void(Answer&)>> lies{
      [](Answer& it) { it.heights[0] = UINT64_MAX; },
      [](Answer& it) { std::ranges::fill(it.hashes, 0); },
      [](Answer& it) { std::ranges::fill(it.promised, UINT64_MAX); },
      [](Answer& it) { it.promise = Promise{}; },
      [](Answer& it) { it.last_start = UINT64_MAX; },
      [](Answer& it) { it.standings.clear(); }};
  store({0, 1, 2, 3, 4}, 1);
  for (const auto& lie : lies) {
    edit = [&](std::size_t from, Answer& answer) { from == 3 ? lie(answer) : void(); };
    passes = [](std::size_t from, std::size_t) { return from != 1; };
    start(2, kUnproven);
    run(10s);
    EXPECT_NE(standing(2), kCurrent);
    passes = [](auto...) { return true; };
    run(1s);
    EXPECT_EQ(standing(2), kCurrent);
    EXPECT_FALSE(is_behind(0) || is_behind(2) || is_behind(4));
  }
}

TEST_F(FourVoters, ARunningNodeIsBehindOnlyIfWhatItLacksMayBeCommitted) {
  store({0}, 1);
  run(3 * kPace.lease);
  EXPECT_FALSE(is_behind(4));
  nodes[1].reset();
  run(3 * kPace.lease);
  EXPECT_FALSE(is_behind(4));
  nodes[2].reset();
  run(2 * kPace.lease);
  EXPECT_TRUE(is_behind(4));
  store({4}, 1);
  EXPECT_FALSE(is_behind(4));
}

TEST_F(FourVoters, NewVotersCommitNothingByThemselvesUntilAQuorumOfThemHasCaughtUp) {
  store({0, 1, 2}, 1);
  run();
  store({6, 7}, 1, /*history=*/1);
  store({4, 5}, 1);
  edit = [](std::size_t from, Answer& answer) {
    answer.handover = from == 7 || from < 2 ? Handover::Word{9, false} : answer.handover;
  };
  nodes[5].reset();
  enact({4, 5, 6, 7});
  run(30s);
  EXPECT_TRUE(hands_over(0) && hands_over(4));
  EXPECT_EQ(committed(6), 0);
}

TEST_F(FourVoters, AHandoverEndsThoughOneOldVoterAndOneNewAreDown) {
  nodes[3].reset(), nodes[7].reset();
  store({0, 1, 2, 4, 5, 6}, 1);
  enact({4, 5, 6, 7});
  run(3s);
  EXPECT_FALSE(hands_over(0) || hands_over(4));

  for (const std::size_t index : {0, 1, 2}) nodes[index].reset();
  wipe(7);
  nodes[6].reset();
  store({4, 5, 7}, 2);
  run(3s);
  EXPECT_EQ(committed(7), 2);
}

TEST_F(FourVoters, ARosterThatComesDuringAHandoverNeedsAllThreeSets) {
  passes = [](std::size_t from, std::size_t) { return from != 3 && from != 4; };
  enact({2, 3, 4, 5});
  enact({4, 5, 6, 7});
  store({0, 1, 2, 3, 4, 5, 6, 7}, 1);
  run(30s);
  EXPECT_EQ(committed(7), 0);
  passes = [](std::size_t from, std::size_t) { return from != 3; };
  run(2 * kPace.lease);
  EXPECT_EQ(committed(7), 1);
  EXPECT_FALSE(hands_over(7));
}

TEST_F(FourVoters, NobodyLearnsTheEndOfAHandoverBeforeTheStartsThatPrecededIt) {
  edit = [](std::size_t, Answer& answer) { answer.handover = {}; };
  enact({0, 1, 2, 4});
  run(3s);
  deaf_to_votes = 7;
  passes = [](std::size_t from, std::size_t to) { return from != 4 || to != 7; };
  wipe(4);
  run(3s);
  edit = [](auto&&...) {};
  run(3 * kPace.lease);
  ASSERT_FALSE(hands_over(0));
  ASSERT_NE(promised(7, 4), promised(0, 4));
  EXPECT_TRUE(hands_over(7));

  deaf_to_votes.reset();
  run(kPace.lease);
  EXPECT_FALSE(hands_over(7));
  EXPECT_EQ(promised(7, 4), promised(0, 4));
}

// Only the old voters have heard that the new ones are ready.
class AnEndThatOnlyFormerVotersKnow : public FourVoters {
 protected:
  void SetUp() override {
    store({0, 1, 2, 3, 4, 5, 6, 7}, 1);
    edit = [](std::size_t, Answer& answer) { answer.handover = {}; };
    enact({4, 5, 6, 7});
    run(3s);
    passes = [](std::size_t from, std::size_t to) { return from < 4 || to < 4; };
    edit = [](auto&&...) {};
    run(2 * kPace.lease);
    ASSERT_TRUE(!hands_over(0) && hands_over(4));
    passes = [](auto...) { return true; };
  }
  void expect_commits() {
    store({4, 5, 6, 7}, 2);
    run(3 * kPace.lease);
    EXPECT_FALSE(hands_over(4));
    EXPECT_EQ(committed(4), 2);
  }
};

TEST_F(AnEndThatOnlyFormerVotersKnow, IsReachedAgainAfterTheNewVotersHaveCrashed) {
  for (const std::size_t index : {4, 5, 6, 7}) start(index, kIntact);
  expect_commits();
}

TEST_F(AnEndThatOnlyFormerVotersKnow, HoldsUpNoFurtherHandover) {
  enact({4, 5, 6});
  expect_commits();
}

TEST_F(FourVoters, OneOfThreeNewVotersTellsAnotherOfTheEnd) {
  nodes[6].reset();
  enact({4, 5, 6});
  run(3s);
  for (const std::size_t index : {0, 1, 2, 3, 4}) nodes[index].reset();
  start(6, kIntact);
  store({5, 6}, 1);
  run(kPace.lease);
  EXPECT_EQ(committed(6), 1);
}

TEST_F(FourVoters, AForkedStreamHoldsUpNoHandoverAndGetsNoSecondCommit) {
  store({0, 1, 2}, 1);
  store({3, 4, 5, 6, 7}, 1, /*history=*/1);
  has_forked = true;
  run(1s);
  enact({4, 5, 6, 7});
  run(30s);
  EXPECT_FALSE(hands_over(4));
  EXPECT_EQ(committed(4), 0);
}

TEST_F(Rejoining, SixteenVotersOfAThousandMembersStartTogetherWithOthers) {
  constexpr std::size_t kOthers = 24;
  Members voters(16);
  std::iota(voters.begin(), voters.end(), 0);
  found(1000, voters, voters.size() + kOthers);
  for (std::size_t index = 0; index < voters.size() + kOthers; ++index) {
    ASSERT_EQ(std::ranges::count(nodes[index]->catch_up.hard_state().standings, kCurrent), nodes.size());
    ASSERT_LT(bytes_sent[index], index < voters.size() ? 300'000 + 4'500 * kOthers : 20'000);
  }
}

}  // namespace
}  // namespace tallyrun::quorum
