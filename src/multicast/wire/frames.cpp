#include "multicast/wire/frames.h"

#include "multicast/wire/fields.h"

namespace tallyrun::multicast {
namespace {

// Types 1 to 4 are the chunks, by their Leg.
enum Type : std::uint8_t {
  kPadding = 0,
  kSent = 5,
  kRelayReceipt,
  kRequest,
  kLack,
  kProbe,
  kControlMessage,
  kHoldingsQuery,
  kHoldings,
  kHave,
  kRelayState,
};

// The types of later releases. Each is followed by its length, so that this one can skip it.
constexpr std::uint8_t kLaterTypeMin = 32, kLaterTypeMax = 127;

constexpr std::size_t kChunkHeaderBytesMax = 1 + 3 * varint_size(UINT64_MAX) + 3;
constexpr Duration kAgeUnit = 2ms;
// A RelayState has one byte for the root of its queue in these units, and one for its load in percent.
constexpr Duration kQueueUnit = 250us;
constexpr double kPercent = 100;
constexpr std::uint64_t kListMax = 256;
constexpr unsigned kOneOffFlag = 1, kUrgentFlag = 2, kVotesFlag = 16, kRepairFlag = 32;

bool is_numbered(const ControlMessage& message) {
  return message.kind != ControlMessage::Kind::kHeartbeat && message.route != ControlMessage::Route::kDirect;
}

struct FrameWriter {
  Writer& out;

  void byte(unsigned value) const { out.fixed(static_cast<std::uint8_t>(value)); }
  void stream_range(Type type, MemberId origin, Range range) const {
    byte(type);
    write(out, origin);
    write(out, range);
  }

