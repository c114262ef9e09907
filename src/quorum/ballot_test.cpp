#include "quorum/ballot.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"

namespace tallyrun::quorum {
namespace {

using ledger::Phase;

constexpr Ballot::Conditions kUsual{true, true, 1s, 6s};

// Seven voters. The last two tell each of the others what they like, and show it any lock that they can make.
class Electorate {
 public:
  static constexpr std::size_t kHonest = 5, kVoters = 7, kQuorum = 5, kRivals = 3;

  explicit Electorate(std::uint64_t seed) : random_{seed} {
    Configuration voters{.quorum = kQuorum};
    for (std::size_t index = 0; index < kVoters; ++index) voters.voters.push_back(member_at(index));
    configuration_ = JointConfiguration::of(voters);
    for (std::size_t index = 0; index < kHonest; ++index) {
      ballots.emplace_back(
          member_at(index), ledger::Slot{}, configuration_, BallotState{},
          Ballot::Host{[](const auto&) { return ledger::Signature{}; }, [](auto&&...) { return true; },
                       [this](MemberId voter, const auto&) { return voter != restarted; },
                       [this, index](const Motion& it, bool) { return it.is_roster || index < approvers; }});
    }
  }

  void propose(std::size_t voter, std::uint8_t rival, bool is_roster = true) {
    ballots[voter].take(member_at(voter), {{rival}, is_roster}, true);
  }
  void run(Duration span, double loss, bool with_liars) {
    for (const Instant end = now_ + span; now_ < end; now_ += 100ms) {
      for (std::size_t to = 0; to < kHonest; ++to) {
        for (std::size_t from = 0; from < (with_liars ? kVoters : kHonest); ++from) {
          if (from != to && static_cast<double>(random_.below(100)) >= 100 * loss)
            from < kHonest ? tell(from, to) : lie(from, to);
        }
        if (ballots[to].poll(kUsual, now_)) committed.insert(ballots[to].state().motion->digest[0]);
      }
    }
  }

  std::deque<Ballot> ballots;
  std::set<std::uint8_t> committed;
  std::size_t approvers = kHonest;  // of decisions
  std::optional<MemberId> restarted;

 private:
  void tell(std::size_t from, std::size_t to) {
    const BallotWord word = ballots[from].word(kUsual);
    if (word.prevote) prevotes_[{word.round, word.motion->digest[0]}].insert(from);
    if (word.precommit) {
      std::set<std::size_t>& signers = precommits_[{word.round, word.motion->digest[0]}];
      signers.insert(from);
      if (suffice_with_liars(signers)) committed.insert(word.motion->digest[0]);
    }
    ballots[to].on_word(member_at(from), word, now_);
    if (word.motion) ballots[to].take(member_at(from), *ballots[from].state().motion, true);
  }
  void lie(std::size_t from, std::size_t to) {
    const auto rival = static_cast<std::uint8_t>(1 + random_.below(kRivals));
    const Round round = ballots[to].state().round, past = 1 + random_.below(round);
    Motion motion{{rival}, true};
    if (suffice_with_liars(prevotes_[{past, rival}])) motion.lock = {Phase::kPrevote, 0, past};
    const Round named = random_.below(8) == 0 ? UINT64_MAX : round;
    ballots[to].on_word(member_at(from),
                        {{}, named, motion.summary(), ledger::Signature{}, ledger::Signature{}}, now_);
    ballots[to].take(member_at(from), motion, true);
  }
  static bool suffice_with_liars(const std::set<std::size_t>& honest) {
    return honest.size() + kVoters - kHonest >= kQuorum;
  }

  Random random_;
  JointConfiguration configuration_;
  Instant now_{1h};
  std::map<std::pair<Round, std::uint8_t>, std::set<std::size_t>> prevotes_, precommits_;
};

TEST(Ballot, CommitsExactlyOneRivalWhateverTheLiarsSay) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    Electorate voters{seed};
    for (std::size_t voter = 0; voter < Electorate::kHonest; ++voter)
      voters.propose(voter, 1 + (voter + seed / 2 * voter) % Electorate::kRivals);
    voters.run(60s, 0.97, true);
    voters.run(60s, 0, true);
    ASSERT_EQ(voters.committed.size(), 1) << seed;
  }
}

TEST(Ballot, CountsNoVoteFromBeforeItsVotersStart) {
  Electorate voters{1};
  voters.restarted = member_at(4);
  voters.propose(0, 1);
  voters.run(1s, 0, false);
  EXPECT_FALSE(voters.ballots[0].poll(kUsual, Instant{1h} + 1s));
  voters.restarted.reset();
  EXPECT_TRUE(voters.ballots[0].poll(kUsual, Instant{1h} + 1s));
}

TEST(Ballot, LetsNoDecisionThatLacksAQuorumHoldUpARoster) {
  Electorate voters{1};
  voters.approvers = 4;
  for (int second = 0; second < 60; ++second) {
    voters.propose(0, 1, /*is_roster=*/false);
    voters.run(1s, 0, false);
  }
  ASSERT_TRUE(voters.committed.empty());
  voters.propose(4, 2);
  voters.run(30s, 0, false);
  EXPECT_EQ(voters.committed, std::set<std::uint8_t>{2});
}

}  // namespace
}  // namespace tallyrun::quorum
