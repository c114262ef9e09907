#include <gmock/gmock.h>

#include "custody/talking/note.h"
#include "engine/test_network.h"
#include "multicast/wire/frames.h"
#include "multicast/wire/report.h"

namespace tallyrun::engine {
namespace {

using custody::Reason;
using custody::State;
using testing::ElementsAre;
using testing::HasSubstr;

TEST(FirstStart, NeedsAMajorityOfFormattedDisks) {
  TestNetwork network{4};
  network.start(0);
  network.start(1);
  network.run(20s);
  EXPECT_EQ(network.state(0), State::kStarting);
  network.start(2);
  EXPECT_TRUE(network.run_until_serving(0));
}

TEST(FirstStart, NeedsEveryoneOnEmptyDisks) {
  TestNetwork network{4};
  for (std::size_t index = 0; index < 4; ++index) network.wipe(index);
  for (std::size_t index = 0; index < 3; ++index) network.start(index);
  network.run(20s);
  EXPECT_EQ(network.state(0), State::kRecovering);
  EXPECT_FALSE(network[0].declare_current(network.now).ok());
  network.start(3);
  network.run(20s);
  EXPECT_EQ(network.state(0), State::kRecovering);
  for (std::size_t index = 0; index < 4; ++index)
    ASSERT_TRUE(network[index].declare_current(network.now).ok());
  for (std::size_t index = 0; index < 4; ++index) EXPECT_TRUE(network.run_until_serving(index));
}

TEST(Restart, DoesNotCountAMemberThatHasLostItsMemory) {
  TestNetwork network{3};
  network.start_all();
  network.kill(0);
  network.kill(2);
  network.wipe(1);
  network.start(1);
  network.start(0);
  network.run(30s);
  EXPECT_EQ(network.state(0), State::kStarting);
}

// m0 has a new key, which it must be given at every start.
class NewKey : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    network.run(2s);
  }
  void rotate(bool retires) {
    ledger::Roster next = *network.roster;
    next.members[0].keys.insert(next.members[0].keys.begin(), test_key(0, kNextKey).public_key());
    if (retires) next.members[0].retired_keys = {{next.members[0].keys.back(), {}}};
    if (retires) next.members[0].keys.pop_back();
    network.node(0).keys = {test_key(0, kNextKey)};
    network[0].add_key(test_key(0, kNextKey), network.now);
    ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
    network.run(2s);
  }

  TestNetwork network{3};
};

TEST_F(NewKey, DoesNotCostTheWordOfAMemberThatKeptOnlyWhatTheRetiredOneSigned) {
  network.kill(1);
  rotate(/*retires=*/true);
  for (const std::size_t index : {0, 2}) network.kill(index);
  for (const std::size_t index : {0, 1}) network.start(index);
  EXPECT_TRUE(network.run_until_serving(0));
}

TEST_F(NewKey, DoesNotLetAnOldDiskPassBecauseOnlyTheRetiredOneSpeaksAgainstIt) {
  const auto image = network.node(0).disk.snapshot();
  network.run(10s);
  network.kill(1);
  rotate(/*retires=*/true);
  network.roster = network[0].roster();
  network.kill(2);
  network.rewind(0, *image);
  for (const std::size_t index : {0, 1}) network.start(index);
  network.run(30s);
  EXPECT_EQ(network.state(0), State::kRecovering);
}

TEST(Restart, IsOrdinaryThoughAMemberRemembersStartsThatTheDiskHasSinceOvertaken) {
  TestNetwork network{5};
  network.start_all();
  network.kill(0);
  const auto image = network.node(0).disk.snapshot();
  network.isolate({0, 1});
  for (int start = 0; start < 3; ++start) {
    network.start(0);
    network.run(1s);
    network.kill(0);
  }
  network.kill(1);
  network.run(1s);
  network.heal();
  network.rewind(0, *image);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 1, "a");

  for (const std::size_t index : {0, 4}) network.kill(index);
  for (const std::size_t index : {0, 1}) network.start(index);
  EXPECT_TRUE(network.run_until_serving(0));
}

TEST(Recovery, AWipedNodeWaitsForAQuorumAndGetsBackItsStreamAndReceipts) {
  TestNetwork network{4};
  network.start_all();
  network.isolate({1});
  const ledger::Receipt receipt = network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed({3}, 0, {"a"}));
  network.wipe(0);
  network.isolate({2, 3});
  network.start(0);
  network.run(20s);
  EXPECT_EQ(network.state(0), State::kRecovering);
  EXPECT_THAT(network.status(0).waiting_for, ElementsAre(member_at(2), member_at(3)));
  EXPECT_EQ(network.refusal(0, network.batch(0, 1, "a")), Reason::kRecovering);

  network.heal();
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 1, "a"), receipt);
  network.save(0, 2, "b");
  EXPECT_TRUE(network.run_until_committed({0, 1, 2, 3}, 0, {"a", "b"}));
}

