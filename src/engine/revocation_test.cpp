// The governors revoke the producer of m4.
#include "engine/test_hostile_origin.h"

namespace tallyrun::engine {
namespace {

class Revocation : public HostileOrigin {
 protected:
  void enact(const std::function<void(ledger::Producer&)>& change) {
    ledger::Roster next = *network[0].roster();
    change(next.members[4].producers[0]);
    ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
  }
  void revoke() {
    enact([&](ledger::Producer& producer) { producer.revoked_in = network[0].roster()->version + 1; });
  }
  // So that the thief and one more voter can be spared, as for the roster itself.
  void begin_with_a_quorum_of_three() {
    ledger::Roster first = *network.roster;
    first.quorum_share = ledger::kMajority;
    network.found(first);
    begin(24h);
  }
  History have_a_cut_off_voter_take_a_theft() {
    begin_with_a_quorum_of_three();
    network.isolate({1, 4});
    revoke();
    network.run(kBound + 5s);
    History theft = extend({}, {"pay the thief"});
    hand({1}, theft);
    EXPECT_TRUE(network.run_until_read({1}, 4, {"pay the thief"}));
    return theft;
  }
  void expect_nobody_to_keep(const History& theft) {
    for (const Instant end = network.now + 20s; network.now < end;) hand({0, 2, 3}, theft);
    for (const std::size_t member : kHonest) EXPECT_EQ(stream_at(member).next_sequence, 1) << member;
  }
  // A thief has the node's key and the producer's, and goes on naming the roster before.
  void expect_thief_stopped(const History& before, const Payloads& payloads) {
    const History theft = extend(before, {"pay the thief"});
    for (const Instant end = network.now + 15s; network.now < end;) {
      hand(kHonest, theft);
      for (const std::size_t member : kHonest) ASSERT_LE(stream_at(member).next_offered, 1 + payloads.size());
    }
    for (const std::size_t member : kHonest) {
      EXPECT_EQ(stream_at(member).next_sequence, 1 + payloads.size()) << member;
      EXPECT_EQ(network.read_committed(member, 4), payloads) << member;
      EXPECT_FALSE(stream_at(member).frozen) << member;
    }
    EXPECT_THAT(network.node(0).log, testing::HasSubstr("revoked producer's batch, beyond the boundary"));
  }
  [[nodiscard]] bool run_until_thawed(const Members& members = kHonest) {
    return network.run_until([&] {
      return std::ranges::all_of(members, [&](std::size_t member) {
        return network[member].roster()->version > 1 && !stream_at(member).frozen;
      });
    });
  }
  // m4 is honest, and has a second producer.
  void start_with_two_producers() {
    ledger::Roster first = *network.roster;
    first.members[4].producers.push_back(
        {.id = ledger::ProducerId{1}, .name = "other", .key = test_key(9, kProducerKey).public_key()});
    network.found(first);
    network.start_all();
  }
  custody::Outcome submit_as_the_other(std::uint64_t number, std::string payload) {
    const ledger::Batch batch{.producer = ledger::ProducerId{1},
                              .producer_sequence = number,
                              .payload = Slice::adopt(std::move(payload))};
    return network.submit(4,
                          sign_batch(network.roster->network, kLiar, batch, test_key(9, kProducerKey)).batch);
  }

