#include "clients/cpp/choice.h"

#include <gmock/gmock.h>

namespace tallyrun::client {
namespace {

v1::NodeStatus saying(const std::string& state, const std::string& network = "ours",
                      std::uint32_t member = 0) {
  v1::NodeStatus status;
  status.set_state(state);
  status.set_ready(state == "serving");
  status.set_network(network);
  status.set_member(member);
  status.set_member_name("node" + std::to_string(member));
  return status;
}

class ChoiceOfTwo : public testing::Test {
 protected:
  void begin_at_the_first() {
    choice_.on_answer(0, saying("serving"), now_);
    choice_.on_unreachable(1, now_);
    choice_.on_first_call();
  }

  Choice choice_{{"first:7401", "second:7401"}};
  Instant now_{};
};

TEST_F(ChoiceOfTwo, LeavesANodeThatIsCutOffOnceTheOtherIsInService) {
  begin_at_the_first();
  EXPECT_FALSE(choice_.is_worth_asking(1, now_));
  choice_.on_answer(0, saying("no_majority"), now_ += 1s);
  EXPECT_TRUE(choice_.is_worth_asking(1, now_));
  for (const char* state : {"standby", "recovering"}) {
    choice_.on_answer(1, saying(state), now_ += 1s);
    EXPECT_EQ(*choice_.chosen(), 0);
  }
  choice_.on_answer(1, saying("network_busy"), now_ += 1s);
  EXPECT_EQ(*choice_.chosen(), 1);
}

TEST_F(ChoiceOfTwo, LeavesAFullNodeThatIsCutOffForAnotherThatIsFull) {
  begin_at_the_first();
  v1::NodeStatus cut_off = saying("disk_full");
  cut_off.add_not_committing(0);
  choice_.on_answer(0, cut_off, now_ += 1s);
  choice_.on_answer(1, saying("disk_full"), now_);
  EXPECT_EQ(*choice_.chosen(), 1);
}

TEST_F(ChoiceOfTwo, LeavesASlowNodeOnlyForOneThatIsReady) {
  begin_at_the_first();
  for (const char* state : {"standby", "starting", "disk_full"}) {
    choice_.on_answer(1, saying(state), now_ += 5s);
    EXPECT_EQ(*choice_.chosen(), 0);
  }
  EXPECT_TRUE(choice_.is_worth_asking(1, now_));
  choice_.on_answer(1, saying("serving"), now_ += 1s);
  EXPECT_EQ(*choice_.chosen(), 1);
}

TEST_F(ChoiceOfTwo, GoesBackAfterARestart) {
  begin_at_the_first();
  choice_.on_unreachable(0, now_ += 1s);
  choice_.on_answer(1, saying("starting"), now_);
  choice_.on_answer(0, saying("serving"), now_ += 1s);
  EXPECT_EQ(*choice_.chosen(), 0);
}

TEST_F(ChoiceOfTwo, PrefersANodeThatHasNotAnsweredYetToAStandby) {
  choice_.on_answer(1, saying("standby"), now_);
  EXPECT_GT(choice_.first_wait(), 0s);
  EXPECT_EQ(*choice_.chosen(), 0);
  choice_.on_unreachable(0, now_);
  EXPECT_EQ(choice_.first_wait(), 0s);
  EXPECT_EQ(*choice_.chosen(), 1);
}

TEST_F(ChoiceOfTwo, DoesNotBeginWithNodesOfTwoNetworks) {
  choice_.on_answer(0, saying("serving"), now_);
  choice_.on_answer(1, saying("serving", "theirs"), now_);
  EXPECT_THAT(choice_.chosen().status().ToString(),
              testing::HasSubstr("second:7401 as node0 of another network"));
}

TEST_F(ChoiceOfTwo, KeepsAwayFromAStrangerThatAppearsLater) {
  begin_at_the_first();
  choice_.on_unreachable(0, now_ += 1s);
  for (const v1::NodeStatus& stranger : {saying("serving", "theirs"), saying("serving", "ours", 1)}) {
    choice_.on_answer(1, stranger, now_ += 1s);
    EXPECT_EQ(choice_.chosen(), absl::StatusOr<std::size_t>{0});
  }
}

TEST_F(ChoiceOfTwo, FailsIfTheFirstAddressTurnsOutToBeAnothers) {
  choice_.on_unreachable(0, now_);
  choice_.on_answer(1, saying("serving", "theirs"), now_);
  choice_.on_first_call();
  EXPECT_TRUE(choice_.is_worth_asking(0, now_));
  choice_.on_answer(0, saying("starting"), now_ += 1s);
  EXPECT_TRUE(absl::IsInvalidArgument(choice_.chosen().status()));
}

TEST_F(ChoiceOfTwo, FollowsToANodeOfAnEarlierRelease) {
  begin_at_the_first();
  choice_.on_answer(1, saying("serving", ""), now_ += 5s);
  EXPECT_EQ(*choice_.chosen(), 1);
}

}  // namespace
}  // namespace tallyrun::client
