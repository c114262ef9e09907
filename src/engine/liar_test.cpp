// m4 holds its own key, and says what does the others most harm.
#include <gmock/gmock.h>

#include "custody/talking/message.h"
#include "engine/test_lists.h"
#include "multicast/wire/frames.h"
#include "multicast/wire/report.h"

namespace tallyrun::engine {
namespace {

using custody::Message;
using custody::Note;
using testing::ElementsAre;

constexpr MemberId kLiar = member_at(4);

class Liar : public testing::Test {
 protected:
  void SetUp() override {
    network.set_retention(1s);
    network.start_all();
    liar = &network.turn_liar(4);
  }

  void tell(std::size_t member, const Note& note) { network.tell(4, member, note); }
  void write(MemberId member, const Message& message) { liar->send_message(member, encode(message)); }

  // Sends one full fragment at a time, of a document that would take an hour.
  void drip(const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.messages) {
      const Message message = custody::parse_message(text).value();
      const auto* request = std::get_if<custody::FragmentRequest>(&message);
      if (request == nullptr || network.now < dripped_at[peer] + 500ms) continue;
      dripped_at[peer] = network.now;
      write(peer, custody::Fragment{request->subject, 99, 4'000'000, request->from, Bytes(960)});
    }
  }

  // Agrees to whatever m0 says, with the lies that `edit` adds.
  void answer_notes(std::function<void(Note&)> edit) {
    network.node(4).on_liar_polled = [this, edit](const multicast::Actions& actions) {
      for (const auto& [peer, text] : actions.notes) {
        const std::optional<Note> heard = custody::parse_note(text);
        if (peer != member_at(0) || !heard || heard->settled) continue;
        Note note{.echo = heard->pulse};
        edit(note);
        tell(0, note);
      }
    };
  }

  void restart(std::size_t member) {
    network.kill(member);
    network.start(member);
  }

