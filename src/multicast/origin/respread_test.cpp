#include "multicast/origin/respread.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

constexpr Offset kOwnEnd = 600'000;
constexpr Range kHead{0, 20'000};

class Respreading : public testing::Test {
 protected:
  Respreading() {
    for (const MemberId peer : {kBob, kCarol, kDave}) context.meet(peer, kStart);
  }

  bool ask(MemberId from, Instant now = kStart) { return respread.on_request(from, kHead, kOwnEnd, now); }
  void finish_round() {
    plan.rate = plan.allowance = plan.ceiling = plan.relay_capacity = TestNode::kLink;
    dispatcher.on_plan(sent_at);
    while (const std::optional<Read> read = respread.poll()) {
      respread.on_read(Slice::adopt(Bytes(read->range.size())));
      while (dispatcher.bytes_waiting() > 0) dispatcher.next_train(sent_at += 1ms);
    }
  }

  TestContext context{4, kAnn};
  Plan plan;
  Relay relay{context, context.outbox, context.random};
  RelayPlan relays;
  Dispatcher dispatcher{context, plan, relays, relay, context.outbox, context.conduct, context.random};
  Respread respread{context, dispatcher};
  Instant sent_at = kStart;
};

TEST_F(Respreading, BeginsWhenASecondMemberAsksForATailThatNobodyHolds) {
  EXPECT_FALSE(ask(kBob));
  EXPECT_FALSE(ask(kBob));
  ASSERT_TRUE(ask(kCarol));

  const Range read = respread.poll().value().range;
  respread.on_read(Slice::adopt(Bytes(read.size())));
  EXPECT_EQ(read.begin, 0U);
  EXPECT_EQ(dispatcher.bytes_waiting(), read.size());
}

TEST_F(Respreading, BeginsAlsoIfMembersAskForOneDatagramAfterAnotherButNotForScatteredOnes) {
  const auto ask_every = [&](Offset step) {
    for (Offset at = 0; at < 20 * step; at += step) {
      for (const MemberId from : {kBob, kCarol}) respread.on_request(from, {at, at + 1000}, kOwnEnd, kStart);
    }
  };
  ask_every(3000);
  EXPECT_FALSE(respread.running());
  ask_every(1000);
  EXPECT_TRUE(respread.running());
}

TEST_F(Respreading, BeginsAtOnceAfterACutThoughTheFirstNewsIsOfMoreThatIsHeld) {
  const Instant back = kStart + 5s;
  respread.on_plan(kOwnEnd, back - context.timing.heartbeat);
  for (const MemberId peer : {kBob, kCarol, kDave}) {
    context.peer(peer).reported = back;
    context.peer(peer).held_end = 1000;
  }
  respread.on_plan(kOwnEnd, back);
  for (const MemberId from : {kBob, kCarol}) respread.on_request(from, {1000, 21'000}, kOwnEnd, back);
  EXPECT_TRUE(respread.running());
}

TEST_F(Respreading, IsNotPreventedByOneMembersWordThatItHoldsAll) {
  context.peer(kDave).held_end = kOwnEnd;
  respread.on_plan(kOwnEnd, kStart);
  ask(kBob, kStart + 10s);
  EXPECT_TRUE(ask(kCarol, kStart + 10s));
}

TEST_F(Respreading, LeavesToRepairWhatAnHonestMemberHolds) {
  context.peer(kCarol).held_end = context.peer(kDave).held_end = kOwnEnd;
  respread.on_plan(kOwnEnd, kStart);
  EXPECT_FALSE(ask(kBob, kStart + 10s));
  EXPECT_FALSE(ask(kCarol, kStart + 10s));
}

TEST_F(Respreading, AlsoSendsWhatLiesBeforeARoundThatBeganFartherOn) {
  constexpr Range kLate{kOwnEnd, 2 * kOwnEnd};
  const auto bytes_sent_for = [&](Range range) {
    for (const MemberId from : {kBob, kCarol}) respread.on_request(from, range, kLate.end, kStart);
    const std::uint64_t bytes = respread.bytes_left();
    finish_round();
    return bytes;
  };
  EXPECT_EQ(bytes_sent_for(kLate), kLate.size());
  EXPECT_EQ(bytes_sent_for(kHead), kLate.begin);
  EXPECT_EQ(bytes_sent_for(kHead), 0U);
  EXPECT_EQ(bytes_sent_for(kLate), 0U);
}

TEST_F(Respreading, BeginsAgainIfTheStreamWasSoughtMeanwhile) {
  ask(kBob);
  ASSERT_TRUE(ask(kCarol));
  respread.cancel();

  ask(kBob);
  EXPECT_TRUE(ask(kCarol));
  EXPECT_EQ(respread.bytes_left(), kOwnEnd);
}

// As at an origin that has restarted, and has not yet heard enough members to hand out its tail.
TEST_F(Respreading, EndsOnAFailedReadAndThenGoesRoundOnce) {
  ask(kBob);
  ASSERT_TRUE(ask(kCarol));
  ASSERT_TRUE(respread.poll());
  respread.on_read({});
  EXPECT_FALSE(respread.running());

  ask(kBob);
  ASSERT_TRUE(ask(kCarol));
  EXPECT_EQ(respread.bytes_left(), kOwnEnd);
  finish_round();

  EXPECT_FALSE(ask(kBob));
  EXPECT_FALSE(ask(kCarol));
  EXPECT_FALSE(respread.running());
}

}  // namespace
}  // namespace tallyrun::multicast
