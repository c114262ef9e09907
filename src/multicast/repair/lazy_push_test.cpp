#include "multicast/repair/lazy_push.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

const Bytes kBlock = block_of(5000);

Chunk part_of_bobs(Range range, Leg leg = Leg::kFanOut) {
  return {leg, kBob, range.begin, ByteView{kBlock}.subspan(range.begin, range.size())};
}

// Ann and the parts that LazyPush reads.
struct Follower {
  TestContext context{8, kAnn};
  Reassembler reassembler{context, context.outbox, context.conduct};
  Relay relay{context, context.outbox, context.random};
  LazyPush push{context, reassembler, relay, context.outbox};
};

TEST(LazyPush, FollowsTheTwoNearestThatKeepUpAndOneFartherAway) {
  Follower ann;
  const std::array round_trips{20ms, 21ms, 22ms, 23ms, 90ms, 95ms};
  for (std::size_t i = 0; i < round_trips.size(); ++i)
    ann.context.meet(member_at(i + 1), kStart, round_trips[i]);
  ann.context.peer(member_at(2)).report.catching_up = true;
  ann.push.on_plan(kStart);
  for (std::size_t i = 1; i < 8; ++i)
    EXPECT_EQ(ann.push.follows(member_at(i)), i == 1 || i == 3 || i == 5) << i;
}

TEST(LazyPush, FollowsOneThatRelaysServeFirstOnlyIfItIsServedSoItself) {
  Follower ann;
  ann.context.meet(kBob, kStart);
  ann.context.peer(kBob).is_served_first = true;
  for (const bool is_served_first : {false, true}) {
    ann.context.peer(kAnn).is_served_first = is_served_first;
    ann.push.on_plan(kStart);
    EXPECT_EQ(ann.push.follows(kBob), is_served_first);
  }
}

TEST(LazyPush, PassesOverPivotsButOverNoMoreThanHalfOfAll) {
  Follower ann;
  for (std::size_t i = 1; i < 7; ++i) {
    ann.context.meet(member_at(i), kStart);
    ann.context.peer(member_at(i)).report.is_ahead = true;
  }
  ann.push.on_plan(kStart);
  for (std::size_t i = 1; i < 7; ++i) EXPECT_EQ(ann.push.follows(member_at(i)), i == 4 || i == 5) << i;
}

TEST(LazyPush, TellsOnlyFollowersAndOnlyOfWhatIsNew) {
  TestNode ann{4};
  ann.followers = {kCarol};
  ann.run(1s);
  ann.hear(kDave, {part_of_bobs({0, 1000})});
  ann.run(1s);
  ASSERT_EQ(ann.sent_to<Have>(kCarol).size(), 1);
  EXPECT_EQ(ann.sent_to<Have>(kCarol)[0].end, 1000);
  EXPECT_TRUE(ann.sent_to<Have>(kDave).empty());
}

TEST(LazyPush, KeepsQuietAboutWhatItHasYetToRelay) {
  Follower ann;
  ann.reassembler.on_group(kStart);
  ann.context.meet(kCarol, kStart);
  ann.context.peer(kCarol).follows_us = true;
  ann.push.on_plan(kStart);
  ann.relay.on_plan(TestNode::kLink, true, true, kStart);
  ann.reassembler.gaps(kBob).append({0, 2000}, kStart);
  ann.relay.on_first_hop(part_of_bobs({1000, 2000}, Leg::kFirstHop), kStart, kStart);
  ann.push.poll(kStart);
  EXPECT_EQ(ann.context.take<Have>(kCarol).at(0).end, 1000);
  while (ann.relay.next_train(kStart)) continue;
  ann.push.poll(kStart + 1s);
  EXPECT_EQ(ann.context.take<Have>(kCarol).at(0).end, 2000);
}

// Nobody has reported loss, so no relay announces anything, and no later chunk shows the gap.
TEST(LazyPush, FindsTheLossOfAStreamsLastDatagramAndAsksWhoHasIt) {
  for (const MemberId holder : {kBob, kCarol}) {
    TestNode ann{3};
    const MemberId origin = holder == kBob ? kCarol : kBob;
    ann.hear(origin, {Chunk{Leg::kFanOut, origin, 0, ByteView{kBlock}.first(4000)}});
    ann.hear(holder, {Have{origin, 5000}});
    ann.run(5ms);
    EXPECT_TRUE(ann.sent_to<Request>(holder).empty());
    ann.run(30ms);
    ASSERT_EQ(ann.sent_to<Request>(holder).size(), 1);
    EXPECT_EQ(ann.sent_to<Request>(holder)[0].range, (Range{4000, 5000}));
  }
}

TEST(LazyPush, AFalseHaveDoesNotKeepTheGapFromOthers) {
  TestNode ann{3};
  for (int lie = 0; lie < 200; ++lie) {
    ann.hear(kCarol, {Have{kBob, 5000}, Lack{kBob, {0, 5000}}});
    ann.run(20ms);
  }
  EXPECT_FALSE(ann.sent_to<Request>(kBob).empty());
}

}  // namespace
}  // namespace tallyrun::multicast
