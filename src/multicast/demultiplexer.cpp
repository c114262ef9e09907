#include "multicast/demultiplexer.h"

#include "base/overloaded.h"

namespace tallyrun::multicast {

void Demultiplexer::on_datagram(const Arrival& arrival, Instant now) {
  const MemberId from = arrival.from;
  if (!context_.knows(from) || from == context_.self()) return;
  controller_.notice_stall(now);
  parts_.host.on_datagram(arrival.at, now);
  Peer& sender = parts_.context.peer(from);
  parts_.mtu_discovery.on_datagram(arrival);
  if (MtuDiscovery::is_probe(arrival.datagram)) {
    Arrival probe = arrival;
    if (MtuDiscovery::follows_lost_probe(arrival)) --probe.missed;
    return parts_.links.on_datagram(sender, probe);
  }
  parts_.links.on_datagram(sender, arrival);

  const Overloaded handle{
      [](Padding) {},
      [&](const Chunk& chunk) { on_chunk(arrival, chunk, now); },
      [&](const Sent& sent) { parts_.reassembler.on_sent(sent, now); },
      [&](const Have& have) {
        if (parts_.lazy_push.follows(from)) parts_.reassembler.on_have(from, have, now);
      },
      [&](const RelayReceipt& receipt) {
        if (parts_.dispatcher.on_receipt(from, receipt, now)) sender.on_receipt(receipt);
      },
      [&](const Request& request) { on_request(from, request, now); },
      [&](const Lack& lack) { parts_.requester.on_lack(from, lack, now); },
      [&](const Probe& probe) { parts_.links.on_probe(sender, from, probe, arrival.at, now); },
      [&](const ControlMessage& message) { on_message(from, message, now); },
      [&](HoldingsQuery) { parts_.gossip.on_query(from, parts_.own_end(), now); },
      [&](const Holdings& holdings) { on_holdings(from, holdings, now); },
  };
  for (Reader in{arrival.datagram}; in.left() > 0;) {
    const std::optional<Frame> frame = read_frame(in);
    // A datagram holds hundreds of requests, and even reading them all would let a flood take our thread.
    if (frame && std::holds_alternative<Request>(*frame) && !parts_.repair_server.admits_request(from, now))
      return;
    frame ? std::visit(handle, *frame) : parts_.conduct.of(from).on_malformed();
  }
}

void Demultiplexer::on_chunk(const Arrival& arrival, const Chunk& chunk, Instant now) {
  // A first hop that is not the sender's own would make the tree deeper than two.
  if (chunk.bytes.empty() || (chunk.leg == Leg::kFirstHop && chunk.origin != arrival.from))
    return parts_.conduct.of(arrival.from).on_malformed();
  parts_.outbox.counters.chunk_bytes_received += chunk.bytes.size();
  if (chunk.leg == Leg::kFirstHop) {
    // If later bytes of its stream have come already, this chunk is on its second way and holds them up. That
    // is
    // not so while the origin sends a whole tail again.
    const bool late = chunk.offset < parts_.reassembler.stream(chunk.origin).inflow.gaps().known_end() &&
                      !context_.peer(chunk.origin).report.respreading;
    parts_.relay.on_first_hop(chunk, arrival.at, now, late);
  }
  if (chunk.leg == Leg::kRepair) parts_.refetcher.on_chunk(arrival.from, chunk, now);
  if (!is_answer(chunk.leg)) parts_.budget.on_live_bytes(chunk.bytes.size());
  if (!splicer_.is_continued_by(arrival.from, chunk, arrival.storage)) flush(now);
  splicer_.add(arrival.from, chunk, arrival.storage);

  // A lost burst takes its announcements with it. If the origin itself sent it, it lay just before this
  // chunk.
  constexpr int kBurst = 8;
  if (arrival.missed >= kBurst && chunk.leg == Leg::kFanOut && chunk.origin == arrival.from) {
    const Offset lost = static_cast<Offset>(arrival.missed) * context_.datagram_bytes_to(arrival.from);
    parts_.reassembler.on_lost(chunk.origin, {chunk.offset - std::min(chunk.offset, lost), chunk.offset},
                               now);
  }
}

void Demultiplexer::flush(Instant now) {
  splicer_.flush([&](MemberId from, const Spliced& chunk) {
    if (is_answer(chunk.leg)) parts_.requester.on_answer(from, chunk, now);
    if (context_.knows(chunk.origin)) parts_.planner.on_stream_bytes(chunk.origin, chunk.bytes.size());
    parts_.reassembler.on_chunk(from, chunk, now);
  });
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

  if (is_recent && !heartbeat.note.empty())
    parts_.outbox.actions.notes.push_back({author, Bytes(heartbeat.note.begin(), heartbeat.note.end())});
  parts_.reassembler.on_claim(author, author, heartbeat.report.stream_end, now);
  parts_.reassembler.on_claim(author, context_.self(), heartbeat.held_end, now);
}

}  // namespace tallyrun::multicast