TEST(Recovery, ARewoundDiskIsNoticedByItsCounterAloneAndACrashDoesNotHideThat) {
  TestNetwork network{4};
  network.start_all();
  const auto image = network.node(0).disk.snapshot();
  network.run(5s);
  network.rewind(0, *image);
  for (const std::size_t index : {2, 3}) network.kill(index);
  for (int crashes = 0; crashes < 3; ++crashes) {
    network.kill(0);
    network.start(0);
    network.run(10s);
    EXPECT_EQ(network.state(0), State::kRecovering);
  }
  network.start(2);
  EXPECT_TRUE(network.run_until_serving(0));
}

// m1 has promised starts that never served, and answers no lower one. So it must show the last.
TEST(Recovery, OutbidsStartsThatOnlyAPromiseRemembers) {
  TestNetwork network{3};
  network.start_all();
  network.isolate({2});
  network.wipe(0);
  for (int starts = 0; starts < 4; ++starts) {
    network.start(0);
    network.run(2s);
    network.kill(0);
  }
  network.wipe(0);
  network.heal();
  network.start(0);
  EXPECT_TRUE(network.run_until_serving(0));
}

// All that speaks against the disk is under that key, and the roster says how far it has signed.
TEST(Recovery, AnOldDiskGetsBackBlocksOfAKeyThatWasRetiredMeanwhile) {
  TestNetwork network{3};
  network.start_all();
  const auto image = network.node(0).disk.snapshot();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({1, 2}, 0, {"a"}));
  network.rewind(0, *image);
  ledger::Roster next = *network.roster;
  next.members[0].retired_keys = {{next.members[0].key(), network.status(1).streams[0].tip}};
  next.members[0].keys = {test_key(0, kNextKey).public_key()};
  ASSERT_TRUE(network[1].set_roster(network.roster = network.enact(next), network.now).ok());
  network.node(0).keys = {test_key(0, kNextKey)};
  network.run(2s);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
}

TEST(Recovery, TwoNodesWipedTogetherRecoverAfterTrimming) {
  TestNetwork network{3};
  network.set_retention(1s);
  network.start_all();
  for (const std::size_t origin : {0, 1}) {
    network.save(origin, 1, "a");
    network.save(origin, 3, "c");
  }
  for (const std::size_t origin : {0, 1}) ASSERT_TRUE(network.run_until_trimmed(2, origin, 3));
  for (const std::size_t origin : {0, 1}) network.wipe(origin);
  for (const std::size_t origin : {0, 1}) network.start(origin);

  for (const std::size_t origin : {0, 1}) {
    ASSERT_TRUE(network.run_until_serving(origin));
    EXPECT_EQ(network.refusal(origin, network.batch(origin, 3, "c")), Reason::kAlreadySaved);
    EXPECT_EQ(network.save(origin, 2, "never saved before").sequence, 3);
    EXPECT_TRUE(network.run_until_read({0, 1, 2}, origin, {"never saved before"}, {3}));
  }
}

TEST(Recovery, IncarnationsRiseEvenIfOnlyTheBlocksRememberThem) {
  TestNetwork network{2};
  network.start_all();
  network.kill(0);
  network.start(0);
  const ledger::Receipt before = network.save(0, 1, "a");
  network.run(3s);
  network.wipe(0);
  network.kill(1);
  for (const auto& [path, size] : network.node(1).disk.files()) {
    if (path.starts_with("origin")) network.node(1).disk.lose_file(path);
  }
  for (const std::size_t index : {0, 1}) network.start(index);
  network.run(5s);
  ASSERT_TRUE(network[1].declare_current(network.now).ok());  // nobody remembers m1
  for (const std::size_t index : {0, 1}) ASSERT_TRUE(network.run_until_serving(index));
  const ledger::Receipt after = network.save(0, 2, "b");
  EXPECT_EQ(after.sequence, 2);
  EXPECT_GT(after.incarnation, before.incarnation);
}

TEST(Recovery, AnOldDiskGivesUpATailThatTheStreamWentOnWithout) {
  TestNetwork network{3};
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({1, 2}, 0, {"a"}));
  network.isolate({0});
  network.save(0, 2, "never forwarded");
  const auto image = network.node(0).disk.snapshot();
  network.wipe(0);
  network.heal();
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 3, "b");
  ASSERT_TRUE(network.run_until_read({1, 2}, 0, {"a", "b"}));

  network.rewind(0, *image);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 4, "c");
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 0, {"a", "b", "c"}));
}

