#include "net/shards.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include "base/trial.h"

namespace tallyrun::net {
namespace {

// Waking a thread costs as much as sealing 200 kB. So while there is traffic, a thread lets its work gather
// until the next multiple of this, and nobody has to wake it. All threads then hand over at about the same
// moment, and one wake-up of the caller serves several.
const Duration kTick = from_seconds(TRIAL("T_TICK", 1) / 1e3);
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
  // It takes every `count`th socket, from the `index`th on.
  Worker(Shards& all, std::size_t index, std::size_t count)
      : all_{all},
        index_{index},
        count_{count},
        sealer_{{all.surroundings_.self, [this] { wake(); }, all.resources_.queue_bytes / count},
                all.sockets_[index],
                all.surroundings_.counters,
                all.complain_} {
    TALLYRUN_CHECK(bell_ >= 0);
  }
  // Sends what was flushed first.
  ~Worker() {
    request_stop();
    thread_.join();
    close(bell_);
  }
  void request_stop() {
    thread_.request_stop();
    eventfd_write(bell_, 1);
  }

  Sealer& sealer() { return sealer_; }
  Duration time_on_core() { return net::time_on_core(thread_.native_handle()); }
  // Since the last call.
  bool has_caught_up() { return caught_up_.exchange(false) || is_waiting_; }

 private:
  void work(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "datagrams");
    while (!stop.stop_requested() || sealer_.has_queued()) {
      const bool has_sent = sealer_.send_some();
      const Left left = all_.read_sockets(index_, count_, inbox_);
      if (left != Left::kNothingCame && all_.queued_bytes_ > 0) all_.wake_();
      if (left == Left::kMore || sealer_.has_queued()) continue;
      caught_up_ = true;
      if (has_sent || left == Left::kNothing) {
        std::this_thread::sleep_for(kTick - std::chrono::steady_clock::now().time_since_epoch() % kTick);
      } else {
        wait_for_work(stop);
      }
    }
  }

  void wait_for_work(const std::stop_token& stop) {
    std::vector<pollfd> watched{{bell_, POLLIN}};
    for (std::size_t shard = index_; shard < all_.sockets_.size(); shard += count_)
      watched.push_back({all_.sockets_[shard].descriptor(), POLLIN});
    is_waiting_ = true;
    if (!stop.stop_requested() && !sealer_.has_queued()) poll(watched.data(), watched.size(), -1);
    caught_up_ = true;
    is_waiting_ = false;
    if (eventfd_t rings; watched[0].revents != 0) eventfd_read(bell_, &rings);
  }

  void wake() {
    if (is_waiting_.exchange(false)) eventfd_write(bell_, 1);
  }

  Shards& all_;
  const std::size_t index_, count_;
  Inbox inbox_;
  Sealer sealer_;
  const int bell_ = eventfd(0, EFD_CLOEXEC);
  std::atomic<bool> is_waiting_ = false, caught_up_ = true;
  std::jthread thread_{std::bind_front(&Worker::work, this)};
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
  stop_threads();
  drain();
  absl::Status grown = sockets_.grow_to(resources.threads, socket_buffer_bytes);
  drain();
  resources_ = resources;
  openers_.clear();
  while (openers_.size() < sockets_.size()) {
    openers_.emplace_back(surroundings_,
                          Opener::Shard{openers_.size(), sockets_.size(),
                                        kIdleQueues * resources.queue_bytes / sockets_.size()});
  }
  start_threads(resources.threads_follow_load ? 0 : sockets_.size());
  return grown;
}

void Shards::stop_threads() {
  flush();
  for (const std::unique_ptr<Worker>& worker : workers_) worker->request_stop();
  workers_.clear();
  any_readable_ = nullptr;
}

void Shards::start_threads(std::size_t count) {
  if (count == 0) any_readable_ = std::make_unique<AnyReadable>(sockets_);
  while (workers_.size() < count) workers_.push_back(std::make_unique<Worker>(*this, workers_.size(), count));
  workers_time_ = {};
  if (queued_bytes_ > 0) wake_();
}

void Shards::follow_load(Instant now) {
  if (!resources_.threads_follow_load || now - span_began_ < ThreadDemand::kSpan) return;
  const Duration span = now - std::exchange(span_began_, now);
  const auto cores = [&](Duration& before, Duration time) {
    return ratio(time - std::exchange(before, time), span);
  };
  bool caught_up = std::exchange(caller_caught_up_, false) || !workers_.empty();
  Duration workers_time{};
  for (const std::unique_ptr<Worker>& worker : workers_) {
    workers_time += worker->time_on_core();
    caught_up &= worker->has_caught_up();
  }
  const std::size_t wanted =
      demand_.follow({.threads = workers_.size(),
                      .threads_cores = cores(workers_time_, workers_time),
                      .callers_cores = cores(callers_time_, time_on_core(pthread_self())),
                      .stayed_behind = !caught_up});
  const std::size_t count = std::min(wanted, sockets_.size());
  if (count == workers_.size()) return;
  stop_threads();
  start_threads(count);
}

int Shards::descriptor() const {
  if (openers_.empty()) return sockets_[0].descriptor();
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

Shards::Left Shards::read_sockets(std::size_t first, std::size_t step, Inbox& inbox) {
  if (queued_bytes_ > resources_.queue_bytes) return Left::kNothing;
  Left left = Left::kNothingCame;
  for (std::size_t shard = first; shard < sockets_.size(); shard += step) {
    left = std::max(left, read(sockets_[shard], inbox, openers_[shard]));
    hand_over(openers_[shard].take());
  }
  return left;
}

// Sealing is shared out from the other end, so that few peers have a thread for each direction.
void Shards::add(const Way& way, const LazyBytes& datagrams, std::size_t size) {
  if (workers_.empty()) return own_sealer_.add(way, datagrams, size);
  const std::size_t opening = shard_of(way.session->peer, surroundings_.self, workers_.size());
  workers_[workers_.size() - 1 - opening]->sealer().add(way, datagrams, size);
}

void Shards::flush() {
  own_sealer_.flush();
  for (const std::unique_ptr<Worker>& worker : workers_) worker->sealer().flush();
}

Shards::Taken Shards::take() {
  if (openers_.empty()) {
    receive(sockets_[0], own_inbox_, own_opener_);
    return {own_opener_.take(), own_inbox_.full()};
  }
  if (workers_.empty() && queued_bytes_ == 0) {
    left_by_caller_ = read_sockets(0, 1, own_inbox_);
    caller_caught_up_ |= left_by_caller_ != Left::kMore;
  }
  const bool has_unread = workers_.empty() && left_by_caller_ == Left::kMore;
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
