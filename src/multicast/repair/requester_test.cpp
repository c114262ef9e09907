#include "multicast/repair/requester.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

// Ann, who has met Bob, and has 1,000 bytes for what she fetches again.
struct ShortOfMemory {
  ShortOfMemory(std::size_t members, Rate downlink) : context{members, kAnn} {
    context.allowance_left = [this] { return 1000 - refetcher.memory(); };
    context.meet(kBob, kStart, 10ms);
    reassembler.on_group(kStart);
    requester.on_group();
    requester.set_downlink(downlink, 0s, kStart);
  }

  TestContext context;
  Reassembler reassembler{context, context.outbox, context.conduct};
  Refetcher refetcher{context, context.outbox};
  Requester requester{context, reassembler, refetcher, context.outbox, context.random};
};

// A liar's probe can say that, and so can one from before a reboot.
TEST(Requester, SoonAsksAgainAlthoughTheHolderSeemsHalfAnHourAway) {
  TestContext context{2, kAnn};
  Reassembler reassembler{context, context.outbox, context.conduct};
  Refetcher refetcher{context, context.outbox};
  Requester requester{context, reassembler, refetcher, context.outbox, context.random};
  const Instant start = kStart + 1h;
  context.meet(kBob, start, 30min);
  reassembler.on_group(start);
  requester.on_group();
  requester.set_downlink(TestNode::kLink, 0s, start);
  reassembler.on_claim(kBob, kBob, 1000, start);

  requester.poll(start + 1s);
  ASSERT_EQ(context.take<Request>(kBob).size(), 1U);
  EXPECT_LT(requester.next_deadline(), start + 5s);
}

