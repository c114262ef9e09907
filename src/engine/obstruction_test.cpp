// A hostile member cannot hold up a start that has a quorum without it.
#include <gmock/gmock.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using custody::Note;
using custody::State;
using testing::ElementsAre;

// The liar replies to each note of m0's with a note that agrees, but for what `edit` changes.
void answer_notes(TestNetwork& network, std::size_t liar, std::function<void(Note&)> edit) {
  network.turn_liar(liar);
  network.node(liar).on_liar_polled = [&network, liar, edit](const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.notes) {
      const std::optional<Note> heard = custody::parse_note(text);
      if (peer != member_at(0) || !heard) continue;
      Note note{.settled = true, .echo = heard->pulse};
      edit(note);
      network.tell(liar, 0, note);
    }
  };
}

TEST(Obstruction, ByNamingBlocksThatDoNotExistCostsARecoveryASecond) {
  TestNetwork network{4};
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({1, 2}, 0, {"a"}));
  answer_notes(network, 3, [](Note& note) { note.held.next = 1000; });
  network.wipe(0);
  network.start(0);
  network.run(3s);
  EXPECT_EQ(network.state(0), State::kServing);
}

void expect_health(TestNetwork& network, std::size_t node) {
  EXPECT_EQ(network.state(node), State::kServing);
  EXPECT_THAT(network.status(node).catching_up_on, ElementsAre());
  EXPECT_THAT(network.read_all(node).faults, ElementsAre());
}

// m3 says that it has saved a batch, which it never supplies.
TEST(Obstruction, ByABareWordDoesNothingToARestartedNode) {
  TestNetwork network{4};
  network.start_all();
  answer_notes(network, 3, [](Note& note) { note.saved = 2; });
  network.kill(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.run(60s);
  for (const std::size_t index : {0, 1, 2}) expect_health(network, index);
}

// The others hold m3's batch, so its word is true.
TEST(Obstruction, IsNotSuspectedWhileAMajorityHoldsMore) {
  TestNetwork network{4};
  network.start_all();
  network.kill(0);
  network.save(3, 1, std::string(1000, 'a'));
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 0 || datagram.size() < 1000;
  };
  network.start(0);
  network.run(60s);
  EXPECT_THAT(network.status(0).catching_up_on, ElementsAre(member_at(3)));
}

TEST(Obstruction, CastsNoDoubtOnADiskThatIsCurrent) {
  TestNetwork network{4};
  network.start_all();
  answer_notes(network, 3, [](Note& note) { note.held.next = note.echo.counter = 1000; });
  network.lose_power(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_FALSE(network.run_until([&] { return network.state(0) != State::kServing; }));
  EXPECT_EQ(network.status(0).incarnation, 2);
}

// The origin is honest, and its stream arrives slowly.
void expect_no_readiness_while_behind(const Members& wiped) {
  constexpr std::uint64_t kBatches = 60;
  TestNetwork network{3};
  network.start_all();
  network.kill(2);
  for (std::uint64_t number = 1; number <= kBatches; ++number)
    network.save(0, number, std::string(1000, 'a'));
  for (const std::size_t index : wiped) network.wipe(index);
  network.run(1s);
  network.trickle(2000);
  for (const std::size_t index : {1, 2}) network.start(index);
  network.run(20s);
  for (const std::size_t index : {1, 2}) {
    ASSERT_LE(network.status(index).streams[0].next_sequence, kBatches);
    EXPECT_THAT(network.status(index).catching_up_on, ElementsAre(member_at(0))) << index;
  }
}

TEST(Obstruction, IsNotSuspectedByTwoThatHaveLostTheirDisks) { expect_no_readiness_while_behind({1, 2}); }
TEST(Obstruction, IsNotSuspectedByOneThatHasLostItsDiskAndOneThatWasAway) {
  expect_no_readiness_while_behind({1});
}

TEST(Obstruction, OfTwoThatHaveLostTheirReplicasIsNamedAndEndsWithARemoval) {
  TestNetwork network{4};
  network.start_all();
  network.save(2, 1, "a");
  network.run(1s);
  answer_notes(network, 3, [](Note& note) { note.saved = 2; });
  for (const std::size_t index : {0, 1}) {
    network.kill(index);
    for (const char* copy : {"0", "1", "2"})
      network.node(index).disk.lose_file(std::string{"replicas/manifest."} + copy);
    network.start(index);
  }
  network.run(60s);
  // Only m2 is known to have forgotten nothing, and the other three may have committed without it.
  EXPECT_EQ(network.state(0), State::kStarting);
  EXPECT_THAT(network.status(0).detail, testing::HasSubstr("waiting for an answer from m3"));
  EXPECT_THAT(network.read_all(0).faults, ElementsAre());
  EXPECT_THAT(std::string{network[0].declare_current(network.now).message()},
              testing::HasSubstr("empty or old"));

  ledger::Roster next = *network.roster;
  next.former_members = {next.members.back()};
  next.members.pop_back();
  ASSERT_EQ(network[0].set_roster(network.enact(next), network.now), absl::OkStatus());
  network.run(10s);
  for (const std::size_t index : {0, 1, 2}) expect_health(network, index);
}

}  // namespace
}  // namespace tallyrun::engine
