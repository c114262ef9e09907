#include "order/rule.h"

#include <gmock/gmock.h>
#include <malloc.h>

#include "base/random.h"

namespace tallyrun::order {
namespace {

using quorum::Configuration;
using testing::ElementsAre;
using testing::IsEmpty;

std::vector<MemberId> members(std::size_t first, std::size_t count) {
  std::vector<MemberId> ids;
  for (std::size_t index = first; index < first + count; ++index) ids.push_back(member_at(index));
  return ids;
}

// Four voters, whose streams one reader sees as they are written. Member 9 saves the batches.
class Scene : public testing::Test {
 protected:
  static constexpr MemberId kSaver{9};
  static constexpr Slot kNone{};

  Scene() { rule_.on_configuration({.voters = members(0, 4), .quorum = 3}); }

  void save() { rule_.on_block(kSaver, 1, {}); }
  void say(std::initializer_list<std::size_t> voters, Term term, std::uint32_t slots = 0) {
    for (const std::size_t voter : voters) rule_.on_block(member_at(voter), 0, {.word = Word{term, slots}});
  }
  void open(Term term, Slot parent, std::vector<MemberId> rota = members(2, 2)) {
    rule_.on_block(opener_of(term, rule_.configurations().at(term.generation)), 0,
                   {.proposal = Proposal{{term}, rule_.committed(), parent, std::move(rota)}});
  }
  void propose(std::size_t voter, Slot slot) {
    rule_.on_block(member_at(voter), 0, {.proposal = Proposal{slot, rule_.committed()}});
  }
  // The first term has opened, with one batch, and nobody has accepted that.
  void begin() {
    save();
    say({0, 1, 2, 3}, {0, 1});
    open({0, 1}, kNone);
  }
  // How many batches each new cut has in all.
  std::vector<Height> decided() {
    std::vector<Height> batches;
    for (const Cut& cut : rule_.poll()) batches.push_back(cut.heights.of(kSaver));
    return batches;
  }
  bool has_opened(Term term) {
    EXPECT_THAT(decided(), IsEmpty());
    return rule_.is_valid({term});
  }

