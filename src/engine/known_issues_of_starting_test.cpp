// What is still wrong with starts and recoveries.
#include "base/known_issue.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using custody::Note;
using custody::State;

// The liar replies to each claim of m0's with a note that agrees, but for what `edit` changes.
void answer_claims(TestNetwork& network, std::size_t liar, std::function<void(Note&)> edit) {
  network.turn_liar(liar);
  network.node(liar).on_liar_polled = [&network, liar, edit](const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.notes) {
      const std::optional<Note> heard = custody::parse_note(text);
      if (peer != member_at(0) || !heard || !heard->claim) continue;
      Note note{.promised = heard->claim->incarnation, .answer = custody::Answer{.intact = true}};
      edit(note);
      network.tell(liar, 0, note);
    }
  };
}

// The origin has done nothing wrong, and nobody was waived. The block that it has gone on without should be
// void.
TEST(KnownIssue, APeersBackupHaltsAnHonestStream) {
  TestNetwork network{3};
  network.start_all();
  network.run(2s);
  network.isolate({2});
  network.save(0, 1, "a");
  network.run(2s);
  const auto backup = network.node(1).disk.snapshot();
  for (const std::size_t index : {0, 1}) network.wipe(index);
  network.heal();
  for (const std::size_t index : {0, 1}) network.start(index);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 2, "b");
  ASSERT_TRUE(network.run_until_read({1, 2}, 0, {"b"}));
  network.run(10s);
  network.rewind(1, *backup);
  network.start(1);
  network.run(30s);
  EXPECTED_TO_FAIL(EXPECT_FALSE(network.status(0).streams[0].forked));
}

// m3 names blocks that do not exist once for each claim, and takes that back. The recovery adopts them, finds
// that it has adopted too much, and asks everybody again. It should end. Status names the honest members too.
TEST(KnownIssue, AMemberThatTakesBackItsLiesHoldsUpARecovery) {
  TestNetwork network{4};
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({1, 2}, 0, {"a"}));
  std::map<ledger::Incarnation, Instant> first_heard_at;
  const Instant shifty_from = network.now + 10s;
  answer_claims(network, 3, [&](Note& note) {
    const Instant since = first_heard_at.try_emplace(note.promised, network.now).first->second;
    if (network.now < shifty_from || network.now < since + 100ms)
      note.answer = {.end = 1 << 30, .landmark = {.height = 1000}, .intact = true};
  });
  network.wipe(0);
  network.start(0);
  ASSERT_TRUE(network.run_until([&] { return first_heard_at.size() > 3; }));
  ASSERT_EQ(network.state(0), State::kRecovering);
  EXPECTED_TO_FAIL(EXPECT_TRUE(network.run_until_serving(0)));
}

// m3 says that it has saved a batch, which it never supplies. The node should become ready all the same.
TEST(KnownIssue, AMembersBareWordKeepsARestartedNodeUnready) {
  TestNetwork network{4};
  network.start_all();
  answer_claims(network, 3, [](Note& note) { note.saved = 2; });
  network.kill(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.run(60s);
  EXPECTED_TO_FAIL(EXPECT_EQ(network.status(0).catching_up_on, std::vector<MemberId>{}));
}

// m1 was the only witness of the stop, and holds nothing. The start after it has waived m1, so m1 cannot know
// of that start, and vouches for the copy. The copy should wait for m2, whom nobody has waived. But it sees
// just what a planned reboot sees while m2 is away, and that must go on.
TEST(KnownIssue, AWaivedWitnessVouchesForACopyThatIsRestoredAfterABoot) {
  TestNetwork network{3};
  network.start_all();
  network.kill(2);
  network.run(10s);
  network.stop(0);
  const auto backup = network.node(0).disk.snapshot();
  network.kill(1);
  for (const std::size_t index : {0, 2}) network.start(index);
  ASSERT_TRUE(network[0].waive({member_at(1)}, network.now).ok());
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({2}, 0, {"a"}));
  network.kill(2);
  network.rewind(0, *backup);
  network.node(0).slate.clear();
  for (const std::size_t index : {0, 1}) network.start(index);
  EXPECTED_TO_FAIL(EXPECT_FALSE(network.run_until_serving(0)));
}

}  // namespace
}  // namespace tallyrun::engine