  static constexpr Duration kBound = 20s;  // three leases
};

TEST_F(Revocation, BindsAStolenNode) {
  begin(24h);
  const History before = extend({}, {"a"});
  hand(kHonest, before);
  revoke();
  network.run(kBound);
  expect_thief_stopped(before, {"a"});
}

TEST_F(Revocation, BindsNoLaterIfTheThiefFeignsToBeFarAway) {
  begin(24h);
  network.make_late(4);
  network.run(30s);
  revoke();
  network.run(kBound);
  expect_thief_stopped({}, {});
}

TEST_F(Revocation, IsNotReopenedByALaterRosterOrARestart) {
  begin(24h);
  revoke();
  network.run(kBound);
  enact([](ledger::Producer& producer) { producer.name = "stolen"; });
  network.kill(1);
  network.start(1);
  expect_thief_stopped({}, {});
}

TEST_F(Revocation, BindsAtANodeThatWasDownMeanwhile) {
  begin_with_a_quorum_of_three();
  network.kill(1);
  revoke();
  network.run(kBound);
  network.start(1);
  network.tell(4, 1, custody::Note{.roster_version = 1, .pulse = {incarnation}, .settled = true});
  expect_thief_stopped({}, {});
}

TEST_F(Revocation, BindsAtANodeFromWhichTheThiefHoldsOffTheRoster) {
  begin_with_a_quorum_of_three();
  network.kill(1);
  revoke();
  network.run(kBound);
  network.node(4).on_liar_polled = [this](const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.messages) {
      const custody::Message message = custody::parse_message(text).value();
      if (const auto* request = std::get_if<custody::FragmentRequest>(&message))
        liar->send_message(
            peer, encode(custody::Fragment{request->subject, 99, 4'000'000, request->from, Bytes(960)}));
    }
  };
  network.tell(4, 1, custody::Note{.roster_version = 99});
  network.isolate({1, 4});
  network.start(1);
  network.run(3s);
  network.heal();
  expect_thief_stopped({}, {});
}

// When it goes on, it finds the others' old heartbeats in its socket.
TEST_F(Revocation, BindsAtANodeThatWasPausedMeanwhile) {
  begin_with_a_quorum_of_three();
  std::unique_ptr<Engine> paused = std::move(network.node(1).engine);
  std::vector<std::pair<MemberId, Bytes>> socket;
  network.passes = [&](std::size_t from, std::size_t to, ByteView datagram) {
    if (to == 1) socket.emplace_back(member_at(from), Bytes{datagram.begin(), datagram.end()});
    return true;
  };
  network.run(1s);
  network.passes = [](auto...) { return true; };
  revoke();
  network.run(2 * kBound);
  network.node(1).engine = std::move(paused);
  for (const auto& [from, datagram] : socket)
    network[1].on_datagram({from, datagram, network.now}, network.now);
  ASSERT_TRUE(
      network.run_until([&] { return network[1].roster()->version == network[0].roster()->version; }));
  expect_thief_stopped({}, {});
}

// It and the thief are a weak quorum.
class CutOffVoter : public Revocation, public testing::WithParamInterface<bool> {};

TEST_P(CutOffVoter, DropsWhatItTookMeanwhile) {
  const History theft = have_a_cut_off_voter_take_a_theft();
  if (const bool restarts = GetParam(); restarts) {
    network.run(1s);
    network.kill(1);
    network.roster = network[0].roster();
    network.start(1);
  }
  network.heal();
  expect_nobody_to_keep(theft);
}
INSTANTIATE_TEST_SUITE_P(AlsoAfterARestart, CutOffVoter, testing::Bool());

// Nothing that it had meant to write to its other disk gets there.
TEST_F(Revocation, BindsThoughACutOffVoterCrashesAsItTakesABlock) {
  begin_with_a_quorum_of_three();
  network.isolate({1, 4});
  revoke();
  network.run(kBound + 5s);
  network.node(1).disk.set_trouble([](auto, const std::string& path) {
    return path.starts_with("origin/") ? absl::UnavailableError("not now") : absl::OkStatus();
  });
  const History theft = extend({}, {"pay the thief"});
  hand({1}, theft);
  network.run(1s);
  network.kill(1);
  network.node(1).disk.set_trouble({});
  network.roster = network[0].roster();
  network.start(1);
  network.heal();
  expect_nobody_to_keep(theft);
}

TEST_F(Revocation, BindsThoughACutOffVoterLosesItsOriginLog) {
  const History theft = have_a_cut_off_voter_take_a_theft();
  network.kill(1);
  for (const auto& [path, size] : network.node(1).disk.files()) {
    if (path.starts_with("origin/")) network.node(1).disk.lose_file(path);
  }
  network.roster = network[0].roster();
  network.start(1);
  network.heal();
  expect_nobody_to_keep(theft);
}

TEST_F(Revocation, LetsPassWhatOneVoterHadVotedFor) {
  begin(24h);
  network.isolate({1});
  hand({1}, extend({}, {"a"}));
  revoke();
  network.run(2 * kBound);
  EXPECT_TRUE(stream_at(0).frozen) << "three of five are no quorum";
  network.heal();
  EXPECT_TRUE(network.run_until_committed(kHonest, 4, {"a"}));
}

TEST_F(Revocation, BindsThoughTheThiefNeverLetsItsStreamRest) {
  begin(24h);
  revoke();
  History theft;
  for (const Instant end = network.now + kBound; network.now < end; network.run(200ms))
    hand(kHonest, theft = extend(theft, {"pay the thief"}));
  ASSERT_FALSE(stream_at(0).frozen);
  const ledger::Tip boundary = stream_at(0).tip;
  EXPECT_LT(boundary.height, theft.tip.height);
  EXPECT_TRUE(network.run_until_committed(kHonest, 4, Payloads(boundary.height, "pay the thief")));
}

TEST_F(Revocation, KeepsAThiefFromTentativeReadersWhileNoQuorumIsThere) {
  begin(24h);
  network.kill(3);
  revoke();
  network.run(kBound);
  hand({0, 1, 2}, extend({}, {"pay the thief"}));
  network.run(2 * kBound);
  EXPECT_EQ(network.read(0, 4).value(), Payloads{});
  EXPECT_THAT(network.node(0).log, testing::HasSubstr("the stream of m4 is still frozen"));
}

TEST_F(Revocation, MakesANodeThatIsCutOffAdviseNoRemoval) {
  start_with_two_producers();
  network.isolate({0});
  revoke();
  ASSERT_TRUE(stream_at(0).frozen);
  network.run(3 * kBound);
  network.heal();
  ASSERT_TRUE(run_until_thawed());
  EXPECT_THAT(network.node(0).log, testing::Not(testing::HasSubstr("still frozen")));
}

TEST_F(Revocation, NeedsNoOriginAndNotEveryVoter) {
  network.start_all();
  network.save(4, 1, "a");
  ASSERT_TRUE(network.run_until_read(kHonest, 4, {"a"}));
  network.kill(4);
  revoke();
  EXPECT_TRUE(run_until_thawed());
}

TEST_F(Revocation, RefusesAndMovesNoBatchOfAnotherProducer) {
  start_with_two_producers();
  network.save(4, 1, "a");
  network.kill(3);
  revoke();
  Payloads saved{"a"};
  for (const Instant end = network.now + 3s; network.now < end; network.run(20ms)) {
    ASSERT_TRUE(std::holds_alternative<custody::Saved>(submit_as_the_other(saved.size(), "b")));
    saved.emplace_back("b");
  }
  EXPECT_FALSE(stream_at(0).frozen);
  EXPECT_TRUE(network.run_until_committed({0, 1, 2, 4}, 4, saved));
  EXPECT_EQ(network.status(4).incarnation, quorum::kFirstEpoch);
}

TEST_F(Revocation, LetsPassWhatTheOriginSavedBeforeItKnew) {
  network.start_all();
  network.isolate({4});
  revoke();
  network.save(4, 1, "a");
  network.run(3s);
  network.heal();
  EXPECT_TRUE(network.run_until_committed(kHonest, 4, {"a"}));
}

TEST_F(Revocation, LetsAWipedMemberAndAWipedOriginFetchOldBatches) {
  network.start_all();
  network.save(4, 1, "a");
  revoke();
  network.run(kBound);
  network.roster = network[0].roster();
  for (const std::size_t member : {1, 4}) {
    network.wipe(member);
    network.start(member);
  }
  EXPECT_TRUE(network.run_until_read({1, 4}, 4, {"a"}));
}

TEST_F(Revocation, SetsAsideWhatWasNotForwardedInTimeAndTheStreamGoesOnByItself) {
  const auto time = std::make_shared<std::chrono::system_clock::time_point>(std::chrono::system_clock::now());
  network.settings.custody.wall_clock = [time] { return *time; };
  start_with_two_producers();
  network.isolate({4});
  submit_as_the_other(1, "keeps its place");
  network.save(4, 1, "revoked");
  submit_as_the_other(2, "moves up");
  revoke();
  ASSERT_TRUE(run_until_thawed());
  *time += 2 * network.roster->retention;
  network.heal();
  EXPECT_TRUE(network.run_until_committed({0, 1, 2, 3, 4}, 4, {"keeps its place", "moves up"}));
  EXPECT_TRUE(
      network.run_until([&] { return network.node(4).log.find("set aside in") != std::string::npos; }));
  for (const std::size_t member : kHonest) EXPECT_THAT(network.read_all(member).faults, testing::IsEmpty());
}

TEST_F(Revocation, CutsTheOriginsLogBeforeItOpensAnEpoch) {
  start_with_two_producers();
  network.isolate({4});
  network.save(4, 1, "revoked");
  revoke();
  ASSERT_TRUE(run_until_thawed());
  network.kill(4);
  network.roster = network[0].roster();
  network.start(4);
  network.heal();
  EXPECT_TRUE(network.run_until_serving(4));
  EXPECT_THAT(network.node(4).log, testing::Not(testing::HasSubstr("goes on from sequence 2")));
}

TEST_F(Revocation, CostsALeaverNoBatchThatLayBehindARevokedOne) {
  start_with_two_producers();
  network.isolate({4});
  network.save(4, 1, "revoked");
  submit_as_the_other(1, "moves up");
  revoke();
  ASSERT_TRUE(run_until_thawed());
  ledger::Roster next = *network[0].roster();
  next.members[4].leaving = true;
  ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
  network.heal();
  ASSERT_FALSE(network.run_until([&] { return stream_at(0).handed_over; })) << "the revoked one is set aside";
  for (const auto& [path, size] : network.node(4).disk.files()) {
    if (!path.ends_with(".set-aside")) continue;
    ASSERT_TRUE(network.node(4).disk.remove(path).ok());
  }
  ASSERT_TRUE(network.run_until([&] { return stream_at(0).handed_over; }));
  EXPECT_EQ(network.read_committed(0, 4), Payloads{"moves up"});
}

TEST_F(Revocation, LetsALongStreamHealFromItsLastCopy) {
  network.settings.multicast.memory_bytes = 24 << 20;
  network.start_all();
  for (std::uint64_t number = 1; number <= 60; ++number) network.save(4, number, std::string(600'000, 'a'));
  revoke();
  network.run(kBound);
  network.roster = network[0].roster();
  for (const std::size_t member : kHonest) network.wipe(member);
  for (const std::size_t member : kHonest) network.start(member);
  EXPECT_TRUE(network.run_until([&] { return stream_at(0).next_sequence == 61; }));
}

TEST_F(Revocation, BindsThoughAVoterHoldsAnotherBlockThere) {
  begin(24h);
  revoke();
  network.run(kBound);
  network.isolate({1});
  hand({1}, extend({}, {""}));
  network.run(2s);
  network.heal();
  const History theft = extend({}, {"pay the thief"});
  for (const Instant end = network.now + 10s; network.now < end;) hand({0, 2, 3}, theft);
  EXPECT_EQ(stream_at(0).next_sequence, 1);
}

TEST_F(Revocation, BindsAtAWipedNodeThoughTheTrueHistoryIsAsLong) {
  begin(24h);
  hand(kHonest, extend({}, {"a genuine batch, long ago"}));
  revoke();
  network.run(kBound);
  network.roster = network[0].roster();
  network.wipe(0);
  network.start(0);
  const History theft = extend({}, {"pay the thief"});
  for (const Instant end = network.now + 20s; network.now < end;) {
    hand({0}, theft);
    ASSERT_NE(network.read(0, 4).value_or(Payloads{}), Payloads{"pay the thief"});
  }
}

TEST_F(Revocation, DoesNotCostAWipedNodeARoundTripForEachOldBlock) {
  network.start_all();
  for (std::uint64_t number = 1; number <= 300; ++number) network.save(4, number, std::string(5000, 'a'));
  revoke();
  network.run(kBound);
  network.roster = network[0].roster();
  network.wipe(1);
  network.start(1);
  network.run(3s);
  EXPECT_EQ(stream_at(1).next_sequence, 301);
}

TEST_F(Revocation, BindsAtAFirstStartFromAnOldRosterFile) {
  for (const std::size_t member : {0, 1, 2, 4}) network.start(member);
  for (const std::size_t member : {0, 1, 2, 4}) ASSERT_TRUE(network.run_until_serving(member));
  revoke();
  network.run(kBound);
  turn_hostile();
  network.start(3);
  expect_thief_stopped({}, {});
}

TEST_F(Revocation, LetsPassABlockOfWhichTheVotersHaveOnlyASuccessorLeft) {
  begin(24h);
  const std::string payload(5000, 'a');
  const History history = extend({}, {payload, ""});
  network.kill(1);
  hand({0, 2, 3}, history);
  revoke();
  network.run(kBound);
  network.roster = network[0].roster();
  for (const std::size_t member : {0, 2, 3}) {
    network.kill(member);
    for (const auto& [path, size] : network.node(member).disk.files()) {
      if (path.ends_with(".segment") && size > payload.size()) network.node(member).disk.lose_file(path);
    }
  }
  for (const std::size_t member : kHonest) network.start(member);
  for (const Instant end = network.now + 20s; network.now < end;) hand({1}, history);
  EXPECT_EQ(stream_at(1).tip, history.tip);
}

TEST_F(Revocation, AsksTheVotersAgainIfTheirRepliesAreLostAmidTheBlocks) {
  const std::string payload = "a genuine batch, long ago";
  network.start_all();
  network.save(4, 1, payload);
  revoke();
  network.run(kBound);
  network.roster = network[0].roster();
  network.passes = [&, full_until = kLongAgo](std::size_t, std::size_t to, ByteView datagram) mutable {
    if (to != 1) return true;
    if (as_text(datagram).find(payload) == std::string_view::npos) return network.now >= full_until;
    full_until = network.now + 100ms;
    return true;
  };
  network.wipe(1);
  network.start(1);
  EXPECT_TRUE(network.run_until_read({1}, 4, {payload}));
}

// The origin's word alone is not enough, and m2 is down. The stream is longer than what waits to be taken.
TEST(LostReplicas, AreFetchedAgainThoughAProducerWasRevokedAndOnlyTheOriginIsThere) {
  TestNetwork network{3};
  ledger::Roster next = *network.roster;
  const ledger::SigningKey key = test_key(9, kProducerKey);
  next.members[0].producers.push_back({.id = ledger::ProducerId{1}, .name = "old", .key = key.public_key()});
  network.found(next);
  network.start_all();
  const ledger::Batch batch{
      .producer = ledger::ProducerId{1}, .producer_sequence = 1, .payload = Slice::adopt(std::string{"a"})};
  network.submit(0, sign_batch(next.network, member_at(0), batch, key).batch);
  next.members[0].producers[1].revoked_in = 2;
  ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
  for (std::uint64_t number = 1; number <= 20; ++number) network.save(0, number, std::string(500'000, 'b'));
  network.run(25s);

  for (const std::size_t index : {1, 2}) network.kill(index);
  for (const auto& [path, size] : network.node(1).disk.files()) {
    if (path.starts_with("replicas")) network.node(1).disk.lose_file(path);
  }
  network.start(1);
  EXPECT_TRUE(network.run_until([&] { return network.status(1).streams[0].next_sequence == 22; }));
  EXPECT_THAT(network.node(1).log, testing::Not(testing::HasSubstr("is stalled")));
  EXPECT_TRUE(network.run_until_serving(0));
}

// Six members fetch them from m0, whose link is too narrow to bring them a megabyte within a lease.
TEST(RevokedBatches, ComeFromTheirOnlyHolderThoughThatIsBusy) {
  constexpr Rate kLink = Rate::megabits(10);
  const Members others{1, 2, 3, 4, 5, 6};
  TestNetwork network{7};
  network.settings.multicast.uplink_hint = network.settings.multicast.downlink_hint = kLink;
  network.start_all();
  for (std::uint64_t number = 1; number <= 100; ++number)
    network.save(0, number, std::string(number <= 30 ? 500 : 70'000, 'a'));
  ledger::Roster next = *network.roster;
  next.members[0].producers[0].revoked_in = 2;
  ASSERT_TRUE(network[0].set_roster(network.roster = network.enact(next), network.now).ok());
  network.run(25s);
  for (const std::size_t member : others) network.wipe(member);
  for (const std::size_t member : others) network.start(member);
  const auto is_stalled = [&](std::size_t member) { return network.status(member).streams[0].stalled; };
  network.passes = [&, busy_until = kLongAgo](std::size_t from, std::size_t, ByteView datagram) mutable {
    if (from != 0 || !carries_chunk(datagram)) return true;
    if (busy_until > network.now + 50ms) return false;
    busy_until = std::max(busy_until, network.now) + kLink.time_for(static_cast<double>(datagram.size()));
    return true;
  };
  const ledger::Tip end = network.status(0).streams[0].tip;
  const auto has_all = [&](std::size_t member) { return network.status(member).streams[0].tip == end; };
  network.run(1s);
  for (const Instant late = network.now + 5min; !std::ranges::all_of(others, has_all); network.run(50ms)) {
    ASSERT_TRUE(std::ranges::none_of(others, is_stalled));
    for (const std::size_t member : others) ASSERT_FALSE(network.status(member).streams[0].invalid);
    ASSERT_LT(network.now, late);
  }
}

void wipe_after_a_revocation(TestNetwork& network) {
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({1, 2}, 0, {"a"}));
  ledger::Roster next = *network.roster;
  next.members[0].producers[0].revoked_in = 2;
  ASSERT_TRUE(network[0].set_roster(network.roster = network.enact(next), network.now).ok());
  network.run(25s);

  network.kill(2);
  network.wipe(1);
  network.start(1);
}

TEST(AWipedNode, GetsAnOldBlockOfARevokedProducerThoughOnlyItsOriginIsThere) {
  TestNetwork network{3};
  ASSERT_NO_FATAL_FAILURE(wipe_after_a_revocation(network));
  EXPECT_TRUE(network.run_until_read({1}, 0, {"a"}));
}

TEST(AWipedNode, IsNotReadyWithoutAStreamThatStoodAtARevokedProducersBlock) {
  TestNetwork network{3};
  ASSERT_NO_FATAL_FAILURE(wipe_after_a_revocation(network));
  network.run(40s);
  network.start(2);
  ASSERT_TRUE(network.run_until([&] {
    return network[1].state(network.now) == custody::State::kServing &&
           !network[1].is_catching_up(network.now);
  }));
  EXPECT_TRUE(network[1].delivery().fetch(member_at(0), 1).ok());
}

TEST(AHolderWithoutALease, PassesOnWhatItTookBeforeTheRevocation) {
  TestNetwork network{3};
  network.start_all();
  network.kill(2);
  network.kill(1);
  network.node(1).slate.clear();
  network.node(1).disk.lose_power();
  network.start(1);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({1}, 0, {"a"}));
  ledger::Roster next = *network.roster;
  next.members[0].producers[0].revoked_in = 2;
  ASSERT_TRUE(network[0].set_roster(network.roster = network.enact(next), network.now).ok());
  network.run(25s);

  network.start(2);
  EXPECT_TRUE(network.run_until_committed({2}, 0, {"a"}));
  EXPECT_THAT(network.read_all(2).faults, testing::IsEmpty());
}

TEST(LastTwoMembers, TakeEachOthersWordOnAFormerMembersRevokedProducer) {
  TestNetwork network{3};
  network.start_all();
  network.save(2, 1, "a");
  ASSERT_TRUE(network.run_until_read({0, 1}, 2, {"a"}));
  network.kill(2);
  ledger::Roster next = *network.roster;
  next.members[2].producers[0].revoked_in = 2;
  next.former_members = {next.members.back()};
  next.members.pop_back();
  ASSERT_TRUE(network[0].set_roster(network.roster = network.enact(next), network.now).ok());
  network.run(25s);

  network.wipe(1);
  network.start(1);
  EXPECT_TRUE(network.run_until_read_to_end({1}, 2, {"a"}));
}

}  // namespace
}  // namespace tallyrun::engine
