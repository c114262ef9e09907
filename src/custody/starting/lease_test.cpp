#include "custody/starting/lease.h"

#include <gtest/gtest.h>

namespace tallyrun::custody {
namespace {

TEST(Lease, CountsFromWhenTheCounterRoseAndEachPeerOnce) {
  const Instant start{1h};
  Lease lease;
  lease.on_raised(7, start);
  lease.on_raised(8, start + 1s);
  lease.on_echo(MemberId{1}, 7);
  lease.on_echo(MemberId{1}, 8);
  lease.on_echo(MemberId{1}, 8);
  lease.on_echo(MemberId{2}, 6);
  lease.on_echo(MemberId{3}, 9);  // of another run
  EXPECT_EQ(lease.renewal(2).at, kLongAgo);
  lease.on_echo(MemberId{2}, 7);
  EXPECT_EQ(lease.renewal(2).at, start);
  EXPECT_EQ(lease.renewal(1).at, start + 1s);
}

}  // namespace
}  // namespace tallyrun::custody
