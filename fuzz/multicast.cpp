// Datagrams from three hostile peers into a live Multicast that also has a stream of its own.
// input = (step:u8 length:varint datagram)*, where a step chooses the sender, a pause and a verdict.
#include "multicast/multicast.h"
#include "fuzz/target.h"
#include "multicast/wire/frames.h"
#include "multicast/wire/report.h"

namespace tallyrun::fuzz {
namespace {

using namespace multicast;

constexpr std::size_t kMembers = 4;
const Settings kSettings{.uplink_hint = Rate::megabits(10),
                         .downlink_hint = Rate::megabits(10),
                         .memory_bytes = 256 << 10,
                         .block_bytes_max = 16 << 10};

Group group() {
  Group group{.pair_key = [](MemberId) { return PairKey{}; }};
  for (std::size_t index = 0; index < kMembers; ++index) group.members.push_back({member_at(index)});
  return group;
}

Bytes block_of(std::uint32_t size) {
  Bytes block;
  Writer{block}.fixed(size);
  block.resize(size);
  return block;
}

void answer(Multicast& node, bool accepts, Instant now) {
  const Actions actions = node.poll(now);
  for (const Read& read : actions.reads) node.on_read(read.id, Slice::adopt(Bytes(read.range.size())), now);
  for (const Extract& candidate : actions.candidates) {
    // No true block is as short as a bare length.
    if (accepts && candidate.bytes.size() > 4) {
      node.accept(candidate.origin, candidate.offset + candidate.bytes.size(), now);
    } else {
      node.reject(candidate.origin, now);
      accepts = false;
    }
  }
}

}  // namespace

std::vector<Bytes> examples() {
  const Rate rate = Rate::megabits(10);
  const Report report{.uplink = rate,
                      .downlink = rate,
                      .output = rate,
                      .intake = rate,
                      .demand = rate,
                      .terms = RelayTerms{rate}};
  const Bytes heartbeat = encode(Heartbeat{.serial = 1, .report = report});
  const Bytes block = block_of(100);
  const MemberId peer{1};
  const std::vector<Frame> frames{
      ControlMessage{.body = heartbeat},
      Probe{.wants_echo = true, .echo = {{}}},
      Chunk{Leg::kFirstHop, peer, 0, block},
      Chunk{Leg::kRepair, peer, 200, block},
      Sent{peer, {100, 200}},
      Request{member_at(0), {0, 3000}},
      Lack{peer, {100, 200}},
      RelayReceipt{.seen_end = 2, .missing = {{0, 1}}},
      ControlMessage{ControlMessage::Kind::kOneOff, ControlMessage::Route::kToForwarder, true, member_at(2),
                     0, block},
      HoldingsQuery{},
      Have{member_at(2), 700},
      RelayState{60ms, 0.9},
      Holdings{peer, {500, 600}}};
  Bytes input;
  for (const Frame& frame : frames) {
    for (std::uint8_t step = 0; step < 2; ++step) {
      Bytes datagram;
      Writer out{datagram};
      write_frame(out, frame);
      Writer{input}.fixed<std::uint8_t>(0x30 + step);
      Writer{input}.sized_bytes(datagram);
    }
  }
  return {input};
}

void check(ByteView input) {
  Instant now = Instant{} + 1h;
  Multicast node{kSettings, group(), 1, now};
  for (Reader in{input}; in.left() > 0;) {
    const auto step = in.fixed<std::uint8_t>();
    const MemberId from = member_at(1 + (step & 3) % (kMembers - 1));
    node.on_datagram({from, in.sized_bytes(), now, (step & 4) != 0 ? 1 : 0}, now);
    node.on_offered(2000, now);
    if (node.admission(2000, now).opens_at <= now) {
      node.on_admitted(2000, 1, now);
      node.publish(Slice::adopt(block_of(2000)), now);
    }
    now += 100us * (1 << (step >> 4));
    answer(node, (step & 8) == 0, now);
    TALLYRUN_CHECK(node.status(now).memory_bytes <= kSettings.memory_bytes + kSettings.block_bytes_max);
  }
}

}  // namespace tallyrun::fuzz
