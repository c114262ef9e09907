#include "multicast/relay/relay.h"

namespace tallyrun::multicast {
namespace {

void for_each_in(Range sequences, auto visit) {
  for (SequenceNumber sequence = sequences.begin; sequence < sequences.end; ++sequence) visit(sequence);
}

}  // namespace

void Relay::on_plan(Rate capacity, bool meets_everyone, bool for_others, Instant now) {
  capacity_ = capacity;
  taken_.set_memory(context_.timing.relay_load_memory(step()), now);
  for_others_ = for_others;
  const bool losing = now - collapsed_ < context_.timing.collapse_losses();
  find_served_first();
  fan_out_.choose_receivers(meets_everyone, losing, served_first_, now);
  express_.choose_receivers(meets_everyone, losing, served_first_, now);
  forget_gone(now - context_.timing.round_trip_max);
}

void Relay::find_served_first() {
  std::vector<bool> members(context_.peers.size());
  for (const Peer& peer : context_.peers) members[index_of(peer.id)] = peer.is_served_first;
  for (const MemberId pivot : context_.pivots) members[index_of(pivot)] = true;
  if (std::ranges::count(members, true) == 0) {
    served_first_.reset();
  } else if (!served_first_ || *served_first_ != members) {
    served_first_ = std::make_shared<const std::vector<bool>>(std::move(members));
  }
}

RelayState Relay::state(Instant now) const { return {queue(), taken_.rate(now) / capacity_}; }

// A few chunks that meet by chance fill a small relay for a long time. Handing one back costs its origin a
// round trip, and the network one copy.
bool Relay::is_slower_than_retry(MemberId origin) const {
  const Timing& timing = context_.timing;
  const Duration retry = context_.peer(origin).path.round_trip() + queue_common_ + timing.trips(2, 5);
  return step() > timing.fan_out_round() && queue() > step() && queue() + step() > retry;
}

Policer::Queue Relay::queue_for_policer() const {
  const Timing& timing = context_.timing;
  const auto length = static_cast<double>(queued_bytes_);
  const double memory_free =
      static_cast<double>(context_.memory_for_relaying()) - static_cast<double>(memory());
  // A small relay idles unless the next datagram is waiting.
  return {.capacity = capacity_,
          .length = length,
          .target = std::max(capacity_.bytes_in(std::max(queue_common_, timing.relay_queue_target())),
                             2 * context_.datagram_payload()),
          .room = std::min(memory_free, capacity_.bytes_in(timing.relay_queue_max()) - length)};
}

std::vector<Offset> Relay::first_unsent() const {
  std::vector<Offset> firsts(context_.peers.size(), kOffsetMax);
  const auto note = [&](const Entry& entry) {
    Offset& first = firsts[index_of(entry.origin)];
    first = std::min(first, entry.offset);
  };
  std::ranges::for_each(fan_out_.chunks(), note);
  queue_.for_each(note);
  return firsts;
}

// A fast relay queues a whole train as one entry, and a slow one each datagram.
void Relay::on_first_hops(const ChunkRun& run, Instant arrived, Instant now, bool late) {
  constexpr Duration kEntryTimeMax = 3ms;
  const double fitting =
      std::max(1.0, capacity_.bytes_in(kEntryTimeMax) / static_cast<double>(run.chunk_bytes));
  if (fitting >= static_cast<double>(run.count())) return on_first_hop(run, arrived, now, late);
  for (std::size_t first = 0, count = fitting; first < run.count(); first += count)
    on_first_hop(run.part(first, count), arrived, now, late);
}

void Relay::on_first_hop(const ChunkRun& chunk, Instant arrived, Instant now, bool late) {
  const Slice& bytes = chunk.bytes;
  ReceiveWindow& client = clients_[chunk.origin];
  // After a stall of ours, the origin has long sent it another way.
  const bool stale = now - arrived > context_.timing.given_up();
  const bool full =
      !policer_.admits(chunk.origin, chunk.bytes.size(), queue_for_policer(), context_.timing, now);
  const bool busy = is_shedding(now) || (!late && is_slower_than_retry(chunk.origin));
  // The origin may not have heard yet that we have restarted, or stepped down.
  if (stale || full || !for_others_ || busy) {
    for_each_in(chunk.sequences(), [&](SequenceNumber sequence) { client.on_refused(sequence, now); });
    (full ? outbox_.counters.bytes_dropped_for_memory : outbox_.counters.stale_relay_bytes) += bytes.size();
  } else {
    for_each_in(chunk.sequences(), [&](SequenceNumber sequence) { client.on_taken(sequence, now); });
    enqueue({chunk.origin, chunk.offset, bytes, now - chunk.age, chunk.sequences(),
             late && !policer_.is_policed(chunk.origin, now)},
            now);
  }
  receipts_due_ = std::min(receipts_due_, client.receipt_due());
}

void Relay::add_own(Offset offset, Slice bytes, Instant now, bool late, Duration age) {
  enqueue({context_.self(), offset, std::move(bytes), now - age, {}, late}, now);
}

// The chunk that was saved first goes first, so one from afar, from a slow uplink or on its second way makes
// up for that here. The age that one may claim is bounded, so that none can starve the rest.
void Relay::enqueue(Entry entry, Instant now) {
  queued_bytes_ += entry.bytes.size();
  taken_.add(static_cast<double>(entry.bytes.size()), now);
  policer_.on_queued(entry.origin, entry.bytes.size(), now);
  entry.at = std::max(entry.at, now - context_.timing.head_start());
  if (entry.origin != context_.self())
    entry.at -= std::min(context_.peer(entry.origin).path.round_trip() / 2, context_.timing.one_way());
  entry.served_first = served_first_;
  express_.add(entry);
  queue_.add(std::move(entry));
}

void Relay::dequeue(const Entry& entry) {
  queued_bytes_ -= entry.bytes.size();
  policer_.on_left(entry.origin, entry.bytes.size());
}

void Relay::begin_round(Instant now) {
  fan_out_.begin_round(queue_, capacity_.bytes_in(context_.timing.fan_out_round()), state(now));
  stated_ = now;
  if (!fan_out_.is_in_round()) end_round(now);
}

void Relay::end_round(Instant now) {
  forget_gone(now - context_.timing.round_trip_max);
  for (Entry& entry : fan_out_.end_round(now)) {
    dequeue(entry);
    if (!entry.sequences.empty()) {
      ReceiveWindow& client = clients_[entry.origin];
      for_each_in(entry.sequences,
                  [&](SequenceNumber sequence) { entry.late ? client.on_left() : client.on_done(sequence); });
    }
    remember(std::move(entry), now);
  }
}

std::optional<Train> Relay::next_train(Instant now) {
  while (express_.has_train()) {
    if (Train train = express_.next_train(capacity_, state(now), now); !train.datagrams.empty()) return train;
  }
  while (has_train()) {
    if (!fan_out_.is_in_round()) {
      begin_round(now);
      continue;
    }
    // The nearest receivers come last, and steer by it most.
    if (now - stated_ > 2 * context_.timing.fan_out_round()) {
      fan_out_.restate(state(now));
      stated_ = now;
    }
    Train train = fan_out_.next_train();
    if (!fan_out_.is_in_round()) end_round(now);
    if (!train.datagrams.empty()) return with_receipt(std::move(train), now);
  }
  return std::nullopt;
}

RelayReceipt Relay::receipt_for(ReceiveWindow& client, Instant now) {
  RelayReceipt receipt = client.receipt(context_.timing, now);
  receipt.queue = queue();
  // A node that does not relay for others says so, or they would hand what it refuses straight back.
  receipt.penalty = for_others_ ? penalty(now) : context_.timing.round_trip_max;
  return receipt;
}

// In a datagram of its own, a receipt costs five times as much.
Train Relay::with_receipt(Train train, Instant now) {
  constexpr std::size_t kReceiptBytes = 16;
  const auto client = clients_.find(train.to);
  if (client == clients_.end() || client->second.receipt_due() > now ||
      train.datagrams.size() + kReceiptBytes > train.count() * train.datagram_bytes)
    return train;
  TrainBuilder longer{train};
  longer.add(receipt_for(client->second, now));
  return longer.finish_for(train.to);
}

// One that only repeats, or tells what has left, waits for a round to ride on, but not so long that its
// origin would suspect a stall.
Instant Relay::receipt_due(const ReceiveWindow& client) const {
  if (client.receipt_due() == kNever || client.has_news() || !has_train()) return client.receipt_due();
  return client.receipt_due() + 2 * context_.timing.receipt_interval();
}

void Relay::poll(Instant now) {
  if (now >= express_.announcement_due()) express_.announce(state(now), now);
  if (now >= fan_out_.announcement_due() && !has_train()) {
    const auto receivers = static_cast<double>(context_.neighbours.size());
    outbox_.retries.spend(receivers, now) ? begin_round(now) : fan_out_.put_off_announcement();
  }
  if (now < receipts_due_) return;
  receipts_due_ = kNever;
  for (auto& [origin, client] : clients_) {
    if (receipt_due(client) <= now) outbox_.send(origin, receipt_for(client, now));
    receipts_due_ = std::min(receipts_due_, receipt_due(client));
  }
}

Instant Relay::next_deadline() const {
  return std::min(
      {receipts_due_, express_.announcement_due(), has_train() ? kNever : fan_out_.announcement_due()});
}

void Relay::on_woken(Instant now) {
  queue_.erase_if([&](const Entry& entry) {
    if (entry.origin == context_.self()) return false;
    dequeue(entry);
    outbox_.counters.stale_relay_bytes += entry.bytes.size();
    return true;
  });
  for (Entry& entry : fan_out_.chunks()) entry.sequences = {};
  for (auto& [origin, client] : clients_) client.abandon();
  receipts_due_ = now;
}

Relay::OwnChunks Relay::on_collapse(std::optional<Instant> dropping, Instant now) {
  collapsed_ = receipts_due_ = now;
  OwnChunks own;
  if (dropping) {
    forget_gone(*dropping);
    for (Entry& entry : std::exchange(gone_, {})) give_back(entry, own);
    gone_bytes_ = 0;
    for (Entry& entry : fan_out_.abandon_round()) withdraw(entry, own);
  }
  double room = dropping ? 0 : capacity_.bytes_in(context_.timing.relay_queue_target());
  queue_.erase_if([&](Entry& entry) {
    const bool is_surplus = room <= 0;
    room -= static_cast<double>(entry.bytes.size());
    if (is_surplus) withdraw(entry, own);
    return is_surplus;
  });
  return own;
}

Duration Relay::penalty(Instant now) const {
  return std::max<Duration>(collapsed_ + context_.timing.collapse_penalty() - now, 0s);
}

// After a collapse the origins keep to their old rates until they have heard, so we refuse the excess.
bool Relay::is_shedding(Instant now) const {
  return now - collapsed_ < context_.timing.round_trip_max && queue() > context_.timing.shedding_queue();
}

void Relay::remember(Entry entry, Instant now) {
  if (entry.origin != context_.self()) entry.bytes = {};
  if (memory() >= context_.memory_to_spare() || (entry.sequences.empty() && entry.bytes.empty())) return;
  entry.at = now;
  gone_bytes_ += entry.bytes.size();
  gone_.push_back(std::move(entry));
}

void Relay::forget_gone(Instant before) {
  for (; !gone_.empty() && gone_.front().at < before; gone_.pop_front())
    gone_bytes_ -= gone_.front().bytes.size();
}

void Relay::give_back(Entry& entry, OwnChunks& own) {
  for_each_in(entry.sequences, [&](SequenceNumber sequence) { clients_[entry.origin].give_back(sequence); });
  if (entry.origin == context_.self()) own.emplace_back(entry.offset, std::move(entry.bytes));
}

void Relay::withdraw(Entry& entry, OwnChunks& own) {
  dequeue(entry);
  for_each_in(entry.sequences, [&](SequenceNumber) { clients_[entry.origin].on_left(); });
  give_back(entry, own);
}

}  // namespace tallyrun::multicast
