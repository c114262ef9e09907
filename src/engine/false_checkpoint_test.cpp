// A hostile origin tries to have its stream erased or skipped.
#include "engine/test_damage.h"
#include "engine/test_hostile_origin.h"

namespace tallyrun::engine {
namespace {

using testing::ElementsAre;
using FalseCheckpoint = HostileOrigin;

TEST_F(FalseCheckpoint, CannotJoinADeliveredHistoryToAnother) {
  begin(24h);
  const History one = extend({}, {"pay m0"}), other = extend({}, {"pay m1", ""});
  hand({0, 3}, one);
  hand({1, 2}, other);
  ledger::Checkpoint bridge = checkpoint_after(other);
  bridge.tip.mark = one.tip.mark;
  announce({0}, bridge);
  network.run(500ms);
  hand(kHonest, extend(other, {"next"}));

  expect_fork_reported();
  expect_kept({0}, {"pay m0"});
}

TEST_F(FalseCheckpoint, CannotMoveAnIntactMemberWhileAllOthersAreInDoubt) {
  begin(1s);
  hand({0}, extend({}, {"pay m0"}));
  for (const std::size_t member : {1, 2, 3}) {
    network.wipe(member);
    network.start(member);
  }
  network.run(5s);
  announce({0}, checkpoint_after(extend({}, {"pay m1", "next"})));
  network.run(30s);
  expect_kept({0}, {"pay m0"});
}

TEST_F(FalseCheckpoint, MovesNobodyWhileEveryMemberDoubtsItsDisk) {
  begin(1h);
  hand(kHonest, extend({}, {"pay m0"}));
  network.run(3s);
  for (const std::size_t member : kHonest) {
    network.kill(member);
    for (const char* path : {"origin/record-custody.0", "origin/record-custody.1"})
      network.node(member).disk.lose_file(path);
    network.start(member);
    ASSERT_TRUE(network.run_until([&] { return network.state(member) == custody::State::kRecovering; }));
  }
  announce(kHonest, checkpoint_after(extend({}, {"pay m1", "next"})));
  network.run(30s);
  expect_kept(kHonest, {"pay m0"});
}

TEST_F(FalseCheckpoint, CannotHideAForkByAJumpOverIt) {
  begin(24h);
  const History other = extend({}, {"pay m1", "next"});
  hand({0, 3}, extend({}, {"pay m0"}));
  hand({1, 2}, other);
  announce({0}, checkpoint_after(other));

  expect_fork_reported();
  network.run(20s);
  expect_kept({0}, {"pay m0"});
}

// Three voters and the origin are a quorum.
TEST_F(FalseCheckpoint, CannotMakeAMemberSkipTheHistoryThatCommitsAfterAFork) {
  begin(24h);
  const History other = extend({}, {"pay m1", "next"});
  hand({0}, extend({}, {"pay m0"}));
  hand({1, 2, 3}, other);
  announce({0}, checkpoint_after(other));

  expect_fork_reported();
  EXPECT_TRUE(network.run_until_committed(kHonest, 4, {"pay m1", "next"}));
  EXPECT_EQ(stream_at(0).first_sequence, 1);
}

// Were each side trimmed at its own end, no two signatures of one height would be left.
TEST_F(FalseCheckpoint, CannotHideAForkByHavingBothSidesTrimmed) {
  begin(1s);
  const History one = extend({}, {"pay m0"}), other = extend({}, {"pay m1", "next"});
  network.isolate({0, 4});
  hand({0}, one);
  announce({0}, checkpoint_after(one));
  network.run(10s);
  network.isolate({0});
  hand({1, 2, 3}, other);
  announce({1, 2, 3}, checkpoint_after(other));
  network.run(10s);
  network.heal();

  expect_fork_reported();
}

// Both sides have one height, but neither confirms the other's hash.
TEST_F(FalseCheckpoint, CannotHideAForkInTheLastBlockThatIsTrimmed) {
  begin(1s);
  const History one = extend({}, {"pay m0"}), other = extend({}, {"pay m1"});
  hand({0, 1}, one);
  hand({2, 3}, other);
  announce({0, 1}, checkpoint_after(one));
  announce({2, 3}, checkpoint_after(other));

  expect_fork_reported();
}

// All have named the true tip, but only the liar's checkpoints reach the node that has lost its disk.
TEST_F(FalseCheckpoint, IsTakenOnlyIfItMatchesItsSeal) {
  begin(1s);
  const History history = extend({}, {"a"});
  hand(kHonest, history);
  std::vector<ledger::Checkpoint> checkpoints(3, checkpoint_after(history));
  announce(kHonest, checkpoints[0]);
  for (const std::size_t member : kHonest) ASSERT_TRUE(network.run_until_trimmed(member, 4, 2));
  checkpoints[0].seal = {};
  checkpoints[1].producers = {};  // a node that began there would take a repeat of that batch
  Bytes twice = history.state.numbers.encode();
  Writer{twice}.bytes(history.state.numbers.encode());
  checkpoints[2].producers = twice;  // until no honest copy was small enough to be fetched
  lose_fragments(network, custody::Subject::Kind::kCheckpoint,
                 [](std::size_t from, std::size_t) { return from != 4; });
  // Or somebody's memory would still supply the block.
  const std::string_view block = as_text(history.blocks.front().batches.front().signature);
  network.passes = [block, before = network.passes](std::size_t from, std::size_t to, ByteView datagram) {
    return as_text(datagram).find(block) == std::string_view::npos && before(from, to, datagram);
  };
  network.wipe(0);
  network.start(0);
  for (const ledger::Checkpoint& checkpoint : checkpoints) {
    announce({0}, checkpoint);
    const std::uint64_t refused = network.status(0).counters.malformed_messages;
    ASSERT_TRUE(network.run_until([&] { return network.status(0).counters.malformed_messages > refused; }));
    EXPECT_EQ(stream_at(0).floor.height, 0);
  }
  announce({0}, checkpoint_after(history));
  EXPECT_TRUE(network.run_until_trimmed(0, 4, 2));
}

TEST_F(HostileOrigin, WhoseWatermarksNameNoTrueBlockIsNamedForTheStreamsThatItHoldsBack) {
  begin(1s);
  network.node(4).on_liar_polled = [&](const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.messages) {
      const custody::Message message = custody::parse_message(text).value();
      if (const auto* request = std::get_if<custody::FragmentRequest>(&message))
        answer_with(network, 4, peer, *request, {}, {{.height = 1 + index_of(peer) % 2, .mark = 7}},
                    test_key(4));
    }
  };
  for (const std::size_t member : kHonest) network.tell(4, member, {.watermarks = 1});
  network.save(0, 1, "a");
  network.run(40s);
  for (const std::size_t member : kHonest) {
    EXPECT_EQ(network.status(member).streams[0].first_sequence, 1);
    EXPECT_THAT(network.status(member).pinned_by, ElementsAre(kLiar));
  }
}

TEST_F(FalseCheckpoint, BeyondTheEndMovesNobody) {
  begin(1s);
  const History history = extend({}, {"a"});
  hand(kHonest, history);
  const ledger::Checkpoint beyond = checkpoint_after(extend(history, {"never sent"}));
  std::vector<ledger::Checkpoint> checkpoints(4, beyond);
  checkpoints[1].tip.offset = UINT64_MAX;
  checkpoints[2].tip.next_sequence = UINT64_MAX;
  checkpoints[3].tip.height = UINT64_MAX;
  for (const ledger::Checkpoint& checkpoint : checkpoints) {
    announce(kHonest, checkpoint);
    network.run(15s);
    expect_kept(kHonest, {"a"});
    for (const std::size_t member : kHonest) EXPECT_EQ(stream_at(member).tip, history.tip) << member;
  }
}

TEST_F(FalseCheckpoint, CannotBeginAStreamInTheMiddle) {
  begin(1s);
  announce(kHonest, checkpoint_after(extend({}, {"never sent"})));
  network.run(30s);
  expect_kept(kHonest, {});
  EXPECT_THAT(network.node(0).log, testing::HasSubstr("m4 is said to be trimmed before batch 2"));
}

TEST_F(FalseCheckpoint, DoesNotShortenTheRetentionAlsoAcrossRestarts) {
  begin(40s);
  const History history = extend({}, {"a"});
  hand(kHonest, history);
  announce(kHonest, checkpoint_after(history));
  for (int restarts = 0; restarts < 2; ++restarts) {
    network.run(19s);
    expect_kept(kHonest, {"a"});
    network.kill(0);
    network.start(0);
  }
  // Nor does a restart set the clock back to zero.
  network.run(19s);
  for (const std::size_t member : kHonest) EXPECT_EQ(stream_at(member).first_sequence, 2) << member;
}

TEST_F(FalseCheckpoint, DoesNotPassAnyMembersNamedConsumer) {
  begin(1s);
  commit(2, 1);
  const History history = extend({}, {"a"});
  hand(kHonest, history);
  announce(kHonest, checkpoint_after(history));
  network.run(20s);
  expect_kept(kHonest, {"a"});
  commit(2, 2);
  for (const std::size_t member : kHonest) EXPECT_TRUE(network.run_until_trimmed(member, 4, 2)) << member;
}

TEST_F(FalseCheckpoint, DoesNotDropWhatAnAbsentMemberLacks) {
  begin(1s);
  network.kill(3);
  const History history = extend({}, {"a"});
  hand({0, 1, 2}, history);
  announce(kHonest, checkpoint_after(history));
  network.run(20s);
  expect_kept({0, 1, 2}, {"a"});
  EXPECT_THAT(network.status(0).pinned_by, ElementsAre(member_at(3)));

  // The liar falls silent, so that the others have to supply it. Its watermark outlasts it.
  network.kill(4);
  network.start(3);
  EXPECT_TRUE(network.run_until_read({3}, 4, {"a"}));
  for (const std::size_t member : kHonest) EXPECT_TRUE(network.run_until_trimmed(member, 4, 2)) << member;
}

TEST_F(FalseCheckpoint, CannotKeepAMemberInDoubtOfItsDisk) {
  network.set_retention(1s);
  for (const std::size_t member : {0, 1, 2, 3, 4}) network.start(member);
  turn_hostile();
  incarnation = 1;
  network.run(30s);
  network.kill(3);
  const History history = extend({}, {"a"});
  hand({0, 1, 2}, history);
  network.start(3);
  ASSERT_TRUE(network.run_until_committed(kHonest, 4, {"a"}));
  commit(3, 1);
  network.stop(3);
  spoil_text(network.node(3).disk, as_text(history.blocks.front().batches.front().signature));
  network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !carries_chunk(datagram); };
  announce(kHonest, checkpoint_after(history));
  network.start(3);
  network.run(40s);
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(network.run_until_read({3}, 4, {"a"}));
}

