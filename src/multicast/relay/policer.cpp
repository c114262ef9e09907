#include "multicast/relay/policer.h"

namespace tallyrun::multicast {
namespace {

// At this many times its target, a queue has made honest origins slow down, or go elsewhere.
constexpr double kLong = 2;
// A client may hold this many times the room that is left (Choudhury and Hahne's dynamic threshold). Alone
// it can fill four fifths of the queue, and however many try, some is left for the next.
constexpr double kHeldPerRoom = 4;

}  // namespace

bool Policer::admits(MemberId id, std::size_t bytes, const Queue& queue, const Timing& timing, Instant now) {
  Client& client = clients_[id];
  client.offered.add(static_cast<double>(bytes), now);
  if (queue.length <= kLong * queue.target) short_at_ = now;
  const bool holds_too_much = client.held * static_cast<double>(holders_) > queue.target;
  const bool sends_too_much = client.offered.rate(now) * static_cast<double>(holders_) > queue.capacity;
  const Duration tolerated = now < client.policed_until + timing.sanction() ? 0s : timing.standing_queue();
  if (sends_too_much && now - short_at_ > tolerated) client.policed_until = now + timing.sanction();
  if (now < client.policed_until && holds_too_much) return false;
  return client.held < kHeldPerRoom * queue.room;
}

void Policer::on_queued(MemberId id, std::size_t bytes, Instant now) {
  Client& client = clients_[id];
  if (client.held == 0 && bytes > 0) ++holders_;
  client.held += static_cast<double>(bytes);
  client.queued.add(static_cast<double>(bytes), now);
}

void Policer::on_left(MemberId id, std::size_t bytes) {
  Client& client = clients_[id];
  client.held -= static_cast<double>(bytes);
  if (client.held == 0 && bytes > 0) --holders_;
}

bool Policer::is_policed(MemberId id, Instant now) const {
  const auto client = clients_.find(id);
  return client != clients_.end() && now < client->second.policed_until;
}

Rate Policer::relayed_for(MemberId id, Instant now) const {
  const auto client = clients_.find(id);
  // In whole bytes, so that it ends.
  return {client == clients_.end() ? 0 : std::floor(client->second.queued.rate(now).bytes_per_second)};
}

}  // namespace tallyrun::multicast
