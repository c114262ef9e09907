#include "net/greeting.h"

#include <gtest/gtest.h>

namespace tallyrun::net {
namespace {

TEST(AStandbysGreeting, TellsOfItsBatchesOnlyWhereEarlierReleasesDoNotLook) {
  const Greeting plain{.node = {.candidacy = {Posture::kStandingBy}}};
  const Greeting with_batches{.node = {.candidacy = {Posture::kStandingByWithBatches, false, 5}}};
  const Greeting starting{.node = {.candidacy = {Posture::kStarting, true, 5}}};
  EXPECT_EQ(parse_greeting(encode(starting)), starting);
  EXPECT_EQ(parse_greeting(encode(plain)), plain);
  EXPECT_EQ(parse_greeting(encode(with_batches)), with_batches);

  constexpr std::size_t kBeforeRivalsPort = Greeting::kBytes - 2;
  EXPECT_TRUE(std::ranges::equal(ByteView{encode(plain)}.first(kBeforeRivalsPort),
                                 ByteView{encode(with_batches)}.first(kBeforeRivalsPort)));
}

}  // namespace
}  // namespace tallyrun::net
