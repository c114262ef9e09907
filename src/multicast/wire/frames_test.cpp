#include "multicast/wire/frames.h"

#include "multicast/test_node.h"
#include "multicast/wire/fields.h"

namespace tallyrun::multicast {
namespace {

const Bytes kText = block_of(40);

std::optional<Frame> decoded(ByteView bytes) {
  Reader in{bytes};
  return read_frame(in);
}

// Every field differs from its default and from the others.
std::vector<Frame> one_of_each() {
  return {Padding{},
          Chunk{Leg::kFanOut, MemberId{300}, Offset{1} << 40, kText},
          Chunk{Leg::kFirstHop, kBob, 7, kText, SequenceNumber{1} << 33},
          Sent{kBob, {5, 900}},
          RelayReceipt{90, 70, {{71, 73}, {80, 81}}, 25ms},
          Request{kCarol, {1000, 3000}, true},
          Lack{kDave, {10, 30}, true},
          Probe{11, true, Probe::Echo{12, 13, 14, UINT32_MAX}},
          ControlMessage{ControlMessage::Kind::kOneOff, ControlMessage::Route::kFromForwarder, true, kCarol,
                         UINT64_MAX, kText},
          HoldingsQuery{},
          RelayState{64ms, 0.9},
          Have{kDave, kOffsetMax},
          Holdings{kCarol, {0, 1, kOffsetMax}}};
}

TEST(Frames, AreWrittenAgainExactlyAsTheyWereRead) {
  for (const Frame& frame : one_of_each()) {
    const Bytes bytes = datagram_of({frame});
    Reader in{bytes};
    const std::optional<Frame> read = read_frame(in);
    ASSERT_TRUE(read && in.done()) << frame.index();
    EXPECT_EQ(read->index(), frame.index());
    EXPECT_EQ(datagram_of({*read}), bytes) << frame.index();
  }
}

TEST(Frames, KeepEveryFieldOfAFirstHopAndItsReceipt) {
  const Bytes datagram = datagram_of(one_of_each());
  const Chunk chunk = frames_in<Chunk>(datagram).at(1);
  EXPECT_EQ(std::tuple(chunk.leg, chunk.origin, chunk.offset, copy_of(chunk.bytes), chunk.sequence),
            std::tuple(Leg::kFirstHop, kBob, 7, kText, SequenceNumber{1} << 33));
  const RelayReceipt receipt = frames_in<RelayReceipt>(datagram).at(0);
  EXPECT_EQ(std::tuple(receipt.seen_end, receipt.done_end, receipt.missing),
            std::tuple(90, 70, std::vector<Range>{{71, 73}, {80, 81}}));
  EXPECT_NEAR(to_seconds(receipt.queue), 0.025, 1e-5);
}

TEST(Frames, KeepARelaysStateInThreeBytesAndCapWhatDoesNotFit) {
  const Bytes datagram = datagram_of({RelayState{60ms, 0.9}, RelayState{1h, 1e9}});
  EXPECT_EQ(datagram.size(), 6U);
  const std::vector<RelayState> states = frames_in<RelayState>(datagram);
  EXPECT_NEAR(ratio(states.at(0).queue, 1ms), 60, 4);
  EXPECT_DOUBLE_EQ(states.at(0).load, 0.9);
  EXPECT_GT(states.at(1).queue, 16s);
  EXPECT_DOUBLE_EQ(states.at(1).load, 2.55);
}

TEST(Frames, AreRefusedWhenCutShortAnywhere) {
  for (const Frame& frame : one_of_each()) {
    const Bytes bytes = datagram_of({frame});
    for (std::size_t size = 0; size < bytes.size(); ++size)
      EXPECT_FALSE(decoded(ByteView{bytes}.first(size))) << frame.index() << " at " << size;
  }
}

TEST(Frames, AreRefusedWhenTheyReachBeyondAnyStream) {
  EXPECT_TRUE(decoded(datagram_of({Chunk{.offset = kOffsetMax - kText.size(), .bytes = kText}})));
  EXPECT_FALSE(decoded(datagram_of({Chunk{.offset = kOffsetMax - 1, .bytes = kText}})));
  EXPECT_TRUE(decoded(datagram_of({Sent{kBob, {5, kOffsetMax}}})));
  EXPECT_FALSE(decoded(datagram_of({Sent{kBob, {5, kOffsetMax + 1}}})));
}

TEST(Frames, AreRefusedWithAnUnknownTypeOrAnEndlessList) {
  EXPECT_FALSE(decoded(Bytes{0xff, 0, 0, 0}));
  EXPECT_FALSE(decoded(datagram_of({Holdings{kAnn, std::vector<Offset>(257)}})));
}

TEST(Frames, TellTheSizeOfAChunksHeader) {
  for (const Frame& frame : one_of_each()) {
    const auto* chunk = std::get_if<Chunk>(&frame);
    if (chunk == nullptr) continue;
    EXPECT_EQ(chunk_header_size(*chunk) + chunk->bytes.size(), datagram_of({frame}).size());
  }
}

TEST(Quantity, IsKeptToAFewPartsInTenThousand) {
  for (double value = 1000; value < 1e13; value *= 1.37) {
    Bytes bytes;
    Writer out{bytes};
    write_quantity(out, value);
    Reader in{bytes};
    EXPECT_NEAR(read_quantity(in) / value, 1, 3e-4);
  }
}

TEST(Heartbeat, KeepsItsFieldsApart) {
  Heartbeat sent{7, 8, {{1e3}, {2e3}, {3e3}, {4e3}, {5e3}, {6e3}, {7e3}, {9e3}, 99, 300ms}, 55, kText};
  sent.report.terms = RelayTerms{{8e3}, 20ms, 40ms, 0.75};
  sent.report.intake_limit = IntakeLimit::kBacklog;
  sent.report.place = Place{3, 16'000'000, true};
  sent.report.progress = 1234;
  const Bytes bytes = encode(sent);
  const Heartbeat heard = decode_heartbeat(bytes).value();
  const Report& report = heard.report;
  const RelayTerms& terms = report.terms.value();

  EXPECT_EQ(std::tuple(heard.run, heard.serial, report.stream_end, heard.held_end, copy_of(heard.note)),
            std::tuple(7, 8, 99, 55, kText));
  double expected = 0;
  for (const Rate rate : {report.uplink, report.uplink_used, report.downlink, report.downlink_used,
                          report.output, report.intake, report.demand, terms.capacity, report.checks})
    EXPECT_NEAR(rate.bytes_per_second, expected += 1e3, 5);
  EXPECT_EQ(report.intake_limit, IntakeLimit::kBacklog);
  EXPECT_EQ(report.progress, 1234U);
  EXPECT_EQ(report.place, sent.report.place);
  EXPECT_NEAR(terms.load, 0.75, 1e-3);
  EXPECT_NEAR(ratio(report.round_trip_farthest, 300ms), 1, 1e-3);
  EXPECT_NEAR(ratio(terms.penalty, 40ms), 1, 1e-3);
  EXPECT_NEAR(ratio(terms.queue, 20ms), 1, 1e-3);
}

TEST(Heartbeat, KeepsItsFlagsApart) {
  constexpr std::array kFlags{&Report::catching_up,
                              &Report::muted,
                              &Report::gathering,
                              &Report::sees_loss,
                              &Report::downlink_congested,
                              &Report::meeting,
                              &Report::output_untried,
                              &Report::intake_untried,
                              &Report::is_ahead};
  for (const auto raised : kFlags) {
    Heartbeat sent;
    sent.report.*raised = true;
    const Report heard = decode_heartbeat(encode(sent)).value().report;
    EXPECT_FALSE(heard.terms);
    for (const auto flag : kFlags) EXPECT_EQ(heard.*flag, flag == raised);
  }
}

TEST(Heartbeat, CarriesTheRoundTripsOfASmallNetworkOnly) {
  Heartbeat sent{.note = kText, .serves_first = true, .distances = Distances{200ms, {0, 5, 70}}};
  const Bytes bytes = encode(sent);
  const Heartbeat heard = decode_heartbeat(bytes).value();
  EXPECT_TRUE(heard.serves_first);
  EXPECT_EQ(heard.distances.value().round_trips, sent.distances->round_trips);
  EXPECT_NEAR(ratio(heard.distances->to_commit, 200ms), 1, 1e-3);
  EXPECT_EQ(copy_of(heard.note), kText);
  sent.distances->round_trips.resize(Distances::kMembersMax + 1);
  EXPECT_FALSE(decode_heartbeat(encode(sent)).value().distances);
}

TEST(Heartbeat, IsRefusedWhenCutShort) {
  const Bytes bytes = encode(Heartbeat{});
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(decode_heartbeat(ByteView{bytes}.first(size)));
}

}  // namespace
}  // namespace tallyrun::multicast
