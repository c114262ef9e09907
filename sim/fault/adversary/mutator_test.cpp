#include "sim/fault/adversary/mutator.h"

#include <gtest/gtest.h>

namespace tallyrun::sim::fault {
namespace {

// The mutator has never heard of these.
struct Inner {
  Rate rate{1000};
  bool flag = false;
  bool operator==(const Inner&) const = default;
};
struct Message {
  std::uint64_t number = 1000;
  std::optional<Inner> inner = Inner{};
  std::vector<std::uint32_t> list{1000};
  std::array<std::uint8_t, 8> signature{};
  bool operator==(const Message&) const = default;
};

struct MutatorTest : testing::Test {
  Message told(std::uint64_t key, double breadth = 0.3) {
    Message message;
    mutator.mutate(message, {key, breadth});
    return message;
  }
  bool ever(const std::function<bool(const Message&)>& holds) {
    for (std::uint64_t key = 0; key < 1'000; ++key) {
      if (holds(told(key))) return true;
    }
    return false;
  }

  Timeline timeline;
  Trace trace{timeline, Detail::kSilent};
  Mutator mutator{Dice{1}, trace, 5};
};

TEST_F(MutatorTest, ReachesEveryFieldOfAnUnknownMessageAndLiesBothWays) {
  EXPECT_TRUE(ever([](const Message& it) { return it.number == 0; }));
  EXPECT_TRUE(ever([](const Message& it) { return it.number == UINT64_MAX; }));
  EXPECT_TRUE(ever([](const Message& it) { return !it.inner; }));
  EXPECT_TRUE(ever([](const Message& it) { return it.inner && it.inner->rate == Rate{}; }));
  EXPECT_TRUE(ever([](const Message& it) { return it.inner && it.inner->rate > Rate{1000}; }));
  EXPECT_TRUE(ever([](const Message& it) { return it.inner && it.inner->flag; }));
  EXPECT_TRUE(ever([](const Message& it) { return it.list.empty(); }));
  EXPECT_TRUE(ever([](const Message& it) { return it.list.size() == 1 && it.list[0] < 1000; }));
  EXPECT_TRUE(ever([](const Message& it) { return it.signature != Message{}.signature; }));
}

TEST_F(MutatorTest, TellsTheSameLieAgainUnderOneKey) {
  for (std::uint64_t key = 0; key < 500; ++key) {
    const Message first = told(key), second = told(key);
    EXPECT_EQ(first.inner.has_value(), second.inner.has_value());
    EXPECT_EQ(first.list.size(), second.list.size());
  }
}

TEST_F(MutatorTest, RepairsJustWhatItHasChanged) {
  int repairs = 0;
  mutator.after_changing<Inner>([&](Inner&) { ++repairs; });
  EXPECT_EQ(told(1, 0), Message{});
  EXPECT_EQ(repairs, 0);
  EXPECT_TRUE(ever([](const Message& it) { return it.inner && it.inner->flag; }));
  EXPECT_GT(repairs, 0);
}

}  // namespace
}  // namespace tallyrun::sim::fault
