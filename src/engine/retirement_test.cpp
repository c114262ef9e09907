// m4 gets a new key, and the governors retire its first.
#include "custody/talking/rosters.h"
#include "engine/test_hostile_origin.h"

namespace tallyrun::engine {
namespace {

using testing::HasSubstr;

class Retirement : public HostileOrigin {
 protected:
  void retire_at(const ledger::Tip& last) {
    ledger::Roster next = *network.roster;
    next.members[4].keys = {kPresent.public_key()};
    next.members[4].retired_keys = {{test_key(4).public_key(), last}};
    network.node(4).keys = {kPresent};
    if (network.node(4).engine) network[4].add_key(kPresent, network.now);
    network.roster = network.enact(next);
    ASSERT_TRUE(network[1].set_roster(network.roster, network.now).ok());
    network.run(2s);
  }
  void insist(const Members& members, const History& history) {
    for (const Instant end = network.now + 10s; network.now < end;) hand(members, history);
  }
  Payloads read(std::size_t member) { return network.read(member, 4).value_or(Payloads{}); }
  // Members compare streams at random, so that may take minutes.
  [[nodiscard]] bool run_until_found(const std::function<bool()>& is_found) {
    for (int round = 0; round < 10 && !network.run_until(is_found);) ++round;
    return is_found();
  }
  [[nodiscard]] bool run_until_logged(std::size_t member, std::string_view text) {
    return run_until_found([&] { return network.node(member).log.find(text) != std::string::npos; });
  }
  bool are_readers_told(std::size_t member) {
    const std::vector<custody::StreamFault> faults = network.read_all(member).faults;
    return stream_at(member).disputed && faults.size() == 1 &&
           faults[0].kind == custody::StreamFault::Kind::kDisputed;
  }