  TestNetwork network{5};
  multicast::Multicast* liar = nullptr;
  std::map<MemberId, Instant> dripped_at;
};

TEST_F(Liar, CannotHoldOffTheRosterThatRemovesIt) {
  for (std::size_t member = 0; member < 4; ++member) tell(member, {.roster_version = 99});
  network.node(4).on_liar_polled = [this](const multicast::Actions& actions) { drip(actions); };
  network.run(2s);

  ledger::Roster next = *network.roster;
  next.former_members.push_back(next.members.back());
  next.members.pop_back();
  ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
  for (std::size_t member = 1; member < 4; ++member) {
    EXPECT_TRUE(network.run_until([&] { return *network[member].roster() == next; })) << member;
  }
}

TEST_F(Liar, CannotKeepAnothersCheckpointFromAWipedNode) {
  network.kill(4);
  network.start(4);
  network.save(0, 1, "a");
  for (const std::size_t member : {0, 1, 2, 3}) ASSERT_TRUE(network.run_until_trimmed(member, 0, 2));
  liar = &network.turn_liar(4);
  network.node(4).on_liar_polled = [this](const multicast::Actions&) {
    write(member_at(1), custody::ChainReply{.query = {member_at(0)}, .floor = 99});
  };
  network.wipe(1);
  network.isolate({1, 4});
  network.start(1);
  network.run(1s);
  network.heal();
  EXPECT_TRUE(network.run_until_trimmed(1, 0, 2));
}

class LiarAboutNumbers : public Liar, public testing::WithParamInterface<std::uint64_t> {
 protected:
  // Once the liar is gone, m0 must get over it: in this start, in the next, and on an empty disk.
  void expect_no_lasting_harm() {
    network.run(10s);
    network.kill(4);
    network.start(4);
    ASSERT_TRUE(network.run_until_serving(0));
    restart(0);
    ASSERT_TRUE(network.run_until_serving(0));
    network.wipe(0);
    network.start(0);
    ASSERT_TRUE(network.run_until_serving(0));
    network.save(0, 1, "a");
    EXPECT_TRUE(network.run_until_read({1, 2, 3, 4}, 0, {"a"}));
  }
};

INSTANTIATE_TEST_SUITE_P(AtEachLimit, LiarAboutNumbers, testing::Values(1ULL << 56, 1ULL << 63, UINT64_MAX));

TEST_P(LiarAboutNumbers, CannotUseUpAnothersIncarnations) {
  tell(0, {.echo = {GetParam()}});
  restart(0);
  expect_no_lasting_harm();
}

TEST_P(LiarAboutNumbers, CannotUseUpAnothersCounter) {
  answer_notes([](Note& note) { note.echo.counter = GetParam(); });
  restart(0);
  expect_no_lasting_harm();
}

TEST_F(Liar, CanHaltAStreamWithItsRetiredKeyOnlyWhileTheRosterListsIt) {
  ledger::Roster next = *network.roster;
  const auto rotate = [&](std::size_t member, bool keep_the_old) {
    network[member].add_key(test_key(member, kNextKey), network.now);
    next.members[member].keys = {test_key(member, kNextKey).public_key()};
    if (keep_the_old) next.members[member].keys.push_back(test_key(member).public_key());
  };
  rotate(0, true);
  rotate(1, false);
  ASSERT_TRUE(network[2].set_roster(network.enact(next), network.now).ok());
  for (const std::size_t origin : {0, 1}) {
    const auto seal = [&](std::uint64_t roster_version) {
      return seal_block({next.network, member_at(origin), 1}, {}, {}, test_key(origin), {roster_version})
          .seal();
    };
    write(member_at(2), custody::Fork{seal(1), seal(2)});
  }
  network.run(5s);
  EXPECT_TRUE(network.status(2).streams[0].forked);
  EXPECT_FALSE(network.status(2).streams[1].forked);
}

// It needs the keys of two voters. Once, m0 stored such a checkpoint, and then aborted at every start.
TEST_F(Liar, CannotMakeANodeTakeAnUnreadableFloorOfItsOwn) {
  network.save(0, 1, "a");
  ledger::Checkpoint forged = network[0].checkpoint(member_at(0), true).value();
  forged.producers = {0xff};
  ++forged.tip.height;  // so that it cannot make its own
  offer_floor(network, 4, 0, forged, [](MemberId signer) { return test_key(index_of(signer)); });
  EXPECT_TRUE(network.run_until([&] { return network.status(0).counters.malformed_messages > 0; }));
  restart(0);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
}

// m0 saves a batch, and gets a new key. The liar has stolen the old one, which the operator has retired.
class Thief : public Liar {
 protected:
  void SetUp() override {
    Liar::SetUp();
    network.save(0, 1, "a");
    ASSERT_TRUE(network.run_until_read({1, 2}, 0, {"a"}));
    tip = network.status(1).streams[0].tip;
    ledger::Roster next = *network.roster;
    next.members[0].keys = {test_key(0, kNextKey).public_key()};
    next.members[0].retired_keys = {{test_key(0).public_key(), tip}};
    network[0].add_key(test_key(0, kNextKey), network.now);
    ASSERT_TRUE(network[1].set_roster(network.enact(next), network.now).ok());
    network.run(2s);
  }
  ledger::HashedBlock forge(const ledger::Tip& after, ledger::Incarnation incarnation) {
    return seal_block({network.roster->network, member_at(0), incarnation}, after, {}, test_key(0));
  }

