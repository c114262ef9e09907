#include "order/voter.h"

#include <gtest/gtest.h>

#include <functional>

#include "base/random.h"

namespace tallyrun::order {
namespace {

// Voters whose blocks commit at each member after a random delay, like that of a saturated network on five
// continents.
class Network {
 public:
  static constexpr Duration kStep = 10ms, kRoundTrip = 300ms, kHeartbeat = 250ms;

  // The last member does not vote at first.
  explicit Network(std::size_t voters) : streams_(voters + 1) {
    for (std::size_t index = 0; index <= voters; ++index) start(index);
    set_voters(0, voters);
  }

  void set_voters(std::size_t first, std::size_t count) {
    quorum::Configuration& configuration = configurations_.emplace_back();
    configuration.quorum = (2 * count + 2) / 3;
    for (std::size_t index = first; index < first + count; ++index)
      configuration.voters.push_back(member_at(index));
  }
  // With nothing but the last cut that it had.
  void start(std::size_t index) {
    nodes_[index] = std::make_unique<Node>(member_at(index), last_cuts_[index]);
  }
  void kill(std::size_t index) {
    nodes_.erase(index);
    died_at_[index] = now_;
  }
  std::size_t next_proposer() const {
    const Rule& rule = nodes_.begin()->second->rule;
    return index_of(rule.proposer_of({rule.last_valid().term, rule.last_valid().index + 1}).value());
  }
  Term term() const { return cuts_.rbegin()->second.slot.term; }
  const Cut& last_cut() const { return cuts_.rbegin()->second; }
  void babble(std::size_t liar, int blocks) {
    for (; blocks > 0; --blocks) append(liar, false);
  }
  std::size_t blocks() const {
    std::size_t count = 0;
    for (const auto& stream : streams_) count += stream.size();
    return count;
  }

  // Saves about so many batches a second, and returns the longest wait of one until every node had ordered
  // it.
  Duration run(Duration span, double rate) {
    const std::size_t first = saved_.size();
    for (const Instant end = now_ + span; now_ < end; step()) {
      const std::size_t origin = random_.below(streams_.size());
      if (!random_.chance(rate * to_seconds(kStep)) || !nodes_.contains(origin)) continue;
      append(origin, true);
      if (lags.contains(origin)) continue;
      saved_.push_back({member_at(origin), streams_[origin].size(), now_});
    }
    for (const Instant end = now_ + 5min; rate > 0 && now_ < end && ordered_ < saved_.size();) step();
    Duration longest{};
    for (std::size_t index = first; index < saved_.size(); ++index)
      longest = std::max(longest, saved_[index].ordered_at - saved_[index].at);
    return longest;
  }

  Duration commit_min = 300ms, commit_max = 480ms, missed_after = 1s;
  Instant deaf_until;     // each node hears only itself
  Duration straggling{};  // of a lagging node's blocks, on their way to the first
  std::function<void(std::size_t origin, Entry&)> tamper = [](std::size_t, Entry&) {};
  std::map<std::size_t, Duration>
      lags;  // by which a node gets every other stream; no wait at it or for its batches counts
  std::function<bool(std::size_t voter)> is_mute = [](std::size_t) { return false; };

 private:
  struct Block {
    bool has_batches = false;
    Entry entry;
    std::vector<Instant> committed_at;  // by reader
  };
  struct Node {
    Node(MemberId self, const Cut& start) : rule{start}, voter{self, rule} {}

    Rule rule;
    Voter voter;
    Entry pending;
    Instant due = kNever;
    Slot echo;
  };
  struct Saved {
    MemberId origin{};
    Height height = 0;
    Instant at, ordered_at = kNever;
  };

