#include "net/receiver.h"

#include <poll.h>
#include <sys/eventfd.h>

namespace tallyrun::net {
namespace {

// After emptying its socket, a thread lets datagrams gather until the next multiple of this, rather than wake
// for each. So all threads hand over at about the same moment, and one wake-up of the caller serves several.
constexpr Duration kGatherTime = 1ms;
// Large enough to repay a hand-over, and small enough that a backlog keeps the caller busy from its
// beginning.
constexpr std::size_t kHandOverBytes = 1 << 20;
constexpr int kReadsMax = 32;  // for one hand-over, or a flood of noise could put it off for good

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

Receiver::Receiver(std::function<void()> wake, SocketGroup& sockets, Opener::Surroundings surroundings)
    : wake_{std::move(wake)},
      sockets_{sockets},
      surroundings_{std::move(surroundings)},
      stop_bell_{eventfd(0, EFD_CLOEXEC)} {
  TALLYRUN_CHECK(stop_bell_ >= 0);
}

Receiver::~Receiver() {
  stop_threads();
  close(stop_bell_);
}

absl::Status Receiver::set_threads(std::size_t threads, std::size_t queue_bytes,
                                   std::size_t socket_buffer_bytes) {
  if (threads == 0) return absl::OkStatus();
  stop_threads();
  drain();
  absl::Status grown = sockets_.grow_to(threads, socket_buffer_bytes);
  drain();
  queue_bytes_ = queue_bytes;
  const std::size_t count = sockets_.size();
  for (std::size_t index = 0; index < count; ++index) {
    threads_.emplace_back(std::bind_front(&Receiver::work, this), std::ref(sockets_[index]),
                          Opener::Shard{index, count});
  }
  return grown;
}

void Receiver::stop_threads() {
  for (std::jthread& thread : threads_) thread.request_stop();
  eventfd_t rings = 1;
  eventfd_write(stop_bell_, rings);
  threads_.clear();
  eventfd_read(stop_bell_, &rings);
}

// Peers are changing sockets, and what they have left in the old ones would be refused there.
void Receiver::drain() {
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

Receiver::Taken Receiver::take() {
  if (threads_.empty()) {
    sockets_[0].receive(own_inbox_);
    for (const Message& message : own_inbox_.messages()) own_opener_.open(message);
    return {own_opener_.take(), own_inbox_.full()};
  }
  const std::lock_guard lock{mutex_};
  if (queue_.empty()) return {};
  Taken taken{std::move(queue_.front()), queue_.size() > 1};
  queue_.pop_front();
  queued_bytes_ -= taken.opened.bytes;
  taken_.notify_all();
  return taken;
}

void Receiver::work(const std::stop_token& stop, UdpSocket& socket, const Opener::Shard& shard) {
  pthread_setname_np(pthread_self(), "open");
  Inbox inbox;
  Opener opener{surroundings_, shard};
  while (!stop.stop_requested()) {
    const Left left = read(socket, inbox, opener);
    hand_over(opener.take());
    if (left == Left::kNothingCame) {
      pollfd watched[] = {{socket.descriptor(), POLLIN}, {stop_bell_, POLLIN}};
      poll(watched, std::size(watched), -1);
    } else if (left == Left::kNothing) {
      std::this_thread::sleep_for(kGatherTime -
                                  std::chrono::steady_clock::now().time_since_epoch() % kGatherTime);
    }
    std::unique_lock lock{mutex_};
    taken_.wait(lock, stop, [&] { return queued_bytes_ <= queue_bytes_; });
  }
}

void Receiver::hand_over(Opened opened) {
  if (opened.runs.empty()) return;
  std::unique_lock lock{mutex_};
  queued_bytes_ += opened.bytes;
  queue_.push_back(std::move(opened));
  lock.unlock();
  wake_();
}

}  // namespace tallyrun::net
