// What is still wrong with starts and recoveries.
#include "base/known_issue.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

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
