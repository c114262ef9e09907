// Hands each frame to the part that it concerns.
#include "multicast/parts.h"

namespace tallyrun::multicast {
namespace {

template <typename... Handlers>
struct Cases : Handlers... {
  using Handlers::operator()...;
};
template <typename... Handlers>
Cases(Handlers...) -> Cases<Handlers...>;

}  // namespace

void Multicast::Parts::on_datagram(const Arrival& arrival, Instant now) {
  const MemberId from = arrival.from;
  if (!context.knows(from) || from == context.self()) return;
  notice_stall(now);
  context.timing.lateness.add(now - arrival.at, now);
  links.on_datagram(arrival);

  const Cases handle{
      [](Padding) {},
      [&](const Chunk& chunk) { on_chunk(arrival, chunk, now); },
      [&](const Sent& sent) { reassembler.on_sent(sent, now); },
      [&](const RelayReceipt& receipt) { dispatcher.on_receipt(from, receipt, now); },
      [&](const Request& request) { on_request(from, request, now); },
      [&](const Lack& lack) { requester.on_lack(from, lack, now); },
      [&](const Probe& probe) { links.on_probe(context.peer(from), probe, arrival.at, now); },
      [&](const ControlMessage& message) { on_message(from, message, now); },
      [&](HoldingsQuery) { gossip.on_query(from, own_end(), now); },
      [&](const Holdings& holdings) { gossip.on_holdings(from, holdings, now); },
  };
  for (Reader in{arrival.datagram}; in.left() > 0;) {
    const std::optional<Frame> frame = read_frame(in);
    // A datagram holds hundreds of requests, and even reading them all would let a flood take our thread.
    if (frame && std::holds_alternative<Request>(*frame) && !repair_server.admits_request(from, now)) return;
    frame ? std::visit(handle, *frame) : void(++context.peer(from).misconduct.malformed_datagrams);
  }
}

void Multicast::Parts::on_chunk(const Arrival& arrival, const Chunk& chunk, Instant now) {
  // A first hop that is not the sender's own would make the tree deeper than two.
  if (chunk.bytes.empty() || (chunk.leg == Leg::kFirstHop && chunk.origin != arrival.from)) {
    ++context.peer(arrival.from).misconduct.malformed_datagrams;
    return;
  }
  context.counters.chunk_bytes_received += chunk.bytes.size();
  if (chunk.leg == Leg::kFirstHop) {
    // A fresh first hop comes straight, so nothing later of its stream has been seen. A whole tail that
    // goes round again must take its turn, though.
    const bool late = chunk.offset < reassembler.stream(chunk.origin).inflow.gaps().known_end() &&
                      !context.peer(chunk.origin).report.respreading;
    relay.on_first_hop(chunk, arrival.at, now, late);
  }
  if (chunk.leg == Leg::kRepair) refetcher.on_chunk(arrival.from, chunk, now);
  if (!is_answer(chunk.leg)) live_bytes += chunk.bytes.size();
  if (!splicer.is_continued_by(arrival.from, chunk, arrival.storage)) hand_on_spliced(now);
  splicer.add(arrival.from, chunk, arrival.storage);

  // When a burst is lost, so are the hints about it. If the origin sent it, it lay just before this chunk.
  constexpr int kBurst = 8;
  if (arrival.missed >= kBurst && chunk.leg == Leg::kFanOut && chunk.origin == arrival.from) {
    const Offset lost = static_cast<Offset>(arrival.missed) * context.settings.datagram_bytes;
    reassembler.on_lost(chunk.origin, {chunk.offset - std::min(chunk.offset, lost), chunk.offset}, now);
  }
}

void Multicast::Parts::hand_on_spliced(Instant now) {
  splicer.flush([&](MemberId from, const Spliced& chunk) {
    if (is_answer(chunk.leg)) requester.on_answer(from, chunk, now);
    if (context.knows(chunk.origin)) planner.on_stream_bytes(chunk.origin, chunk.bytes.size());
    reassembler.on_chunk(from, chunk, now);
  });
}

void Multicast::Parts::on_request(MemberId from, const Request& request, Instant now) {
  if (request.origin == context.self()) {
    dispatcher.on_request(from, request.range);
    if (!request.verified_only && respread.on_request(from, request.range, own_end(), now)) {
      return repair_server.put_off(from, request);
    }
  }
  repair_server.on_request(from, request, now);
}

void Multicast::Parts::on_message(MemberId from, const ControlMessage& message, Instant now) {
  const std::optional<ControlRouter::Delivery> delivery = router.on_message(from, message, now);
  if (!delivery) return;
  if (delivery->kind == ControlMessage::Kind::kOneOff) {
    context.actions.messages.push_back(
        {delivery->author, Bytes(delivery->body.begin(), delivery->body.end())});
  } else if (const std::optional<Heartbeat> heartbeat = decode_heartbeat(delivery->body)) {
    on_heartbeat(delivery->author, *heartbeat, message.route == ControlMessage::Route::kDirect, now);
  } else {
    ++context.peer(delivery->author).misconduct.malformed_datagrams;
  }
}

void Multicast::Parts::on_heartbeat(MemberId author, const Heartbeat& heartbeat, bool direct, Instant now) {
  const Report& report = heartbeat.report;
  const Peer& peer = context.peer(author);
  const bool was_live = context.is_live(peer, now);
  const Rate intake_before = peer.report.intake;
  // A member's first word cannot echo ours yet. It counts as a sign of life, but its note does not.
  const bool echoes_us = replay_guard.is_recent(author, heartbeat);
  const bool is_recent = direct || echoes_us;
  if (!is_recent && peer.reported != kLongAgo) {
    replay_guard.on_doubted(author, heartbeat);
    return heartbeats.hurry(author);
  }
  if (!heartbeats.on_heartbeat(author, heartbeat, direct, now)) return;
  replay_guard.on_counted(author, heartbeat);
  context.peer(author).hears_us = echoes_us;

  if (is_recent && !heartbeat.note.empty())
    context.actions.notes.push_back({author, Bytes(heartbeat.note.begin(), heartbeat.note.end())});
  reassembler.on_claim(author, author, report.stream_end, now);
  reassembler.on_claim(author, context.self(), heartbeat.held_end, now);
  respread.on_held(std::min(heartbeat.held_end, own_end()), now);

  // A narrow downlink cannot wait for the next plan, nor a member that has just come for its chunks.
  const bool binds = report.intake < planner.plan().total * 1.1;
  if (!was_live || (binds && report.intake != intake_before)) {
    rates_due = std::min(rates_due, now + context.timing.heartbeat / 20);
  }
}

}  // namespace tallyrun::multicast
