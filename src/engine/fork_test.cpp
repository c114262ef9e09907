// The two ways to a fork without malice, and how each is escaped or reported.
#include <gmock/gmock.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using custody::Reason;
using testing::HasSubstr;

// Only m2 remembers m0's stream, and the operator tells m0 to do without m2. The parameters are whether that
// stream is trimmed, and how often m0 had started before.
class WaivedHolder : public testing::TestWithParam<std::tuple<bool, int>> {
 protected:
  void SetUp() override {
    if (trimmed()) network.settings.custody.retention = 1s;
    network.start_all();
    for (int start = 1; start < std::get<int>(GetParam()); ++start) {
      network.kill(0);
      network.start(0);
      ASSERT_TRUE(network.run_until_serving(0));
    }
    for (std::uint64_t number = 1; number <= 3; ++number) network.save(0, number, "a");
    ASSERT_TRUE(trimmed() ? network.run_until_trimmed(2, 0, 4)
                          : network.run_until_read({2}, 0, {"a", "a", "a"}));
    network.isolate({2});
    for (const std::size_t index : {0, 1}) network.wipe(index);
    for (const std::size_t index : {0, 1}) {
      network.start(index);
      ASSERT_TRUE(network[index].waive({member_at(2)}, network.now).ok());
    }
    ASSERT_TRUE(network.run_until_serving(0));
  }
  static bool trimmed() { return std::get<bool>(GetParam()); }

  TestNetwork network{3};
};

INSTANTIATE_TEST_SUITE_P(Histories, WaivedHolder, testing::Combine(testing::Bool(), testing::Values(1, 3)));

TEST_P(WaivedHolder, CountsAgainIfItIsBackBeforeTheNextBatch) {
  network.heal();
  ASSERT_TRUE(trimmed() ? network.run_until_trimmed(0, 0, 4)
                        : network.run_until_read({0}, 0, {"a", "a", "a"}));
  EXPECT_EQ(network.save(0, 4, "b").sequence, 4);
  if (trimmed()) {
    EXPECT_EQ(network.refusal(0, network.batch(0, 2, "a")), Reason::kAlreadySaved);
  } else {
    EXPECT_EQ(network.save(0, 2, "a").sequence, 2);
  }
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 0, {"b"}, {4}));
  network.run(20s);
  for (std::size_t index = 0; index < 3; ++index) EXPECT_FALSE(network.status(index).streams[0].forked);
}

TEST_P(WaivedHolder, OtherwiseForksAndEveryMemberHaltsTheStreamLoudly) {
  EXPECT_EQ(network.save(0, 4, "b").sequence, 1);
  network.heal();
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(network.run_until([&] { return network.status(index).streams[0].forked; }));
    EXPECT_THAT(network.node(index).log, HasSubstr("m0 has signed two histories"));
  }
  EXPECT_THAT(network.node(0).log, HasSubstr("m2 says that it holds more"));
  network.run(1s);
  network.kill(0);
  network.start(0);
  EXPECT_EQ(network.refusal(0, network.batch(0, 5, "c")), Reason::kHalted);
}

// With nobody waived: m0 is cut off together with m4, saves what only m4 gets, and is
// rewound to just before. To the majority that is an ordinary restart.
class ShortRewind : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    network.isolate({0, 4});
    const auto image = network.node(0).disk.snapshot();
    network.save(0, 1, "a");
    ASSERT_TRUE(network.run_until_read({4}, 0, {"a"}));
    network.rewind(0, *image);
    network.isolate({4});
  }

  TestNetwork network{5};
};

TEST_F(ShortRewind, DoesNoHarmIfTheHolderIsBackBeforeTheNextBatch) {
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.heal();
  EXPECT_TRUE(network.run_until_read({0, 1, 2, 3}, 0, {"a"}));
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
}

TEST_F(ShortRewind, LosesNothingIfTheOriginDiesBeforeTheNextBatch) {
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.kill(0);
  network.heal();
  EXPECT_TRUE(network.run_until_read({1, 2, 3}, 0, {"a"}));
}

TEST_F(ShortRewind, DoesNoHarmIfTheTailSpreadsWhileTheOriginIsCutOff) {
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.isolate({0});
  ASSERT_TRUE(network.run_until_read({1, 2, 3}, 0, {"a"}));
  network.isolate({4});
  ASSERT_TRUE(network.run_until([&] { return network.state(0) == custody::State::kRecovering; }));
  network.heal();
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
}

TEST_F(ShortRewind, DoesNoHarmIfARestartNeedsEveryone) {
  network.settings.custody.restart_needs_everyone = true;
  network.start(0);
  network.run(20s);
  EXPECT_EQ(network.refusal(0, network.batch(0, 2, "b")), Reason::kRecovering);
  network.heal();
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
}

TEST_F(ShortRewind, OtherwiseForksAndEveryMemberHaltsTheStreamLoudly) {
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 2, "something longer").sequence, 1);
  network.save(0, 3, "c");
  network.heal();
  for (std::size_t index = 0; index < 5; ++index) {
    EXPECT_TRUE(network.run_until([&] { return network.status(index).streams[0].forked; }));
    EXPECT_THAT(network.node(index).log, HasSubstr("m0 has signed two histories, with block 1"));
    EXPECT_TRUE(absl::IsDataLoss(network.read(index, 0).status()));
  }
  network.run(1s);
  network.kill(0);
  network.start(0);
  EXPECT_EQ(network.refusal(0, network.batch(0, 4, "d")), Reason::kHalted);
  network.save(1, 1, "other streams go on");
  EXPECT_TRUE(network.run_until_read({0, 4}, 1, {"other streams go on"}));
}

// "Already saved" names no history, so it would be false on the other side of the fork.
TEST_F(ShortRewind, AHaltedOriginVouchesOnlyForBatchesWhoseReceiptsItHas) {
  network.settings.custody.memory_bytes = 512;  // one receipt
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 2, "b");
  const ledger::Receipt last = network.save(0, 3, "c");
  ASSERT_EQ(network.refusal(0, network.batch(0, 2, "b")), Reason::kAlreadySaved);
  network.heal();
  ASSERT_TRUE(network.run_until([&] { return network.status(0).streams[0].forked; }));
  EXPECT_EQ(network.refusal(0, network.batch(0, 2, "b")), Reason::kHalted);
  EXPECT_EQ(network.save(0, 3, "c"), last);
  EXPECT_TRUE(absl::IsFailedPrecondition(network.node(0).engine->high_water({}).status()));
}

}  // namespace
}  // namespace tallyrun::engine
