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

}  // namespace
}  // namespace tallyrun::engine
