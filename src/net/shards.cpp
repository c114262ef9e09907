#include "net/shards.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

namespace tallyrun::net {
namespace {

// Waking a thread costs as much as sealing 200 kB. So while there is traffic, a thread lets its work gather
// until the next multiple of this, and nobody has to wake it. All threads then hand over at about the same
// moment, and one wake-up of the caller serves several.
constexpr Duration kTick = 1ms;
// Until then a shard is left to its own thread, whose cache holds its keys and buffers.
constexpr Duration kOverdue = 2 * kTick;
// Large enough to repay a hand-over, and small enough that a backlog keeps the caller busy from its
// beginning.
constexpr std::size_t kHandOverBytes = 1 << 20;
constexpr int kReadsMax = 32;  // for one hand-over, or a flood of noise could put it off for good
constexpr std::size_t kIdleQueues =
    3;  // of free buffers, since a stream that was held up returns many at once

Duration time_on_core(pthread_t thread) {
  clockid_t clock{};
  timespec time{};
  if (pthread_getcpuclockid(thread, &clock) == 0) clock_gettime(clock, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

// It exists only while the caller reads, since every arrival at any socket takes its lock.
class Shards::AnyReadable {
 public:
  explicit AnyReadable(const SocketGroup& sockets) {
    for (std::size_t index = 0; index < sockets.size(); ++index) {
      epoll_event readable{EPOLLIN};
      TALLYRUN_CHECK(epoll_ctl(descriptor, EPOLL_CTL_ADD, sockets[index].descriptor(), &readable) == 0);
    }
  }
  ~AnyReadable() { close(descriptor); }

  const int descriptor = epoll_create1(EPOLL_CLOEXEC);
};

class Shards::Worker {
 public:
  Worker(Shards& all, std::size_t index) : all_{all}, index_{index} { TALLYRUN_CHECK(bell_ >= 0); }
  // Sends what was flushed first.
  ~Worker() {
    thread_.request_stop();
    ring();
    thread_.join();
    close(bell_);
  }

  void ring() const { eventfd_write(bell_, 1); }
  void wake() {
    if (is_waiting_.exchange(false)) ring();
  }

  Duration time_on_core() { return net::time_on_core(thread_.native_handle()); }
  // Since the last call.
  bool has_caught_up() { return caught_up_.exchange(false) || is_waiting_; }

 private:
  void work(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "datagrams");
    while (!stop.stop_requested()) {
      if (const std::size_t count = all_.threads_at_work_; index_ < count) {
        take_turn(count);
      } else if (all_.send_for_shards(0, 1) != Left::kMore) {
        wait_for_work({});
      }
    }
    while (all_.send_for_shards(0, 1) == Left::kMore) continue;
  }

  void take_turn(std::size_t threads) {
    const Left unsent = all_.send_for_shards(index_, threads);
    const Left unread = all_.read_shards(index_, threads, inbox_);
    if (unread != Left::kNothingCame && all_.queued_bytes_ > 0) all_.wake_();
    const Left left = std::max(unsent, unread);
    if (left == Left::kMore) return;
    caught_up_ = true;
    if (left == Left::kNothing)
      return std::this_thread::sleep_for(kTick - Instant::clock::now().time_since_epoch() % kTick);
    std::vector<const Shard*> own;
    for (std::size_t shard = index_; shard < all_.shards_.size(); shard += threads)
      own.push_back(&all_.shards_[shard]);
    wait_for_work(own);
  }

  void wait_for_work(const std::vector<const Shard*>& shards) {
    std::vector<pollfd> watched{{bell_, POLLIN}};
    for (const Shard* shard : shards) watched.push_back({shard->socket.descriptor(), POLLIN});
    is_waiting_ = true;
    if (std::ranges::none_of(shards, [](const Shard* shard) { return shard->sealer.queued_bytes() > 0; }))
      poll(watched.data(), watched.size(), -1);
    caught_up_ = true;
    is_waiting_ = false;
    if (eventfd_t rings; watched[0].revents != 0) eventfd_read(bell_, &rings);
  }

  Shards& all_;
  const std::size_t index_;
  Inbox inbox_;
  const int bell_ = eventfd(0, EFD_CLOEXEC);
  std::atomic<bool> is_waiting_ = false, caught_up_ = true;
  std::jthread thread_{std::bind_front(&Worker::work, this)};
};

Shards::Shard::Shard(Shards& all, std::size_t index)
    : socket{all.sockets_[index]},
      sealer{{all.surroundings_.self, [&all, index] { all.on_queued(index); },
              all.resources_.queue_bytes / all.sockets_.size()},
             socket,
             all.surroundings_.counters,
             all.complain_},
      opener{all.surroundings_,
             {index, all.sockets_.size(), kIdleQueues * all.resources_.queue_bytes / all.sockets_.size()}} {}

Shards::Shards(std::function<void()> wake, SocketGroup& sockets, Opener::Surroundings surroundings,
               Complain complain)
    : wake_{std::move(wake)},
      sockets_{sockets},
      surroundings_{std::move(surroundings)},
      complain_{std::move(complain)} {}

Shards::~Shards() = default;

absl::Status Shards::set_resources(const Resources& resources, std::size_t socket_buffer_bytes) {
  if (resources.threads == 0) return absl::OkStatus();
  end_threads();
  drain();
  absl::Status grown = sockets_.grow_to(resources.threads, socket_buffer_bytes);
  drain();
  resources_ = resources;
  shards_.clear();
  while (shards_.size() < sockets_.size()) shards_.emplace_back(*this, shards_.size());
  set_threads_at_work(resources.threads_follow_load ? 0 : shards_.size());
  return grown;
}

void Shards::end_threads() {
  flush();
  workers_.clear();
  workers_time_ = {};
  threads_at_work_ = 0;
  any_readable_ = nullptr;
}

void Shards::set_threads_at_work(std::size_t count) {
  any_readable_ = count == 0 ? std::make_unique<AnyReadable>(sockets_) : nullptr;
  threads_at_work_ = count;
  for (const std::unique_ptr<Worker>& worker : workers_) worker->ring();
  while (workers_.size() < count) workers_.push_back(std::make_unique<Worker>(*this, workers_.size()));
  if (queued_bytes_ > 0) wake_();
}

void Shards::follow_load(Instant now) {
  if (!resources_.threads_follow_load || now - span_began_ < ThreadDemand::kSpan) return;
  const Duration span = now - std::exchange(span_began_, now);
  const std::size_t threads = threads_at_work_;
  bool caught_up = std::exchange(caller_caught_up_, false) || threads > 0;
  Duration workers_time{};
  for (const std::unique_ptr<Worker>& worker : workers_) {
    workers_time += worker->time_on_core();
    caught_up &= worker->has_caught_up();
  }
  const auto cores = [&](Duration& before, Duration time) {
    return ratio(time - std::exchange(before, time), span);
  };
  const std::size_t wanted =
      demand_.follow({.threads = threads,
                      .threads_cores = cores(workers_time_, workers_time),
                      .callers_cores = cores(callers_time_, time_on_core(pthread_self())),
                      .stayed_behind = !caught_up});
  const std::size_t count = std::min(wanted, shards_.size());
  if (count != threads) set_threads_at_work(count);
}

int Shards::descriptor() const {
  if (shards_.empty()) return sockets_[0].descriptor();
  return any_readable_ ? any_readable_->descriptor : -1;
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

void Shards::receive(UdpSocket& socket, Inbox& inbox, Opener& opener) {
  socket.receive(inbox);
  if (inbox.dropped() > 0) surroundings_.counters.messages_unread += inbox.dropped();
  for (const Message& message : inbox.messages()) opener.open(message);
}

Shards::Left Shards::read(UdpSocket& socket, Inbox& inbox, Opener& opener) {
  for (int reads = 0; reads < kReadsMax && opener.bytes() < kHandOverBytes; ++reads) {
    receive(socket, inbox, opener);
    if (reads == 0 && inbox.messages().empty()) return Left::kNothingCame;
    if (!inbox.full()) return Left::kNothing;
  }
  return Left::kMore;
}

Shards::Left Shards::read_shards(std::size_t first, std::size_t step, Inbox& inbox) {
  if (queued_bytes_ > resources_.queue_bytes) return Left::kNothing;
  Left left = Left::kNothingCame;
  for (std::size_t turn = 0; turn < shards_.size(); ++turn) {
    const std::size_t index = (first + turn) % shards_.size();
    Shard& shard = shards_[index];
    const Instant now = Instant::clock::now();
    const bool is_own = index % step == first;
    if (is_own) shard.attended_at = now;
    if (!is_own && now - kOverdue < shard.attended_at.load()) continue;
    const std::unique_lock reading{shard.reading, std::try_to_lock};
    if (!reading) {
      if (is_own) left = std::max(left, Left::kNothing);
      continue;
    }
    left = std::max(left, read(shard.socket, inbox, shard.opener));
    hand_over(shard.opener.take());
  }
  return left;
}

// Whoever has sent looks again, so nothing is left behind by one who found the sealer taken.
Shards::Left Shards::send_for_shards(std::size_t first, std::size_t step) {
  Left left = Left::kNothingCame;
  for (std::size_t turn = 0; turn < shards_.size(); ++turn) {
    const std::size_t index = (first + turn) % shards_.size();
    Sealer& sealer = shards_[index].sealer;
    if (sealer.queued_bytes() == 0) continue;
    if (index % step != first && sealer.queued_bytes() < kHandOverBytes &&
        Instant::clock::now() - kOverdue < shards_[index].attended_at.load())
      continue;
    left = std::max(left, sealer.send_some() && sealer.queued_bytes() > 0 ? Left::kMore : Left::kNothing);
  }
  return left;
}

// Sealing is shared out from the other end, so that few peers have a thread for each direction.
void Shards::add(const Way& way, const LazyBytes& datagrams, std::size_t size) {
  if (shards_.empty()) return own_sealer_.add(way, datagrams, size);
  const std::size_t opening = shard_of(way.session->peer, surroundings_.self, shards_.size());
  shards_[shards_.size() - 1 - opening].sealer.add(way, datagrams, size);
}

void Shards::flush() {
  own_sealer_.flush();
  for (Shard& shard : shards_) shard.sealer.flush();
}

void Shards::on_queued(std::size_t shard) {
  if (threads_at_work_ > 0) return workers_[shard % threads_at_work_]->wake();
  while (shards_[shard].sealer.send_some()) continue;
}

std::optional<std::size_t> Shards::unsent_bytes() const {
  if (threads_at_work_ == 0) return std::nullopt;
  std::size_t bytes = 0;
  for (const Shard& shard : shards_) bytes += shard.sealer.queued_bytes();
  return bytes;
}

Shards::Taken Shards::take() {
  if (shards_.empty()) {
    receive(sockets_[0], own_inbox_, own_opener_);
    return {own_opener_.take(), own_inbox_.full()};
  }
  const bool is_alone = threads_at_work_ == 0;
  if (is_alone && queued_bytes_ == 0) {
    left_by_caller_ = read_shards(0, 1, own_inbox_);
    caller_caught_up_ |= left_by_caller_ != Left::kMore;
  }
  const bool has_unread = is_alone && left_by_caller_ == Left::kMore;
  const std::lock_guard lock{mutex_};
  if (queue_.empty()) return {.more_waiting = has_unread};
  Taken taken{std::move(queue_.front()), has_unread || queue_.size() > 1};
  queue_.pop_front();
  queued_bytes_ -= taken.opened.bytes;
  return taken;
}

void Shards::hand_over(Opened opened) {
  if (opened.runs.empty()) return;
  const std::lock_guard lock{mutex_};
  queued_bytes_ += opened.bytes;
  queue_.push_back(std::move(opened));
}

}  // namespace tallyrun::net
