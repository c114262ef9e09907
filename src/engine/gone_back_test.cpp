// What a node knows about a disk that has gone back, after further restarts.
#include <gmock/gmock.h>

#include "base/known_issue.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using testing::HasSubstr;

class GoneBack : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    network.save(0, 1, "a");
    ASSERT_TRUE(network.run_until_committed({1, 2, 3}, 0, {"a"}));
    network.run(2s);
  }
  void reboot(std::size_t index) {
    network.lose_power(index);
    network.start(index);
    network.run(3s);
  }

  TestNetwork network{4};
};

TEST_F(GoneBack, OutlastsAReboot) {
  for (const std::size_t index : {0, 2}) network.kill(index);
  network.wipe_replicas(1);
  network.start(1);
  network.run(3s);
  reboot(1);
  EXPECT_TRUE(network[1].has_gone_back());
  EXPECT_TRUE(network[1].may_lag(member_at(0)));
  EXPECT_THAT(network[1].declare_current(network.now).ToString(), HasSubstr("empty or old"));
}

TEST_F(GoneBack, IsForgottenOnceTheNodeHasCaughtUp) {
  EXPECT_FALSE(network[1].has_gone_back());
  network.wipe_replicas(1);
  network.start(1);
  ASSERT_TRUE(network.run_until_committed({1}, 0, {"a"}));
  network.run(5s);
  for (const std::size_t index : {0, 2}) network.kill(index);
  reboot(1);
  EXPECT_FALSE(network[1].has_gone_back());
  EXPECT_EQ(network[1].declare_current(network.now), absl::OkStatus());
}

TEST_F(GoneBack, IsAVolumeThatWasAwayThoughItHoldsNoFewerBlocks) {
  network.stop(1);
  store::MemoryFileSystem& disk = network.node(1).disk;
  auto volume = disk.files();
  std::erase_if(volume, [](const auto& file) { return !file.path.starts_with("replicas"); });
  for (const auto& [path, size] : volume) ASSERT_TRUE(disk.rename(path, "away/" + path).ok());
  network.start(1);
  ASSERT_TRUE(network.run_until_committed({1}, 0, {"a"}));
  network.stop(1);
  network.wipe_replicas(1);
  for (const auto& [path, size] : volume) ASSERT_TRUE(disk.rename("away/" + path, path).ok());
  network.start(1);
  EXPECT_TRUE(network[1].has_gone_back());
}

using KnownIssueOfAnUnfinishedStart = GoneBack;

// The voters have promised the origin's next epoch, so they repeat no vote of the one before.
TEST_F(KnownIssueOfAnUnfinishedStart, WithholdsACommitThatOnlyOneVoterRemembers) {
  network.stop(3);
  network.save(0, 2, "b");
  ASSERT_TRUE(network.run_until_committed({1, 2}, 0, {"a", "b"}));
  network.wipe_replicas(2);
  reboot(0);
  network.kill(0);
  for (const std::size_t index : {2, 3}) network.start(index);
  const bool is_read = network.run_until_committed({2, 3}, 0, {"a", "b"});
  EXPECTED_TO_FAIL(EXPECT_TRUE(is_read));
  network.start(0);
  EXPECT_TRUE(network.run_until_committed({2, 3}, 0, {"a", "b"}));
}

}  // namespace
}  // namespace tallyrun::engine