  void operator()(Padding) const { byte(kPadding); }
  void operator()(HoldingsQuery) const { byte(kHoldingsQuery); }
  void operator()(const Sent& sent) const { stream_range(kSent, sent.origin, sent.range); }
  void operator()(const Have& have) const {
    byte(kHave);
    write(out, have.origin);
    out.varint(have.end);
  }
  void operator()(const RelayState& state) const {
    byte(kRelayState);
    for (const double figure :
         {std::sqrt(std::max(0.0, ratio(state.queue, kQueueUnit))), state.load * kPercent})
      byte(static_cast<unsigned>(std::max(0.0, std::min<double>(UINT8_MAX, std::round(figure)))));
  }
  void operator()(const Lack& lack) const {
    stream_range(kLack, lack.origin, lack.range);
    byte(lack.busy ? 1 : 0);
  }
  void operator()(const Request& request) const {
    stream_range(kRequest, request.origin, request.range);
    byte(request.verified_only ? 1 : 0);
  }
  void operator()(const Chunk& chunk) const {
    std::array<std::uint8_t, kChunkHeaderBytesMax> header;
    out.bytes({header.data(), write_chunk_header(chunk, header.data())});
    out.bytes(chunk.bytes);
  }
  void operator()(const RelayReceipt& receipt) const {
    byte(kRelayReceipt);
    write(out, Range{receipt.done_end, receipt.seen_end});
    write(out, receipt.queue);
    write(out, receipt.penalty);
    out.varint(receipt.missing.size());
    for (const Range sequences : receipt.missing) write(out, sequences);
  }
  void operator()(const Probe& probe) const {
    byte(kProbe);
    byte((probe.wants_echo ? 1 : 0) | (probe.echo ? 2 : 0));
    out.fixed(probe.sent);
    if (!probe.echo) return;
    out.fixed(probe.echo->sent);
    out.fixed(probe.echo->arrived);
    out.varint(probe.echo->received);
    out.varint(probe.echo->lost);
  }
  void operator()(const ControlMessage& message) const {
    byte(kControlMessage);
    byte((message.kind == ControlMessage::Kind::kOneOff ? kOneOffFlag : 0) |
         (message.kind == ControlMessage::Kind::kVotes ? kVotesFlag : 0) |
         (message.kind == ControlMessage::Kind::kRepair ? kRepairFlag : 0) |
         (message.urgent ? kUrgentFlag : 0) | static_cast<unsigned>(message.route) << 2);
    if (message.route != ControlMessage::Route::kDirect) {
      write(out, message.far_end);
      out.fixed(message.tag);
    }
    if (is_numbered(message)) {
      out.fixed(message.run);
      out.varint(message.number);
    }
    out.sized_bytes(message.body);
  }
  void operator()(const Holdings& holdings) const {
    byte(kHoldings);
    write(out, holdings.first);
    out.varint(holdings.ends.size());
    for (const Offset end : holdings.ends) out.varint(end);
  }
};

// Each item takes a byte or more, so a list gets no memory that the datagram does not bear out.
std::size_t read_count(Reader& in) { return in.varint(std::min<std::uint64_t>(kListMax, in.left())); }

Chunk read_chunk(Reader& in, Leg leg) {
  // A receipt must be able to name the number after it.
  const SequenceNumber sequence = leg == Leg::kFirstHop ? in.varint(kOffsetMax - 1) : 0;
  const Duration age = leg == Leg::kFirstHop ? in.fixed<std::uint8_t>() * kAgeUnit : 0s;
  const Chunk chunk{
      leg, read_member(in), in.varint(kOffsetMax), in.bytes(in.fixed<std::uint16_t>()), sequence, age};
  // A relay that cut such a chunk in two would itself send an offset that is too large.
  if (chunk.range().end > kOffsetMax) in.fail();
  return chunk;
}

RelayReceipt read_receipt(Reader& in) {
  const Range open = read_range(in);
  RelayReceipt receipt{
      .seen_end = open.end, .done_end = open.begin, .queue = read_duration(in), .penalty = read_duration(in)};
  receipt.missing.resize(read_count(in));
  for (Range& sequences : receipt.missing) sequences = read_range(in);
  return receipt;
}

RelayState read_relay_state(Reader& in) {
  const int root = in.fixed<std::uint8_t>();
  return {root * root * kQueueUnit, in.fixed<std::uint8_t>() / kPercent};
}

Probe read_probe(Reader& in) {
  const std::uint64_t flags = in.varint(3);
  Probe probe{in.fixed<measure::Tick>(), (flags & 1) != 0};
  const auto count = [&] { return static_cast<std::uint32_t>(in.varint(UINT32_MAX)); };
  if ((flags & 2) != 0) probe.echo = {in.fixed<measure::Tick>(), in.fixed<measure::Tick>(), count(), count()};
  return probe;
}

ControlMessage read_message(Reader& in) {
  using enum ControlMessage::Kind;
  const std::uint64_t flags = in.varint(2 * kRepairFlag - 1);
  const std::uint64_t kind = flags & (kOneOffFlag | kVotesFlag | kRepairFlag);
  ControlMessage message{kind == kOneOffFlag   ? kOneOff
                         : kind == kVotesFlag  ? kVotes
                         : kind == kRepairFlag ? kRepair
                                               : kHeartbeat,
                         static_cast<ControlMessage::Route>(flags >> 2 & 3), (flags & kUrgentFlag) != 0};
  if (std::popcount(kind) > 1 || message.route > ControlMessage::Route::kFromForwarder) in.fail();
  if (message.route != ControlMessage::Route::kDirect) {
    message.far_end = read_member(in);
    message.tag = in.fixed<std::uint64_t>();
  }
  if (is_numbered(message)) {
    message.run = in.fixed<std::uint32_t>();
    message.number = static_cast<std::uint32_t>(in.varint(UINT32_MAX));
  }
  message.body = in.sized_bytes();
  if (message.body.size() > kControlBytesMax) in.fail();
  return message;
}

Holdings read_holdings(Reader& in) {
  Holdings holdings{read_member(in)};
  holdings.ends.resize(read_count(in));
  for (Offset& end : holdings.ends) end = in.varint(kOffsetMax);
  return holdings;
}

Frame read_body(Reader& in, std::uint8_t type) {
  if (type > kPadding && type < kSent) return read_chunk(in, static_cast<Leg>(type));
  switch (type) {
    case kPadding:
      return Padding{};
    case kSent:
      return Sent{read_member(in), read_range(in)};
    case kRelayReceipt:
      return read_receipt(in);
    case kRequest:
      return Request{read_member(in), read_range(in), in.varint(1) == 1};
    case kLack:
      return Lack{read_member(in), read_range(in), in.varint(1) == 1};
    case kProbe:
      return read_probe(in);
    case kControlMessage:
      return read_message(in);
    case kHoldingsQuery:
      return HoldingsQuery{};
    case kHoldings:
      return read_holdings(in);
    case kRelayState:
      return read_relay_state(in);
    case kHave:
      return Have{read_member(in), in.varint(kOffsetMax)};
    default:
      type >= kLaterTypeMin&& type <= kLaterTypeMax ? void(in.sized_bytes()) : in.fail();
      return Padding{};
  }
}

}  // namespace

void write_frame(Writer& out, const Frame& frame) { std::visit(FrameWriter{out}, frame); }

std::optional<Frame> read_frame(Reader& in) {
  Frame frame = read_body(in, in.fixed<std::uint8_t>());
  if (!in.ok()) return std::nullopt;
  return frame;
}

bool begins_with_data(ByteView datagram) {
  const std::uint8_t type = datagram.empty() ? std::uint8_t{kPadding} : datagram.front();
  return (type > kPadding && type <= kSent) || type == kRelayState;
}

std::size_t chunk_header_size(const Chunk& chunk) {
  return 1 + (chunk.leg == Leg::kFirstHop ? varint_size(chunk.sequence) + 1 : 0) +
         varint_size(index_of(chunk.origin)) + varint_size(chunk.offset) + 2;
}

std::uint8_t* write_chunk_header(const Chunk& chunk, std::uint8_t* to) {
  *to++ = static_cast<std::uint8_t>(chunk.leg);
  if (chunk.leg == Leg::kFirstHop) {
    to = write_varint(chunk.sequence, to);
    *to++ = static_cast<std::uint8_t>(std::min<Duration::rep>(chunk.age / kAgeUnit, UINT8_MAX));
  }
  to = write_varint(chunk.offset, write_varint(index_of(chunk.origin), to));
  const auto length = static_cast<std::uint16_t>(chunk.bytes.size());
  std::memcpy(to, &length, sizeof length);
  return to + sizeof length;
}

}  // namespace tallyrun::multicast
