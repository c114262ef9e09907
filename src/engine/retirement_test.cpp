// m4 gets a new key, and the governors retire its first.
#include "custody/talking/rosters.h"
#include "engine/test_hostile_origin.h"

namespace tallyrun::engine {
namespace {

using testing::HasSubstr;

class Retirement : public HostileOrigin {
 protected:
  // Earlier releases named its last block.
  void retire(const ledger::Tip& last = {}) {
    ledger::Roster next = *network.roster;
    next.members[4].keys = {kPresent.public_key()};
    next.members[4].retired_keys = {{test_key(4).public_key(), last}};
    network.node(4).keys = {kPresent};
    if (network.node(4).engine) network[4].add_key(kPresent, network.now);
    network.roster = network.enact(next);
    ASSERT_TRUE(network[1].set_roster(network.roster, network.now).ok());
    network.run(20s);  // three leases
  }
  void insist(const Members& members, const History& history) {
    for (const Instant end = network.now + 10s; network.now < end;) hand(members, history);
  }
  Payloads read(std::size_t member) { return network.read(member, 4).value_or(Payloads{}); }
  // m4 is honest, and m0 is cut off.
  void retire_without_m0(const Payloads& payloads) {
    network.start_all();
    incarnation = network.status(4).incarnation;
    network.isolate({0});
    for (std::size_t index = 0; index < payloads.size(); ++index) network.save(4, index + 1, payloads[index]);
    retire();
    EXPECT_FALSE(stream_at(1).frozen);
  }
  void expect_all_to_commit(const Payloads& payloads, const Members& members = kHonest) {
    EXPECT_TRUE(network.run_until_committed(members, 4, payloads));
    for (const std::size_t member : members) {
      EXPECT_TRUE(network.run_until_read({member}, 4, payloads)) << member;
      EXPECT_THAT(network.read_all(member).faults, testing::IsEmpty()) << member;
    }
  }