TEST_F(FalseCheckpoint, HasNothingAnnouncedWithinTheRetention) {
  begin(24h);
  const History history = extend({}, {"a"});
  hand(kHonest, history);
  for (const History& proposed : {history, extend(history, {"never sent"})}) {
    announce(kHonest, checkpoint_after(proposed));
    network.run(15s);
  }
  EXPECT_EQ(network.commit(0, "books", {}), absl::OkStatus());
}

TEST_F(FalseCheckpoint, DoesNotMakeAWipedNodeSkipWhatOthersHold) {
  begin(24h);
  const History history = extend({}, {"a"});
  hand(kHonest, history);
  announce(kHonest, checkpoint_after(history));
  network.run(3s);
  network.wipe(0);
  network.isolate({0, 4});
  network.start(0);
  network.run(30s);
  network.heal();
  network.run(30s);
  expect_kept({0}, {"a"});
}

// m2's consumer holds a batch back. m0 has lost its disk, and may have fetched that batch again.
class AloneWithALiar : public HostileOrigin, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(HasFetched, AloneWithALiar, testing::Bool());

TEST_P(AloneWithALiar, AWipedNodeTakesNoEarlyFloor) {
  begin(1s);
  commit(2, 1);
  const History history = extend({}, {"a"});
  hand(kHonest, history);
  announce(kHonest, checkpoint_after(history));
  network.run(10s);
  network.wipe(0);
  bool has_floor = false;
  network.passes = [&](std::size_t, std::size_t to, ByteView datagram) {
    for (const custody::Message& message : messages_in(datagram)) {
      const auto* fragment = std::get_if<custody::Fragment>(&message);
      has_floor |= to == 0 && fragment && fragment->subject.kind == custody::Subject::Kind::kFloors;
    }
    return GetParam() || to != 0 || !carries_chunk(datagram);
  };
  network.start(0);
  ASSERT_TRUE(
      network.run_until([&] { return has_floor && (!GetParam() || stream_at(0).tip == history.tip); }));
  network.isolate({0, 4});
  network.run(30s);
  network.passes = [](auto...) { return true; };
  network.heal();
  network.run(30s);
  EXPECT_EQ(stream_at(0).floor.height, 0);
  expect_kept({0}, {"a"});
}

