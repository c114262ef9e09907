#include "custody/state/periods.h"

#include <gtest/gtest.h>

namespace tallyrun::custody {
namespace {

constexpr Periods kAroundTheWorld{.round_trip = 320ms};

std::size_t stream_ends_written_in_a_second(std::size_t members) {
  return members * (1s / kAroundTheWorld.between_replica_syncs(members));
}

TEST(ReplicaSyncs, WriteNoMoreAmongAThousandMembersThanAmongTwoHundred) {
  EXPECT_LE(stream_ends_written_in_a_second(1000), stream_ends_written_in_a_second(200));
}

TEST(ReplicaSyncs, TakeLittleOfTheTwoRoundTripsThatADeliveryHas) {
  EXPECT_LE(kAroundTheWorld.between_replica_syncs(60), kAroundTheWorld.round_trip / 32);
  EXPECT_LE(kAroundTheWorld.between_replica_syncs(1000), kAroundTheWorld.round_trip / 5);
}

}  // namespace
}  // namespace tallyrun::custody
