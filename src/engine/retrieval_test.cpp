// The governors expel m4, and close its stream at a block that no other member has.
#include "base/known_issue.h"
#include "base/random.h"
#include "engine/test_hostile_origin.h"

namespace tallyrun::engine {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;
using Kind = custody::StreamFault::Kind;

class ClosedAhead : public HostileOrigin {
 protected:
  void close_at(const ledger::Tip& end) {
    ledger::Roster next = *network.roster;
    if (next.former_members.empty()) {
      next.former_members.push_back(next.members.back());
      next.members.pop_back();
    }
    next.former_members[0].end = {end};
    ASSERT_TRUE(network[0].set_roster(network.roster = network.enact(next), network.now).ok());
  }
  // Where it should send the named history, it sends that one, as far as it goes.
  void answer_with(const History& history) {
    Bytes bytes;
    for (const ledger::HashedBlock& block : history.blocks) Writer{bytes}.bytes(block.bytes.view());
    network.node(4).on_liar_polled = [this, bytes](const multicast::Actions& actions) {
      for (const auto& [peer, text] : actions.messages) {
        const custody::Message message = custody::parse_message(text).value();
        const auto* query = std::get_if<custody::TailQuery>(&message);
        if (query != nullptr) liar->send_message(peer, encode(custody::TailPart{{0, query->end}, bytes}));
      }
    };
  }
  void expect_told_that_it_is_incomplete(std::size_t member, std::string_view why) {
    ASSERT_TRUE(network.run_until([&] { return stream_at(member).incomplete; }));
    const std::vector<custody::StreamFault> faults = network.read_all(member).faults;
    ASSERT_THAT(faults, ElementsAre(Field(&custody::StreamFault::kind, Kind::kIncomplete)));
    EXPECT_THAT(faults[0].message, HasSubstr(why));
    EXPECT_THAT(network.node(member).log, HasSubstr("tallyrun roster close m4 --shorten"));
  }
};

TEST_F(ClosedAhead, ManyStretchesAndAHugeBlockComeOverALossyPathToTheOnlyMemberThatItReaches) {
  network.start_all();
  network.isolate({4});
  Payloads saved{std::string(2'500'000, 'h')};
  while (saved.size() < 8) saved.emplace_back(300'000, static_cast<char>('a' + saved.size()));
  for (std::size_t index = 0; index < saved.size(); ++index) network.save(4, index + 1, saved[index]);
  const ledger::Tip end = stream_at(4).tip;
  network.save(4, 9, "beyond the end");
  close_at(end);
  network.run(2s);
  network.kill(4);
  network.start(4);
  network.passes = [random = Random{1}](std::size_t from, std::size_t to, ByteView) mutable {
    return (from != 4 && to != 4) || (from + to == 4 + 2 && !random.chance(0.02));
  };
  network.heal();
  const auto have_all = [&] { return stream_at(0).tip == end; };
  ASSERT_TRUE(network.run_until(have_all) || network.run_until(have_all));
  EXPECT_TRUE(network.run_until_read_to_end(kHonest, 4, saved));
  for (const std::size_t member : kHonest) EXPECT_EQ(stream_at(member).tip, end);
}

// No voter can vouch for those blocks, and none can supply them to a trace.
class ClosedAheadOfManyStretches : public ClosedAhead {
 protected:
  void SetUp() override {
    network.start_all();
    network.isolate({4});
    for (std::size_t index = 0; index < saved.size(); ++index) {
      network.save(4, index + 1, saved[index]);
      tips.push_back(stream_at(4).tip);
    }
  }
  void change(const std::function<void(ledger::Member&)>& edit) {
    ledger::Roster next = *network.roster;
    edit(next.former_members.empty() ? next.members.back() : next.former_members[0]);
    ASSERT_TRUE(network[0].set_roster(network.roster = network.enact(next), network.now).ok());
  }
  [[nodiscard]] bool run_for_minutes_until(const std::function<bool()>& holds) {
    for (int minutes = 0; minutes < 5 && !network.run_until(holds);) ++minutes;
    return holds();
  }
  void expect_handed_over() {
    ASSERT_TRUE(run_for_minutes_until([&] { return stream_at(0).tip == tips.back(); }));
    EXPECT_TRUE(network.run_until_read_to_end(kHonest, 4, saved));
  }

  const Payloads saved{6, std::string(600'000, 'a')};
  std::vector<ledger::Tip> tips;
};

TEST_F(ClosedAheadOfManyStretches, ArrivesOnceItsRevokedProducerIsRatified) {
  change([](ledger::Member& it) { it.producers[0].revoked_in = 2; });
  network.run(30s);
  close_at(tips.back());
  network.heal();
  ASSERT_TRUE(run_for_minutes_until([&] { return stream_at(0).stalled; }));
  change([&](ledger::Member& it) { it.producers[0].ratified = tips.back(); });
  expect_handed_over();
}

TEST_F(ClosedAheadOfManyStretches, ArrivesUnderARetiredKey) {
  network.node(4).keys = {test_key(4, kNextKey)};
  network[4].add_key(test_key(4, kNextKey), network.now);
  change([&](ledger::Member& it) {
    it.keys = {test_key(4, kNextKey).public_key()};
    it.retired_keys = {{test_key(4).public_key(), tips.back()}};
  });
  close_at(tips.back());
  network.heal();
  expect_handed_over();
}

TEST_F(ClosedAheadOfManyStretches, IsNotJustGivenUpIfItsKeyWasRetiredTooEarly) {
  network.node(4).keys = {test_key(4, kNextKey)};
  network[4].add_key(test_key(4, kNextKey), network.now);
  change([&](ledger::Member& it) {
    it.keys = {test_key(4, kNextKey).public_key()};
    it.retired_keys = {{test_key(4).public_key(), {}}};
  });
  close_at(tips.back());
  network.heal();
  EXPECT_TRUE(run_for_minutes_until([&] {
    return network.node(0).log.find("`tallyrun roster retire-keys m4` at its node") != std::string::npos;
  }));
  change([&](ledger::Member& it) { it.retired_keys[0].last = tips.back(); });
  expect_handed_over();
}

TEST_F(ClosedAhead, ArrivesOnceDisksThatWereFullHaveRoomAgain) {
  network.start_all();
  network.isolate({4});
  const std::string payload(20'000, 'a');
  network.save(4, 1, payload);
  close_at(stream_at(4).tip);
  network.run(2s);
  for (const std::size_t member : kHonest)
    network.node(member).disk.set_capacity(network.node(member).disk.used_bytes());
  network.heal();
  network.run(20s);
  for (const std::size_t member : kHonest) {
    ASSERT_EQ(stream_at(member).tip, ledger::Tip{});
    network.node(member).disk.set_capacity(UINT64_MAX);
  }
  EXPECT_TRUE(network.run_until_read_to_end(kHonest, 4, {payload}));
}

// The members have promised that start to take no more than it adopts, and it never adopted anything.
TEST_F(ClosedAhead, ArrivesAlthoughItsOriginWasExpelledInTheMiddleOfAStart) {
  network.start_all();
  network.isolate({4});
  network.save(4, 1, "a");
  const ledger::Tip end = stream_at(4).tip;
  network.kill(4);
  network.node(4).slate.clear();
  network.kill(3);
  network.run(1s);
  network.heal();
  network.start(4);
  network.run(1s);
  close_at(end);
  EXPECT_TRUE(network.run_until_read_to_end({0, 1, 2}, 4, {"a"}));
}

TEST_F(ClosedAhead, DamageIsMendedFromTheExpelledMemberIfNoOtherHasThatPart) {
  network.start_all();
  const Payloads saved{std::string(3000, 'a'), std::string(3000, 'b'), std::string(3000, 'c')};
  for (std::size_t index = 0; index < saved.size(); ++index) network.save(4, index + 1, saved[index]);
  close_at(stream_at(4).tip);
  ASSERT_TRUE(network.run_until_read_to_end(kHonest, 4, saved));
  for (const std::size_t member : kHonest) {
    network.kill(member);
    for (const auto& [path, size] : network.node(member).disk.files()) {
      if (path.starts_with("replicas") && path.ends_with(".segment"))
        network.node(member).disk.lose_file(path);
    }
    network.start(member);
    ASSERT_GT(stream_at(member).damaged_bytes, 0);
  }
  EXPECT_TRUE(network.run_until_read_to_end(kHonest, 4, saved));
}

TEST_F(ClosedAhead, TheExpelledMemberShowsItsHistoryAndHandsOverTheRestThoughTheBlockAtTheEndIsDamaged) {
  network.start_all();
  network.save(4, 1, "the batch at the end");
  ASSERT_TRUE(network.run_until_read(kHonest, 4, {"the batch at the end"}));
  const ledger::Tip early = stream_at(4).tip;
  network.isolate({4});
  network.save(4, 2, "b");
  const ledger::Tip end = stream_at(4).tip;
  close_at(early);
  network.run(2s);
  network.kill(4);
  store::MemoryFileSystem& disk = network.node(4).disk;
  for (const auto& [path, size] : disk.files()) {
    Bytes bytes(size);
    ASSERT_TRUE(disk.open(path, store::Access::kRead).value()->read(0, bytes).ok());
    if (const std::size_t at = as_text(bytes).find("at the end"); at != std::string_view::npos)
      disk.flip_bit(path, 8 * at);
  }
  network.start(4);
  network.heal();
  ASSERT_EQ(stream_at(4).damaged_bytes, early.offset);

  EXPECT_EQ(network[4].delivery().position_before(kLiar, 2).value_or(ledger::Position{}),
            ledger::Position::at(early));
  close_at(end);
  EXPECT_TRUE(network.run_until_read_to_end(kHonest, 4, {"the batch at the end", "b"}));
}

// m3 has another history than the named one, and for a while misreads all but its first block.
TEST_F(ClosedAhead, BlocksThatReadRightAgainAreNotJoinedToTheNamedHistory) {
  begin(24h);
  const auto large = [](char letter) { return std::string(3000, letter); };
  const Payloads held{"a", large('b'), large('c'), large('d')};
  const History named = extend({}, {"A", large('B'), large('C')});
  network.isolate({3});
  hand({3}, extend({}, held));
  network.run(2s);
  network.kill(3);
  network.heal();
  hand({0, 1, 2}, named);
  network.kill(4);
  close_at(named.tip);

  store::MemoryFileSystem& disk = network.node(3).disk;
  std::vector<std::pair<std::string, std::uint64_t>> misread;
  for (const auto& [path, size] : disk.files()) {
    Bytes bytes(size);
    ASSERT_TRUE(disk.open(path, store::Access::kRead).value()->read(0, bytes).ok());
    for (const std::string& payload : std::span{held}.subspan(1)) {
      if (const std::size_t at = as_text(bytes).find(payload); at != std::string_view::npos)
        misread.emplace_back(path, 8 * at);
    }
  }
  ASSERT_EQ(misread.size(), 3);
  for (const auto& [path, bit] : misread) disk.flip_bit(path, bit);
  network.start(3);
  network.run(30s);
  for (const auto& [path, bit] : misread) disk.flip_bit(path, bit);
  network.kill(3);
  network.start(3);
  EXPECT_TRUE(network.run_until([&] { return stream_at(3).forked; }));
  EXPECT_FALSE(network.run_until_read_to_end({3}, 4, {"a", large('b'), large('C')}));
}

using KnownIssueOfAnExpelledMember = ClosedAhead;

TEST_F(KnownIssueOfAnExpelledMember, DamageAcrossTheEndIsMendedFromItThoughItLacksTheRest) {
  network.start_all();
  network.save(4, 1, "a");
  network.run(2s);
  const ledger::Tip end = stream_at(4).tip;
  const auto before_the_rest = network.node(4).disk.snapshot();
  network.save(4, 2, "b");
  ASSERT_TRUE(network.run_until_read(kHonest, 4, {"a", "b"}));
  close_at(end);
  network.run(2s);
  network.kill(4);
  for (const std::size_t member : kHonest) {
    network.kill(member);
    for (const auto& [path, size] : network.node(member).disk.files()) {
      if (path.starts_with("replicas") && path.ends_with(".segment"))
        network.node(member).disk.lose_file(path);
    }
  }
  network.rewind(4, *before_the_rest);
  for (const std::size_t member : {0, 1, 2, 3, 4}) network.start(member);
  ASSERT_GT(stream_at(0).damaged_bytes, end.offset);
  EXPECTED_TO_FAIL(EXPECT_TRUE(network.run_until_read_to_end(kHonest, 4, {"a"})));
}

TEST_F(ClosedAhead, NothingIsStoredThatDoesNotLeadToTheNamedBlock) {
  begin(24h);
  const History first = extend({}, {"pay m0"}), named = extend(first, {"b"});
  close_at(named.tip);
  History spliced = extend({}, {"pay m1"});
  spliced.blocks.push_back(named.blocks.back());
  for (const History& other : {extend({}, {"pay m1", "b"}), extend(first, {"c"}), spliced}) {
    const std::uint64_t rejected = network.status(0).counters.blocks_rejected;
    answer_with(other);
    ASSERT_TRUE(network.run_until([&] { return network.status(0).counters.blocks_rejected > rejected; }));
    hand(kHonest, other);
    for (const std::size_t member : kHonest) EXPECT_EQ(stream_at(member).tip, ledger::Tip{});
  }
  expect_told_that_it_is_incomplete(0, "has supplied more");

  answer_with(named);
  EXPECT_TRUE(network.run_until_read_to_end(kHonest, 4, {"pay m0", "b"}));
  network.run(1s);
  EXPECT_FALSE(stream_at(0).incomplete);
}

TEST_F(ClosedAhead, TheNamedHashExcusesNoInvalidBlock) {
  begin(24h);
  History named = extend({}, {"a"});
  named.state.numbers = {};
  named = extend(named, {"misstates its numbers"});
  close_at(named.tip);
  answer_with(named);
  ASSERT_TRUE(network.run_until([&] { return stream_at(0).invalid; }));
  network.run(30s);
  EXPECT_EQ(network.read(0, 4).value(), Payloads{"a"});
  EXPECT_THAT(network.read_all(0).faults, ElementsAre(Field(&custody::StreamFault::kind, Kind::kInvalid)));
}

TEST_F(ClosedAhead, ReadersAreToldOfAnEndThatNobodySuppliesUntilTheGovernorsShortenTheStream) {
  begin(24h);
  const History held = extend({}, {"a"});
  hand(kHonest, held);
  network.kill(4);
  close_at(extend(held, {"withheld"}).tip);
  for (const std::size_t member : kHonest) expect_told_that_it_is_incomplete(member, "has supplied more");

  close_at(held.tip);
  network.run(2s);
  EXPECT_FALSE(stream_at(1).incomplete);
  EXPECT_THAT(network.read_all(1).faults, IsEmpty());
  EXPECT_TRUE(absl::IsNotFound(network.read(1, 4).status()));
}

TEST_F(ClosedAhead, IsNoLongerCalledIncompleteFromTheMomentThatItsEndHasCome) {
  begin(24h);
  const History named = extend({}, {"a"});
  close_at(named.tip);
  expect_told_that_it_is_incomplete(0, "has supplied more");

  answer_with(named);
  ASSERT_TRUE(network.run_until([&] { return stream_at(0).tip == named.tip; }));
  network.run(5ms);  // for the write's completion
  EXPECT_FALSE(stream_at(0).incomplete);
}

TEST_F(ClosedAhead, ReadersAreToldIfWhatTheyHaveReadDoesNotLeadThere) {
  begin(24h);
  hand(kHonest, extend({}, {"pay m0"}));
  const History named = extend({}, {"pay m1", "b"});
  close_at(named.tip);
  answer_with(named);
  expect_told_that_it_is_incomplete(0, "is of another history");
}

TEST_F(ClosedAhead, ReadersAreToldIfTheirCopyHasMoreBytesThanTheEndButFewerBatches) {
  begin(24h);
  hand(kHonest, extend({}, {std::string(800, 'x')}));
  close_at(extend({}, {"a", "b"}).tip);
  expect_told_that_it_is_incomplete(0, "is of another history");
}

// Every other member has the end. Only the multicast is slow to bring it.
TEST_F(ClosedAhead, AMemberThatMerelyLagsDoesNotCallItIncomplete) {
  network.start_all();
  bool is_starved = true;
  network.passes = [&](std::size_t, std::size_t to, ByteView datagram) {
    return !is_starved || to != 0 || !carries_chunk(datagram);
  };
  network.save(4, 1, "a");
  ASSERT_TRUE(network.run_until_read({1, 2, 3}, 4, {"a"}));
  network.kill(4);
  close_at(stream_at(1).tip);
  EXPECT_FALSE(network.run_until([&] { return stream_at(0).incomplete; }));
  network.isolate({0});
  EXPECT_FALSE(network.run_until([&] { return stream_at(0).incomplete; })) << "nor if it is cut off";
  network.heal();
  is_starved = false;
  EXPECT_TRUE(network.run_until_read_to_end({0}, 4, {"a"}));
}

// The block takes over twenty leases to come, and a second to check.
TEST_F(ClosedAhead, ALargeBlockOnASlowPathIsNotCalledIncomplete) {
  network.start_all();
  network.isolate({4});
  const std::string payload(3'000'000, 'a');
  network.save(4, 1, payload);
  const ledger::Tip end = stream_at(4).tip;
  close_at(end);
  network.run(2s);
  network.passes = [&, due = std::map<std::size_t, Instant>{}](std::size_t from, std::size_t to,
                                                               ByteView datagram) mutable {
    const auto asks = [](const custody::Message& it) {
      return std::holds_alternative<custody::TailQuery>(it);
    };
    if (to != 4 || std::ranges::none_of(messages_in(datagram), asks)) return true;
    if (network.now < due[from]) return false;
    due[from] = network.now + 1500ms;
    return true;
  };
  network.heal();
  TestNetwork::Node& node = network.node(0);
  node.slow_executor = custody::Executor::kBulk;
  for (int second = 0; second < 300 && stream_at(0).tip != end; ++second) {
    auto checked = std::exchange(node.hanging, {});
    network.run(1s);
    std::ranges::move(checked, std::back_inserter(node.completions));
  }
  EXPECT_EQ(stream_at(0).tip, end);
  EXPECT_THAT(node.log, testing::Not(HasSubstr("--shorten")));
}

// The others that are expelled claim a huge last block, and send just enough of it not to seem gone.
class ClosedAheadBesideTricklers : public testing::TestWithParam<std::size_t> {};

TEST_P(ClosedAheadBesideTricklers, AnHonestMemberHandsOverAndIsNeverCalledIncomplete) {
  constexpr Offset kEnd = 16 << 20;
  const std::size_t size = 4 + GetParam(), honest = size - 1;
  TestNetwork network{size};
  network.start_all();
  network.isolate({honest});
  network.save(honest, 1, "a");
  network.run(1s);
  ledger::Roster next = *network.roster;
  next.former_members.assign(next.members.begin() + 3, next.members.end());
  next.members.resize(3);
  for (std::size_t trickler = 3; trickler < honest; ++trickler) {
    next.former_members[trickler - 3].end = {{.offset = kEnd, .height = 9, .next_sequence = 9, .hash = {1}}};
    multicast::Multicast& liar = network.turn_liar(trickler);
    network.node(trickler).on_liar_polled = [&](const multicast::Actions& actions) {
      for (const auto& [peer, text] : actions.messages) {
        const custody::Message message = custody::parse_message(text).value();
        if (const auto* query = std::get_if<custody::TailQuery>(&message))
          liar.send_message(peer, encode(custody::TailPart{{0, kEnd, query->received}, Bytes(900)}));
      }
    };
  }
  ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
  network.run(10s);
  next.former_members.back().end = {network.status(honest).streams.at(honest).tip};
  ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
  network.heal();
  const auto has_it = [&] { return network.status(0).streams.at(honest).next_sequence == 2; };
  for (std::size_t minutes = 0; minutes < 4 * (GetParam() - 1) && !network.run_until(has_it);) ++minutes;
  EXPECT_TRUE(network.run_until_read_to_end({0, 1, 2}, honest, {"a"}));
  EXPECT_THAT(network.node(0).log, testing::Not(HasSubstr("close m" + std::to_string(honest))));

  const auto is_told = [&] { return network.status(0).streams.at(3).incomplete; };
  for (int minutes = 0; minutes < 4 && !network.run_until(is_told);) ++minutes;
  EXPECT_TRUE(is_told());
}

INSTANTIATE_TEST_SUITE_P(Tricklers, ClosedAheadBesideTricklers, testing::Values(1, 2));

TEST(ClosedAheadTwice, AMemberThatIsGoneDoesNotKeepAnotherFromHandingOver) {
  TestNetwork network{5};
  network.start_all();
  network.isolate({3, 4});
  for (const std::size_t member : {3, 4}) network.save(member, 1, "a");
  network.run(1s);
  ledger::Roster next = *network.roster;
  next.former_members = {next.members[3], next.members[4]};
  next.members.resize(3);
  next.former_members[0].end = {{.offset = 1 << 30, .height = 9, .next_sequence = 9, .hash = {1}}};
  next.former_members[1].end = {network.status(4).streams.at(4).tip};
  ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
  network.kill(3);
  network.run(2s);
  network.heal();
  EXPECT_TRUE(network.run_until_read_to_end({0, 1, 2}, 4, {"a"}));
}

}  // namespace
}  // namespace tallyrun::engine