  const ledger::SigningKey kPresent = test_key(4, kNextKey);
};

TEST_F(Retirement, LetsTheKeySignNothingMore) {
  begin(24h);
  const History before = extend({}, {"a"});
  hand(kHonest, before);
  retire();
  insist(kHonest, extend(before, {"pay the thief"}));
  insist(kHonest, extend(extend(before, {"pay the thief"}), {"b"}, kPresent));
  expect_kept(kHonest, {"a"});
  EXPECT_THAT(network.node(0).log, HasSubstr("retired key, beyond the boundary"));
  insist(kHonest, extend(before, {"b"}, kPresent));
  expect_all_to_commit({"a", "b"});
}

TEST_F(Retirement, LetsNoOtherHistoryReachAMemberThatWasAway) {
  retire_without_m0({"pay m1", "b"});
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 0 || as_text(datagram).find("pay m1") == std::string_view::npos;
  };
  network.heal();
  ASSERT_TRUE(network.run_until([&] { return network[0].roster()->version == 2; }));
  for (const History& other : {extend({}, {"pay m0"}), extend({}, {"pay m0", "b"})}) {
    insist({0}, other);
    EXPECT_EQ(stream_at(0).tip, ledger::Tip{});
  }
  network.passes = [](auto...) { return true; };
  expect_all_to_commit({"pay m1", "b"});
}

// A thief has given m0 a history that is shorter than the true one, as long, or longer.
class ForkUnderTheKey : public Retirement, public testing::WithParamInterface<std::size_t> {};

TEST_P(ForkUnderTheKey, GivesWayToTheHistoryThatAQuorumHolds) {
  retire_without_m0({"pay m1", "b"});
  hand({0}, extend({}, Payloads(GetParam(), "pay m0")));
  ASSERT_TRUE(network.run_until_held(0, 4, 1 + GetParam()));
  const ledger::Position misled = ledger::Position::at(stream_at(0).tip);
  network.heal();
  network.save(4, 3, "c");
  expect_all_to_commit({"pay m1", "b", "c"});
  EXPECT_TRUE(absl::IsFailedPrecondition(network.read(0, 4, misled).status()));
}
INSTANTIATE_TEST_SUITE_P(Lengths, ForkUnderTheKey, testing::Values(1, 2, 3));

TEST_F(Retirement, OfAKeyThatHasSplitTheVotersCommitsNothingAndIsReportedUntilTheGovernorsEndTheStream) {
  begin(24h);
  const History chosen = extend({}, {"pay m1"});
  network.passes = [](auto...) { return false; };
  hand({0, 3}, extend({}, {"pay m0"}));
  hand({1, 2}, chosen);
  retire();
  for (const std::size_t member : {0, 2, 3})
    ASSERT_TRUE(network[member].set_roster(network.roster, network.now).ok());
  network.passes = [](auto...) { return true; };
  network.run(40s);
  for (const std::size_t member : kHonest) {
    EXPECT_TRUE(stream_at(member).frozen);
    EXPECT_EQ(network.read_committed(member, 4), Payloads{});
    EXPECT_THAT(network.node(member).log, HasSubstr("`tallyrun roster close m4`"));
  }

  ledger::Roster next = *network.roster;
  next.former_members = {next.members.back()};
  next.members.pop_back();
  next.former_members[0].end = {chosen.tip};
  ASSERT_TRUE(network[1].set_roster(network.enact(next), network.now).ok());
  EXPECT_TRUE(network.run_until_committed(kHonest, 4, {"pay m1"}));
}

TEST_F(Retirement, DoesNotHideAForkUnderThePresentKeyBelowIt) {
  retire_without_m0({"pay m1", "b", "c"});
  ASSERT_TRUE(network[0].set_roster(network[1].roster(), network.now).ok());
  hand({0}, extend({}, {"pay m0"}, kPresent));
  ASSERT_TRUE(network.run_until_read({0}, 4, {"pay m0"}));
  network.heal();
  EXPECT_TRUE(network.run_until([&] { return stream_at(0).forked; }));
}

// The two seals convince nobody else, but the member knows that it took its own in good time.
TEST_F(Retirement, LeavesAMembersOwnCopyAsProofAgainstThePresentKey) {
  begin(24h);
  const History named = extend({}, {"a"});
  hand(kHonest, named);
  retire();
  const ledger::Seal other = extend({}, {"b"}, kPresent).blocks[0].seal();
  liar->send_message(member_at(0), encode(custody::ChainReply{.query = {kLiar}, .instead = other}));
  EXPECT_TRUE(network.run_until([&] { return stream_at(0).forked; }));
}

TEST_F(Retirement, AtABlockThatIsThenLostLetsTheStreamGoOnUnderThePresentKey) {
  begin(24h);
  const History before = extend({}, {"a"});
  hand(kHonest, before);
  retire(extend(before, {"lost", "lost too"}).tip);
  insist(kHonest, extend(before, {"b"}, kPresent));
  expect_kept(kHonest, {"a", "b"});
}

TEST_F(Retirement, ByAnEarlierReleaseBindsBeforeTheVotersHaveSetABoundary) {
  begin(24h);
  const History before = extend({}, {"a"});
  hand(kHonest, before);
  network.kill(3);
  retire(before.tip);
  insist({0, 1, 2}, extend(before, {"pay the thief"}));
  ASSERT_TRUE(stream_at(0).frozen);
  expect_kept({0, 1, 2}, {"a"});
}

TEST_F(Retirement, LetsALongStreamHealFromItsLastCopy) {
  network.settings.multicast.memory_bytes = 24 << 20;
  network.start_all();
  for (std::uint64_t number = 1; number <= 60; ++number) network.save(4, number, std::string(600'000, 'a'));
  retire();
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
  retire();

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

// m3 has stolen the retired key.
TEST_F(Retirement, GivesAThiefNoWayToHaltACopyNorToAlarmItsReaders) {
  network.start_all();
  incarnation = network.status(4).incarnation;
  network.save(4, 1, "a");
  retire();
  multicast::Multicast& thief = network.turn_liar(3);
  const ledger::Seal forged = extend({}, {"b"}).blocks[0].seal();
  for (int second = 0; second < 30; ++second, network.run(1s)) {
    thief.send_message(member_at(0), encode(custody::ChainReply{.query = {kLiar}, .instead = forged}));
    ASSERT_THAT(network.read_all(0).faults, testing::IsEmpty());
  }
  network.save(4, 2, "b");
  expect_all_to_commit({"a", "b"}, {0, 1, 2});
}

// m0 has stolen the retired key, and offers a next block while m4 is away.
TEST_F(Retirement, GivesAThiefNoWayToGoOnWhileTheOriginIsAway) {
  network.start_all();
  network.kill(4);
  retire();
  const ledger::Tip end = stream_at(1).tip;
  network.turn_liar(0);
  insist({1, 2, 3}, {.blocks = {seal_block({network.roster->network, kLiar, 9}, end, {}, test_key(4))}});
  EXPECT_EQ(stream_at(1).tip, end);
  EXPECT_THAT(network.read_all(1).faults, testing::IsEmpty());
  network.start(4);
  ASSERT_TRUE(network.run_until_serving(4));
  network.save(4, 1, "a");
  expect_all_to_commit({"a"}, {1, 2, 3});
}

// m4 is honest, and was cut off when it saved its last batch under the old key.
TEST_F(Retirement, ThatComesTooEarlyHasTheOriginSaveTheRestAgain) {
  network.start_all();
  network.save(4, 1, "a");
  ASSERT_TRUE(network.run_until_read(kHonest, 4, {"a"}));
  network.isolate({4});
  network.save(4, 2, "b");
  retire();
  ASSERT_FALSE(stream_at(1).frozen);
  network.heal();
  expect_all_to_commit({"a", "b"});
}

// m4's machine is lost, and only some have its last batch.
class LostMachine : public Retirement, public testing::WithParamInterface<Members> {};

TEST_P(LostMachine, CostsNoBatchThatAVoterHasAndNeedsNoFurtherRoster) {
  network.start_all();
  network.save(4, 1, "a");
  ASSERT_TRUE(network.run_until_read(kHonest, 4, {"a"}));
  Members side = GetParam();
  side.push_back(4);
  network.isolate(side);
  network.save(4, 2, "b");
  ASSERT_TRUE(network.run_until_read(GetParam(), 4, {"a", "b"}));
  network.wipe(4);
  retire();
  network.heal();
  expect_all_to_commit({"a", "b"});

  network.start(4);
  ASSERT_TRUE(network.run_until_serving(4));
  network.save(4, 3, "c");
  expect_all_to_commit({"a", "b", "c"}, {0, 1, 2, 3, 4});
}
INSTANTIATE_TEST_SUITE_P(Holders, LostMachine, testing::Values(Members{0}, Members{0, 2}));

// With a producer's key as well, any member could otherwise save in that stream for ever.
TEST_F(Retirement, HasNothingSavedAgainThatAThiefGaveToAMember) {
  retire_without_m0({});
  hand({0}, extend({}, {"", "pay the thief"}));
  ASSERT_TRUE(network.run_until_held(0, 4, 2));
  network.heal();
  EXPECT_TRUE(
      network.run_until([&] { return network.node(0).log.find("set aside in") != std::string::npos; }));
  network.save(4, 2, "a");
  expect_all_to_commit({"a"});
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