  void append(std::size_t origin, bool has_batches) {
    Node& node = *nodes_.at(origin);
    Block& block = streams_[origin].emplace_back(Block{has_batches, std::exchange(node.pending, {})});
    node.due = kNever;
    tamper(origin, block.entry);
    while (block.committed_at.size() < streams_.size())
      block.committed_at.push_back(now_ + commit_min + random_.up_to(commit_max - commit_min));
    for (const auto& [reader, lag] : lags) block.committed_at[reader] += origin % 2 == 0 ? lag : 0s;
    if (lags.contains(origin)) block.committed_at[0] += straggling;
  }

  void read(std::size_t self, Rule& rule) {
    while (rule.configurations().size() < configurations_.size())
      rule.on_configuration(configurations_[rule.configurations().size()]);
    for (std::size_t origin = 0; origin < streams_.size(); ++origin) {
      const std::vector<Block>& stream = streams_[origin];
      for (Height at = rule.committed().of(member_at(origin));
           at < stream.size() && stream[at].committed_at[self] <= now_; ++at)
        rule.on_block(member_at(origin), stream[at].has_batches ? 1 : 0, stream[at].entry);
    }
    for (const Cut& cut : rule.poll()) {
      EXPECT_EQ(cut.number, last_cuts_[self].number + 1);
      EXPECT_EQ(cuts_.emplace(cut.number, cut).first->second, cut);
      last_cuts_[self] = cut;
    }
  }

  void step() {
    now_ += kStep;
    Voter::Sight sight{.round_trip_max = kRoundTrip, .heartbeat = kHeartbeat};
    for (std::size_t index = 0; index < streams_.size(); ++index) {
      if (nodes_.contains(index) || now_ - died_at_[index] < missed_after)
        sight.heard.push_back(member_at(index));
    }
    for (; !echoes_.empty() && std::get<Instant>(echoes_.front()) <= now_; echoes_.pop_front()) {
      for (const auto& [index, node] : nodes_) {
        if (member_at(index) != std::get<MemberId>(echoes_.front()))
          node->voter.on_echo(std::get<MemberId>(echoes_.front()), std::get<Slot>(echoes_.front()), now_);
      }
    }
    for (const auto& [index, node] : nodes_) {
      read(index, node->rule);
      Voter::Sight own = sight;
      if (now_ < deaf_until) own.heard = {member_at(index)};
      const Voter::Ready ready = node->voter.poll(own, now_);
      node->echo = ready.echo.value_or(node->echo);
      if ((ready.echo || now_.time_since_epoch() % kHeartbeat == 0s) && !is_mute(index))
        echoes_.emplace_back(now_ + kRoundTrip / 3, member_at(index), node->echo);
      if (ready.entry.word) node->pending.word = ready.entry.word;
      node->pending.proposal = ready.entry.proposal;
      node->pending.asks_for_cut |= ready.entry.asks_for_cut;
      if (ready.entry != Entry{})
        node->due = std::min(node->due, now_ + (ready.is_urgent ? 0s : Voter::kSlotSpan));
      if (node->due <= now_) append(index, false);
    }
    for (; ordered_ < saved_.size(); saved_[ordered_++].ordered_at = now_) {
      const auto has_it = [&](const auto& node) {
        return lags.contains(node.first) ||
               last_cuts_[node.first].heights.of(saved_[ordered_].origin) >= saved_[ordered_].height;
      };
      if (!std::ranges::all_of(nodes_, has_it)) break;
    }
  }

