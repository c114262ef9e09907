// Beyond the bound: two of three disks are lost, and m1's then turns up again. It had refused to record a
// commit.
#include <gmock/gmock.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

class AnUnstoredCommit : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    network.run(2s);
    network.stop(2);
  }
  void refuse_record_in(const std::string& folder, const absl::Status& why) {
    network.node(1).disk.set_trouble([=](auto, const std::string& path) {
      return path.starts_with(folder) && path.find("record-commits") != std::string::npos ? why
                                                                                          : absl::OkStatus();
    });
  }
  // Returns what m1's ledger has read.
  Payloads pay() {
    network.save(0, 1, "a");
    EXPECT_TRUE(network.run_until_committed({0}, 0, {"a"}));
    network.run(5s);
    return network.read_committed(1, 0);
  }
  void go_on_without_it() {
    const auto disk = network.node(1).disk.snapshot();
    network.node(1).disk.set_trouble([](auto&&...) { return absl::OkStatus(); });
    for (const std::size_t index : {0, 1}) network.wipe(index);
    network.start_all();
    network.save(0, 2, "b");
    ASSERT_TRUE(network.run_until_committed({1, 2}, 0, {"b"}));
    network.rewind(1, *disk);
    network.start(1);
    network.run(20s);
  }

  TestNetwork network{3};
};

TEST_F(AnUnstoredCommit, IsRecordedBesideTheLogAndHaltsTheStreamThatHasGoneOnWithoutIt) {
  refuse_record_in("replicas", absl::ResourceExhaustedError("no space"));
  EXPECT_EQ(pay(), Payloads{"a"});
  ASSERT_NO_FATAL_FAILURE(go_on_without_it());
  EXPECT_EQ(network.read_committed(1, 0), Payloads{"a"});
  EXPECT_THAT(network.node(1).log, testing::HasSubstr("halted at this node"));
}

TEST_F(AnUnstoredCommit, ThatBothDisksFailToRecordIsNotRead) {
  refuse_record_in("", absl::ErrnoToStatus(EIO, "a write"));
  EXPECT_EQ(pay(), Payloads{});
  ASSERT_NO_FATAL_FAILURE(go_on_without_it());
  EXPECT_EQ(network.read_committed(1, 0), (Payloads{"b", "a"}));
}

TEST_F(AnUnstoredCommit, IsReadIfNothingElseCouldMakeRoomForIt) {
  refuse_record_in("", absl::ResourceExhaustedError("no space"));
  EXPECT_EQ(pay(), Payloads{"a"});
}

}  // namespace
}  // namespace tallyrun::engine
