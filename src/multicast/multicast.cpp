#include "multicast/multicast.h"

#include "multicast/parts.h"

namespace tallyrun::multicast {

Multicast::Multicast(const Settings& settings, Group group, std::uint64_t seed, Instant now)
    : parts_{std::make_unique<Parts>(settings, seed, now)} {
  set_group(std::move(group), now);
}

Multicast::~Multicast() = default;

void Multicast::set_group(Group group, Instant now) { parts_->set_group(std::move(group), now); }

void Multicast::on_datagram(const Arrival& arrival, Instant now) { parts_->on_datagram(arrival, now); }

Actions Multicast::poll(Instant now) {
  parts_->poll(now);
  return std::exchange(parts_->context.actions, {});
}

void Multicast::on_sent(Instant began, Instant now) { parts_->links.on_sent(began, now); }

Instant Multicast::next_deadline() const { return parts_->next_deadline(); }

// In a large network every node gets a steady trickle. Nobody waits for one that is no hub, and its wait is
// the last of a batch's way.
Duration Multicast::gather_time() const {
  const Context& context = parts_->context;
  if (is_small(context)) return {};

  const auto members = static_cast<Duration::rep>(context.group.members.size());
  return context.report.terms ? std::min<Duration>(members * 10us, context.timing.round_trip_max / 15)
                              : std::min<Duration>(members * 80us, context.timing.round_trip_max / 4);
}

Duration Multicast::turn_time() const { return parts_->context.timing.turn; }

void Multicast::seek(MemberId origin, Offset offset, Instant now) {
  if (origin == parts_->context.self()) parts_->respread.cancel();
  if (parts_->reassembler.has_stream(origin)) parts_->reassembler.seek(origin, offset, true, now);
}

void Multicast::suspend(MemberId origin) {
  Reassembler& reassembler = parts_->reassembler;
  if (reassembler.has_stream(origin))
    reassembler.seek(origin, reassembler.stream(origin).inflow.accepted(), false, kLongAgo);
}

void Multicast::accept(MemberId origin, Offset end, Instant now) {
  if (!parts_->reassembler.has_stream(origin)) return;
  const Inflow::Verdict verdict = parts_->reassembler.accept(origin, end, now);
  if (verdict.bytes > 0) parts_->links.on_accepted(verdict.bytes, verdict.waited, now);
}

void Multicast::reject(MemberId origin, Instant now) {
  if (parts_->reassembler.has_stream(origin)) parts_->reassembler.reject(origin, now);
}

void Multicast::refetch(MemberId origin, Range range, Instant) {
  if (parts_->reassembler.has_stream(origin) && !range.empty()) parts_->refetcher.add(origin, range);
}

void Multicast::cancel_refetch(MemberId origin, Range range) { parts_->refetcher.cancel(origin, range); }

std::uint64_t Multicast::bytes_refetched(MemberId origin, Range range) const {
  return parts_->refetcher.bytes_fetched(origin, range);
}

void Multicast::on_read(std::uint64_t id, Slice bytes, Instant) {
  if (id == Respread::kReadId) return parts_->respread.on_read(std::move(bytes));
  parts_->repair_server.on_read(id, std::move(bytes));
}

void Multicast::on_offered(std::size_t bytes, Instant now) { parts_->gate.on_offered(bytes, now); }

Admission Multicast::admission(std::size_t waiting_bytes, Instant now) {
  Admission admission = parts_->gate.admission(waiting_bytes, now);
  // A new block could not be delivered before the old ones anyway.
  if (parts_->respread.running()) admission.opens_at = kNever;
  return admission;
}

void Multicast::on_admitted(std::size_t bytes, Instant now) { parts_->gate.on_admitted(bytes, now); }

bool Multicast::has_room_to_publish(std::size_t bytes) const {
  const std::size_t share = parts_->context.memory_for_sending();
  return bytes <= share - std::min(share, parts_->dispatcher.memory()) + parts_->context.allowance_left();
}

void Multicast::publish(Slice block, Instant now) {
  const MemberId self = parts_->context.self();
  const Offset offset = parts_->reassembler.stream(self).inflow.accepted();
  parts_->reassembler.seek(self, offset + block.size(), false, now);
  parts_->dispatcher.publish(offset, std::move(block));
}

void Multicast::retire(Instant now) {
  if (parts_->retiring_since) return;
  parts_->retiring_since = parts_->replan_due = now;
  parts_->heartbeats.hurry_all();
}

bool Multicast::retired(Instant now) const {
  const Parts& parts = *parts_;
  // Our word has to reach the origins, and their last chunks have to reach us.
  return parts.retiring_since && now - *parts.retiring_since > parts.context.timing.round_trip_max * 3 / 2 &&
         !parts.relay.has_train() && parts.dispatcher.memory() == 0;
}

void Multicast::set_note(MemberId peer, Bytes note, bool urgent) {
  TALLYRUN_CHECK(note.size() <= kNoteBytesMax);
  if (parts_->context.knows(peer)) parts_->heartbeats.set_note(peer, std::move(note), urgent);
}

void Multicast::repeat_note(MemberId peer) {
  if (parts_->context.knows(peer)) parts_->heartbeats.hurry(peer);
}

void Multicast::send_message(MemberId peer, Bytes text) {
  TALLYRUN_CHECK(text.size() <= kMessageBytesMax);
  if (!parts_->context.knows(peer) || peer == parts_->context.self()) return;
  parts_->messages.emplace_back(peer, std::move(text));
}

Duration Multicast::heartbeat_period() const { return parts_->context.timing.heartbeat; }

Duration Multicast::round_trip_max() const { return parts_->context.timing.round_trip_max; }

std::vector<MemberId> Multicast::absent_members(Instant now) const {
  std::vector<MemberId> absent;
  for (const Peer& peer : parts_->context.peers) {
    const bool live = peer.id == parts_->context.self() || is_live(peer.id, now);
    if (live && parts_->planner.floor().is_absent(peer.id)) absent.push_back(peer.id);
  }
  return absent;
}

bool Multicast::is_live(MemberId peer, Instant now) const {
  const Context& context = parts_->context;
  return context.knows(peer) && context.is_live(context.peer(peer), now);
}

}  // namespace tallyrun::multicast