  ledger::Tip tip;
};

TEST_F(Thief, CannotExtendTheStream) {
  ASSERT_TRUE(network.run_until_serving(0));
  tip = network.status(1).streams[0].tip;
  const ledger::HashedBlock block = forge(tip, UINT64_MAX / 2);
  Bytes datagram;
  Writer writer{datagram};
  write_frame(writer,
              multicast::Chunk{multicast::Leg::kFanOut, member_at(0), tip.offset, block.bytes.view()});
  network[1].on_datagram({kLiar, datagram, network.now}, network.now);
  network.run(1s);
  EXPECT_EQ(network.status(1).counters.blocks_rejected, 1);
  network.save(0, 2, "b");
  EXPECT_TRUE(network.run_until_read({1, 2}, 0, {"a", "b"}));
}

TEST_F(Thief, CannotHaltTheStream) {
  write(member_at(1), custody::Fork{forge({}, 1).seal(), forge({}, 2).seal()});
  write(member_at(1), custody::ChainReply{.query = {member_at(0)}, .instead = forge({}, 1).seal()});
  network.run(5s);
  EXPECT_FALSE(network.status(1).streams[0].forked);
}

TEST_F(Thief, TheOldBlocksStillReachAWipedMember) {
  network.wipe(2);
  network.start(2);
  ASSERT_TRUE(network[2].set_roster(network[1].roster(), network.now).ok());
  EXPECT_TRUE(network.run_until_read({2}, 0, {"a"}));
}

TEST_F(Liar, CannotStopANodeThatHasSavedNothingYet) {
  const ledger::Incarnation incarnation = network.status(0).incarnation;
  for (const Note& note : {Note{.echo = {1ULL << 50}}, Note{.echo = {incarnation, 1ULL << 50}},
                           Note{.echo = {incarnation}, .held = {1000}}}) {
    tell(0, note);
    network.run(2s);
  }
  network.kill(4);
  network.run(10s);
  EXPECT_EQ(network.status(0).incarnation, incarnation);
  EXPECT_EQ(network.state(0), custody::State::kServing);
}

// What it says in its answer to m0's start.
class LiarInAnAnswer : public Liar, public testing::WithParamInterface<void (*)(Note&)> {};

INSTANTIATE_TEST_SUITE_P(OfEachKind, LiarInAnAnswer,
                         testing::Values([](Note& note) { note.roster_version = 99; },
                                         [](Note& note) { note.held = {1000}, note.floor_held = 5; },
                                         [](Note& note) { ++note.echo.epoch; }));

TEST_P(LiarInAnAnswer, DoesNotHoldUpAnOrdinaryStart) {
  answer_notes(GetParam());
  restart(0);
  EXPECT_TRUE(network.run_until_serving(0));
  EXPECT_THAT(network.node(0).log, testing::Not(testing::HasSubstr("empty, old or damaged")));
}

TEST_P(LiarInAnAnswer, DoesNotHoldUpARecovery) {
  answer_notes(GetParam());
  network.wipe(0);
  network.start(0);
  EXPECT_TRUE(network.run_until_serving(0));
}

TEST_F(Liar, CannotCountAsAHolderWithAnotherHistory) {
  const ledger::Receipt receipt = network.save(0, 1, "a");
  const ledger::Reach true_one = ledger::Reach::at(network.status(0).streams[0].tip);
  for (const ledger::Reach held : {ledger::Reach{true_one.next, true_one.mark + 1}, true_one}) {
    tell(0, {.echo = {network.status(0).incarnation}, .held = held});
    std::optional<absl::Status> result;
    network[0].await(
        receipt, custody::Level::kDeliveredToAll, network.now + 2s,
        [&](absl::Status status) { result = status; }, network.now);
    ASSERT_TRUE(network.run_until([&] { return result.has_value(); }));
    EXPECT_EQ(result->ok(), held == true_one);
  }
}

// It is as long as the log, and comes between two answers that count.
TEST_F(Liar, CannotMakeAWaitingStartDeliverItsOwnBatchWithAnotherHistory) {
  for (const std::size_t member : {1, 2, 3}) network.kill(member);
  network.save(0, 1, "a");
  const ledger::Tip end = network.status(0).streams[0].tip;
  ledger::Tip twin = end;
  twin.hash.fill(7);
  const auto answer = [&](const ledger::Tip& tip, Duration span) {
    tell(0, {.echo = {network.status(0).incarnation}, .held = ledger::Reach::at(tip)});
    network.run(span);
  };
  restart(0);
  for (Duration span = 300ms; span < 500ms; span += 2ms) {
    answer({}, span);
    answer(twin, 100ms);
    ASSERT_THAT(network.read_committed(0, 0), ElementsAre());
  }
  answer(end, 0s);
  EXPECT_TRUE(network.run_until_read({0}, 0, {"a"}));
  EXPECT_EQ(network.state(0), custody::State::kStarting);
}

TEST_F(Liar, CannotUseUpTheAnswersThatOthersNeed) {
  multicast::Multicast& asker = network.turn_liar(3);
  network.node(4).on_liar_polled = [this](const multicast::Actions&) {
    for (int count = 0; count < 40; ++count) write(member_at(0), custody::ChainQuery{member_at(1)});
  };
  std::size_t answers = 0;
  network.node(3).on_liar_polled = [&](const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.messages) {
      answers += std::holds_alternative<custody::ChainReply>(custody::parse_message(text).value());
    }
  };
  for (int count = 0; count < 10; ++count) {
    network.run(330ms);
    asker.send_message(member_at(0), encode(Message{custody::ChainQuery{member_at(1)}}));
  }
  network.run(1s);
  EXPECT_EQ(answers, 10);
}