  Random random_{1};
  Instant now_;
  std::vector<quorum::Configuration> configurations_;
  std::vector<std::vector<Block>> streams_;
  std::map<std::size_t, std::unique_ptr<Node>> nodes_;
  std::map<std::size_t, Cut> last_cuts_;
  std::map<std::size_t, Instant> died_at_;
  std::deque<std::tuple<Instant, MemberId, Slot>> echoes_;
  std::map<std::uint64_t, Cut> cuts_;
  std::vector<Saved> saved_;
  std::size_t ordered_ = 0;
};

// From a save to its order everywhere; and the most that a death may add to that.
constexpr Duration kUsual = 1800ms, kPauseMax = 3s;

TEST(Voters, OrderEveryBatchWithinThreeCommitsInOneTerm) {
  Network network{13};
  network.run(3s, 20);
  const Term term = network.term();
  EXPECT_LT(network.run(20s, 50), kUsual);
  EXPECT_EQ(network.term(), term);
}

TEST(Voters, AllTakePartInTheFirstTermThoughEachBeganAlone) {
  Network network{13};
  network.deaf_until += 200ms;
  std::set<std::size_t> accepting;
  network.tamper = [&](std::size_t origin, const Entry& entry) {
    if (entry.word && entry.word->slots > 0) accepting.insert(origin);
  };
  network.run(5s, 20);
  EXPECT_EQ(accepting.size(), 13);
}

TEST(Voters, WriteNothingWhileIdleAndAreNoSlowerAfterwards) {
  Network network{7};
  network.run(3s, 20);
  network.run(Voter::kIdleSpan + 2s, 0);
  const std::size_t blocks = network.blocks();
  network.run(1min, 0);
  EXPECT_EQ(network.blocks(), blocks);
  EXPECT_LT(network.run(3s, 20), kUsual + 200ms);
}

TEST(Voters, GoOnWithoutADeadProposer) {
  Network network{13};
  network.run(3s, 20);
  network.kill(network.next_proposer());
  EXPECT_LT(network.run(10s, 50), kUsual + kPauseMax);
  EXPECT_LT(network.run(5s, 50), kUsual);
}

TEST(Voters, GoOnWithoutAThirdThatWouldOpenTheNextTerms) {
  Network network{13};
  network.run(3s, 20);
  for (std::size_t index = 2; index < 6; ++index) network.kill(index);
  EXPECT_LT(network.run(10s, 50), kUsual + kPauseMax);
  EXPECT_LT(network.run(5s, 50), kUsual);
}

TEST(Voters, WaitForNoOpenerThatTheyHaveCeasedToHear) {
  Network network{13};
  network.missed_after = 1800ms;
  network.run(3s, 20);
  for (std::size_t index = 2; index < 6; ++index) network.kill(index);
  EXPECT_LT(network.run(10s, 50), kUsual + kPauseMax);
}

TEST(Voters, MissADeadProposerBeforeItsTurn) {
  Network network{13};
  network.missed_after = 1min;
  network.run(3s, 20);
  const Term term = network.term();
  network.kill(network.next_proposer());
  EXPECT_LT(network.run(10s, 50), kUsual + 600ms);
  EXPECT_GT(network.term(), term);
}

TEST(Voters, ThatAreBehindLeaveNoTermThatGoesOn) {
  Network network{13};
  network.run(3s, 20);
  const Term term = network.term();
  for (std::size_t index = 9; index < 13; ++index) network.lags[index] = 5s;
  EXPECT_LT(network.run(20s, 50), kUsual);
  EXPECT_EQ(network.last_cut().stances.at(member_at(12)).entered, term);
}

TEST(Voters, KeepNoReaderWaitingForTheLatestBlocksOfOneThatIsFarBehind) {
  Network network{13};
  network.run(3s, 20);
  network.lags[12] = 10s;
  network.run(5s, 50);
  network.straggling = 1500ms;
  const Height before = network.last_cut().batches.of(member_at(12));
  EXPECT_LT(network.run(10s, 50), kUsual);
  EXPECT_GT(network.last_cut().batches.of(member_at(12)), before);
}

TEST(Voters, ChooseNoProposerThatIsBehind) {
  Network network{13};
  for (std::size_t index = 0; index < 3; ++index) network.lags[index] = 5s;
  network.tamper = [](std::size_t origin, Entry& entry) {
    if (origin < 3) entry.word = Word{{0, 1000}};  // so that they seem to take part
  };
  network.run(20s, 50);
  network.kill(index_of(network.last_cut().rota.back()));
  network.run(5s, 50);
  EXPECT_GT(std::ranges::min(network.last_cut().rota), member_at(2));
}

TEST(Voters, WaitNoLongerForHavingLostOneProposerAfterAnother) {
  Network network{13};
  network.missed_after = 1min;
  network.run(3s, 20);
  for (int restarts = 0; restarts < 6; ++restarts) {
    const std::size_t proposer = network.next_proposer();
    network.kill(proposer);
    EXPECT_LT(network.run(2s, 50), kPauseMax);
    network.start(proposer);
    network.run(1s, 50);
  }
}

TEST(Voters, CutTheEntriesOfALiarInAnIdleNetwork) {
  Network network{4};
  network.run(3s, 20);
  const std::uint64_t cuts = network.last_cut().number;
  network.run(1min, 0);
  ASSERT_EQ(network.last_cut().number, cuts);
  network.babble(3, 5000);
  network.run(1min, 0);
  EXPECT_GT(network.last_cut().number, cuts);
  EXPECT_GE(network.last_cut().heights.of(member_at(3)), 4096);
  const std::size_t blocks = network.blocks();
  network.run(1min, 0);
  EXPECT_EQ(network.blocks(), blocks);
}

TEST(Voters, OrderWhatAProposerLeavesOutInTheNextTurn) {
  Network network{4};
  network.run(3s, 20);
  network.tamper = [liar = network.next_proposer()](std::size_t origin, Entry& entry) {
    if (origin == liar && entry.proposal) entry.proposal->heights = {};
  };
  EXPECT_LT(network.run(10s, 50), kUsual + Voter::kSlotSpan);
}

TEST(Voters, LeaveOutAProposerThatIsHeardButStalls) {
  Network network{7};
  network.run(3s, 20);
  network.tamper = [liar = network.next_proposer()](std::size_t origin, Entry& entry) {
    if (origin == liar && entry.proposal) entry.proposal->heights.raise(MemberId{0}, 1'000'000);
  };
  EXPECT_LT(network.run(15s, 50), kUsual + kPauseMax);
  EXPECT_LT(network.run(5s, 50), kUsual);
}

TEST(Voters, AreNotLedAwayByLiarsThatEnterLateTerms) {
  Network network{7};
  network.run(3s, 20);
  const Term term = network.term();
  network.tamper = [](std::size_t origin, Entry& entry) {
    if (origin == 5 || origin == 6) entry.word = Word{{0, 1000}};
  };
  EXPECT_LT(network.run(10s, 50), kUsual);
  EXPECT_EQ(network.term(), term);
}

TEST(Voters, AcceptNothingThatNoQuorumHasEchoed) {
  Network network{4};
  network.is_mute = [](std::size_t voter) { return voter != 0; };
  EXPECT_GT(network.run(1s, 20), 5min);
}

TEST(Voters, WaitLongerWhereCommitsAreSlow) {
  Network network{7};
  network.commit_min = 3s;
  network.commit_max = 5s;
  network.run(1min, 5);
  EXPECT_LT(network.run(3min, 5), 1min);
}

TEST(Voters, HandOverToOthers) {
  Network network{4};
  network.run(3s, 20);
  network.set_voters(1, 4);
  EXPECT_LT(network.run(5s, 50), kUsual + 1s);
  network.kill(0);
  EXPECT_LT(network.run(5s, 50), kUsual);
  EXPECT_EQ(network.term().generation, 1);
}

TEST(Voters, GoOnAfterAllHaveRestarted) {
  Network network{7};
  for (int restarts = 0; restarts < 5; ++restarts) {
    EXPECT_LT(network.run(3s, 20), kUsual + kPauseMax);
    for (std::size_t index = 0; index <= 7; ++index) network.start(index);
  }
}

TEST(Voters, BeginAnotherTermWhenTheSlotsRunOut) {
  Network network{4};
  network.run(3s, 20);
  const Term term = network.term();
  EXPECT_LT(network.run(kSlotsMax * Voter::kSlotSpan, 2), kUsual + kPauseMax);
  EXPECT_EQ(network.term().number, term.number + 1);
}

}  // namespace
}  // namespace tallyrun::order
