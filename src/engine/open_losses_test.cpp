// Open bugs in which batches are lost or withheld. See journal/checking-the-ten-fixes.md.
#include "base/known_issue.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

void remove_last(TestNetwork& network, std::optional<ledger::StreamEnd> end = {}) {
  ledger::Roster next = *network.roster;
  next.former_members.insert(next.former_members.begin(), next.members.back())->end = end;
  next.members.pop_back();
  next.fit_voters();
  ASSERT_EQ(network[1].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
  network.run(15s);
}

TEST(KnownIssueOfAMajoritysBatch, OutlastsTheRemovalOfItsAbsentHolders) {
  TestNetwork network{5};
  network.start_all();
  network.isolate({1, 2});
  network.run(1s);
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({3, 4}, 0, {"a"}));
  for (const std::size_t holder : {3, 4}) network.kill(holder);
  network.wipe(0);
  network.run(1s);
  network.heal();
  network.start(0);
  remove_last(network);
  remove_last(network);
  network.offer(0, network.batch(0, 2, "b"), 15s);
  network.run(20s);
  EXPECTED_TO_FAIL(EXPECT_NE(network.read(1, 0).value_or(Payloads{}), Payloads{"b"}));
}

TEST(KnownIssueOfAWaiver, IsRefusedWhenAHolderHasLostOnlyItsReplicas) {
  TestNetwork network{5};
  network.start_all();
  for (const std::size_t index : {1, 2}) network.kill(index);
  const auto snapshot = network.node(0).disk.snapshot();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({3, 4}, 0, {"a"}));
  network.kill(4);
  network.wipe_replicas(3);
  network.rewind(0, *snapshot);
  for (const std::size_t index : {0, 1, 2, 3}) network.start(index);
  network.run(10s);
  network[0].waive({member_at(4)}, network.now).IgnoreError();  // a fix may refuse it
  network.offer(0, network.batch(0, 2, "b"), 15s);
  const bool is_replaced = network.run_until_read({1}, 0, {"b"});
  EXPECTED_TO_FAIL(EXPECT_FALSE(is_replaced));
}

}  // namespace
}  // namespace tallyrun::engine