TEST_F(FalseCheckpoint, DoesNotMakeAWipedNodeSkipWhatHonestVotersAreSlowToSupply) {
  begin(1s);
  commit(2, 1);
  const History history = extend({}, {"a"});
  hand(kHonest, history);
  announce(kHonest, checkpoint_after(history));
  network.run(10s);
  network.wipe(0);
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 0 || !carries_chunk(datagram);
  };
  network.start(0);
  network.run(45s);
  network.passes = [](auto...) { return true; };
  network.run(30s);
  expect_kept({0}, {"a"});
}

TEST_F(FalseCheckpoint, DoesNotMakeAWipedNodeSkipWhatItHasNoRoomForYet) {
  begin(1s);
  commit(2, 1);
  const Payloads payloads(300, std::string(1000, 'a'));
  const History history = extend({}, payloads);
  hand(kHonest, history);
  announce(kHonest, checkpoint_after(history));
  network.run(10s);
  network.wipe(0);
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 0 || !carries_chunk(datagram);
  };
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.node(0).disk.set_capacity(network.node(0).disk.used_bytes() + 100'000);
  network.passes = [](auto...) { return true; };
  network.run(30s);
  ASSERT_THAT(network.node(0).log, testing::HasSubstr("cannot store the stream of m4"));
  network.node(0).disk.set_capacity(1 << 30);
  network.run(30s);
  expect_kept({0}, payloads);
}

