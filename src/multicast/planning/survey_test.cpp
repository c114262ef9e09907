#include "multicast/planning/survey.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

TEST(ChunkPatience, FollowsARelaysQueueButNotItsPenalty) {
  TestContext context{3, kAnn};
  context.meet(kBob, kStart);
  const Duration usual = chunk_patience(context, kStart);
  context.peer(kBob).on_receipt({.queue = 50ms, .penalty = 300ms}, kStart);
  EXPECT_EQ(chunk_patience(context, kStart), usual + 50ms);
}

}  // namespace
}  // namespace tallyrun::multicast
