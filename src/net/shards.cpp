#include "net/shards.h"

#include <poll.h>
#include <sys/eventfd.h>

namespace tallyrun::net {
namespace {

// Waking a thread costs as much as sealing 200 kB. So while there is traffic, a shard lets its work gather
// until the next multiple of this, and nobody has to wake it. All shards then hand over at about the same
// moment, and one wake-up of the caller serves several.
constexpr Duration kTick = 1ms;
// Large enough to repay a hand-over, and small enough that a backlog keeps the caller busy from its
// beginning.
constexpr std::size_t kHandOverBytes = 1 << 20;
constexpr int kReadsMax = 32;  // for one hand-over, or a flood of noise could put it off for good
constexpr std::size_t kIdleQueues =
    3;  // of free buffers, since a stream that was held up returns many at once

enum class Left { kNothingCame, kNothing, kMore };

Left read(UdpSocket& socket, Inbox& inbox, Opener& opener) {
  for (int reads = 0; reads < kReadsMax && opener.bytes() < kHandOverBytes; ++reads) {
    socket.receive(inbox);
    if (reads == 0 && inbox.messages().empty()) return Left::kNothingCame;
    for (const Message& message : inbox.messages()) opener.open(message);
    if (!inbox.full()) return Left::kNothing;
  }
  return Left::kMore;
}

}  // namespace

class Shards::Shard {
 public:
  Shard(Shards& all, const Opener::Shard& place)
      : all_{all},
        socket_{all.sockets_[place.index]},
        opener_{all.surroundings_, place},
        sealer_{{all.surroundings_.self, [this] { wake(); }, all.resources_.queue_bytes / place.count},
                socket_,
                all.surroundings_.counters,
                all.complain_} {
    TALLYRUN_CHECK(bell_ >= 0);
  }
  // Sends what was flushed first.
  ~Shard() {
    thread_.request_stop();
    eventfd_write(bell_, 1);
    thread_.join();
    close(bell_);
  }

  Sealer& sealer() { return sealer_; }

 private:
  void work(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "datagrams");
    while (!stop.stop_requested() || sealer_.has_queued()) {
      const bool has_sent = sealer_.send_some();
      Left left = Left::kNothing;
      if (all_.queued_bytes_ <= all_.resources_.queue_bytes) left = read(socket_, inbox_, opener_);
      all_.hand_over(opener_.take());
      if (left == Left::kMore || sealer_.has_queued()) continue;
      if (has_sent || left == Left::kNothing) {
        std::this_thread::sleep_for(kTick - std::chrono::steady_clock::now().time_since_epoch() % kTick);
      } else {
        wait_for_work(stop);
      }
    }
  }

  void wait_for_work(const std::stop_token& stop) {
    is_waiting_ = true;
    pollfd watched[] = {{bell_, POLLIN}, {socket_.descriptor(), POLLIN}};
    if (!stop.stop_requested() && !sealer_.has_queued()) poll(watched, std::size(watched), -1);
    is_waiting_ = false;
    if (eventfd_t rings; watched[0].revents != 0) eventfd_read(bell_, &rings);
  }

  void wake() {
    if (is_waiting_.exchange(false)) eventfd_write(bell_, 1);
  }

  Shards& all_;
  UdpSocket& socket_;
  Inbox inbox_;
  Opener opener_;
  Sealer sealer_;
  const int bell_ = eventfd(0, EFD_CLOEXEC);
  std::atomic<bool> is_waiting_ = false;
  std::jthread thread_{std::bind_front(&Shard::work, this)};
};

Shards::Shards(std::function<void()> wake, SocketGroup& sockets, Opener::Surroundings surroundings,
               Complain complain)
    : wake_{std::move(wake)},
      sockets_{sockets},
      surroundings_{std::move(surroundings)},
      complain_{std::move(complain)} {}

Shards::~Shards() = default;

absl::Status Shards::set_resources(const Resources& resources, std::size_t socket_buffer_bytes) {
  if (resources.threads == 0) return absl::OkStatus();
  flush();
  shards_.clear();
  drain();
  absl::Status grown = sockets_.grow_to(resources.threads, socket_buffer_bytes);
  drain();
  resources_ = resources;
  while (shards_.size() < sockets_.size())
    shards_.push_back(
        std::make_unique<Shard>(*this, Opener::Shard{shards_.size(), sockets_.size(),
                                                     kIdleQueues * resources.queue_bytes / sockets_.size()}));
  return grown;
}

// Peers are changing sockets, and what they have left in the old ones would be refused there.
void Shards::drain() {
  constexpr int kHandOversMax = 16;  // it may never stop coming
  Opener opener{surroundings_, {}};
  for (std::size_t index = 0; index < sockets_.size(); ++index) {
    Left left = Left::kMore;
    for (int count = 0; count < kHandOversMax && left == Left::kMore; ++count) {
      left = read(sockets_[index], own_inbox_, opener);
      hand_over(opener.take());
    }
  }
}

// Sealing is shared out from the other end, so that few peers have a thread for each direction.
void Shards::add(const Way& way, const LazyBytes& datagrams, std::size_t size) {
  if (!has_threads() || !resources_.threads_seal) return own_sealer_.add(way, datagrams, size);
  const std::size_t opening = shard_of(way.session->peer, surroundings_.self, shards_.size());
  shards_[shards_.size() - 1 - opening]->sealer().add(way, datagrams, size);
}

void Shards::flush() {
  own_sealer_.flush();
  for (const std::unique_ptr<Shard>& shard : shards_) shard->sealer().flush();
}

Shards::Taken Shards::take() {
  if (!has_threads()) {
    sockets_[0].receive(own_inbox_);
    for (const Message& message : own_inbox_.messages()) own_opener_.open(message);
    return {own_opener_.take(), own_inbox_.full()};
  }
  const std::lock_guard lock{mutex_};
  if (queue_.empty()) return {};
  Taken taken{std::move(queue_.front()), queue_.size() > 1};
  queue_.pop_front();
  queued_bytes_ -= taken.opened.bytes;
  return taken;
}

void Shards::hand_over(Opened opened) {
  if (opened.runs.empty()) return;
  std::unique_lock lock{mutex_};
  queued_bytes_ += opened.bytes;
  queue_.push_back(std::move(opened));
  lock.unlock();
  wake_();
}

}  // namespace tallyrun::net
