#include <gmock/gmock.h>

#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

// A stream that is never trimmed has a few blocks in every segment of one that is.
class Compaction : public ArchiveFixture {
 protected:
  void SetUp() override {
    reopen();
    for (int round = 0; round < 20; ++round) {
      save(peer, 10);
      save(departed, 1);
    }
    archive->trim(kPeer, peer.tips.back());
    ASSERT_OK(sync_and_tidy(*archive, Store::kReplicas));
    used_before = used();
  }

  std::uint64_t used() const { return archive->usage(Store::kReplicas).used_bytes; }
  void leave_free(std::uint64_t bytes) { disk.set_capacity(disk.used_bytes() + bytes); }
  void compact(int rounds) {
    for (; rounds > 0; --rounds) {
      archive->compact(1000).IgnoreError();
      sync_and_tidy(*archive, Store::kReplicas).IgnoreError();
    }
  }

  TestStream departed{member_at(7)};
  std::uint64_t used_before = 0;
};

TEST_F(Compaction, CopiesNothingWhileTheDiskHasRoom) {
  compact(50);
  EXPECT_EQ(used(), used_before);
}

TEST_F(Compaction, LetsATrimmedStreamsRoomBeUsedAgain) {
  ASSERT_GT(used_before, 5 * departed.bytes.size());
  leave_free(2000);
  for (std::uint64_t room_won = 0; room_won < used_before / 2; room_won += 1000) {
    compact(2);
    ASSERT_GE(archive->usage(Store::kReplicas).free_bytes, 2000);
    leave_free(archive->usage(Store::kReplicas).free_bytes - 1000);  // somebody else takes it
  }
  EXPECT_LE(used(), used_before / 2);
  lose_power();
  expect_whole(departed);
}

TEST_F(Compaction, LosesNothingWhereverPowerFails) {
  for (int changes = 0; changes < 60; ++changes) {
    leave_free(2000);
    disk.die_after(changes);
    compact(1);
    archive.reset();
    disk.lose_power();
    disk.set_capacity(1 << 30);
    reopen();
    expect_whole(departed);
  }
  EXPECT_LT(used(), used_before / 2);
}

}  // namespace
}  // namespace tallyrun::store