TEST_F(Liar, CannotMakeAMemberGiveUpADamagedEndThatIsCommitted) {
  network.save(0, 1, "a");
  Payloads payloads{"a"};
  for (std::uint64_t number = 2; number <= 5; ++number)
    network.save(0, number, payloads.emplace_back(5000, 'b'));
  network.run(3s);
  network.isolate({1, 4});
  network.kill(1);
  for (const auto& [path, size] : network.node(1).disk.files()) {
    if (path.starts_with("replicas") && path.ends_with(".segment") && path > "replicas/000000000003.segment")
      network.node(1).disk.lose_file(path);
  }
  network.start(1);
  network.run(1s);
  ASSERT_GT(network.status(1).streams[0].damaged_bytes, 0);

  const ledger::HashedBatch batch =
      sign_batch(network.roster->network, member_at(0), network.batch(0, 5, "c"), test_key(0, kProducerKey));
  const ledger::HashedBlock other = seal_block({network.roster->network, member_at(0), 1}, {.height = 4},
                                               std::span{&batch, 1}, test_key(0));
  for (int count = 0; count < 2; ++count)
    write(member_at(1), custody::ChainReply{.query = {member_at(0)}, .instead = other.seal()});
  network.run(1s);
  EXPECT_EQ(network.status(1).streams[0].tip.next_sequence, 6);
  EXPECT_EQ(network.status(1).streams[0].first_sequence, 1);
  network.heal();
  EXPECT_TRUE(network.run_until_read({1}, 0, payloads));
}

TEST(Liars, CannotKeepADeadOriginsStreamFencedOff) {
  TestNetwork network{5};
  network.start_all();
  network.kill(1);
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({2, 3}, 0, {"a"}));
  network.run(3s);
  network.kill(0);
  network.isolate({0, 1});
  network.start(0);  // and dies while it starts
  network.start(1);
  network.run(1s);
  network.kill(0);
  multicast::Multicast& liar = network.turn_liar(4);
  Instant at;
  network.node(4).on_liar_polled = [&](const multicast::Actions&) {
    if (network.now < at) return;
    at = network.now + 8ms;
    liar.send_message(member_at(1),
                      encode(Message{custody::ChainReply{.query = {member_at(0)}, .synced = 1}}));
  };
  network.heal();
  EXPECT_TRUE(network.run_until_read({1}, 0, {"a"}));
}

TEST(FalseClaim, AndABoastOfANewerRosterDoNotOutliveTheirOrigin) {
  TestNetwork network{5};
  network.start_all();
  network.kill(1);
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({2, 3}, 0, {"a"}));
  const ledger::Incarnation incarnation = network.status(0).incarnation;
  network.turn_liar(0);
  network.isolate({0, 1});
  network.start(1);
  network.tell(0, 1, {.roster_version = 99, .pulse = {incarnation + 1}, .settled = true});
  network.run(2s);
  network.kill(0);
  network.heal();
  EXPECT_TRUE(network.run_until_read({1}, 0, {"a"}));
}

void flood(TestNetwork& network, std::size_t index) {
  multicast::Multicast& liar = network.turn_liar(index);
  network.node(index).on_liar_polled = [&liar](const multicast::Actions&) {
    for (std::size_t member = 2; member < 7; ++member)
      for (int count = 0; count < 36; ++count)
        liar.send_message(member_at(member), encode(Message{custody::ChainQuery{member_at(3)}}));
  };
}