  Rule rule_{Cut::first(0)};
};

TEST_F(Scene, ASlotIsDecidedOnceEveryQuorumHasOneThatAcceptedIt) {
  begin();
  say({0}, {0, 1}, 1);
  EXPECT_THAT(decided(), IsEmpty());
  say({3}, {0, 1}, 1);
  EXPECT_THAT(decided(), ElementsAre(1));
}

TEST_F(Scene, AnOrderThatStandsTakesNoMoreMemory) {
  constexpr Height kBlocks = 1'000'000;
  const auto heap_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const std::size_t before = heap_bytes();
  for (Height block = 1; block < kBlocks; ++block) {
    save();
    rule_.thin_to(kSaver, 100);
  }
  EXPECT_LT(heap_bytes(), before + 100'000);
  begin();
  say({0, 1}, {0, 1}, 1);
  EXPECT_THAT(decided(), ElementsAre(kBlocks));
}

TEST_F(Scene, OnlyCutsThatAddABatchAreNumbered) {
  begin();
  propose(2, {{0, 1}, 1});
  save();
  propose(3, {{0, 1}, 2});
  say({0, 1}, {0, 1}, 3);
  const std::vector<Cut> cuts = rule_.poll();
  ASSERT_EQ(cuts.size(), 2);
  EXPECT_EQ(cuts[1].number, 2);
  EXPECT_EQ(cuts[1].slot.index, 2);
}

TEST_F(Scene, AnAcceptanceAfterLeavingDoesNotCount) {
  begin();
  say({0}, {0, 2});
  say({0, 1}, {0, 1}, 1);
  EXPECT_THAT(decided(), IsEmpty());
}

TEST_F(Scene, AcceptingALaterTermAcceptsNoEarlierSlot) {
  begin();
  say({0, 1}, {0, 2}, 5);
  EXPECT_THAT(decided(), IsEmpty());
}

TEST_F(Scene, AnAcceptanceStillCountsOnceItsVoterHasGoneOn) {
  begin();
  say({0}, {0, 1}, 1);
  say({0}, {0, 2}, 5);
  say({1}, {0, 1}, 1);
  EXPECT_THAT(decided(), ElementsAre(1));
}

TEST_F(Scene, OnlyTheFirstProposalForASlotCounts) {
  begin();
  propose(2, {{0, 1}, 1});
  save();
  propose(2, {{0, 1}, 1});
  say({0, 1}, {0, 1}, 2);
  EXPECT_THAT(decided(), ElementsAre(1));
}

TEST_F(Scene, AProposalForALaterSlotPassesTheEarlierOnes) {
  begin();
  save();
  propose(3, {{0, 1}, 2});
  save();
  propose(2, {{0, 1}, 3});
  say({0, 1}, {0, 1}, 4);
  EXPECT_THAT(decided(), ElementsAre(1, 2, 3));
}

TEST_F(Scene, ASlotWaitsUntilWhatItNamesIsCommitted) {
  begin();
  Heights ahead;
  ahead.raise(kSaver, 2);
  rule_.on_block(member_at(2), 0, {.proposal = Proposal{{{0, 1}, 1}, ahead}});
  say({0, 1}, {0, 1}, 2);
  EXPECT_THAT(decided(), ElementsAre(1));
  save();
  EXPECT_THAT(decided(), ElementsAre(2));
}

TEST_F(Scene, AnOpeningTakesAQuorumThatHasLeft) {
  begin();
  say({0, 1}, {0, 3});
  open({0, 2}, kNone);
  say({2}, {0, 3});
  open({0, 3}, kNone);
  EXPECT_FALSE(has_opened({0, 2}));
  EXPECT_TRUE(has_opened({0, 3}));
}

TEST_F(Scene, AnOpeningMustCarryWhatItsQuorumHasAccepted) {
  begin();
  say({0}, {0, 1}, 1);
  say({0, 1, 2}, {0, 3});
  save();
  open({0, 2}, kNone);
  open({0, 3}, {{0, 1}, 0});
  EXPECT_FALSE(has_opened({0, 2}));
  say({1, 2}, {0, 3}, 1);
  EXPECT_THAT(decided(), ElementsAre(1, 2));
}

TEST_F(Scene, ARotaMustHaveAnHonestVoter) {
  say({0, 1, 2}, {0, 9});
  open({0, 1}, kNone, {MemberId{1}});
  open({0, 2}, kNone, {MemberId{2}, MemberId{2}});
  open({0, 3}, kNone, {MemberId{3}, kSaver});
  for (const std::uint64_t number : {1, 2, 3}) EXPECT_FALSE(has_opened({0, number}));
}

TEST_F(Scene, NewVotersWaitUntilEveryGenerationBeforeHasLeft) {
  begin();
  rule_.on_configuration({.voters = members(4, 3), .quorum = 2});
  rule_.on_configuration({.voters = members(7, 2), .quorum = 2});
  say({0, 1, 2, 7, 8}, {2, 9});
  open({2, 1}, kNone, members(7, 2));
  EXPECT_FALSE(has_opened({2, 1}));
  say({4, 5}, {2, 9});
  open({2, 2}, kNone, members(7, 2));
  EXPECT_TRUE(has_opened({2, 2}));
}

TEST_F(Scene, AStreamThatHasEndedHasLeftButKeepsItsWord) {
  begin();
  say({0}, {0, 1}, 1);
  rule_.on_stream_end(MemberId{0}, rule_.committed().of(MemberId{0}));
  say({2, 3}, {0, 3});
  open({0, 2}, kNone);
  open({0, 3}, {{0, 1}, 0});
  EXPECT_FALSE(has_opened({0, 2}));
  EXPECT_TRUE(has_opened({0, 3}));
}

TEST_F(Scene, AnAcceptanceBeyondAnEndThatComesLaterDoesNotCount) {
  begin();
  const Height end = rule_.committed().of(MemberId{0});
  say({0}, {0, 1}, 1);
  EXPECT_THAT(decided(), IsEmpty());
  rule_.on_stream_end(MemberId{0}, end);
  say({3}, {0, 1}, 1);
  EXPECT_THAT(decided(), IsEmpty());
  say({2}, {0, 1}, 1);
  EXPECT_THAT(decided(), ElementsAre(1));
}

TEST_F(Scene, AProposalBeyondAnEndThatComesLaterMakesNoSlot) {
  begin();
  const Height end = rule_.committed().of(MemberId{2});
  save();
  propose(2, {{0, 1}, 1});
  EXPECT_THAT(decided(), IsEmpty());
  rule_.on_stream_end(MemberId{2}, end);
  say({0, 1}, {0, 1}, 2);
  EXPECT_THAT(decided(), ElementsAre(1));
}

// Streams in which every voter writes whatever it likes, though often something that could count.
struct Story {
  static constexpr std::uint32_t kSlotsTold = 40;  // it names no later slot of any term

  struct Block {
    bool has_batches = false;
    Entry entry;
  };

  explicit Story(Random& random) {
    const std::size_t voters = 3 + random.below(3), generations = 1 + random.below(3);
    const std::size_t quorum = random.chance(0.5) ? voters / 2 + 1 : (2 * voters + 2) / 3;
    for (std::size_t first = 0; first < generations; ++first)
      configurations.push_back({.voters = members(first, voters), .quorum = quorum});
    streams.resize(voters + generations - 1);

    Rule seen{Cut::first(0)};
    for (const Configuration& configuration : configurations) seen.on_configuration(configuration);
    Term term{0, 1};
    for (int step = 0; step < 500; ++step) {
      if (random.chance(0.03)) ++term.number;
      if (random.chance(0.005) && term.generation + 1 < generations) ++term.generation;
      const MemberId origin = member_at(random.below(streams.size()));
      if (index_of(origin) < term.generation && random.chance(0.05))
        seen.on_stream_end(origin, ends.emplace(origin, streams[index_of(origin)].size()).first->second);
      if (ends.contains(origin)) continue;
      const Block& block =
          streams[index_of(origin)].emplace_back(Block{random.chance(0.4), invent(random, seen, term)});
      seen.on_block(origin, block.has_batches ? 1 : 0, block.entry);
      if (random.chance(0.3)) std::ignore = seen.poll();
    }
  }

  Entry invent(Random& random, const Rule& seen, Term term) {
    const auto near = [&](std::uint64_t value) {
      return value + random.below(4) - std::min<std::uint64_t>(value, 1);
    };
    if (random.chance(0.04)) term.number = near(term.number);
    const Slot valid{seen.last_valid().term, std::min(seen.last_valid().index, kSlotsTold - 3)};
    const auto index = static_cast<std::uint32_t>(valid.term == term ? near(valid.index) : 0);
    if (slots.empty() || slots.back() != valid) slots.push_back(valid);
    Entry entry;
    if (random.chance(0.5)) entry.word = Word{term, random.chance(0.5) ? index : 0};
    if (random.chance(0.5)) return entry;
    Proposal& proposal = entry.proposal.emplace(Proposal{.slot = {term, index}});
    const bool is_exact = random.chance(0.8);
    for (std::size_t origin = 0; origin < streams.size(); ++origin)
      proposal.heights.raise(member_at(origin),
                             is_exact ? streams[origin].size() : near(streams[origin].size()));
    if (index > 0) return entry;
    proposal.parent = slots[slots.size() - 1 - random.below(std::min<std::size_t>(slots.size(), 3))];
    proposal.rota = members(term.generation + random.below(2), 2);
    return entry;
  }

  std::vector<Configuration> configurations;
  std::vector<std::vector<Block>> streams;
  std::map<MemberId, Height> ends;
  std::vector<Slot> slots;
};

// The rule as it is stated, over whole streams. It forgets nothing, and shares no code with the real one.
class Obvious {
 public:
  using Tops = std::vector<Height>;
  using Chain = std::vector<Tops>;

  explicit Obvious(const Story& story) : story_{story} {
    chains_[Slot{}] = {Tops(story.streams.size())};
    std::map<Slot, Proposal> openings;
    for (std::size_t origin = 0; origin < story.streams.size(); ++origin) {
      for (const auto& [height, proposal] : proposals_of(origin)) {
        const std::vector<MemberId>& voters = story.configurations[proposal.slot.term.generation].voters;
        if (proposal.slot.index == 0 &&
            index_of(voters[proposal.slot.term.number % voters.size()]) == origin &&
            height > proposal.heights.of(member_at(origin)))
          openings[proposal.slot] = proposal;
      }
    }
    for (const auto& [slot, opening] : openings) {
      if (is_valid(opening)) follow(opening);
    }
  }

  // Of every slot that is decided, the cuts that add a batch.
  std::vector<Chain> decisions() const {
    std::vector<Chain> all{{}};
    for (const auto& [slot, chain] : chains_) {
      const Configuration& configuration = story_.configurations[slot.term.generation];
      std::size_t accepted = 0;
      for (const MemberId voter : configuration.voters) {
        accepted +=
            std::ranges::any_of(words_of(index_of(voter), UINT64_MAX), [&, &slot = slot](const Word& word) {
              return word.term == slot.term && word.slots > slot.index;
            });
      }
      if (accepted + configuration.quorum > configuration.voters.size()) all.push_back(numbered(chain));
    }
    return all;
  }

 private:
  std::vector<Word> words_of(std::size_t origin, Height through) const {
    std::vector<Word> words;
    for (Height at = 0; at < std::min<Height>(through, story_.streams[origin].size()); ++at) {
      const std::optional<Word>& word = story_.streams[origin][at].entry.word;
      if (word && (words.empty() || *word > words.back())) words.push_back(*word);
    }
    return words;
  }
  std::vector<std::pair<Height, Proposal>> proposals_of(std::size_t origin) const {
    std::vector<std::pair<Height, Proposal>> made;
    for (Height at = 0; at < story_.streams[origin].size(); ++at) {
      const std::optional<Proposal>& proposal = story_.streams[origin][at].entry.proposal;
      if (proposal && (made.empty() || proposal->slot > made.back().second.slot))
        made.emplace_back(at + 1, *proposal);
    }
    return made;
  }
  std::optional<Tops> raised(Tops tops, const Heights& heights) const {
    for (std::size_t origin = 0; origin < tops.size(); ++origin) {
      tops[origin] = std::max(tops[origin], heights.of(member_at(origin)));
      if (tops[origin] > story_.streams[origin].size()) return std::nullopt;
    }
    return tops;
  }
  bool has_left(MemberId voter, const Proposal& opening) const {
    const Height height = opening.heights.of(voter);
    bool has_entered = story_.ends.contains(voter) && story_.ends.at(voter) <= height;
    for (const Word& word : words_of(index_of(voter), height)) {
      if (word.slots > 0 && Slot{word.term, word.slots - 1} > opening.parent) return false;
      has_entered |= word.term >= opening.slot.term;
    }
    return has_entered;
  }
  bool is_valid(const Proposal& opening) const {
    const std::optional<Tops> own = raised(Tops(story_.streams.size()), opening.heights);
    if (opening.parent.term >= opening.slot.term || !chains_.contains(opening.parent) || !own ||
        raised(chains_.at(opening.parent).back(), opening.heights) != own)
      return false;
    for (Generation it = opening.parent.term.generation; it <= opening.slot.term.generation; ++it) {
      const auto left = std::ranges::count_if(story_.configurations[it].voters,
                                              [&](MemberId voter) { return has_left(voter, opening); });
      if (std::cmp_less(left, story_.configurations[it].quorum)) return false;
    }
    return true;
  }
  void follow(const Proposal& opening) {
    Chain chain = chains_.at(opening.parent);
    std::optional<Tops> cut = raised(chain.back(), opening.heights);
    for (Slot slot = opening.slot; cut && slot.index < Story::kSlotsTold;) {
      chain.push_back(*cut);
      chains_[slot] = chain;
      const std::size_t proposer = index_of(opening.rota[slot.index++ % opening.rota.size()]);
      const auto made = proposals_of(proposer);
      const auto first = std::ranges::find_if(made, [&](const auto& it) { return it.second.slot >= slot; });
      if (first == made.end()) return;
      if (first->second.slot == slot && first->first > (*cut)[proposer])
        cut = raised(*cut, first->second.heights);
    }
  }
  Chain numbered(const Chain& chain) const {
    Chain cuts;
    for (std::size_t step = 1; step < chain.size(); ++step) {
      bool adds = false;
      for (std::size_t origin = 0; origin < story_.streams.size(); ++origin) {
        for (Height at = chain[step - 1][origin]; at < chain[step][origin]; ++at)
          adds |= story_.streams[origin][at].has_batches;
      }
      if (adds) cuts.push_back(chain[step]);
    }
    return cuts;
  }

  const Story& story_;
  std::map<Slot, Chain> chains_;
};

ledger::Mark mark_of_block(Height height) { return 1000 + height; }

void recall(const Story& story, Rule& rule) {
  for (const auto& [origin, height] : std::map{rule.to_recall()}) {
    const auto blocks = std::span{story.streams[index_of(origin)]}.first(height);
    const auto batches = std::ranges::count(blocks, true, &Story::Block::has_batches);
    rule.recall(origin, height, {static_cast<std::uint64_t>(batches), mark_of_block(height)});
  }
}

// Gives the rule all that lies beyond the start, in a random interleaving.
std::vector<Cut> read(const Story& story, const Cut& start, Random& random, std::size_t kept = SIZE_MAX) {
  Rule rule{start};
  std::vector<Cut> cuts;
  const auto poll = [&] { std::ranges::move(rule.poll(), std::back_inserter(cuts)); };
  const auto learn_roster = [&] {
    if (rule.configurations().size() < story.configurations.size())
      return rule.on_configuration(story.configurations[rule.configurations().size()]);
    for (const auto& [origin, last] : story.ends) rule.on_stream_end(origin, last);
  };
  const auto feed = [&](std::size_t origin, Height blocks) {
    for (Height at = rule.committed().of(member_at(origin));
         blocks-- > 0 && at < story.streams[origin].size(); ++at) {
      rule.on_block(member_at(origin), story.streams[origin][at].has_batches ? 1 : 0,
                    story.streams[origin][at].entry, mark_of_block(at + 1));
      rule.thin_to(member_at(origin), kept);
    }
  };
  for (int step = 0; step < 100; ++step) {
    if (random.chance(0.1)) learn_roster();
    if (step % 3 == 0) recall(story, rule);
    feed(random.below(story.streams.size()), random.below(random.chance(0.1) ? 50 : 6));
    poll();
  }
  for (std::size_t left = story.configurations.size() + 1; left > 0; --left) learn_roster();
  for (std::size_t origin = 0; origin < story.streams.size(); ++origin) feed(origin, UINT32_MAX);
  for (poll(); !rule.to_recall().empty(); poll()) recall(story, rule);
  return cuts;
}

Obvious::Chain tops_of(const std::vector<Cut>& cuts, std::size_t streams) {
  Obvious::Chain chain;
  for (const Cut& cut : cuts) {
    Obvious::Tops& tops = chain.emplace_back();
    for (std::size_t origin = 0; origin < streams; ++origin)
      tops.push_back(cut.heights.of(member_at(origin)));
  }
  return chain;
}

template <typename Series>
bool begins(const Series& whole, const Series& part) {
  return part.size() <= whole.size() && std::equal(part.begin(), part.end(), whole.begin());
}

TEST(HostileVoters, GiveEveryReaderTheSameCuts) {
  std::size_t cuts_in_all = 0, terms_in_all = 0, cuts_resumed = 0;
  for (std::uint64_t seed = 1; seed <= 1000; ++seed) {
    SCOPED_TRACE(seed);
    Random random{seed};
    const Story story{random};
    const std::vector<Obvious::Chain> decisions = Obvious{story}.decisions();
    for (const Obvious::Chain& decision : decisions) ASSERT_TRUE(begins(decisions.back(), decision));

    const std::vector<Cut> cuts = read(story, Cut::first(0), random);
    ASSERT_EQ(tops_of(cuts, story.streams.size()), decisions.back());
    ASSERT_EQ(read(story, Cut::first(0), random), cuts);
    if (cuts.empty()) continue;

    // It may stop short, since a cut keeps only a stream's last acceptance.
    const auto start = cuts.begin() + static_cast<std::ptrdiff_t>(random.below(cuts.size()));
    const std::vector<Cut> resumed = read(story, *start, random);
    ASSERT_TRUE(begins(std::vector(start + 1, cuts.end()), resumed));
    cuts_in_all += cuts.size();
    cuts_resumed += resumed.size();
    terms_in_all += cuts.front().slot.term != cuts.back().slot.term ? 1 : 0;
  }
  // The stories are worth telling.
  EXPECT_GT(cuts_in_all, 3000);
  EXPECT_GT(cuts_resumed, 1000);
  EXPECT_GT(terms_in_all, 200);
}

TEST(ARuleThatKeepsFewTotals, GivesTheSameCuts) {
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    Random random{seed};
    const Story story{random};
    const std::vector<Cut> cuts = read(story, Cut::first(0), random);
    ASSERT_EQ(read(story, Cut::first(0), random, seed % 8), cuts) << seed;
  }
}

TEST(Entry, IsReadAsItWasWrittenAndNotInPart) {
  Random random{1};
  for (const auto& stream : Story{random}.streams) {
    for (const Story::Block& block : stream) {
      const Bytes bytes = encode(block.entry);
      ASSERT_EQ(parse_entry(bytes), block.entry);
      ASSERT_FALSE(parse_entry(ByteView{bytes}.first(random.below(bytes.size()))));
    }
  }
}

}  // namespace
}  // namespace tallyrun::order
