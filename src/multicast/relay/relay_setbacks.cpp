// What a relay does when it cannot keep its word: it gives the chunks back to their origins.
#include "multicast/relay/relay.h"

namespace tallyrun::multicast {

void Relay::on_woken(Instant now) {
  std::erase_if(queue_, [&](const Entry& entry) {
    if (entry.origin == context_.self()) return false;
    dequeue(entry, now);
    context_.counters.stale_relay_bytes += entry.bytes.size();
    return true;
  });
  for (Entry& entry : round_.entries) entry.sequence.reset();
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
    for (Entry& entry : std::exchange(round_.entries, {})) withdraw(entry, own, now);
    turn_ = round_.receivers.size();
  }
  double room = dropping ? 0 : capacity_.bytes_in(context_.timing.relay_queue_target());
  auto surplus = queue_.begin();
  for (; surplus != queue_.end() && room > 0; ++surplus) room -= static_cast<double>(surplus->bytes.size());
  std::for_each(surplus, queue_.end(), [&](Entry& entry) { withdraw(entry, own, now); });
  queue_.erase(surplus, queue_.end());
  return own;
}

Duration Relay::doubt(Instant now) const {
  return std::max<Duration>(collapsed_ + context_.timing.round_trip_max * 6 / 5 - now, 0s);
}

// The origins go on at their old grants until they have heard.
bool Relay::is_shedding(Instant now) const {
  return now - collapsed_ < context_.timing.round_trip_max &&
         queue() > context_.timing.relay_queue_target() * 6 / 5;
}

void Relay::remember(Entry entry, Instant now) {
  if (entry.origin != context_.self()) entry.bytes = {};
  if (memory() >= context_.memory_to_spare() || (!entry.sequence && entry.bytes.empty())) return;
  entry.at = now;
  gone_bytes_ += entry.bytes.size();
  gone_.push_back(std::move(entry));
}

void Relay::forget_gone(Instant before) {
  for (; !gone_.empty() && gone_.front().at < before; gone_.pop_front())
    gone_bytes_ -= gone_.front().bytes.size();
}

void Relay::give_back(Entry& entry, OwnChunks& own) {
  if (entry.sequence) clients_[entry.origin].give_back(*entry.sequence);
  if (entry.origin == context_.self()) own.emplace_back(entry.offset, std::move(entry.bytes));
}

void Relay::withdraw(Entry& entry, OwnChunks& own, Instant now) {
  dequeue(entry, now);
  if (entry.sequence) clients_[entry.origin].on_left();
  give_back(entry, own);
}

}  // namespace tallyrun::multicast
