#include "multicast/multicast.h"

#include "multicast/demultiplexer.h"

namespace tallyrun::multicast {

Multicast::Multicast(const Settings& settings, Group group, std::uint64_t seed, Instant now)
    : parts_{std::make_unique<Parts>(settings, seed, now)},
      controller_{std::make_unique<Controller>(*parts_)},
      demultiplexer_{std::make_unique<Demultiplexer>(*parts_, *controller_)} {
  set_group(std::move(group), now);
}

Multicast::~Multicast() = default;

void Multicast::set_group(Group group, Instant now) {
  parts_->set_group(std::move(group), now);
  controller_->replan_now(now);
}

void Multicast::on_datagram(const Arrival& arrival, Instant now) {
  if (parts_->former_members.contains(arrival.from)) return parts_->former_members.on_datagram(arrival);
  demultiplexer_->on_datagram(arrival, now);
}

void Multicast::on_burst(const Burst& burst, Instant now) { demultiplexer_->on_burst(burst, now); }

Actions Multicast::poll(Instant now) {
  Parts& parts = *parts_;
  controller_->notice_stall(now);
  demultiplexer_->flush(now);
  parts.uplink.count_time_lost(now);
  controller_->poll(now);
  parts.heartbeats.poll(now);
  parts.vote_sender.poll(now);
  parts.router.poll(now);
  parts.former_members.poll(parts.outbox.actions, now);
  parts.relay.poll(now);
  parts.dispatcher.poll(now);
  parts.requester.poll(now);
  parts.lazy_push.poll(now);
  parts.uplink.poll(controller_->sending_rate(now), now);
  if (const std::optional<Read> read = parts.respread.poll()) parts.outbox.actions.reads.push_back(*read);
  parts.host.end_turn(!parts.outbox.actions.trains.empty(), now);
  Actions due = parts.coalescer.take_due(pace(), now);
  controller_->expect_poll(std::max({now, pace().turn_until, next_deadline()}));
  return due;
}

void Multicast::set_memory(std::size_t bytes) { parts_->context.settings.memory_bytes = bytes; }

void Multicast::on_sent(Instant now) { parts_->links.on_sent(now); }

Instant Multicast::next_deadline() const {
  const Parts& parts = *parts_;
  // Chores can wait for the turn that the gathered datagrams will bring anyway.
  const Instant chores = std::min({controller_->next_deadline(), parts.links.next_deadline(),
                                   parts.heartbeats.next_deadline(), parts.lazy_push.next_deadline()});
  return std::min({std::max(chores, pace().gather_until), demultiplexer_->next_deadline(),
                   parts.router.next_deadline(), parts.vote_sender.next_deadline(),
                   parts.former_members.next_deadline(), parts.relay.next_deadline(),
                   parts.dispatcher.next_deadline(), parts.requester.next_deadline(),
                   parts.uplink.next_deadline(), parts.coalescer.next_deadline()});
}

const Pace& Multicast::pace() const { return parts_->host.pace(); }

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
  if (verdict.bytes > 0) parts_->host.on_stored(verdict.bytes, verdict.waited, now);
}

void Multicast::on_sync_begun(Instant now) { parts_->host.on_sync_begun(now); }
void Multicast::on_sync_ended(Instant now) { parts_->host.on_sync_ended(now); }

void Multicast::reject(MemberId origin, Instant now) {
  if (parts_->reassembler.has_stream(origin)) parts_->reassembler.reject(origin, now);
}

bool Multicast::has_gathered(MemberId origin, Instant since) const {
  return parts_->reassembler.has_gathered(origin, since);
}

void Multicast::refetch(MemberId origin, Range range, Instant) {
  if (parts_->reassembler.has_stream(origin) && !range.empty()) parts_->refetcher.add(origin, range);
}

void Multicast::cancel_refetch(MemberId origin, Range range) { parts_->refetcher.cancel(origin, range); }

std::uint64_t Multicast::bytes_refetched(MemberId origin, Range range) const {
  return parts_->refetcher.bytes_fetched(origin, range);
}

void Multicast::on_read(std::uint64_t id, Slice bytes, Instant now) {
  if (id == Respread::kReadId) return parts_->respread.on_read(std::move(bytes));
  parts_->repair_server.on_read(id, std::move(bytes), now);
}

void Multicast::uphold(const Dispute& dispute, Instant now) { parts_->reassembler.uphold(dispute, now); }