  const ledger::SigningKey kPresent = test_key(4, kNextKey);
};

TEST_F(Retirement, AtABlockThatNobodyHasSeenLetsOnlyThatHistoryPass) {
  begin(24h);
  const History named = extend({}, {"a", "pay m1"});
  retire_at(named.tip);
  for (const History& other : {extend({}, {"pay m0"}), extend({}, {"a", "pay m0"})}) {
    insist({0}, other);
    EXPECT_EQ(read(0), Payloads{});
  }
  insist(kHonest, named);
  expect_kept(kHonest, {"a", "pay m1"});
}

TEST_F(Retirement, LetsNoOtherHistoryReachAMemberThatWasAway) {
  begin(24h);
  network.kill(0);
  const History named = extend({}, {"pay m1", "b"});
  hand({1, 2, 3}, named);
  retire_at(named.tip);
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 0 || as_text(datagram).find("pay m1") == std::string_view::npos;
  };
  network.start(0);
  insist({0}, extend({}, {"pay m0"}));
  EXPECT_EQ(read(0), Payloads{});
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(network.run_until_read({0}, 4, {"pay m1", "b"}));
}

TEST_F(Retirement, DoesNotHideAForkThatWasMadeBefore) {
  begin(24h);
  const History named = extend({}, {"pay m1", "b"});
  network.isolate({0});
  hand({0}, extend({}, {"pay m0"}));
  hand({1, 2, 3}, named);
  retire_at(named.tip);
  ASSERT_TRUE(network[0].set_roster(network.roster, network.now).ok());
  network.heal();
  EXPECT_TRUE(network.run_until([&] { return stream_at(0).forked; }));
}

// Nobody has a block as high as its last, so its own questions bring it no seal.
TEST_F(Retirement, DoesNotHideAForkFromTheMemberThatHasItsLongerSide) {
  begin(24h);
  const History named = extend({}, {"pay m1"});
  network.isolate({0});
  hand({0}, extend({}, {"pay m0", "b"}));
  hand({1, 2, 3}, named);
  retire_at(named.tip);
  ASSERT_TRUE(network[0].set_roster(network.roster, network.now).ok());
  network.heal();
  EXPECT_TRUE(run_until_found([&] { return stream_at(0).forked; }));
}

// No other member will ever take that block, and no other need ever be signed in its place.
TEST_F(Retirement, DoesNotHideThatAMemberHasReadBeyondIt) {
  begin(24h);
  const History named = extend({}, {"a"});
  hand(kHonest, named);
  network.isolate({0});
  hand({0}, extend(extend(named, {"pay m0"}), {"b"}, kPresent));
  retire_at(named.tip);
  ASSERT_TRUE(network[0].set_roster(network.roster, network.now).ok());
  network.heal();
  for (const std::size_t member : {0, 1})
    EXPECT_TRUE(run_until_logged(member, "beyond the block at which that key was retired")) << member;
  EXPECT_TRUE(network.run_until([&] { return are_readers_told(0); }));
  EXPECT_FALSE(stream_at(1).disputed);
}

TEST_F(Retirement, DoesNotHideAForkBetweenTwoMembersBeyondIt) {
  begin(24h);
  network.passes = [](auto...) { return false; };
  hand({0}, extend({}, {"pay m0"}));
  hand({1}, extend({}, {"pay m1"}));
  retire_at({});
  for (const std::size_t member : {0, 2, 3})
    ASSERT_TRUE(network[member].set_roster(network.roster, network.now).ok());
  network.passes = [](auto...) { return true; };
  for (const std::size_t member : {0, 1})
    EXPECT_TRUE(network.run_until(
        [&] { return network.node(member).log.find("contradicts this node's copy") != std::string::npos; }));
}

TEST_F(Retirement, DoesNotHideAForkUnderThePresentKeyBelowIt) {
  begin(24h);
  const History named = extend({}, {"pay m1", "b", "c"});
  network.isolate({0});
  hand({1, 2, 3}, named);
  retire_at(named.tip);
  ASSERT_TRUE(network[0].set_roster(network.roster, network.now).ok());
  hand({0}, extend({}, {"pay m0"}, kPresent));
  ASSERT_EQ(read(0), Payloads{"pay m0"});
  network.heal();
  EXPECT_TRUE(network.run_until([&] { return stream_at(0).forked; }));
}

// The two seals convince nobody else, but the member knows that it took its own in good time.
TEST_F(Retirement, LeavesAMembersOwnCopyAsProofAgainstThePresentKey) {
  begin(24h);
  const History named = extend({}, {"a"});
  hand(kHonest, named);
  retire_at(named.tip);
  const ledger::Seal other = extend({}, {"b"}, kPresent).blocks[0].seal();
  liar->send_message(member_at(0), encode(custody::ChainReply{.query = {kLiar}, .instead = other}));
  EXPECT_TRUE(network.run_until([&] { return stream_at(0).forked; }));
}

TEST_F(Retirement, AtABlockThatIsThenLostLetsTheStreamGoOnUnderThePresentKey) {
  begin(24h);
  const History before = extend({}, {"a"});
  retire_at(extend(before, {"lost", "lost too"}).tip);
  insist(kHonest, extend(before, {"b"}, kPresent));
  expect_kept(kHonest, {"a", "b"});
}

TEST_F(Retirement, LetsALongStreamHealFromItsLastCopy) {
  network.settings.multicast.memory_bytes = 24 << 20;
  network.start_all();
  for (std::uint64_t number = 1; number <= 60; ++number) network.save(4, number, std::string(600'000, 'a'));
  retire_at(stream_at(4).tip);
  for (const std::size_t member : kHonest) network.wipe(member);
  for (const std::size_t member : kHonest) network.start(member);
  EXPECT_TRUE(network.run_until([&] { return stream_at(0).next_sequence == 61; }));
}

// m3 has stolen the retired key, and shows a block of a later incarnation in place of the log's last.
TEST_F(Retirement, GivesAThiefNoWayToMakeARecoveringOriginDropItsLog) {
  network.start_all();
  network.save(4, 1, "a");
  network.run(2s);
  const auto backup = network.node(4).disk.snapshot();
  network.save(4, 2, "b");
  network.run(2s);
  retire_at(stream_at(4).tip);
  network.run(10s);

  multicast::Multicast& thief = network.turn_liar(3);
  const ledger::Seal forged =
      seal_block({network.roster->network, kLiar, UINT64_MAX / 2}, {}, {}, test_key(4)).seal();
  network.node(3).on_liar_polled = [&](const multicast::Actions&) {
    thief.send_message(kLiar, encode(custody::ChainReply{.query = {kLiar}, .instead = forged}));
  };
  network.passes = [&](std::size_t, std::size_t to, ByteView datagram) {
    const ledger::Signature second = network.batch(4, 2, "b").signature;
    return to != 4 || as_text(datagram).find(as_text(second)) == std::string_view::npos;
  };
  network.rewind(4, *backup);
  network.start(4);
  network.run(5s);
  ASSERT_EQ(network.state(4), custody::State::kRecovering);
  EXPECT_EQ(network.status(4).counters.jumps, 0);
  EXPECT_FALSE(stream_at(4).forked);
}

// Neither may halt the stream, since the other could be a thief.
TEST_F(Retirement, TellsTheReadersOfAForkBetweenTwoMembers) {
  begin(24h);
  network.passes = [](auto...) { return false; };
  hand({0}, extend({}, {"pay m0"}));
  hand({1}, extend({}, {"pay m1"}));
  retire_at({});
  for (const std::size_t member : {0, 2, 3})
    ASSERT_TRUE(network[member].set_roster(network.roster, network.now).ok());
  network.passes = [](auto...) { return true; };
  ASSERT_TRUE(run_until_logged(0, "contradicts this node's copy"));
  network.run(30s);
  EXPECT_TRUE(are_readers_told(0) && are_readers_told(1));
}

TEST_F(Retirement, TellsTheReadersOfAShortCopyThatTheOneHolderOfTheNamedHistoryContradicts) {
  begin(24h);
  const History named = extend({}, {"pay m1", "b"});
  network.passes = [](auto...) { return false; };
  hand({0}, extend({}, {"pay m0"}));
  hand({1}, named);
  retire_at(named.tip);
  ASSERT_TRUE(network[0].set_roster(network.roster, network.now).ok());
  network.passes = [](std::size_t from, std::size_t to, ByteView) { return from + to == 1; };
  EXPECT_TRUE(run_until_found([&] { return are_readers_told(0); }));
  EXPECT_FALSE(stream_at(1).disputed || stream_at(1).forked);
}

// m3 has stolen the retired key. The governors have named too early a block at first.
TEST_F(Retirement, GivesAThiefNoWayToHaltACopyNorToDisputeOneThatTheRosterNames) {
  network.start_all();
  network.save(4, 1, "a");
  ASSERT_TRUE(network.run_until_read(kHonest, 4, {"a"}));
  multicast::Multicast& thief = network.turn_liar(3);
  const ledger::Tip held = stream_at(0).tip;
  retire_at({});
  const ledger::Seal forged = extend({}, {"b"}).blocks[0].seal();
  const auto insist_on_it = [&] {
    for (int second = 0; second < 30; ++second, network.run(1s))
      thief.send_message(member_at(0), encode(custody::ChainReply{.query = {kLiar}, .instead = forged}));
  };
  insist_on_it();
  EXPECT_TRUE(are_readers_told(0));

  retire_at(held);
  insist_on_it();
  EXPECT_THAT(network.read_all(0).faults, testing::IsEmpty());
  network.save(4, 2, "b");
  EXPECT_TRUE(network.run_until_read({0}, 4, {"a", "b"}));
}

// m0 has the beginning of the named history, and the rest is slow to come. m3 has stolen the retired key.
TEST_F(Retirement, GivesAThiefNoWayToDisputeACopyThatMerelyLags) {
  network.start_all();
  network.save(4, 1, "a");
  ASSERT_TRUE(network.run_until_read(kHonest, 4, {"a"}));
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 0 || !carries_chunk(datagram);
  };
  network.save(4, 2, "b");
  ASSERT_TRUE(network.run_until_read({1, 2}, 4, {"a", "b"}));
  multicast::Multicast& thief = network.turn_liar(3);
  retire_at(stream_at(1).tip);
  const ledger::Seal forged = extend({}, {"c"}).blocks[0].seal();
  for (int second = 0; second < 30; ++second, network.run(1s)) {
    thief.send_message(member_at(0), encode(custody::ChainReply{.query = {kLiar}, .instead = forged}));
    ASSERT_FALSE(stream_at(0).disputed) << second;
  }
  EXPECT_THAT(network.node(0).log, HasSubstr("contradicts this node's copy"));
  EXPECT_EQ(read(0), Payloads{"a"});
}

TEST_F(Retirement, TellsTheReadersOfABlockBeyondItThoughNoPeerAsksAndAlsoAfterARestart) {
  begin(24h);
  const History named = extend({}, {"a"});
  hand(kHonest, named);
  network.isolate({0});
  hand({0}, extend(named, {"pay m0"}));
  retire_at(named.tip);
  ASSERT_TRUE(network[0].set_roster(network.roster, network.now).ok());
  EXPECT_TRUE(network.run_until([&] { return are_readers_told(0); }));
  network.kill(0);
  network.start(0);
  EXPECT_TRUE(network.run_until([&] { return are_readers_told(0); }));
}

TEST_F(Retirement, ThatIsMovedPastADisputedBlockEndsTheDisputeAtOnce) {
  begin(24h);
  const History longer = extend({}, {"a"});
  network.isolate({0});
  hand({0}, longer);
  retire_at({});
  ASSERT_TRUE(network[0].set_roster(network.roster, network.now).ok());
  ASSERT_TRUE(network.run_until([&] { return stream_at(0).disputed; }));
  retire_at(longer.tip);
  ASSERT_TRUE(network[0].set_roster(network.roster, network.now).ok());
  EXPECT_FALSE(stream_at(0).disputed);
}

// m4 is honest, and was cut off when it saved its last batch under the old key.
TEST_F(Retirement, ThatComesTooEarlyIsToldToTheReadersOfThoseWhoLackTheRest) {
  network.start_all();
  network.save(4, 1, "a");
  ASSERT_TRUE(network.run_until_read(kHonest, 4, {"a"}));
  network.isolate({4});
  network.save(4, 2, "b");
  retire_at(stream_at(1).tip);
  network.heal();
  ASSERT_TRUE(network.run_until([&] { return stream_at(0).stalled; }));
  EXPECT_THAT(network.read_all(0).faults,
              testing::ElementsAre(
                  testing::Field(&custody::StreamFault::kind, custody::StreamFault::Kind::kStalled)));

  retire_at(stream_at(4).tip);
  EXPECT_TRUE(network.run_until_read(kHonest, 4, {"a", "b"}));
  EXPECT_THAT(network.read_all(0).faults, testing::IsEmpty());
}

// m4's machine is lost, and its key is retired before a batch that only some have.
class EarlyRetirement : public Retirement {
 protected:
  void lose_origin(const Members& holders) {
    network.start_all();
    network.save(4, 1, "a");
    ASSERT_TRUE(network.run_until_read(kHonest, 4, {"a"}));
    Members side = holders;
    side.push_back(4);
    network.isolate(side);
    network.save(4, 2, "b");
    ASSERT_TRUE(network.run_until_read(holders, 4, {"a", "b"}));
    network.kill(4);
    retire_at(stream_at(1).tip);
    network.heal();
  }
};

TEST_F(EarlyRetirement, IsToldThoughTheOriginIsGone) {
  lose_origin({0, 2});
  for (const std::size_t member : {1, 3})
    ASSERT_TRUE(network.run_until([&] { return stream_at(member).stalled; })) << member;

  retire_at(stream_at(0).tip);
  EXPECT_TRUE(network.run_until_read(kHonest, 4, {"a", "b"}));
}

TEST_F(EarlyRetirement, IsToldByTheOriginThatCannotRecover) {
  lose_origin({0, 2});
  network.wipe(4);
  network.start(4);
  ASSERT_TRUE(network.run_until([&] { return stream_at(4).stalled; }));
  EXPECT_THAT(network.node(4).log, HasSubstr("`tallyrun roster retire-keys m4` at the node of"));

  retire_at(stream_at(0).tip);
  EXPECT_TRUE(network.run_until_read({1, 3, 4}, 4, {"a", "b"}));
  EXPECT_FALSE(stream_at(4).stalled || stream_at(4).invalid);
}

// To the others, m0 is just like a member that has stolen the key.
TEST_F(EarlyRetirement, OnOneMembersWordIsToldButStopsNothing) {
  lose_origin({0});
  ASSERT_TRUE(run_until_logged(1, "`tallyrun roster retire-keys m4`, at the node of m0"));
  network.run(60s);
  for (const std::size_t member : kHonest) {
    EXPECT_TRUE(are_readers_told(member)) << member;
    EXPECT_FALSE(stream_at(member).stalled || stream_at(member).invalid || stream_at(member).forked)
        << member;
  }

  retire_at(stream_at(0).tip);
  EXPECT_TRUE(network.run_until_read(kHonest, 4, {"a", "b"}));
  EXPECT_THAT(network.read_all(1).faults, testing::IsEmpty());
}

// m0 has stolen the retired key, and offers a next block while m4 is away.
class StolenKey : public Retirement {
 protected:
  void SetUp() override {
    network.start_all();
    retire_at({});
  }
  void forge_while_the_origin_is_away() {
    network.kill(4);
    const ledger::Tip end = stream_at(1).tip;
    const ledger::HashedBlock forged =
        seal_block({network.roster->network, kLiar, 1ULL << 62}, end, {}, test_key(4));
    multicast::Multicast& thief = network.turn_liar(0);
    network.node(0).on_liar_polled = [&thief, seal = forged.seal()](const multicast::Actions& actions) {
      for (const auto& [peer, text] : actions.messages) {
        const custody::Message message = custody::parse_message(text).value();
        const auto* query = std::get_if<custody::ChainQuery>(&message);
        if (query && query->origin == kLiar && query->landmark.height == seal.height)
          thief.send_message(peer,
                             encode(custody::Message{custody::ChainReply{.query = *query, .instead = seal}}));
      }
    };
    for (int round = 0; round < 60; ++round, network.run(1s)) {
      Bytes datagram;
      Writer writer{datagram};
      write_frame(writer, multicast::Chunk{multicast::Leg::kFanOut, kLiar, end.offset, forged.bytes.view()});
      network[1].on_datagram({kLiar, datagram, network.now}, network.now);
    }
  }
};

TEST_F(StolenKey, DisputesAStreamOnlyUntilItsOriginIsBack) {
  forge_while_the_origin_is_away();
  ASSERT_TRUE(are_readers_told(1));
  network.start(4);
  EXPECT_TRUE(network.run_until([&] { return !stream_at(1).disputed; }));
  network.save(4, 1, "a");
  EXPECT_TRUE(network.run_until_read({1, 2, 3}, 4, {"a"}));
}

TEST_F(StolenKey, DisputesNoStreamThatHasGoneOnUnderThePresentKey) {
  network.save(4, 1, "a");
  ASSERT_TRUE(network.run_until_read(kHonest, 4, {"a"}));
  forge_while_the_origin_is_away();
  EXPECT_THAT(network.read_all(1).faults, testing::IsEmpty());
}

TEST(RetirementBetweenTwo, AtABlockThatIsLostLetsTheOriginRecoverTheRest) {
  TestNetwork network{2};
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({1}, 0, {"a"}));
  network.isolate({0});
  network.save(0, 2, "lost");
  ledger::Roster next = *network.roster;
  next.members[0].keys = {test_key(0, kNextKey).public_key()};
  next.members[0].retired_keys = {{test_key(0).public_key(), network.status(0).streams[0].tip}};
  network.roster = network.enact(next);
  ASSERT_TRUE(network[1].set_roster(network.roster, network.now).ok());
  network.wipe(0);
  network.node(0).keys = {test_key(0, kNextKey)};
  network.run(1s);
  network.heal();
  network.start(0);
  EXPECT_TRUE(network.run_until_read({0}, 0, {"a"}));
}

TEST(StoredRoster, OfAnotherFormatStopsTheStartAndIsLeftAlone) {
  TestNetwork network{1};
  const store::Settings settings{.owner = {network.roster->network, member_at(0)}};
  TestNetwork::Node& node = network.node(0);
  ASSERT_TRUE(store::Archive::open(node.disk, settings)
                  .value()
                  ->put(custody::Rosters::kRecord, as_bytes("TRR3 and so on"))
                  .ok());
  const auto engine =
      Engine::open(network.settings, {node.disk, node, {test_key(0)}, network.roster, 1}, network.now);
  EXPECT_THAT(std::string{engine.status().message()}, HasSubstr("is in format 3"));
  EXPECT_EQ(
      as_text(store::Archive::open(node.disk, settings).value()->get(custody::Rosters::kRecord).value()),
      "TRR3 and so on");
}

}  // namespace
}  // namespace tallyrun::engine
