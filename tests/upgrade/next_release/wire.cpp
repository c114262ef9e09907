// The next wire format has a new frame for heartbeats. A peer that is sent those too early hears none, and
// takes the sender for dead. Beside that, every probe is followed by a frame that older peers must skip.
#include "multicast/members/heartbeats.h"
#include "multicast/members/hubs.h"
#include "multicast/wire/fields.h"
#include "multicast/wire/frames.h"

namespace {

// Of the heartbeat that is being sent.
thread_local tallyrun::WireVersion heartbeat_format = tallyrun::kWireVersion;

}  // namespace

#define encode(heartbeat) (heartbeat_format = wire_version_with(to), encode(heartbeat))
#define write_frame write_present_frame
#define read_frame read_present_frame
#include "multicast/members/heartbeats.cpp"  // NOLINT(bugprone-suspicious-include)
#include "multicast/wire/frames.cpp"         // NOLINT(bugprone-suspicious-include)
#undef encode
#undef write_frame
#undef read_frame

namespace tallyrun::multicast {

constexpr std::uint8_t kNewHeartbeat = kLaterTypeMin, kRemark = kLaterTypeMax;

void write_frame(Writer& out, const Frame& frame) {
  const auto* message = std::get_if<ControlMessage>(&frame);
  if (heartbeat_format > kWireVersion && message != nullptr &&
      message->kind == ControlMessage::Kind::kHeartbeat && message->route == ControlMessage::Route::kDirect) {
    out.fixed(kNewHeartbeat);
    return out.sized_bytes(message->body);
  }
  write_present_frame(out, frame);
  if (std::holds_alternative<Probe>(frame)) {
    out.fixed(kRemark);
    out.sized_bytes(as_bytes("from the next release"));
  }
}

std::optional<Frame> read_frame(Reader& in) {
  if (Reader{in}.fixed<std::uint8_t>() != kNewHeartbeat) return read_present_frame(in);
  in.bytes(1);
  const ControlMessage heartbeat{.body = in.sized_bytes()};
  return in.ok() ? std::optional<Frame>{heartbeat} : std::nullopt;
}

}  // namespace tallyrun::multicast
