#include "lab/member/stand_in.h"

namespace tallyrun::lab::member {
namespace {

using multicast::ControlMessage;
using multicast::Leg;

constexpr Duration kHeartbeat = 250ms;
// The node's timers are parts of the largest round trip, so it is told of a network that spans the world.
constexpr Duration kRoundTripTold = 300ms;
constexpr std::uint64_t kChunksPerSample = 101;
constexpr std::size_t kDatagramBytesSafe = 1100;

Instant clock_now() { return Instant::clock::now(); }

}  // namespace

StandIn::StandIn(const ledger::Roster& roster, std::span<const std::unique_ptr<Stream>> streams,
                 MemberId self, Rate demand, Rate planned, std::unique_ptr<net::Transport> transport)
    : streams_{streams},
      self_{self},
      overhead_{net::datagram_overhead(roster)},
      transport_{std::move(transport)},
      custodian_{roster, streams, self},
      heartbeat_{.report = {.uplink = kLink,
                            .downlink = kLink,
                            .output = kLink,
                            .intake = kLink,
                            .demand = demand,
                            .round_trip_farthest = kRoundTripTold,
                            .terms = multicast::RelayTerms{}},
                 .planned = planned},
      heartbeat_due_{clock_now() + kHeartbeat * index_of(self) / streams.size()} {}

void StandIn::poll() {
  while (transport_->receive([&](const Arrival& arrival) { on_datagram(arrival); }).more_waiting) continue;
  const Instant now = clock_now();
  if (now >= heartbeat_due_) send_heartbeat(now);
  if (std::exchange(owes_echo_, false)) send_frames({path_.probe(false, clock_now())});
}

void StandIn::on_datagram(const Arrival& arrival) {
  path_.on_datagram(arrival.missed);
  heartbeat_.datagram_largest = std::max(heartbeat_.datagram_largest, arrival.datagram.size());
  totals_.wire_bytes_received.fetch_add(arrival.datagram.size() + overhead_, std::memory_order_relaxed);
  for (Reader in{arrival.datagram}; in.left() > 0;) {
    const std::optional<multicast::Frame> frame = multicast::read_frame(in);
    if (!frame) return;
    if (const auto* chunk = std::get_if<multicast::Chunk>(&*frame)) on_chunk(*chunk, arrival.at);
    if (const auto* message = std::get_if<ControlMessage>(&*frame)) on_message(*message);
    if (const auto* request = std::get_if<multicast::Request>(&*frame)) serve(*request);
    if (const auto* probe = std::get_if<multicast::Probe>(&*frame)) {
      path_.on_probe(*probe, arrival.at);
      owes_echo_ |= probe->wants_echo;
    }
  }
}

void StandIn::on_chunk(const multicast::Chunk& chunk, Instant arrived) {
  (is_answer(chunk.leg) ? totals_.fetched_bytes : totals_.relayed_bytes)
      .fetch_add(chunk.bytes.size(), std::memory_order_relaxed);
  if (chunk.leg != Leg::kFanOut || ++chunks_ % kChunksPerSample != 0) return;
  if (const std::optional<Instant> given = streams_[index_of(chunk.origin)]->first_hop_of(chunk.offset))
    relay_delays_.push_back({*given, arrived - *given});
}

void StandIn::on_message(const ControlMessage& message) {
  if (message.route != ControlMessage::Route::kDirect) return;
  if (message.kind == ControlMessage::Kind::kOneOff) {
    for (const Bytes& reply : custodian_.on_message(message.body))
      send_frames({ControlMessage{.kind = ControlMessage::Kind::kOneOff, .body = reply}});
  } else if (const std::optional<multicast::Heartbeat> heard = multicast::decode_heartbeat(message.body)) {
    heartbeat_.echo = heard->run + static_cast<std::uint32_t>(heard->serial);
    held_by_node_ = heard->held_end;
    stream().forget(heard->held_end);
    custodian_.on_note(heard->note);
    totals_.ready = custodian_.is_ready();
  }
}

void StandIn::serve(const multicast::Request& request) {
  Range rest = request.range;
  for (const Stream* stream = streams_[index_of(request.origin)].get(); stream != nullptr && !rest.empty();) {
    const Slice bytes = stream->read(rest);
    if (bytes.empty()) break;
    send(Leg::kRepair, {request.origin, rest.begin, bytes});
    rest.begin += bytes.size();
  }
  if (!rest.empty()) send_frames({multicast::Lack{request.origin, rest}});
}

void StandIn::send_heartbeat(Instant now) {
  heartbeat_due_ = std::max(heartbeat_due_ + kHeartbeat, now);
  const Bytes note = custodian_.note(now);
  ++heartbeat_.serial;
  heartbeat_.report.stream_end = stream().end().offset;
  multicast::Heartbeat heartbeat = heartbeat_;
  heartbeat.note = note;
  heartbeat_.datagram_largest = 0;
  oldest_kept_ = custodian_.oldest_kept();
  const Bytes body = encode(heartbeat);
  send_frames({ControlMessage{.body = body}, path_.probe(false, clock_now())});
}

void StandIn::send(Leg leg, const Piece& piece) {
  const std::size_t size = kMtu - overhead_;
  multicast::TrainBuilder train{size, piece.bytes.size() / size + 2};
  for (std::size_t at = 0; at < piece.bytes.size();) {
    const multicast::SequenceNumber sequence = leg == Leg::kFirstHop ? first_hops_++ : 0;
    at += train.add_some({leg, piece.origin, piece.offset + at, piece.bytes.view().subspan(at), sequence});
  }
  if (leg == Leg::kFirstHop) totals_.first_hop_bytes += piece.bytes.size();
  if (leg == Leg::kRepair) totals_.repair_bytes_sent += piece.bytes.size();
  send_train(train);
}

void StandIn::request(MemberId origin, Range range) { send_frames({multicast::Request{origin, range}}); }

void StandIn::send_frames(const std::vector<multicast::Frame>& frames) {
  multicast::TrainBuilder train{kDatagramBytesSafe};
  for (const multicast::Frame& frame : frames) train.add(frame);
  send_train(train);
}

void StandIn::send_train(multicast::TrainBuilder& train) {
  transport_->send(std::array{train.finish_for(kNode)}, clock_now());
}

}  // namespace tallyrun::lab::member
