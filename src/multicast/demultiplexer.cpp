#include "multicast/demultiplexer.h"

#include "base/overloaded.h"

namespace tallyrun::multicast {

void Demultiplexer::on_datagram(const Arrival& arrival, Instant now) {
  const bool is_data = Splicer::takes(arrival.datagram);
  if (!is_data || !splicer_.has_room_for(arrival)) flush(now);
  if (!is_peer(arrival.from)) return;
  if (is_data) {
    splicer_.add(arrival);
    return splicer_.keep_copy();
  }

  Arrivals one = Arrivals::of(arrival);
  if (MtuDiscovery::follows_lost_probe(arrival)) --one.missed;
  count(one, now);
  if (!MtuDiscovery::is_probe(arrival.datagram)) read_frames(arrival.from, arrival.datagram, arrival.at, now);
}

void Demultiplexer::flush(Instant now) {
  if (!splicer_.empty()) on_burst(splicer_.finish(), now);
}

void Demultiplexer::on_burst(const Burst& burst, Instant now) {
  if (!is_peer(burst.from)) return;
  count(burst, now);
  if (burst.relay_state) parts_.context.peer(burst.from).on_relay_state(*burst.relay_state, now);
  for (const ChunkRun& run : burst.runs) on_chunks(burst.from, run, burst.first_at, now);
  for (const Sent& sent : burst.announced) parts_.reassembler.on_sent(sent, now);
  for (const Bytes& frames : burst.unread) read_frames(burst.from, frames, burst.last_at, now);

  // A long loss takes its announcements with it. If the origin itself sent it, it lay just before this run,
  // unless that begins a round.
  constexpr int kLongLoss = 8;
  if (burst.missed < kLongLoss || burst.runs.empty() || burst.relay_state) return;
  if (const ChunkRun& run = burst.runs.front(); run.leg == Leg::kFanOut && run.origin == burst.from) {
    const Offset lost = static_cast<Offset>(burst.missed) * context_.datagram_bytes_to(burst.from);
    parts_.reassembler.on_lost(run.origin, {run.offset - std::min(run.offset, lost), run.offset}, now);
  }
}

void Demultiplexer::count(const Arrivals& arrivals, Instant now) {
  controller_.notice_stall(now);
  for (const Instant arrived : {arrivals.first_at, arrivals.last_at}) parts_.host.on_datagram(arrived, now);
  parts_.uplink.on_datagram(arrivals.first_at);
  parts_.mtu_discovery.on_datagrams(arrivals);
  parts_.links.on_datagrams(parts_.context.peer(arrivals.from), arrivals, now);
}

void Demultiplexer::read_frames(MemberId from, ByteView frames, Instant arrived, Instant now) {
  Peer& sender = parts_.context.peer(from);
  const Overloaded handle{
      [](Padding) {},
      [&](const Chunk& chunk) { on_chunks(from, chunk, arrived, now); },
      [&](const Sent& sent) { parts_.reassembler.on_sent(sent, now); },
      [&](const Have& have) {
        if (parts_.lazy_push.follows(from)) parts_.reassembler.on_have(from, have, now);
      },
      [&](const RelayReceipt& receipt) {
        if (parts_.dispatcher.on_receipt(from, receipt, now)) sender.on_receipt(receipt, now);
      },
      [&](const RelayState& state) { sender.on_relay_state(state, now); },
      [&](const Request& request) { on_request(from, request, now); },
      [&](const Lack& lack) { parts_.requester.on_lack(from, lack, now); },
      [&](const Probe& probe) { parts_.links.on_probe(sender, from, probe, arrived, now); },
      [&](const ControlMessage& message) { on_message(from, message, now); },
      [&](HoldingsQuery) { parts_.gossip.on_query(from, parts_.own_end(), now); },
      [&](const Holdings& holdings) { on_holdings(from, holdings, now); },
  };
  for (Reader in{frames}; in.left() > 0;) {
    const std::optional<Frame> frame = read_frame(in);
    // A datagram holds hundreds of requests, and even reading them all would let a flood take our thread.
    if (frame && std::holds_alternative<Request>(*frame) && !parts_.repair_server.admits_request(from, now))
      return;
    frame ? std::visit(handle, *frame) : parts_.conduct.of(from).on_malformed();
  }
}

void Demultiplexer::on_chunks(MemberId from, const ChunkRun& run, Instant arrived, Instant now) {
  // A first hop that is not the sender's own would make the tree deeper than two.
  if (run.bytes.empty() || (run.leg == Leg::kFirstHop && run.origin != from))
    return parts_.conduct.of(from).on_malformed();
  if (!is_parity(run.offset)) parts_.outbox.counters.chunk_bytes_received += run.bytes.size();
  if (run.leg == Leg::kFirstHop) on_first_hops(run, arrived, now);
  if (run.leg == Leg::kRepair && parts_.refetcher.on_chunk(from, run.whole(), now)) {
    parts_.requester.on_refetched(from, run, now);
  } else if (is_answer(run.leg)) {
    parts_.requester.on_answer(from, run, now);
  } else {
    parts_.budget.on_live_bytes(run.bytes.size());
  }
  if (is_parity(run.offset)) return parts_.parity.on_parity(run, now);
  if (context_.knows(run.origin)) parts_.planner.on_stream_bytes(run.origin, run.bytes.size());
  parts_.reassembler.on_chunk(from, run, now);
  parts_.parity.on_stream_bytes(run, now);
}

// If later bytes of its stream have come already, a chunk is on its second way and holds them up. That is not
// so while the origin sends a whole tail again.
void Demultiplexer::on_first_hops(const ChunkRun& run, Instant arrived, Instant now) {
  const Offset known_end = parts_.reassembler.stream(run.origin).inflow.gaps().known_end();
  const bool late = run.offset < known_end && !context_.peer(run.origin).report.respreading;
  parts_.relay.on_first_hops(run, arrived, now, late);
}

void Demultiplexer::on_holdings(MemberId from, const Holdings& holdings, Instant now) {
  if (!parts_.gossip.admits_answer(from, holdings)) return;
  for (std::size_t i = 0; i < holdings.ends.size() && index_of(holdings.first) + i < context_.peers.size();
       ++i)
    parts_.reassembler.on_claim(from, member_at(index_of(holdings.first) + i), holdings.ends[i], now);
}

void Demultiplexer::on_request(MemberId from, const Request& request, Instant now) {
  if (request.origin == context_.self()) {
    parts_.dispatcher.on_request(from, request.range);
    if (!request.verified_only && parts_.respread.on_request(from, request.range, parts_.own_end(), now)) {
      return parts_.repair_server.put_off(from, request);
    }
  }
  parts_.repair_server.on_request(from, request, now);
}

void Demultiplexer::on_message(MemberId from, const ControlMessage& message, Instant now) {
  const std::optional<ControlRouter::Delivery> delivery = parts_.router.on_message(from, message, now);
  if (!delivery) return;
  if (delivery->kind == ControlMessage::Kind::kRepair)
    return on_forwarded_repair(delivery->author, delivery->body, now);
  if (delivery->kind != ControlMessage::Kind::kHeartbeat) {
    Actions& actions = parts_.outbox.actions;
    (delivery->kind == ControlMessage::Kind::kVotes ? actions.votes : actions.messages)
        .push_back({delivery->author, Bytes(delivery->body.begin(), delivery->body.end())});
  } else if (const std::optional<Heartbeat> heartbeat = decode_heartbeat(delivery->body)) {
    on_heartbeat(delivery->author, *heartbeat, message.route == ControlMessage::Route::kDirect, now);
  } else {
    parts_.conduct.of(delivery->author).on_malformed();
  }
}

void Demultiplexer::on_forwarded_repair(MemberId author, ByteView body, Instant now) {
  Reader in{body};
  const Frame frame = read_frame(in).value_or(Padding{});
  if (const auto* request = std::get_if<Request>(&frame)) {
    if (parts_.repair_server.admits_request(author, now))
      parts_.repair_server.on_forwarded_request(author, *request, now);
  } else if (const auto* chunk = std::get_if<Chunk>(&frame); chunk != nullptr && chunk->leg == Leg::kRepair) {
    on_chunks(author, *chunk, now, now);
  } else {
    parts_.conduct.of(author).on_malformed();
  }
}

void Demultiplexer::on_heartbeat(MemberId author, const Heartbeat& heartbeat, bool direct, Instant now) {
  Peer& peer = parts_.context.peer(author);
  if (heartbeat.report.overdue) parts_.router.on_overdue(author, now);
  // A member's first word cannot echo ours yet. It counts as a sign of life, but its note does not.
  const bool echoes_us = parts_.replay_guard.is_recent(author, heartbeat);
  const bool is_recent = direct || echoes_us;
  if (!is_recent && peer.reported != kLongAgo) {
    parts_.replay_guard.on_doubted(author, heartbeat);
    return parts_.heartbeats.hurry(author);
  }
  const Heartbeats::News news = parts_.heartbeats.on_heartbeat(author, heartbeat, direct, now);
  if (news == Heartbeats::News::kStale) {
    // After a false serial, our word on what to skip would otherwise echo that one, and pass for a replay.
    if (!parts_.context.is_live(peer, now)) parts_.replay_guard.on_doubted(author, heartbeat);
    return;
  }
  if (news == Heartbeats::News::kRestarted) Links::on_restart(peer, peer.report, now);
  parts_.replay_guard.on_counted(author, heartbeat);
  controller_.on_report(peer, heartbeat.report, now);
  peer.on_heartbeat(heartbeat, echoes_us, now);
  parts_.mtu_discovery.on_heartbeat(author, heartbeat, now);
  parts_.atlas.on_heartbeat(author, heartbeat, news == Heartbeats::News::kRestarted);

  if (is_recent && !heartbeat.note.empty())
    parts_.outbox.actions.notes.push_back({author, Bytes(heartbeat.note.begin(), heartbeat.note.end())});
  parts_.reassembler.on_claim(author, author, heartbeat.report.stream_end, now);
  parts_.reassembler.on_claim(author, context_.self(), heartbeat.held_end, now);
}

}  // namespace tallyrun::multicast
