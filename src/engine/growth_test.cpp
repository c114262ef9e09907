// Floors that were signed before the network grew, and now have too few signatures.
#include <gmock/gmock.h>

#include "engine/test_lists.h"

namespace tallyrun::engine {
namespace {

// m0 turns hostile, and tells that member of this floor.
void offer_floor(TestNetwork& network, std::size_t member, const ledger::Checkpoint& floor) {
  network.turn_liar(0);
  engine::offer_floor(network, 0, member, floor);
}

// To a network that m0 has founded alone.
void admit_members_who_get_no_blocks(TestNetwork& network, std::size_t count) {
  ledger::Roster next = *network.roster;
  while (next.members.size() <= count) next.members.push_back(test_member(next.members.size()));
  ASSERT_TRUE(network[0].set_roster(network.roster = network.enact(next), network.now).ok());
  network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !carries_chunk(datagram); };
  for (std::size_t joiner = 1; joiner <= count; ++joiner) {
    network.add_node();
    network.start(joiner);
  }
}

// m0's first batch is trimmed before the network grows to each of these sizes.
void grow_after_a_trim(TestNetwork& network, std::initializer_list<std::size_t> sizes) {
  network.set_retention(1s);
  network.start_all();
  network.save(0, 1, "a");
  for (const std::size_t size : sizes) {
    ledger::Roster next = *network.roster;
    const std::size_t before = next.members.size();
    for (std::size_t node = 0; node < before; ++node) ASSERT_TRUE(network.run_until_trimmed(node, 0, 2));
    while (next.members.size() < size) next.members.push_back(test_member(next.members.size()));
    ASSERT_TRUE(network[0].set_roster(network.roster = network.enact(next), network.now).ok());
    for (std::size_t joiner = before; joiner < size; ++joiner) {
      network.add_node();
      network.start(joiner);
    }
  }
}

// With no word of the governors but the rosters that add them.
TEST(Growth, ThatAtMostTriplesTheVotersLetsTheNewcomersBeginAtTheFloor) {
  TestNetwork network{1};
  grow_after_a_trim(network, {3, 9});
  EXPECT_TRUE(network.run_until_trimmed(8, 0, 2));
}

TEST(Growth, ThatDoublesTheMembersHoldsBackNoTrimming) {
  TestNetwork network{2};
  grow_after_a_trim(network, {4});
  network.save(0, 2, "b");
  EXPECT_TRUE(network.run_until_trimmed(0, 0, 3));
}

// As an earlier release could sign it. m2 starts first, and hears of too few who have run before.
TEST(Growth, ThatMoreThanDoublesTheMembersHoldsBackNoTrimmingEither) {
  TestNetwork network{2};
  grow_after_a_trim(network, {5});
  network.save(0, 2, "b");
  EXPECT_TRUE(network.run_until_trimmed(0, 0, 3));
}

TEST(Growth, ThatMoreThanTriplesThemDoesSoToo) {
  TestNetwork network{2};
  grow_after_a_trim(network, {7});
  EXPECT_TRUE(network.run_until_trimmed(6, 0, 2));
}

// m0 founded the network alone, but saved its batch once m1 had joined. That floor needs both signatures, and
// m1 must refuse it after a wipe as it did before.
TEST(Growth, DoesNotMakeAWipedNodeTakeALoneFoundersFloorOnThatOneSignature) {
  TestNetwork network{1};
  network.start_all();
  ledger::Roster next = *network.roster;
  next.members.push_back(test_member(1));
  ASSERT_TRUE(network[0].set_roster(network.roster = network.enact(next), network.now).ok());
  network.add_node();
  network.start(1);
  for (const std::size_t node : {0, 1}) ASSERT_TRUE(network.run_until_serving(node));
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({1}, 0, {"a"}));

  const ledger::Checkpoint floor = network[0].checkpoint(member_at(0), false).value();
  ASSERT_EQ(floor.tip.next_sequence, 2);
  offer_floor(network, 1, floor);
  network.run(30s);
  ASSERT_EQ(network.status(1).streams[0].floor.next_sequence, 1);

  network.wipe(1);
  network.start(1);
  network.run(30s);
  EXPECT_EQ(network.status(1).streams[0].floor.next_sequence, 1);

