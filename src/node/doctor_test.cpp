#include "node/doctor.h"

#include <gmock/gmock.h>

namespace tallyrun::node {
namespace {

using store::Store;
using Verdict = Finding::Verdict;

TEST(Doctor, AllowsForTheReserveThatTheReplicasLeave) {
  const Disk disk{.free_bytes = 100e9};
  EXPECT_EQ(judge_disk(Store::kOrigin, disk, 95e9).verdict, Verdict::kFine);
  EXPECT_EQ(judge_disk(Store::kReplicas, disk, 80e9).verdict, Verdict::kFine);

  const Finding tight = judge_disk(Store::kReplicas, disk, 95e9);
  EXPECT_EQ(tight.verdict, Verdict::kWarning);
  EXPECT_THAT(tight.text, testing::HasSubstr("would need 110 GB"));
}

}  // namespace
}  // namespace tallyrun::node