TEST(Requester, PausesLongerAfterItHasVisitedAMembersCrumbs) {
  ShortOfMemory ann{2, TestNode::kLink};
  const Bytes crumb(1);
  for (Offset offset = 1000; offset < 200'000; offset += 2)
    ann.reassembler.on_chunk(kBob, Chunk{Leg::kFanOut, kBob, offset, crumb}, kStart);
  ASSERT_GT(ann.reassembler.gaps(kBob).size(), 90'000);
  ann.requester.poll(kStart + 1s);
  ann.reassembler.revise_patience(0s, kStart + 1s);
  ann.requester.poll(kStart + 1001ms);
  EXPECT_GT(ann.requester.next_deadline(), kStart + 1020ms);
  EXPECT_LT(ann.requester.next_deadline(), kStart + 1050ms);
}

TEST(Requester, AsksForABacklogInLargePartsWhateverIsSaidToBeLostInIt) {
  ShortOfMemory ann{2, TestNode::kLink};
  ann.reassembler.on_claim(kBob, kBob, 1'000'000, kStart);
  for (Offset at = 0; at < 2000; at += 2) ann.reassembler.on_sent({kBob, {at, at + 1}}, kStart + 1s);

  ann.requester.poll(kStart + 1s);
  EXPECT_GT(ann.context.take<Request>(kBob).at(0).range.size(), 2000U);
}

// A thousand punctual members that all ask would keep their starved hubs from ever recovering.
TEST(Requester, AsksInVainOnlyAtATrickleHoweverManyStreamsHaveGaps) {
  TestContext context{1000, kAnn};
  Reassembler reassembler{context, context.outbox, context.conduct};
  Refetcher refetcher{context, context.outbox};
  Requester requester{context, reassembler, refetcher, context.outbox, context.random};
  for (std::size_t hub = 1; hub <= 50; ++hub) context.meet(member_at(hub), kStart);
  context.timing.heartbeat = 5s;
  reassembler.on_group(kStart);
  requester.on_group();
  requester.set_downlink(TestNode::kLink, 0s, kStart);
  for (std::size_t origin = 1; origin < 1000; ++origin)
    reassembler.on_claim(kBob, member_at(origin), 1000, kStart);

  for (Instant now = kStart; now < kStart + 10s; now += 10ms) requester.poll(now);
  EXPECT_GT(context.outbox.counters.repair_requests, 50U);
  EXPECT_LT(context.outbox.counters.repair_requests, 150U);
}

// Ann lacks much of Bob's stream, and he answers in full.
class LateRequester : public testing::Test {
 protected:
  LateRequester() {
    ann.context.peer(kBob).report.uplink = TestNode::kLink * 10;
    ann.reassembler.on_claim(kBob, kBob, 1'000'000'000, kStart);
  }

  // Returns how many bytes she asks for in a turn that comes after this wait.
  std::uint64_t turn(Duration wait) {
    ann.context.peer(kBob).heard = now += wait;
    for (const Request& request : std::exchange(open, {}))
      ann.requester.on_answer(kBob, Chunk{Leg::kRepair, kBob, request.range.begin, byte}, now);
    ann.requester.poll(now);
    open = ann.context.take<Request>(kBob);
    std::uint64_t bytes = 0;
    for (const Request& request : open) bytes += request.range.size();
    return bytes;
  }

  ShortOfMemory ann{2, TestNode::kLink};
  const Bytes byte{0};
  std::vector<Request> open;
  Instant now = kStart + 1s;
};

// The last megabyte of a large block once took a starved node a minute.
TEST_F(LateRequester, GoesOnAtOnceWithWhatAnswersEarnWhateverElseDrawsOnTheHost) {
  constexpr Rate kLeast{2};
  ann.context.outbox.retries.set_rate(kLeast, now);
  ann.requester.set_host(kLeast);
  while (turn(5ms) > 0) open.clear();  // what it had saved up is spent in vain
  EXPECT_EQ(turn(100ms), 0U);
  turn(450ms);
  ASSERT_EQ(open.size(), 1U);
  for (int turns = 0; turns < 10; ++turns) {
    while (ann.context.outbox.retries.spend(1, now)) continue;
    ASSERT_GT(turn(50ms), 0U) << turns;
  }
}

TEST_F(LateRequester, MakesUpForALateTurnAsFarAsTheUplinkWould) {
  Leeway& host = ann.context.timing.host;
  host = {.lateness = 50ms, .turn = 12ms, .uplink_slack = 9ms};
  ann.requester.set_downlink(TestNode::kLink, 0s, kStart);
  EXPECT_GE(turn(50ms), TestNode::kLink.bytes_in(host.turn + host.uplink_slack));
  EXPECT_LT(turn(50ms), TestNode::kLink.bytes_in(30ms));
}

// Ann can afford two requests a second, and has a turn every 50 ms. Bob answers truly by her next turn.
class StarvedRequester : public testing::Test {
 protected:
  static constexpr Rate kLeast{2};

  StarvedRequester() {
    ann.context.peer(kBob).report.uplink = TestNode::kLink;
    ann.requester.set_host(kLeast);
  }

  // Until she has his block, or a minute has passed.
  Duration time_to_fetch(const std::function<void()>& in_each_turn = [] {}) {
    ann.reassembler.on_claim(kBob, kBob, block.size(), now);
    for (; ann.context.outbox.actions.candidates.empty() && now < kStart + 1min; now += 50ms) {
      ann.context.peer(kBob).heard = now;
      for (const Request& request : ann.context.take<Request>(kBob)) answer(request);
      in_each_turn();
      ann.requester.poll(now);
    }
    return now - kStart;
  }

  void answer(const Request& request) {
    if (request.origin != kBob) return ann.requester.on_lack(kBob, {request.origin, request.range}, now);
    hear(kBob, request.range);
  }

  void hear(MemberId from, Range range) {
    const Chunk chunk{Leg::kRepair, kBob, range.begin, ByteView{block}.subspan(range.begin, range.size())};
    ann.requester.on_answer(from, chunk, now);
    ann.reassembler.on_chunk(from, chunk, now);
  }

  ShortOfMemory ann{8, TestNode::kLink};
  const Bytes block = block_of(1'000'000);
  Instant now = kStart;
};

TEST_F(StarvedRequester, FetchesAMegabyteInSeconds) { EXPECT_LT(time_to_fetch(), 15s); }

TEST_F(StarvedRequester, DoesSoThoughAMembersWordsHaveGroundTheGapIntoCrumbs) {
  for (Offset at = 0; at < 8000; at += 2) ann.reassembler.on_sent({kBob, {at, at + 1}}, now);
  EXPECT_LT(time_to_fetch(), 15s);
  EXPECT_LT(ann.context.outbox.counters.repair_requests, 1000U);
}

TEST_F(StarvedRequester, DoesSoBesideFalseGapsInAllOtherStreams) {
  for (std::size_t origin = index_of(kCarol); origin < ann.context.peers.size(); ++origin)
    ann.reassembler.on_sent({member_at(origin), {1'000'000'000, 1'000'000'001}}, now);
  EXPECT_LT(time_to_fetch(), 15s);
}

TEST_F(StarvedRequester, DoesSoWhileAMemberSendsAnswersUnasked) {
  EXPECT_LT(time_to_fetch([&] { hear(kCarol, {0, 60'000}); }), 15s);
}

// As from an origin that takes its late relays for stalled.
TEST(Requester, AsksOnALateHostThoughChunksKeepComingTwice) {
  TestNode ann{3};
  const Bytes block = block_of(1000);
  const auto hear_copies = [&](Duration span) {
    for (const Instant end = ann.now + span; ann.now < end; ann.run(20ms)) {
      const Bytes datagram = datagram_of({Chunk{Leg::kFanOut, kCarol, 0, block}});
      ann.node.on_datagram({kCarol, datagram, ann.now - 100ms}, ann.now);
    }
  };
  ann.reports[index_of(kBob)].stream_end = 1000;
  hear_copies(5s);
  ann.trains.clear();
  hear_copies(5s);
  EXPECT_GT(ann.sent_to<Request>(kBob).size() + ann.sent_to<Request>(kCarol).size(), 0U);
}

// The answers fill no gap of the stream, but they are no waste.
TEST(Requester, MendsALargeBlockInSecondsOnALateHost) {
  constexpr Duration kLateness = 300ms;
  TestNode ann{2};
  const Bytes filler(1000);
  const auto hear_late = [&](const Frame& frame) {
    ann.node.on_datagram({kBob, datagram_of({frame}), ann.now - kLateness}, ann.now);
  };
  for (; ann.now < kStart + 5s; ann.run(20ms)) hear_late(HoldingsQuery{});

  const Range block{0, 16 << 20};
  ann.node.refetch(kBob, block, ann.now);
  std::uint64_t answered = 0;
  for (; answered < block.size() && ann.now < kStart + 25s; ann.run(20ms)) {
    hear_late(HoldingsQuery{});
    for (const Request& request : ann.sent_to<Request>(kBob)) {
      for (Offset at = request.range.begin; at < request.range.end; at += filler.size()) {
        const std::size_t size = std::min<std::size_t>(filler.size(), request.range.end - at);
        hear_late(Chunk{Leg::kRepair, kBob, at, ByteView{filler}.first(size)});
      }
      answered += request.range.size();
    }
    ann.trains.clear();
  }
  EXPECT_EQ(answered, block.size());
}

// Damage that nobody can mend is asked for again and again, and each time as if it were the first.
TEST(Requester, GetsToABacklogBesideSmallRefetchesThatAreAlwaysRefused) {
  ShortOfMemory node{4, Rate{10'000}};
  auto& [context, reassembler, refetcher, requester] = node;
  for (const MemberId origin : {kAnn, kCarol, kDave}) refetcher.add(origin, {0, 400});

  bool has_asked = false;
  for (Instant now = kStart; now < kStart + 10s; now += 5ms) {
    context.peer(kBob).heard = now;
    if (now == kStart + 1s) reassembler.on_claim(kBob, kBob, 50'000, now);
    requester.poll(now);
    for (const Request& request : context.take<Request>(kBob)) {
      has_asked |= request.origin == kBob;
      requester.on_lack(kBob, {request.origin, request.range}, now);
    }
  }
  EXPECT_TRUE(has_asked);
}

// Bob is the only one to ask, and each request that he leaves unanswered counts against him.
TEST(Requester, GetsToABacklogBesideAStreamWithManyGapsThatAreAlwaysRefused) {
  ShortOfMemory node{3, TestNode::kLink};
  auto& [context, reassembler, refetcher, requester] = node;
  context.peer(kBob).report.uplink = TestNode::kLink;
  const Bytes crumb(1);
  for (Offset offset = 100; offset < 20'000; offset += 100)
    reassembler.on_chunk(kBob, Chunk{Leg::kFanOut, kBob, offset, crumb}, kStart);

  bool has_asked = false;
  int requests = 0;
  for (Instant now = kStart; now < kStart + 40s && !has_asked; now += 2ms) {
    context.peer(kBob).heard = now;
    if (now == kStart + 30s) reassembler.on_claim(kBob, kCarol, 50'000, now);
    requester.poll(now);
    for (const Request& request : context.take<Request>(kBob)) {
      has_asked |= request.origin == kCarol;
      if (++requests % 10 != 0) requester.on_lack(kBob, {request.origin, request.range}, now);
    }
  }
  EXPECT_TRUE(has_asked);
}

// Once it kept its memory for many seconds, and damage that could be mended took that long for each block.
TEST(Refetcher, ARangeThatAllHaveRefusedMakesWayAtOnce) {
  TestContext context{2, kAnn};
  Refetcher refetcher{context, context.outbox};
  context.allowance_left = [&] { return 1000 - refetcher.memory(); };
  refetcher.add(kAnn, {0, 1000});
  refetcher.add(kBob, {0, 1000});
  ASSERT_TRUE(refetcher.poll(kStart));
  ASSERT_FALSE(refetcher.poll(kStart + 1ms));
  refetcher.running().front().gaps.change({0, 1000}, [](Gap& gap) { gap.attempts = 5; });
  ASSERT_TRUE(refetcher.poll(kStart + 2ms));
  EXPECT_EQ(refetcher.running().front().origin, kBob);
}

// Once it kept its memory if a part had come, although nobody had the rest.
TEST(Refetcher, ARangeWhoseEndAllHaveRefusedMakesWayToo) {
  ShortOfMemory node{2, TestNode::kLink};
  auto& [context, reassembler, refetcher, requester] = node;
  refetcher.add(kAnn, {0, 1000});
  refetcher.add(kBob, {0, 1000});

  const Bytes beginning(500);
  bool has_made_way = false;
  for (Instant now = kStart; now < kStart + context.timing.settling() && !has_made_way; now += 5ms) {
    requester.poll(now);
    for (const Request& request : context.take<Request>(kBob)) {
      has_made_way |= request.origin == kBob;
      if (request.range.begin == 0) refetcher.on_chunk(kBob, {Leg::kRepair, kAnn, 0, beginning}, now);
      requester.on_lack(kBob, {kAnn, {500, 1000}}, now);
    }
  }
  EXPECT_TRUE(has_made_way);
}

TEST(Holders, TellsALostAnswerFromASlowOne) {
  TestContext context{2, kAnn};
  Holders holders{context, context.random};
  holders.on_group();
  const Gap gap{.range = {0, 1000}, .attempts = 1, .asked = kBob, .asked_at = kStart};

  context.peer(kBob).missed = kStart + 100ms;
  EXPECT_FALSE(holders.has_passed_over(gap)) << "it has come to no later request";
  holders.on_answer(kBob, kStart + 50ms);
  EXPECT_TRUE(holders.has_passed_over(gap));
  context.peer(kBob).missed = kStart - 1s;
  EXPECT_FALSE(holders.has_passed_over(gap)) << "nothing was lost, so its disk may be slow";
}

}  // namespace
}  // namespace tallyrun::multicast
