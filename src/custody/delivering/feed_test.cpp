#include "custody/delivering/feed.h"

#include "store/test_streams.h"

namespace tallyrun::custody {
namespace {

using AJump = store::ArchiveFixture;
using store::kPeer;

// Nobody votes on a closed stream, so the commit may never come.
TEST_F(AJump, IsToldToAReaderOfCommitsThoughTheNodeHasNotSeenTheFloorCommit) {
  Feed feed{*archive};
  save(peer, 1);
  feed.offer(kPeer, peer.tips[1].next_sequence);
  feed.commit(kPeer, peer.tips[1]);
  bool is_woken = false;
  const auto reader = feed.subscribe({.committed = true}, [&] { is_woken = true; });
  ASSERT_EQ(reader->read(1 << 20).value().runs.size(), 1);
  ASSERT_TRUE(reader->read(1 << 20).value().empty());

  peer.grow();
  ASSERT_OK(archive->reset(kPeer, peer.tips[2]));
  feed.offer(kPeer, peer.tips[2].next_sequence);
  feed.wake_subscribers();
  EXPECT_TRUE(is_woken);
  const Reading reading = reader->read(1 << 20).value();
  ASSERT_EQ(reading.faults.size(), 1);
  EXPECT_EQ(reading.faults[0].kind, StreamFault::Kind::kTrimmed);
}

}  // namespace
}  // namespace tallyrun::custody