  network.tell(0, 1, {.floors = kUnheardOf, .echo = {network.status(1).incarnation}});
  network.run(30s);
  EXPECT_EQ(network.state(1), custody::State::kRecovering);
  EXPECT_EQ(network.status(1).streams[0].floor.next_sequence, 1) << "nor on the founder's note";
}

// The founder turns hostile once m1 holds its batch, and shows m2 a floor that passes it. Nor is that taken
// if nobody holds the batch, since the founder had named no floor when m2 joined.
TEST(Growth, LetsNoNewcomerSignAwayWhatAnotherHolds) {
  for (const bool is_held : {true, false}) {
    TestNetwork network{1};
    network.start_all();
    network.save(0, 1, "a");
    const ledger::Checkpoint floor = network[0].checkpoint(member_at(0), false).value();
    ledger::Roster next = *network.roster;
    while (next.members.size() < 3) next.members.push_back(test_member(next.members.size()));
    ASSERT_TRUE(network[0].set_roster(network.roster = network.enact(next), network.now).ok());
    network.passes = [&](std::size_t, std::size_t to, ByteView datagram) {
      return to < (is_held ? 2 : 1) || !carries_chunk(datagram);
    };
    for (const std::size_t joiner : {1, 2}) {
      network.add_node();
      network.start(joiner);
    }
    network.run(10s);
    ASSERT_EQ(network.status(1).streams[0].next_sequence, is_held ? 2 : 1);
    ASSERT_EQ(network.status(2).streams[0].next_sequence, 1);

    offer_floor(network, 2, floor);
    network.run(30s);
    EXPECT_EQ(network.status(2).streams[0].floor.next_sequence, 1);
  }
}

// The only founder is hostile, and nobody has got the newcomer's batch yet.
TEST(Growth, LetsNoElderMakeANewcomerEraseItsOwnStream) {
  TestNetwork network{1};
  network.start_all();
  admit_members_who_get_no_blocks(network, 2);
  ASSERT_TRUE(network.run_until_serving(1));
  network.save(1, 1, "a");

  const ledger::Checkpoint floor = network[1].checkpoint(member_at(1), false).value();
  offer_floor(network, 1, floor);
  network.run(30s);
  EXPECT_EQ(network.status(1).streams[1].floor.next_sequence, 1);
}

// m1 is expelled, and may yet hand over its batch. The only elder of the newcomers turns hostile.
TEST(Growth, LetsNoLoneElderSignAwayWhatOnlyAnExpelledOriginHolds) {
  TestNetwork network{2};
  network.start_all();
  network.save(1, 1, "a");
  const ledger::Checkpoint floor = network[1].checkpoint(member_at(1), false).value();
  network.kill(1);
  network.passes = [](std::size_t, std::size_t, ByteView datagram) {
    return !carries_chunk(datagram) && !carries<quorum::BallotWord>(datagram);  // so the stream has no end
  };
  ledger::Roster next = *network.roster;
  while (next.members.size() < 4) next.members.push_back(test_member(next.members.size()));
  next.former_members.push_back(next.members[1]);
  next.members.erase(next.members.begin() + 1);
  ASSERT_TRUE(network[0].set_roster(network.roster = network.enact(next), network.now).ok());
  for (std::size_t joiner = 2; joiner < 4; ++joiner) {
    network.add_node();
    network.start(joiner);
  }
  ASSERT_TRUE(network.run_until_serving(2));

  network.run(3s);
  offer_floor(network, 2, floor);
  network.run(30s);
  EXPECT_EQ(network.status(2).streams.at(1).floor.next_sequence, 1);
}

// One of four is hostile, but it is the only founder. It keeps its batch from the newcomers.
TEST(Growth, LetsNoEldersUnderAThirdHaveABatchSkipped) {
  TestNetwork network{1};
  network.start_all();
  network.save(0, 1, "a");
  const ledger::Checkpoint floor = network[0].checkpoint(member_at(0), false).value();
  admit_members_who_get_no_blocks(network, 3);
  ASSERT_TRUE(network.run_until_serving(1));
  ASSERT_EQ(network.status(1).streams[0].floor.next_sequence, 1);

  offer_floor(network, 1, floor);
  network.run(30s);
  EXPECT_EQ(network.status(1).streams[0].floor.next_sequence, 1);
}

}  // namespace
}  // namespace tallyrun::engine
