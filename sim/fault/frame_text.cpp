#include "sim/fault/frame_text.h"

#include "ledger/hex.h"
#include "multicast/wire/frames.h"
#include "multicast/wire/report.h"
#include "sim/fault/trace.h"

namespace tallyrun::sim::fault {
namespace {

using namespace multicast;

std::string part(std::string_view kind, MemberId origin, Range range) {
  return fmt::format(" {} {}[{},{})", kind, origin, range.begin, range.end);
}

struct Describer {
  std::string operator()(const Chunk& chunk) const {
    constexpr std::array kLegs{"fan-out", "first-hop", "repair", "unverified-repair"};
    return part(kLegs.at(static_cast<std::size_t>(chunk.leg) - 1), chunk.origin, chunk.range());
  }
  std::string operator()(const Sent& sent) const { return part("sent", sent.origin, sent.range); }
  std::string operator()(const RelayState&) const { return "relay state"; }
  std::string operator()(const Have& have) const { return part("have", have.origin, {0, have.end}); }
  std::string operator()(const Request& request) const {
    return part("request", request.origin, request.range);
  }
  std::string operator()(const Lack& lack) const { return part("lack", lack.origin, lack.range); }
  std::string operator()(const RelayReceipt&) const { return " relay-receipt"; }
  std::string operator()(const Holdings& holdings) const {
    return fmt::format(" holdings({})", fmt::join(holdings.ends, ","));
  }
  std::string operator()(const ControlMessage& message) const {
    const std::string route =
        message.route == ControlMessage::Route::kDirect ? "" : fmt::format("[{}]", message.far_end);
    if (message.kind == ControlMessage::Kind::kOneOff)
      return fmt::format(" message{}({})", route, ledger::to_hex(message.body));
    if (message.kind == ControlMessage::Kind::kVotes)
      return fmt::format(" votes{}({})", route, ledger::to_hex(message.body));
    if (message.kind == ControlMessage::Kind::kRepair)
      return fmt::format(" forwarded{}({})", route, frames_as_text(message.body));
    const std::optional<Heartbeat> heartbeat = decode_heartbeat(message.body);
    return fmt::format(" heartbeat{}({})", route, heartbeat ? ledger::to_hex(heartbeat->note) : "malformed");
  }
  std::string operator()(const auto&) const { return ""; }
};

}  // namespace

std::string frames_as_text(ByteView datagram) {
  std::string text;
  for (Reader in{datagram}; in.left() > 0;) {
    const std::optional<Frame> frame = read_frame(in);
    text += frame ? std::visit(Describer{}, *frame) : " malformed";
  }
  return text;
}

}  // namespace tallyrun::sim::fault