void Multicast::on_offered(std::size_t bytes, Instant now) { parts_->gate.on_offered(bytes, now); }

Admission Multicast::admission(std::size_t waiting_bytes, Instant now) {
  Admission admission = parts_->gate.admission(waiting_bytes, now);
  // A new block could not be delivered before the old ones anyway.
  if (parts_->respread.running()) admission.opens_at = kNever;
  return admission;
}

void Multicast::on_admitted(std::size_t bytes, std::size_t batches, Instant now) {
  parts_->gate.on_admitted(bytes, batches, now);
}

bool Multicast::make_room_to_publish(std::size_t bytes, Instant now) {
  const auto has_room = [&] { return bytes <= parts_->dispatcher.memory_left(); };
  if (has_room()) return true;
  parts_->refetcher.make_way(now);
  parts_->reassembler.make_way(now);
  return has_room();
}

void Multicast::publish(Slice block, Instant now) {
  const MemberId self = parts_->context.self();
  const Offset offset = parts_->reassembler.stream(self).inflow.accepted();
  parts_->reassembler.seek(self, offset + block.size(), false, now);
  parts_->dispatcher.publish(offset, std::move(block), now);
}

void Multicast::retire(Instant now) { controller_->retire(now); }

bool Multicast::retired(Instant now) const {
  const std::optional<Instant> since = controller_->retiring_since();
  return since && now - *since > parts_->context.timing.retirement() && !parts_->relay.has_train() &&
         parts_->dispatcher.memory() == 0;
}

void Multicast::write_notes_with(NoteWriter writer) {
  parts_->heartbeats.write_notes_with(std::move(writer));
}

void Multicast::hurry_note(MemberId peer) {
  if (parts_->context.knows(peer)) parts_->heartbeats.hurry(peer);
}

void Multicast::write_votes_with(VoteWriter writer) { parts_->vote_sender.write_with(std::move(writer)); }

void Multicast::set_awaits_votes(bool awaits) { controller_->set_awaits_votes(awaits); }

void Multicast::hurry_votes() { parts_->vote_sender.hurry_all(); }

void Multicast::hurry_votes(MemberId peer) {
  if (parts_->context.knows(peer)) parts_->vote_sender.hurry(peer);
}

void Multicast::set_overdue(bool overdue) { controller_->set_overdue(overdue); }

void Multicast::send_message(MemberId peer, Bytes text) {
  TALLYRUN_CHECK(text.size() <= kMessageBytesMax);
  if (parts_->former_members.contains(peer)) return parts_->former_members.send(peer, std::move(text));
  if (!parts_->context.knows(peer) || peer == parts_->context.self()) return;
  parts_->router.send_one_off(peer, std::move(text));
}

Duration Multicast::heartbeat_period() const { return parts_->context.timing.heartbeat; }

Duration Multicast::round_trip_max() const { return parts_->context.timing.round_trip_max; }

Duration Multicast::heartbeat_period_vouched(Instant now) const {
  const Context& context = parts_->context;
  const auto affordable = [&](const Report& report) {
    return multicast::heartbeat_period(context.group.members.size(),
                                       std::min(report.uplink, report.downlink));
  };
  return std::max(affordable(context.report),
                  context.vouched([&](const Peer& peer) { return affordable(peer.report); }, now));
}

Duration Multicast::round_trip_vouched(Instant now) const {
  return parts_->context.vouched([](const Peer& peer) { return peer.path.round_trip(); }, now);
}

std::vector<MemberId> Multicast::absent_members(Instant now) const {
  std::vector<MemberId> absent;
  for (const Peer& peer : parts_->context.peers) {
    const bool live = peer.id == parts_->context.self() || is_live(peer.id, now);
    if (live && parts_->planner.floor().is_absent(peer.id)) absent.push_back(peer.id);
  }
  return absent;
}

Rate Multicast::receiver_floor() const { return parts_->planner.floor().rate(); }

WireVersion Multicast::wire_version_with(MemberId peer) const {
  return parts_->heartbeats.wire_version_with(peer);
}

std::optional<Version> Multicast::version_of(MemberId member) const {
  return parts_->heartbeats.version_of(member);
}

bool Multicast::is_live(MemberId peer, Instant now) const {
  const Context& context = parts_->context;
  return context.knows(peer) && context.is_live(context.peer(peer), now);
}

Status Multicast::status(Instant now) const { return status_of(*parts_, now); }

}  // namespace tallyrun::multicast
