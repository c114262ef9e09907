// With the order, a voter's log mostly ends in blocks without batches, which perhaps nobody else has yet.
#include <gmock/gmock.h>

#include <numeric>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

class ADamagedEndOfALog : public testing::TestWithParam<std::size_t> {
 protected:
  void SetUp() override {
    ledger::Roster first = *network.roster;
    first.order_from.emplace();
    network.found(first);
    network.settings.store.segment_bytes = 1 << 20;
    network.start_all();
    network.save(0, 1, "a");
    ASSERT_TRUE(network.run_until_committed(all(), 0, {"a"}));
    network.passes = [](std::size_t from, std::size_t, ByteView it) {
      return from != 0 || !carries_chunk(it);
    };
    network.save(1, 1, "b");
    ASSERT_TRUE(network.run_until(
        [&] { return network.status(0).streams[0].tip.height > network.status(1).streams[0].tip.height; }));
  }
  void lose_the_segments() {
    network.stop(0);
    for (const auto& [path, size] : network.node(0).disk.files()) {
      if (path.starts_with("origin") && path.ends_with(".segment")) network.node(0).disk.lose_file(path);
    }
    network.run(1s);
    network.passes = [](auto...) { return true; };
    network.start(0);
  }

  Members all() const {
    Members members(GetParam());
    std::iota(members.begin(), members.end(), 0);
    return members;
  }

  TestNetwork network{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(AmongSoManyVoters, ADamagedEndOfALog, testing::Values(2, 4));

TEST_P(ADamagedEndOfALog, IsGivenUpIfThePeersHaveAllItsBatches) {
  lose_the_segments();
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 2, "c").sequence, 2);
  EXPECT_TRUE(network.run_until_committed(all(), 0, {"a", "c"}));
}

TEST_P(ADamagedEndOfALog, WaitsForTheOperatorIfItHasABatchThatNobodyElseHas) {
  network.save(0, 2, "lone");
  lose_the_segments();
  EXPECT_FALSE(network.run_until_serving(0));
  EXPECT_THAT(network.status(0).detail, testing::HasSubstr("move the origin log aside"));
}

}  // namespace
}  // namespace tallyrun::engine
