#include "multicast/members/vote_sender.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

// Ann's votes for Bob, among sixty. A vote is one byte here.
class VoteSending : public testing::Test {
 protected:
  VoteSending() {
    context.meet(kBob, kStart);
    router.on_group();
    sender.on_group();
    sender.write_with([this](const VoteOccasion& occasion, Bytes& text) {
      if (occasion.peer != kBob) return true;
      is_thrifty = occasion.is_thrifty;
      text.resize(std::min(untold, occasion.room));
      untold -= text.size();
      return untold == 0;
    });
  }

  void vote(std::size_t count) {
    untold += count;
    sender.hurry_all();
  }
  // How many leave in a datagram of their own.
  std::size_t poll(Instant now) {
    sender.poll(now);
    return count(context.take<ControlMessage>(kBob));
  }
  Train train_of(std::size_t bytes) const {
    TrainBuilder builder{context.datagram_bytes};
    builder.add_all(Chunk{.origin = kAnn, .bytes = Bytes(bytes)});
    return builder.finish_for(kBob);
  }
  std::size_t ride(Train& train, Instant now) {
    sender.ride(train, now);
    return count(frames_in<ControlMessage>(train.datagrams.view(), train.datagram_bytes));
  }
  static std::size_t count(const std::vector<ControlMessage>& frames) {
    std::size_t votes = 0;
    for (const ControlMessage& frame : frames)
      votes += frame.kind == ControlMessage::Kind::kVotes ? frame.body.size() : 0;
    return votes;
  }

  TestContext context{60, kAnn};
  ControlRouter router{context, context.outbox, context.conduct, context.random};
  VoteSender sender{context, router};
  std::size_t untold = 0;
  bool is_thrifty = false;
};

TEST_F(VoteSending, ThoseOfACommitteeAreNeverBundled) {
  context.peer(kBob).report.downlink = Rate::megabits(2);
  Instant now = kStart;
  vote(1), poll(now);
  now += context.timing.settling();
  for (const bool is_served_first : {false, true}) {
    context.peer(kAnn).is_served_first = is_served_first;
    for (int frame = 0; frame < 2; ++frame) vote(1), poll(now += 1s);
    EXPECT_NE(is_thrifty, is_served_first);
  }
}

TEST_F(VoteSending, NorAnyForAWhileAfterAMemberHasComeBack) {
  Instant now = kStart;
  const auto is_bundled_after = [&](Duration span) {
    now += span;
    for (int frame = 0; frame < 2; ++frame) vote(1), poll(now += 200ms);
    return is_thrifty;
  };
  EXPECT_FALSE(is_bundled_after(0s));
  EXPECT_TRUE(is_bundled_after(context.timing.settling()));
  context.meet(kCarol, now);
  EXPECT_FALSE(is_bundled_after(0s));
  EXPECT_TRUE(is_bundled_after(context.timing.settling()));
}

TEST_F(VoteSending, TheFirstGoAtOnceAndLaterOnesTogetherWithinTheInterval) {
  vote(1);
  EXPECT_EQ(poll(kStart), 1);
  vote(2);
  EXPECT_EQ(poll(kStart + 10ms), 0);
  vote(3);
  EXPECT_EQ(poll(kStart + 20ms), 0);

  EXPECT_LE(sender.next_deadline(), kStart + 50ms);
  EXPECT_EQ(poll(sender.next_deadline()), 5);
  EXPECT_EQ(sender.next_deadline(), kNever);
}

TEST_F(VoteSending, OnNarrowLinksTheyWaitLongerButOnlyForAPartOfTheRoundTrip) {
  const auto wait_at = [&](double megabits, Instant now) {
    context.peer(kBob).report.downlink = Rate::megabits(megabits);
    vote(1);
    EXPECT_EQ(poll(now), 1);
    vote(1);
    Duration waited = 0s;
    while (poll(now + waited) == 0 && waited < 1s) waited += 1ms;
    return waited;
  };
  EXPECT_LE(wait_at(100, kStart), 50ms);
  const Duration narrow = wait_at(3, kStart + 400ms);
  EXPECT_GT(narrow, 80ms);
  EXPECT_LE(narrow, context.timing.trips(1, 3));
}

TEST_F(VoteSending, ANarrowUplinkAmongWideOnesDoesNotDelayThem) {
  context.report.uplink = Rate::megabits(10);
  context.peer(kBob).report.uplink = Rate::megabits(1000);
  context.neighbours = {kBob};
  vote(1);
  ASSERT_EQ(poll(kStart), 1);
  vote(1);
  EXPECT_EQ(poll(kStart + 50ms), 1);
}