TEST(Liars, CannotKeepAFloorFromAWipedNodeByFlooding) {
  TestNetwork network{7};
  network.set_retention(1s);
  network.start_all();
  network.save(2, 1, "a");
  for (std::size_t node = 0; node < 7; ++node) ASSERT_TRUE(network.run_until_trimmed(node, 2, 2));
  network.kill(0);
  network.save(2, 2, "b");
  ASSERT_TRUE(network.run_until_read({3, 4, 5}, 2, {"b"}, {2}));
  network.kill(2);
  for (const std::size_t liar : {0, 1}) flood(network, liar);
  network.wipe(6);
  network.start(6);
  EXPECT_TRUE(network.run_until_read({6}, 2, {"b"}, {2}));
}

TEST(Liars, CannotHideAForkByFlooding) {
  TestNetwork network{7};
  network.start_all();
  const ledger::Incarnation incarnation = network.status(0).incarnation;
  for (const std::size_t liar : {0, 1}) flood(network, liar);
  network.run(1s);
  const ledger::NetworkId id = network.roster->network;
  for (std::size_t member = 2; member < 7; ++member) {
    const ledger::HashedBatch batch = sign_batch(
        id, member_at(0), network.batch(0, 1, member < 4 ? "pay m2" : "pay m4"), test_key(0, kProducerKey));
    ledger::StreamState state{.roster_version = 1};
    state.numbers.add(number_of(batch.batch));
    const auto block =
        seal_block({id, member_at(0), incarnation}, {}, std::span{&batch, 1}, test_key(0), state.terms());
    Bytes datagram;
    Writer writer{datagram};
    write_frame(writer, multicast::Chunk{multicast::Leg::kFanOut, member_at(0), 0, block.bytes.view()});
    network[member].on_datagram({member_at(0), datagram, network.now}, network.now);
  }
  network.run(10ms);
  ASSERT_EQ(network.read(2, 0).value(), Payloads{"pay m2"});
  ASSERT_EQ(network.read(4, 0).value(), Payloads{"pay m4"});
  EXPECT_TRUE(network.run_until([&] { return network.status(2).streams[0].forked; }));
}

TEST_F(Liar, CannotAbortANodeWithAQuestionWhoseReplyWouldNotFit) {
  custody::KeepingQuery question;
  while (encode(question).size() <= streams::kMessageBytesMax - 3)
    question.origins.push_back(member_at(question.origins.size()));
  write(member_at(0), question);
  network.run(1s);
  EXPECT_EQ(network.status(0).counters.malformed_messages, 1);
}

TEST_F(Liar, IsNamedAloneIfItConfirmsNothing) {
  for (std::size_t origin = 0; origin < 4; ++origin) network.save(origin, 1, "a");
  network.run(40s);
  EXPECT_THAT(network.status(0).pinned_by, ElementsAre(kLiar));
}

TEST_F(Liar, CannotSayInAdvanceThatItHasABlock) {
  tell(0, {.echo = {network.status(0).incarnation}, .held = {2}});
  network.run(1s);
  network.isolate({0});
  network.save(0, 1, "a");
  network.run(1s);
  EXPECT_EQ(network.read_committed(0, 0), Payloads{});
}

TEST(Liars, CannotTakeAnUplinkWithShortQuestions) {
  TestNetwork network{7};
  network.settings.multicast.uplink_hint = Rate::megabits(10);
  network.start_all();
  double sent = 0;
  network.passes = [&](std::size_t from, std::size_t, ByteView datagram) {
    sent += from == 0 ? static_cast<double>(datagram.size()) : 0;
    return true;
  };
  for (const std::size_t index : {5, 6}) {
    network.node(index).on_liar_polled = [&liar = network.turn_liar(index)](const auto&) {
      for (int count = 0; count < 3; ++count)
        liar.send_message(member_at(0), encode(custody::FragmentRequest{}));
    };
  }
  network.run(10s);
  EXPECT_LT(sent, Rate::megabits(2).bytes_in(10s));
}

}  // namespace
}  // namespace tallyrun::engine
