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

// Those of a relay in a full network.
multicast::RelayTerms terms_among(const Commons& commons) {
  const Rate capacity = commons.link / static_cast<double>(commons.streams.size() - 2);
  return {.capacity = capacity, .load = 1};
}

}  // namespace

StandIn::StandIn(const ledger::Roster& roster, Commons& commons, MemberId self, Rate demand,
                 std::unique_ptr<net::Transport> transport)
    : commons_{commons},
      self_{self},
      overhead_{net::datagram_overhead(roster)},
      transport_{std::move(transport)},
      custodian_{roster, *commons.streams[index_of(self)], self},
      voter_{roster, commons.streams, self},
      heartbeat_{.report = {.uplink = commons.link,
                            .downlink = commons.link,
                            .output = commons.link,
                            .intake = commons.link,
                            .demand = demand,
                            .round_trip_farthest = kRoundTripTold,
                            .terms = terms_among(commons)}},
      heartbeat_due_{clock_now() + kHeartbeat * index_of(self) / commons.streams.size()} {}

void StandIn::poll() {
  while (transport_
             ->receive([&](const Arrival& arrival) { on_datagram(arrival); }, [](const multicast::Burst&) {})
             .more_waiting)
    continue;
  const Instant now = clock_now();
  if (now >= heartbeat_due_) send_heartbeat(now);
  if (now >= votes_due_) send_votes(now);
  if (now >= relayed_.receipt_due()) send_frames({relayed_.receipt({}, now)});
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
    if (const auto* receipt = std::get_if<multicast::RelayReceipt>(&*frame))
      commons_.backpressure.on_receipt(*receipt);
    if (const auto* probe = std::get_if<multicast::Probe>(&*frame)) {
      path_.on_probe(*probe, arrival.at);
      owes_echo_ |= probe->wants_echo;
    }
  }
}

void StandIn::on_chunk(const multicast::Chunk& chunk, Instant arrived) {
  if (chunk.origin == kNode) return on_own_chunk(chunk, arrived);
  (is_answer(chunk.leg) ? totals_.fetched_bytes : totals_.relayed_bytes)
      .fetch_add(chunk.bytes.size(), std::memory_order_relaxed);
  if (chunk.leg != Leg::kFanOut || ++chunks_ % kChunksPerSample != 0) return;
  const std::optional<Instant> given = commons_.streams[index_of(chunk.origin)]->first_hop_of(chunk.offset);
  if (!given) return;
  relay_delays_.push_back({*given, arrived - *given});
  totals_.relay_sampled = *given;
}

void StandIn::on_own_chunk(const multicast::Chunk& chunk, Instant arrived) {
  totals_.own_bytes.fetch_add(chunk.bytes.size(), std::memory_order_relaxed);
  commons_.replica.add(chunk.offset, chunk.bytes);
  if (chunk.leg != Leg::kFirstHop) return;
  relayed_.on_taken(chunk.sequence, arrived);
  relayed_.on_done(chunk.sequence);
}

void StandIn::on_message(const ControlMessage& message) {
  if (message.route != ControlMessage::Route::kDirect || message.kind == ControlMessage::Kind::kVotes) return;
  if (message.kind == ControlMessage::Kind::kOneOff) {
    send_messages(custodian_.on_message(message.body));
    send_messages(voter_.on_message(message.body));
  } else if (const std::optional<multicast::Heartbeat> heard = multicast::decode_heartbeat(message.body)) {
    heartbeat_.echo = heard->run + static_cast<std::uint32_t>(heard->serial);
    commons_.backpressure.on_report(heard->report);
    held_by_node_ = heard->held_end;
    stream().forget(heard->held_end);
    send_messages(custodian_.on_note(heard->note));
    totals_.ready = custodian_.is_ready();
  }
}

void StandIn::serve(const multicast::Request& request) {
  Range rest = request.range;
  for (const Stream* stream = commons_.streams[index_of(request.origin)].get();
       stream != nullptr && !rest.empty();) {
    const Slice bytes = stream->read(rest);
    if (bytes.empty()) break;
    send(Leg::kRepair, {request.origin, rest.begin, bytes});
    rest.begin += bytes.size();
  }
  if (!rest.empty()) send_frames({multicast::Lack{request.origin, rest}});
}

void StandIn::send_heartbeat(Instant now) {
  heartbeat_due_ = std::max(heartbeat_due_ + kHeartbeat, now);
  const ledger::Tip held = commons_.replica.tip();
  const Bytes note = custodian_.note(held, now);
  heartbeat_.held_end = held.offset;
  voter_.on_heartbeat();
  ++heartbeat_.serial;
  heartbeat_.report.stream_end = stream().end().offset;
  multicast::Heartbeat heartbeat = heartbeat_;
  heartbeat.note = note;
  heartbeat_.datagram_largest = 0;
  oldest_kept_ = custodian_.oldest_kept();
  totals_.below_floor_bytes = custodian_.floor();
  totals_.own_blocks_trimmed = custodian_.blocks_trimmed_by_node();
  const Bytes body = encode(heartbeat);
  send_frames({ControlMessage{.body = body}, path_.probe(false, clock_now())});
}

void StandIn::send_votes(Instant now) {
  votes_due_ = std::max(votes_due_ + Voter::kPeriod, now);
  const Bytes body = voter_.votes(commons_.replica.tip());
  if (!body.empty()) send_frames({ControlMessage{.kind = ControlMessage::Kind::kVotes, .body = body}});
}

void StandIn::send(Leg leg, const Piece& piece) {
  multicast::TrainBuilder train{kMtu - overhead_};
  for (std::size_t at = 0; at < piece.bytes.size();) {
    const multicast::ChunkRun added =
        train.add_some({leg, piece.origin, piece.offset + at, piece.bytes.after(at), first_hops_}, SIZE_MAX);
    at += added.bytes.size();
    if (leg == Leg::kFirstHop) first_hops_ += added.count();
  }
  if (leg == Leg::kFirstHop) totals_.first_hop_bytes += piece.bytes.size();
  if (leg == Leg::kRepair) totals_.repair_bytes_sent += piece.bytes.size();
  send_train(train);
}

void StandIn::request(MemberId origin, Range range) { send_frames({multicast::Request{origin, range}}); }

void StandIn::send_messages(const std::vector<Bytes>& bodies) {
  for (const Bytes& body : bodies)
    send_frames({ControlMessage{.kind = ControlMessage::Kind::kOneOff, .body = body}});
}

void StandIn::send_frames(const std::vector<multicast::Frame>& frames) {
  multicast::TrainBuilder train{kDatagramBytesSafe};
  for (const multicast::Frame& frame : frames) train.add(frame);
  send_train(train);
}

// On loopback, each GSO batch arrives as it was sent.
void StandIn::send_train(multicast::TrainBuilder& train) {
  const Train whole = train.finish_for(kNode);
  const std::size_t bytes_max = commons_.coalesced_max * whole.datagram_bytes;
  if (whole.datagrams.size() <= bytes_max) return transport_->send({&whole, 1}, clock_now());
  std::vector<Train> parts;
  for (Slice rest = whole.datagrams.slice(); !rest.empty(); rest = rest.after(parts.back().datagrams.size()))
    parts.push_back({kNode, rest.part(0, std::min(bytes_max, rest.size())), whole.datagram_bytes});
  transport_->send(parts, clock_now());
}

}  // namespace tallyrun::lab::member
