// What is still wrong with floors and named consumers.
#include "base/known_issue.h"
#include "engine/test_hostile_origin.h"

namespace tallyrun::engine {
namespace {

using KnownIssueWithALiar = HostileOrigin;

// Newcomers should begin at the floor, with no word of the governors but the roster that adds them.
TEST(KnownIssue, GrowthPastAFloorsQuorumStopsItsStreamAtTheNewcomers) {
  TestNetwork network{2};
  network.set_retention(1s);
  network.start_all();
  network.save(0, 1, "a");
  for (const std::size_t node : {0, 1}) ASSERT_TRUE(network.run_until_trimmed(node, 0, 2));

  ledger::Roster next = *network.roster;
  while (next.members.size() < 7) next.members.push_back(test_member(next.members.size()));
  ASSERT_TRUE(network[0].set_roster(network.roster = network.enact(next), network.now).ok());
  for (std::size_t joiner = 2; joiner < 7; ++joiner) {
    network.add_node();
    network.start(joiner);
  }
  ASSERT_TRUE(network.run_until([&] { return network.status(6).streams[0].floor_unproven; }));
  EXPECTED_TO_FAIL(EXPECT_TRUE(network.run_until_trimmed(6, 0, 2)));
}

// m0 founded the network alone, but saved its batch once m1 had joined. That floor needs both signatures, and
// m1 should refuse it after a wipe as it did before.
TEST(KnownIssue, AWipedNodeTakesALoneFoundersFloorOnThatOneSignature) {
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

  ledger::Floor floor{network[0].checkpoint(member_at(0), false).value()};
  ASSERT_EQ(floor.checkpoint.tip.next_sequence, 2);
  floor.signatures[member_at(0)] = test_key(0).sign(floor.checkpoint.digest(network.roster->network));
  const Bytes document = encode(floor);
  multicast::Multicast& founder = network.turn_liar(0);
  network.node(0).on_liar_polled = [&](const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.messages) {
      const custody::Message message = custody::parse_message(text).value();
      const auto* request = std::get_if<custody::FragmentRequest>(&message);
      if (request == nullptr || request->subject.kind != custody::Subject::Kind::kFloor) continue;
      founder.send_message(peer,
                           encode(custody::Fragment{request->subject, 1, document.size(), 0, document}));
    }
  };
  network.tell(0, 1, {.floor = floor.checkpoint.tip.height});
  network.run(30s);
  ASSERT_EQ(network.status(1).streams[0].floor.next_sequence, 1);

  network.wipe(1);
  network.start(1);
  network.run(30s);
  EXPECTED_TO_FAIL(EXPECT_EQ(network.status(1).streams[0].floor.next_sequence, 1));
}

// The commit should get OUT_OF_RANGE, or else hold the batch at every member.
TEST_F(KnownIssueWithALiar, AFloorThatWasSignedBeforeAWipeAndShownAfterItPassesANewConsumer) {
  begin(1s);
  const History history = extend({}, {"a"});
  hand(kHonest, history);
  announce(kHonest, checkpoint_after(history));
  for (const std::size_t member : kHonest) network.tell(4, member, {.proposal = 1});
  network.run(20s);
  const auto signed_floors = std::exchange(announced, {});
  for (const std::size_t member : kHonest) network.tell(4, member, {});

  network.wipe(0);
  network.start(0);
  network.run(10s);
  ASSERT_TRUE(network[0].waive({kLiar}, network.now).ok());
  ASSERT_TRUE(network.run_until_serving(0));
  const absl::Status committed = network.commit(0, "ledger", {{{kLiar, {1}}}});
  ASSERT_TRUE(committed.ok() || absl::IsOutOfRange(committed)) << committed;

  announced = signed_floors;
  network.tell(4, 1, {.floor = 1});
  network.run(30s);
  EXPECTED_TO_FAIL(EXPECT_FALSE(committed.ok() && stream_at(1).first_sequence > 1));
}

// Only the liar and m1 keep the note of m0's consumer, and m1 is wiped with m0. Resuming should say that the
// consumer may have been lost.
TEST_F(KnownIssueWithALiar, AConsumerIsForgottenIfOneKeeperIsWipedAndTheOtherLies) {
  network.start_all();
  network.isolate({2, 3});
  ASSERT_TRUE(network.commit(0, "ledger", {}).ok());
  turn_hostile();
  network.node(4).on_liar_polled = [this](const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.notes) {
      const std::optional<custody::Note> heard = custody::parse_note(text);
      if (!heard || !heard->claim) continue;
      network.tell(4, index_of(peer),
                   {.promised = heard->claim->incarnation, .answer = custody::Answer{.intact = true}});
    }
  };
  for (const std::size_t member : {0, 1}) network.wipe(member);
  network.heal();
  for (const std::size_t member : {0, 1}) network.start(member);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECTED_TO_FAIL(EXPECT_TRUE(absl::IsFailedPrecondition(network.resume(0, "ledger").status())));
}

}  // namespace
}  // namespace tallyrun::engine
