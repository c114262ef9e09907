#include "multicast/relay/relay.h"

#include <cmath>

namespace tallyrun::multicast {

void Relay::on_plan(Rate capacity, bool meets_everyone, Instant now) {
  change_queue(0, now);
  capacity_ = capacity;
  receivers_.clear();
  std::size_t seeing_loss = 0, seeing_heavy_loss = 0, flooded = 0;
  const auto add = [&](const Peer& peer) {
    if (!context_.is_live(peer, now) || peer.report.muted) return;
    receivers_.push_back(peer.id);
    seeing_loss += peer.report.sees_loss ? 1 : 0;
    seeing_heavy_loss += peer.report.sees_heavy_loss ? 1 : 0;
    flooded += peer.report.flooded ? 1 : 0;
  };
  std::vector<bool> is_neighbour(context_.peers.size());
  for (const MemberId id : context_.neighbours) is_neighbour[index_of(id)] = true;
  for (const Peer& peer : context_.peers) {
    if (meets_everyone && !is_neighbour[index_of(peer.id)]) add(peer);
  }
  std::for_each(context_.neighbours.rbegin(), context_.neighbours.rend(),
                [&](MemberId id) { add(context_.peer(id)); });
  recalling_ = seeing_loss > 0 || now - collapsed_ < 4 * context_.timing.round_trip_max;
  recalling_twice_ = 4 * seeing_heavy_loss > receivers_.size();
  // Only while there are enough others for them to fetch it from.
  sparing_flooded_ = 4 * flooded <= receivers_.size();
  forget_gone(now - context_.timing.round_trip_max);
}

void Relay::change_queue(std::ptrdiff_t bytes, Instant now) {
  queue_smoothed_ = queue_smoothed(now);
  queue_changed_ = now;
  queued_bytes_ += bytes;
}

Duration Relay::queue_smoothed(Instant now) const {
  const Duration present = queue();
  if (now == queue_changed_) return queue_smoothed_;
  return present + scaled(queue_smoothed_ - present,
                          std::exp(-ratio(now - queue_changed_, context_.timing.round_trip_max / 6)));
}

Policer::Queue Relay::queue_for_policer() const {
  const Timing& timing = context_.timing;
  const auto length = static_cast<double>(queued_bytes_);
  const double memory_free =
      static_cast<double>(context_.memory_for_relaying()) - static_cast<double>(memory());
  // A small relay idles unless the next datagram is waiting.
  return {
      .length = length,
      .target = std::max(capacity_.bytes_in(timing.relay_queue_target()), 2 * context_.datagram_payload()),
      .room = std::min(memory_free, capacity_.bytes_in(8 * timing.round_trip_max) - length)};
}

Rate Relay::planned_by_others(Instant now) const {
  const Rate equal_share = capacity_ / static_cast<double>(context_.group.members.size());
  Rate planned;
  for (const Peer& peer : context_.peers) {
    if (context_.is_live(peer, now))
      planned += policer_.credible_plan(peer.id, peer.planned, equal_share, now);
  }
  return planned;
}

void Relay::on_first_hop(const Chunk& chunk, Instant arrived, Instant now, bool late) {
  const ByteView bytes = chunk.bytes;
  ReceiveWindow& client = clients_[chunk.origin];
  // After a stall of ours, the origin has long sent it another way.
  const bool stale = now - arrived > context_.timing.given_up();
  const bool full = !policer_.admits(chunk.origin, queue_for_policer(), context_.timing, now);
  // The origin may not have heard yet that we have restarted, or stepped down.
  if (stale || full || !context_.relays_for_others || is_shedding(now)) {
    client.on_refused(chunk.sequence, now);
    (full ? context_.counters.bytes_dropped_for_memory : context_.counters.stale_relay_bytes) += bytes.size();
  } else {
    client.on_taken(chunk.sequence, now);
    enqueue({chunk.origin, chunk.offset, Slice::copy_of(bytes), now, chunk.sequence,
             late && !policer_.is_policed(chunk.origin, now)},
            now);
  }
  receipts_due_ = std::min(receipts_due_, client.receipt_due());
}

void Relay::add_own(Offset offset, Slice bytes, Instant now, bool late) {
  enqueue({context_.self(), offset, std::move(bytes), now, std::nullopt, late}, now);
}

void Relay::enqueue(Entry entry, Instant now) {
  change_queue(static_cast<std::ptrdiff_t>(entry.bytes.size()), now);
  policer_.on_queued(entry.origin, entry.bytes.size(), now);
  if (!entry.late) return queue_.push_back(std::move(entry));
  // A head start, and no more, so that a stream of late chunks cannot starve the rest.
  entry.at -= context_.timing.round_trip_max * 2 / 3;
  const auto is_older = [&](const Entry& other) { return other.at <= entry.at; };
  const auto place = std::partition_point(queue_.begin(), queue_.end(), is_older);
  queue_.insert(place, std::move(entry));
}

void Relay::dequeue(const Entry& entry, Instant now) {
  change_queue(-static_cast<std::ptrdiff_t>(entry.bytes.size()), now);
  policer_.on_left(entry.origin, entry.bytes.size());
}

void Relay::begin_round(Instant now) {
  const std::size_t datagrams = context_.datagrams_for(capacity_.bytes_in(context_.timing.fan_out_round()));
  TrainBuilder train{context_.settings.datagram_bytes,
                     std::min(datagrams, queued_bytes_ / context_.settings.datagram_bytes + 2)};
  round_.recalled = std::exchange(to_recall_again_, recalling_twice_ ? to_recall_ : std::vector<Sent>{});
  round_.recalled.insert(round_.recalled.end(), to_recall_.begin(), to_recall_.end());
  to_recall_.clear();
  recall_due_ = kNever;
  for (const Sent& sent : round_.recalled) train.add(sent);
  while (!queue_.empty() && (round_.entries.empty() || train.datagrams_full() < datagrams))
    board(train, datagrams);
  round_.train = train.finish();
  round_.receivers = receivers_;
  turn_ = 0;
  if (round_.receivers.empty()) end_round(now);
}

// Moves as much of the queue's head into the round as fits a train of this many datagrams.
void Relay::board(TrainBuilder& train, std::size_t datagrams) {
  Entry& head = queue_.front();
  std::size_t added = 0;
  do {
    added +=
        train.add_some({Leg::kFanOut, head.origin, head.offset + added, head.bytes.view().subspan(added)});
  } while (added < head.bytes.size() && train.datagrams_full() < datagrams);
  if (added == head.bytes.size()) {
    round_.entries.push_back(std::move(head));
    queue_.pop_front();
  } else {
    round_.entries.push_back({head.origin, head.offset, head.bytes.part(0, added), head.at});
    head.offset += added;
    head.bytes = head.bytes.after(added);
  }
}

void Relay::end_round(Instant now) {
  forget_gone(now - context_.timing.round_trip_max);
  for (Entry& entry : round_.entries) {
    dequeue(entry, now);
    if (entry.sequence)
      entry.late ? clients_[entry.origin].on_left() : clients_[entry.origin].on_done(*entry.sequence);
    if (recalling_) recall({entry.origin, {entry.offset, entry.offset + entry.bytes.size()}});
    remember(std::move(entry), now);
  }
  round_.entries.clear();
  if (!to_recall_.empty() || !to_recall_again_.empty())
    recall_due_ = now + 2 * context_.timing.fan_out_round();
}

// The next round tells what this one sent, so that a receiver need not wait to learn that it lost some.
void Relay::recall(const Sent& sent) {
  constexpr std::size_t kRecalledMax = 40;
  if (!to_recall_.empty() && to_recall_.back().origin == sent.origin &&
      to_recall_.back().range.end == sent.range.begin) {
    to_recall_.back().range.end = sent.range.end;
  } else if (to_recall_.size() < kRecalledMax) {
    to_recall_.push_back(sent);
  }
}

// Behind a flooded downlink or a congested path, a receiver is only told of a round, and fetches it nearby.
bool Relay::is_told_only(const Peer& receiver) {
  return (receiver.report.flooded && sparing_flooded_) ||
         (receiver.core.congested() && !context_.random.chance(receiver.core.part_to_send()));
}

// Most receivers get the round's own train. An origin is spared its own bytes.
Slice Relay::train_for(const Peer& receiver) {
  const bool told_only = is_told_only(receiver);
  const auto is_its_own = [&](const Entry& entry) { return entry.origin == receiver.id; };
  if (!told_only && std::none_of(round_.entries.begin(), round_.entries.end(), is_its_own))
    return round_.train;

  TrainBuilder train{context_.settings.datagram_bytes};
  for (const Sent& sent : round_.recalled) {
    if (sent.origin != receiver.id) train.add(sent);
  }
  for (const Entry& entry : round_.entries) {
    const Chunk chunk{Leg::kFanOut, entry.origin, entry.offset, entry.bytes.view()};
    if (is_its_own(entry)) continue;
    told_only ? train.add(Sent{chunk.origin, chunk.range()}) : train.add_all(chunk);
  }
  return train.finish();
}

bool Relay::is_overdue(Instant now) const {
  return !round_.entries.empty() && now - round_.entries.front().at > context_.timing.round_trip_max / 2;
}

std::optional<Train> Relay::next_train(Instant now) {
  while (has_train()) {
    if (turn_ == round_.receivers.size()) {
      begin_round(now);
      continue;
    }
    const Peer& receiver = context_.peer(round_.receivers[turn_++]);
    Train train{receiver.id, train_for(receiver)};
    if (turn_ == round_.receivers.size()) end_round(now);
    if (!train.datagrams.empty()) return train;
  }
  return std::nullopt;
}

void Relay::poll(Instant now) {
  // With no next round in sight, an empty one tells of the last.
  if (now >= recall_due_ && !has_train()) begin_round(now);
  if (now < receipts_due_) return;
  receipts_due_ = kNever;
  // Or the origin would hand what we refuse straight back to us.
  const Duration queue = context_.relays_for_others ? queue_told(now) : context_.timing.round_trip_max;
  for (auto& [origin, client] : clients_) {
    if (client.receipt_due() <= now) context_.send(origin, client.receipt(queue, context_.timing, now));
    receipts_due_ = std::min(receipts_due_, client.receipt_due());
  }
}

Instant Relay::next_deadline() const { return std::min(receipts_due_, has_train() ? kNever : recall_due_); }

}  // namespace tallyrun::multicast
