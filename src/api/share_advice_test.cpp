#include "api/share_advice.h"

#include <gtest/gtest.h>

namespace tallyrun::api {
namespace {

// The most that is advised during a thousand responses.
std::size_t advice(std::size_t threads, Duration apart, int full_in_a_row) {
  ShareAdvice advice{threads};
  std::size_t most = 0;
  for (int count = 1; count <= 1000; ++count)
    most =
        std::max(most, advice.on_response(count % (full_in_a_row + 1) != 0, Instant{} + 1h + count * apart));
  return most;
}

TEST(ShareAdvice, GoesOnlyToAFastReaderThatStaysBehind) {
  EXPECT_EQ(advice(3, 1ms, 1000), 3);
  EXPECT_EQ(advice(3, 20ms, 1000), 1);
  EXPECT_EQ(advice(3, 1ms, 30), 1);
}

TEST(ShareAdvice, IsForNoMoreCallsThanTheNodeHasThreads) {
  EXPECT_EQ(advice(1, 1ms, 1000), 1);
  EXPECT_EQ(advice(11, 1ms, 1000), 4);
}

}  // namespace
}  // namespace tallyrun::api