// It may also keep saying that it has just started.
class SilentLiar : public HostileOrigin, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(FeignedStarts, SilentLiar, testing::Bool());

TEST_P(SilentLiar, DoesNotMakeAWipedNodeSkipBeyondTheHonestVotersFloor) {
  begin(1s);
  commit(2, 1);
  const History first = extend({}, {"a"}), second = extend(first, {"b"});
  hand(kHonest, second);
  commit(2, 2);
  announce(kHonest, checkpoint_after(first));
  network.run(15s);
  for (const std::size_t member : {1, 2, 3}) {
    ASSERT_TRUE(network.run_until_trimmed(member, 4, 2));
    network.kill(member);  // or its memory would still supply the first block
    network.start(member);
  }
  announce(kHonest, checkpoint_after(second));
  network.run(10s);
  network.wipe(0);
  network.passes = [](std::size_t from, std::size_t to, ByteView datagram) {
    return from != 4 || to != 0 || !carries<custody::Keeping>(datagram);
  };
  network.start(0);
  custody::Note note{.floor = second.tip.height, .floors = kUnheardOf};
  for (const Instant end = network.now + 40s; network.now < end; network.run(100ms)) {
    note.pulse.epoch += GetParam() ? 1 : 0;
    network.tell(4, 0, note);
  }
  network.run(2s);
  EXPECT_EQ(stream_at(0).first_sequence, 2);
  EXPECT_EQ(stream_at(0).next_sequence, 3);
}

TEST_F(FalseCheckpoint, CannotSendAWipedNodeToAnotherHistoryThanTheOthersTrimmed) {
  begin(1s);
  const History history = extend({}, {"pay m1"}), other = extend({}, {"pay m0", "next"});
  hand(kHonest, history);
  announce(kHonest, checkpoint_after(history));
  for (const std::size_t member : kHonest) ASSERT_TRUE(network.run_until_trimmed(member, 4, 2));
  network.wipe(0);
  announce({0}, checkpoint_after(other));
  network.start(0);
  network.run(30s);
  EXPECT_EQ(stream_at(0).tip, history.tip);
}