TEST_F(VoteSending, TheyRideInADatagramThatHasRoom) {
  context.report.uplink = context.peer(kBob).report.downlink = Rate::megabits(200);
  vote(1);
  ASSERT_EQ(poll(kStart), 1);
  vote(100);
  Train train = train_of(500);

  EXPECT_EQ(ride(train, kStart + 5ms), 0);
  EXPECT_EQ(ride(train, kStart + 15ms), 100);
  EXPECT_EQ(train.count(), 1);
  EXPECT_EQ(poll(kStart + 1s), 0);
}

TEST_F(VoteSending, ThoseOfASlowRelayWaitForItsNextTrainOnlyWhileItIsFull) {
  constexpr Duration kBetweenTrains = 120ms;
  context.settings.all_hubs_up_to = 10;
  context.peer(kBob).report.awaits_votes = true;
  context.peer(kBob).report.terms.emplace();
  Report& own = context.report;
  own.uplink = Rate::of(60.0 * static_cast<double>(context.datagram_bytes), kBetweenTrains);
  own.terms = {.capacity = own.uplink / 60};
  Instant now = kStart;
  const auto sent_alone_at = [&](double use) {
    own.uplink_used = own.uplink * use;
    std::size_t alone = 0;
    for (int round = 0; round < 5; ++round) {
      Train train = train_of(500);
      vote(1), ride(train, now);
      for (const Instant next = now + kBetweenTrains; now < next; now += 10ms) vote(1), alone += poll(now);
    }
    return alone;
  };
  EXPECT_EQ(sent_alone_at(0.97), 0);
  EXPECT_GT(sent_alone_at(0.5), 0);
}

TEST_F(VoteSending, WhatDoesNotFitGetsOneMoreDatagram) {
  vote(300);
  Train train = train_of(1300);

  EXPECT_EQ(ride(train, kStart), 300);
  EXPECT_EQ(train.count(), 2);
  EXPECT_LT(train.datagrams.size(), 1300 + 300 + 20);
}

TEST_F(VoteSending, InALargeNetworkTheyWaitForATrainUnlessSomebodyAwaitsThem) {
  context.settings.all_hubs_up_to = 10;
  context.timing.heartbeat = 4s;
  vote(1);
  ASSERT_EQ(poll(kStart), 1);
  vote(1);
  EXPECT_EQ(poll(kStart + 900ms), 0);
  context.peer(kBob).report.awaits_votes = true;
  EXPECT_EQ(poll(kStart + 1s), 1);
  vote(1);
  EXPECT_EQ(poll(kStart + 1050ms), 1);
}

TEST_F(VoteSending, TheyTakeOnlyAPartOfANarrowUplink) {
  context.report.uplink = Rate::megabits(1);
  std::size_t sent = 0;
  for (Instant now = kStart; now < kStart + 1s; now += 1ms) {
    vote(10);
    sent += poll(now);
  }
  EXPECT_GT(sent, 0);
  EXPECT_LT(sent, 2 * context.datagram_bytes);
}

TEST_F(VoteSending, OneLongFrameDoesNotSilenceASmallVoterForThatPeer) {
  context.settings.all_hubs_up_to = 10;
  context.peer(kBob).report.awaits_votes = true;
  context.report.uplink = Rate::megabits(6);
  context.peer(kBob).report.downlink = Rate::megabits(100);
  for (std::size_t other = 2; other < 60; ++other) context.meet(member_at(other), kStart);
  vote(1000);
  ASSERT_EQ(poll(kStart), 1000);
  vote(1);
  EXPECT_EQ(poll(kStart + context.timing.trips(1, 3)), 1);
}

TEST_F(VoteSending, AMemberThatDoesNotVoteSharesThatPartAmongTheVotersAlone) {
  Group group = group_of(60, kAnn);
  for (Group::Member& member : group.members) member.votes = member.id == kBob;
  context.set_group(group);
  context.report.uplink = Rate::megabits(1);
  std::size_t sent = 0;
  for (Instant now = kStart; now < kStart + 1s; now += 1ms) {
    vote(100);
    sent += poll(now);
  }
  EXPECT_GT(sent, 4 * context.datagram_bytes);
  EXPECT_LT(sent, context.report.uplink.bytes_in(1s) / 8);
}

}  // namespace
}  // namespace tallyrun::multicast