TEST(Recovery, TheStreamOfAnOriginThatDiesWhileStartingEvensOut) {
  TestNetwork network{4};
  network.start_all();
  network.isolate({0, 3});
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({3}, 0, {"a"}));
  network.wipe(0);
  network.isolate({3});
  network.start(0);
  network.run(1s);
  network.kill(0);
  network.heal();
  network.run(2s);
  EXPECT_TRUE(network.run_until_read({1, 2}, 0, {"a"}));
}

TEST(Recovery, AnOriginThatIsStuckAtALostBlockHandsOutThoseBeforeIt) {
  TestNetwork network{3};
  network.start_all();
  const Payloads intact{std::string(5000, 'a')};  // a segment each
  network.save(0, 1, intact[0]);
  network.save(0, 2, std::string(5000, 'b'));
  network.save(0, 3, std::string(5000, 'c'));
  const auto image = network.node(0).disk.snapshot();
  network.run(5s);
  network.rewind(0, *image);
  network.node(0).disk.lose_file("origin/000000000003.segment");
  for (const std::size_t index : {1, 2}) {
    network.kill(index);
    for (const auto& [path, size] : network.node(index).disk.files()) {
      if (path.starts_with("replicas")) network.node(index).disk.lose_file(path);
    }
  }
  for (const std::size_t index : {0, 1, 2}) network.start(index);
  ASSERT_TRUE(network.run_until_read({1, 2}, 0, intact));
  EXPECT_EQ(network.state(0), State::kRecovering);
  EXPECT_THAT(network.status(0).detail, HasSubstr("move the origin log aside"));

  network.wipe(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 4, "d");
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 0, {intact[0], "d"}));
}

TEST(Damage, InEitherStoreIsMendedFromPeers) {
  TestNetwork network{3};
  network.start_all();
  Payloads payloads;
  while (payloads.size() < 10) {
    payloads.push_back(std::string(2000, static_cast<char>('a' + payloads.size())));
    for (const std::size_t origin : {0, 1}) network.save(origin, payloads.size(), payloads.back());
  }
  network.run(3s);
  network.kill(0);
  for (const auto& [path, size] : network.node(0).disk.files()) {
    if (path.ends_with("2.segment")) network.node(0).disk.lose_file(path);
    if (path.ends_with("3.segment")) network.node(0).disk.flip_bit(path, size * 4);
  }
  network.start(0);
  for (const std::size_t origin : {0, 1}) EXPECT_TRUE(network.run_until_read({0}, origin, payloads));
  EXPECT_GE(network.status(0).counters.blocks_mended, 2);
}

TEST(Damage, ThatKeepsAnOriginFromStartingHoldsBackNothingBeforeItThoughAllPeersWereWiped) {
  TestNetwork network{2};
  network.start_all();
  network.save(0, 1, "a");
  for (std::uint64_t number = 2; number <= 6; ++number) network.save(0, number, std::string(5000, 'b'));
  network.run(3s);
  network.wipe(1);
  network.kill(0);
  for (const auto& [path, size] : network.node(0).disk.files()) {
    if (path.starts_with("origin") && path.ends_with("3.segment")) network.node(0).disk.lose_file(path);
  }
  for (const std::size_t index : {0, 1}) network.start(index);
  EXPECT_TRUE(network.run_until([&] { return network.status(1).streams[0].next_sequence > 1; }));
  EXPECT_EQ(network.state(0), State::kStarting);
}

// A heartbeat of the datagram, as it would be with another counter in its note.
std::optional<Bytes> with_counter(ByteView datagram, std::uint64_t counter) {
  for (Reader in{datagram}; in.left() > 0;) {
    multicast::Frame frame = multicast::read_frame(in).value();
    auto* message = std::get_if<multicast::ControlMessage>(&frame);
    if (message == nullptr || message->kind != multicast::ControlMessage::Kind::kHeartbeat) continue;
    multicast::Heartbeat heartbeat = multicast::decode_heartbeat(message->body).value();
    custody::Note note = custody::parse_note(heartbeat.note).value();
    note.pulse.counter = counter;
    const Bytes text = encode(note);
    heartbeat.note = text;
    const Bytes body = encode(heartbeat);
    message->body = body;
    Bytes altered;
    Writer out{altered};
    write_frame(out, frame);
    return altered;
  }
  return std::nullopt;
}

TEST(Counter, ThatAPeerRemembersTooHighIsTakenBack) {
  TestNetwork network{2};
  network.start_all();
  network.run(2s);
  std::optional<Bytes> altered;
  network.passes = [&](std::size_t from, std::size_t, ByteView datagram) {
    if (from != 0 || altered) return true;
    altered = with_counter(datagram, 1'000'000);
    return !altered;
  };
  ASSERT_TRUE(network.run_until([&] { return altered.has_value(); }));
  network[1].on_datagram({member_at(0), ByteView{*altered}, network.now}, network.now);
  network.run(20s);
  EXPECT_EQ(network.state(0), State::kServing);
}

}  // namespace
}  // namespace tallyrun::engine
