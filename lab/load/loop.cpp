#include "lab/load/loop.h"

namespace tallyrun::lab {
namespace {

constexpr std::size_t kReadBytes = 512 << 10;
// Whoever moved this much at once probably has more.
constexpr std::size_t kBusyBytes = 128 << 10;
// A connection with nothing to hear or send is left alone this long. Nothing that is timed waits for it.
constexpr Moment kRest = 50ms;
// Messages come in bursts of megabytes, which a fuller thread would be late for.
constexpr double kBusyShareHigh = 0.6;

}  // namespace

void Loop::add(Connection connection, Chore chore) {
  if (shards_.size() < threads_max_) shards_.emplace_back();
  Shard& shard = shards_[added_++ % threads_max_];
  epoll_event event{.events = EPOLLIN, .data = {.u64 = shard.clients.size()}};
  TALLYRUN_CHECK(::epoll_ctl(shard.poller.get(), EPOLL_CTL_ADD, connection.socket(), &event) == 0);
  shard.clients.push_back({std::move(connection), std::move(chore)});
  shard.due.push_back(Moment::min());
  shard.events.emplace_back();
}

void Loop::start() {
  std::vector<wan::Ticker::Task> tasks;
  for (Shard& shard : shards_) tasks.emplace_back([this, &shard] { return serve(shard); });
  ticker_.emplace("clients", wan::Urgency::kClients, turn_, kBusyShareHigh, std::move(tasks));
}

bool Loop::serve(Shard& shard) const {
  const bool has_read_much = read(shard);
  return write(shard) || has_read_much;
}

bool Loop::read(Shard& shard) const {
  thread_local Bytes buffer(kReadBytes);
  const Moment begun = clock_.now();
  const int count =
      ::epoll_wait(shard.poller.get(), shard.events.data(), static_cast<int>(shard.events.size()), 0);
  if (count < 0) return true;
  const Moment polled_before = std::exchange(shard.polled_at, begun);
  bool busy = false;
  for (const epoll_event& event : std::span{shard.events}.first(count)) {
    Client& client = shard.clients[event.data.u64];
    if (std::exchange(client.read_in, begun) < polled_before) client.connection.found_empty(polled_before);
    busy |= client.connection.read(clock_, buffer) >= kBusyBytes;
    shard.due[event.data.u64] = begun;
  }
  return busy;
}

bool Loop::write(Shard& shard) const {
  bool busy = false;
  Moment now = clock_.now();
  for (std::size_t index = 0; index < shard.due.size(); ++index) {
    Moment& due = shard.due[index];
    if (due > now) continue;
    Client& client = shard.clients[index];
    due = std::min(now + kRest, client.chore ? client.chore(now) : kNotYet);
    const std::size_t written = client.connection.write(now);
    busy |= written >= kBusyBytes;
    if (written > 0 || client.connection.has_unsent()) due = now = clock_.now();
  }
  return busy;
}

}  // namespace tallyrun::lab
