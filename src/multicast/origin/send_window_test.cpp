// Both ends of the receipts: the origin's SendWindow and the relay's ReceiveWindow.
#include "multicast/origin/send_window.h"

#include "multicast/relay/receive_window.h"
#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

constexpr SequenceNumber kFirst = SequenceNumber{1} << 30;
constexpr Duration kRoundTrip = 80ms;

// Four chunks of ten bytes have been handed over, at offsets 0, 10, 20 and 30.
class Receipts : public testing::Test {
 protected:
  Receipts() {
    context.meet(kBob, now, kRoundTrip);
    for (Offset offset = 0; offset < 40; offset += 10)
      window.on_handed({offset, Slice::adopt(Bytes(10))}, now);
  }

  void take(std::initializer_list<SequenceNumber> chunks) {
    for (const SequenceNumber chunk : chunks) client.on_taken(kFirst + chunk, now);
  }
  void finish(std::initializer_list<SequenceNumber> chunks) {
    for (const SequenceNumber chunk : chunks) client.on_done(kFirst + chunk);
  }
  void report_after(Duration span) {
    relay.heard = now += span;
    window.on_receipt(client.receipt(timing, now), timing, returned, now);
  }
  std::vector<Offset> offsets_returned() const {
    std::vector<Offset> offsets;
    for (const Piece& piece : returned) offsets.push_back(piece.offset);
    return offsets;
  }

  Instant now = kStart;
  TestContext context{2, kAnn};
  Peer& relay = context.peer(kBob);
  const Timing& timing = context.timing;
  SendWindow window{kFirst};
  SendWindow::Returned returned;
  ReceiveWindow client;
};

TEST_F(Receipts, ReturnAChunkThatWasDoneOnceAndOnlyWhileItIsKept) {
  take({0, 1, 2, 3});
  finish({0, 1, 2, 3});
  report_after(kRoundTrip);
  client.give_back(kFirst + 1);
  report_after(20ms);
  report_after(20ms);
  EXPECT_EQ(offsets_returned(), std::vector<Offset>{10});

  window.forget_done(now);
  EXPECT_EQ(window.memory(), 0);
  client.give_back(kFirst + 2);
  report_after(20ms);
  EXPECT_EQ(offsets_returned(), std::vector<Offset>{10});
}

TEST_F(Receipts, FreeChunksOnlyOnceTheyAreFannedOut) {
  take({0, 1, 2, 3});
  report_after(kRoundTrip);
  EXPECT_EQ(window.bytes_open(), 40);
  finish({0, 1, 2, 3});
  report_after(20ms);
  EXPECT_EQ(window.bytes_open(), 0);
  EXPECT_TRUE(returned.empty());
  EXPECT_EQ(window.check_due(relay, timing), kNever);
}

TEST_F(Receipts, ReturnALostChunkOnceEvenIfTheFirstWordOfItIsLost) {
  take({0, 2, 3});
  finish({0, 2, 3});
  client.receipt(timing, now += 20ms);
  report_after(20ms);
  report_after(20ms);
  EXPECT_EQ(offsets_returned(), std::vector<Offset>{10});
  EXPECT_EQ(window.bytes_open(), 0);
  EXPECT_EQ(client.receipt_due(), kNever);
}

TEST_F(Receipts, ReturnALostChunkEvenIfItWasTheFirstAndARunOfReceiptsIsLostToo) {
  take({1, 2, 3});
  finish({1, 2, 3});
  for (int lost = 0; lost < 8; ++lost) client.receipt(timing, now += timing.receipt_interval());
  report_after(timing.receipt_interval());
  EXPECT_EQ(offsets_returned(), std::vector<Offset>{0});
}

TEST_F(Receipts, OfARelayThatSaysItIsLateGetMoreTimeButNotAnyAmount) {
  const Instant due = window.check_due(relay, timing);
  relay.report.lateness = 50ms;
  EXPECT_GT(window.check_due(relay, timing), due + 50ms);
  relay.report.lateness = 60s;
  EXPECT_LT(window.check_due(relay, timing), due + 2s);
}

TEST_F(Receipts, DoNotReturnAChunkThatWasOnlyOvertaken) {
  take({0, 2, 3});
  finish({0, 2, 3});
  report_after(timing.reordering() / 2);
  EXPECT_EQ(window.bytes_open(), 30);
  take({1});
  finish({1});
  report_after(20ms);
  EXPECT_TRUE(returned.empty());
  EXPECT_EQ(window.bytes_open(), 0);
}

TEST_F(Receipts, ReturnARefusedChunkAtOnce) {
  take({0});
  client.on_refused(kFirst + 1, now);
  report_after(0s);
  EXPECT_EQ(offsets_returned(), std::vector<Offset>{10});
}

TEST_F(Receipts, ReturnWhatARelayAbandons) {
  take({0, 1, 2, 3});
  finish({0, 1});
  client.abandon();
  report_after(0s);
  EXPECT_EQ(offsets_returned(), (std::vector<Offset>{20, 30}));
}

TEST_F(Receipts, ThatNeverComeReturnEverythingSoonAfterARoundTrip) {
  const Instant due = window.check_due(relay, timing);
  EXPECT_NEAR(ratio(due - now, kRoundTrip + timing.stall()), 1, 1e-3);
  EXPECT_FALSE(window.check(relay, timing, returned, due - 1ms));
  EXPECT_TRUE(window.check(relay, timing, returned, due));
  EXPECT_EQ(returned.size(), 4);
  EXPECT_TRUE(window.suspected(relay));

  report_after(1s);
  EXPECT_FALSE(window.suspected(relay));
}

TEST_F(Receipts, ThatNeverMentionTheLastChunksReturnOnlyThose) {
  take({0, 1});
  report_after(kRoundTrip);
  relay.heard = now = window.check_due(relay, timing);
  EXPECT_FALSE(window.check(relay, timing, returned, now));
  EXPECT_EQ(offsets_returned(), (std::vector<Offset>{20, 30}));
  EXPECT_GT(window.check_due(relay, timing), now);
}

TEST_F(Receipts, ThatGoOnForEverDoNotKeepChunksForEver) {
  take({0, 1, 2, 3});
  while (now < kStart + 13 * timing.round_trip_max) {
    report_after(20ms);
    EXPECT_FALSE(window.check(relay, timing, returned, now));
  }
  EXPECT_EQ(window.bytes_open(), 0);
}

TEST_F(Receipts, ForAnotherRunOfTheOriginAreIgnored) {
  for (const SequenceNumber other : {kFirst / 2, kFirst * 2}) {
    client.on_taken(other, now);
    client.on_done(other);
    report_after(20ms);
  }
  EXPECT_EQ(window.bytes_open(), 40);
}

TEST_F(Receipts, FitADatagramWhateverIsMissing) {
  for (SequenceNumber chunk = 0; chunk < 10'000; chunk += 2) take({chunk});
  EXPECT_LT(datagram_of({client.receipt(timing, now + 1s)}).size(), 500);
}

TEST_F(Receipts, AreNotFollowedThroughAWindowThatIsSettledAlready) {
  for (Offset offset = 40; offset < 10'000; offset += 10)
    window.on_handed({offset, Slice::adopt(Bytes(10))}, now);
  window.on_receipt({.missing = {{kFirst + 1, kFirst + 999}, {kFirst + 1, kFirst + 1000}}}, timing, returned,
                    now);
  EXPECT_EQ(returned.size(), 998);
}

}  // namespace
}  // namespace tallyrun::multicast
