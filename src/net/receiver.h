// Reads datagrams and opens them: on the caller's thread, or on one thread for each socket of the group.
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "net/opener.h"
#include "net/socket_group.h"

namespace tallyrun::net {

// One thread makes all calls.
class Receiver {
 public:
  struct Taken {
    Opened opened;
    bool more_waiting = false;
  };

  // The threads call `wake` when there is something to take.
  Receiver(std::function<void()> wake, SocketGroup& sockets, Opener::Surroundings surroundings);
  ~Receiver();

  // Never fewer than before; it adds their sockets. Beyond `queue_bytes` they wait, and the sockets' buffers
  // fill. If there can be no more sockets, it says why, and goes on with those that it has.
  absl::Status set_threads(std::size_t threads, std::size_t queue_bytes, std::size_t socket_buffer_bytes);
  bool has_threads() const { return !threads_.empty(); }

  // What has arrived, or its beginning. Never waits. Without threads, it lasts until the next call.
  Taken take();

 private:
  void work(const std::stop_token& stop, UdpSocket& socket, const Opener::Shard& shard);
  void stop_threads();
  void drain();
  void hand_over(Opened opened);

  const std::function<void()> wake_;
  SocketGroup& sockets_;
  const Opener::Surroundings surroundings_;
  Inbox own_inbox_;
  Opener own_opener_{surroundings_};

  std::mutex mutex_;
  std::condition_variable_any taken_;
  std::deque<Opened> queue_;
  std::size_t queued_bytes_ = 0, queue_bytes_ = 0;
  const int stop_bell_;  // readable while the threads are being stopped
  std::vector<std::jthread> threads_;
};

}  // namespace tallyrun::net
