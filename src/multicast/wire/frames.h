// A datagram is a run of frames. docs/wire-format.md has their layouts.
#pragma once

#include <optional>
#include <variant>

#include "base/codec.h"
#include "base/ids.h"
#include "measure/path.h"

namespace tallyrun::multicast {

// Numbers the chunks that one origin hands to one relay.
using SequenceNumber = std::uint64_t;
// The first is a random multiple of this, so a relay knows which it has missed even if they were the first.
inline constexpr SequenceNumber kFirstSequenceStep = 64;

enum class Leg : std::uint8_t {
  kFanOut = 1,            // from a relay, or the origin itself, to a reassembler
  kFirstHop = 2,          // from the origin to a relay
  kRepair = 3,            // asked for, from bytes that the sender has verified
  kUnverifiedRepair = 4,  // asked for, from bytes that the sender has not verified yet
};
constexpr bool is_answer(Leg leg) { return leg == Leg::kRepair || leg == Leg::kUnverifiedRepair; }

// Bytes of a stream. It names itself, so any route is right and a second copy is harmless.
struct Chunk {
  Leg leg = Leg::kFanOut;
  MemberId origin{};
  Offset offset = 0;
  ByteView bytes;
  // First hops only.
  SequenceNumber sequence = 0;
  Duration age{};  // of its block, when it left the origin

  Range range() const { return {offset, offset + bytes.size()}; }
};

// "I have fanned this out. If you lack it, it was lost, and your neighbours have it."
struct Sent {
  MemberId origin{};
  Range range;
};

// "I have this stream up to here." To a near member that follows the sender.
struct Have {
  MemberId origin{};
  Offset end = 0;
};

// A relay's word to everybody, at the head of each round.
struct RelayState {
  Duration queue{};  // until all that it holds has left
  double load = 0;   // what it has lately been given, over its capacity
};

// A relay's word to one origin.
struct RelayReceipt {
  SequenceNumber seen_end = 0;
  SequenceNumber done_end = 0;
  std::vector<Range> missing;  // sequences that it will not fan out: lost, refused or stale
  Duration queue{};            // as measured
  Duration penalty{};          // what origins should add to that, because the relay wants less work
};

// A larger request is refused.
inline constexpr std::uint64_t kRequestBytesMax = 1 << 20;

struct Request {
  MemberId origin{};
  Range range;
  bool verified_only = false;
};

// The answer to that part of a request which will not be served.
struct Lack {
  MemberId origin{};
  Range range;
  bool busy = false;  // it may well have the bytes
};

// Control frames fit the datagram that every path carries, so a longer body is malformed.
inline constexpr std::size_t kControlBytesMax = 1200;

// A heartbeat, a one-off message, some votes or a frame of a repair, on one leg of its way.
struct ControlMessage {
  enum class Kind : std::uint8_t { kHeartbeat, kOneOff, kVotes, kRepair };
  enum class Route : std::uint8_t { kDirect, kToForwarder, kFromForwarder };

  Kind kind = Kind::kHeartbeat;
  Route route = Route::kDirect;
  bool urgent = false;
  MemberId far_end{};     // with a forwarder: the addressee on the first leg, the author on the second
  std::uint64_t tag = 0;  // with a forwarder: shows that it was not altered
  ByteView body;
  // With a forwarder, which could repeat it: its author's run, and a count for this addressee. A heartbeat
  // has its own.
  std::uint32_t run = 0, number = 0;
};

struct HoldingsQuery {};

// How far the sender has verified the streams of consecutive members.
struct Holdings {
  MemberId first{};
  std::vector<Offset> ends;
};

struct Padding {};

using measure::Probe;
using Frame = std::variant<Padding, Chunk, Sent, RelayReceipt, Request, Lack, Probe, ControlMessage,
                           HoldingsQuery, Holdings, Have, RelayState>;

void write_frame(Writer& out, const Frame& frame);
std::optional<Frame> read_frame(Reader& in);
// With a Chunk, a Sent or a RelayState, by its first byte.
bool begins_with_data(ByteView datagram);

// What precedes a chunk's bytes. It ends with their count, in two bytes.
std::size_t chunk_header_size(const Chunk& chunk);
// Returns its end.
std::uint8_t* write_chunk_header(const Chunk& chunk, std::uint8_t* to);

}  // namespace tallyrun::multicast