TEST_F(FalseCheckpoint, ErasesNothingAtMembersThatJoinedLaterWhileTheFounderIsAway) {
  ledger::Roster roster = *network.roster;
  roster.members = {test_member(0), test_member(4)};
  network.found(roster);
  for (const std::size_t joiner : {1, 2, 3}) roster.members.push_back(test_member(joiner));
  network.roster = network.enact(roster);
  network.start_all();
  turn_hostile();
  const History history = extend({}, {"I owe a million"});
  hand(kHonest, history);
  network.run(3s);

  network.kill(0);
  announce(kHonest, checkpoint_after(extend(history, {"never sent"})));
  network.run(40s);
  network.start(0);
  network.run(40s);
  expect_kept(kHonest, {"I owe a million"});
}

TEST_F(FalseCheckpoint, AnOriginThatSignsNoWatermarkIsNamed) {
  begin(1s);
  hand(kHonest, extend({}, {"a"}));
  network.run(30s);
  expect_kept(kHonest, {"a"});
  EXPECT_THAT(network.status(0).pinned_by, ElementsAre(kLiar));
}

TEST_F(FalseCheckpoint, GetsNoMemberBlamedFromWhichItIsKept) {
  begin(1s);
  const History history = extend({}, {"a"});
  hand(kHonest, history);
  announce({0, 1, 2}, checkpoint_after(history));
  for (const Instant end = network.now + 30s; network.now < end; network.run(250ms))
    ASSERT_THAT(network.status(0).pinned_by, testing::Not(testing::Contains(member_at(3))));
  for (const std::size_t member : kHonest) EXPECT_EQ(stream_at(member).first_sequence, 2) << member;
}

TEST_F(FalseCheckpoint, OfAnothersStreamNeedsItsSealWhateverTheVotersSign) {
  begin(24h);
  network.save(1, 1, "a");
  ledger::Checkpoint floor = network[1].checkpoint(member_at(1), true).value();
  auto& [origin, tip, producers, seal, last_read] = floor;
  seal.height = 1000;
  tip = {1'000'000, seal.height, 1001, seal.hash(network.roster->network)};
  tip.mark = ledger::mark_of(tip.hash);
  network.turn_liar(0);
  for (const std::size_t voter : {0, 4}) offer_floor(network, voter, 2, floor);
  network.run(45s);
  EXPECT_GT(network.status(2).counters.malformed_messages, 0);
  EXPECT_EQ(network.status(2).streams[1].floor.height, 0);
  EXPECT_EQ(network.read(2, 1).value(), Payloads{"a"});
}

TEST_F(FalseCheckpoint, AnOriginThatStarvesAMemberIsNamedForThatStreamAlone) {
  begin(1s);
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 1 || as_text(datagram).find("withheld") == std::string_view::npos;
  };
  network.run(1s);
  const History history = extend({}, {"withheld"});
  hand({0, 2, 3}, history);
  announce({0, 2, 3}, checkpoint_after(history));
  network.save(2, 1, "b");
  network.run(45s);
  EXPECT_THAT(stream_at(0).pinned_by, ElementsAre(kLiar));
  EXPECT_THAT(network.status(0).streams[2].pinned_by, testing::IsEmpty());
}

TEST_F(HostileOrigin, ThatIsRemovedCannotKeepItsStreamFencedOffByItsLastWord) {
  begin(24h);
  network.tell(4, 1, {.roster_version = 99, .pulse = {incarnation + 1}, .settled = true});
  network.run(1s);
  hand({0, 2, 3}, extend({}, {"a"}));
  network.kill(4);
  ledger::Roster next = *network.roster;
  next.former_members.push_back(next.members.back());
  next.members.pop_back();
  ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
  EXPECT_TRUE(network.run_until_read(kHonest, 4, {"a"}));
}

}  // namespace
}  // namespace tallyrun::engine
