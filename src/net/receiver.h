// Reads datagrams and opens them: on the caller's thread, or on several of its own. Their order is kept.
#pragma once

#include <deque>
#include <thread>

#include "net/counters.h"
#include "net/keyring.h"
#include "net/paths.h"
#include "net/turnstile.h"
#include "net/udp_socket.h"

namespace tallyrun::net {

// Authentic datagrams that have not passed the replay window yet.
struct Opened {
  struct Datagram {
    std::uint32_t counter = 0;
    ByteView plaintext;
  };
  // Consecutive datagrams with the same key, source and time of arrival.
  struct Run {
    std::shared_ptr<Session> session;
    Endpoint source;
    Instant arrived_at;
    std::size_t count = 0;
  };

  std::vector<Run> runs;
  std::vector<Datagram> datagrams;
  Slice storage;
  bool may_be_kept = false;   // the storage
  bool more_waiting = false;  // behind these
};

class Receiver {
 public:
  // The threads call `wake` when there is something to take.
  Receiver(std::function<void()> wake, UdpSocket& socket, Keyring& keyring, Paths& paths, Counters& counters);
  ~Receiver();

  // Never fewer than before. Beyond `queue_bytes` they wait, and the socket's buffer fills.
  void set_threads(std::size_t threads, std::size_t queue_bytes);
  bool has_threads() const { return !threads_.empty(); }

  // What has arrived, or its beginning. Never waits. Unless it may be kept, it lasts until the next call.
  std::optional<Opened> take();

 private:
  void work();
  std::optional<std::uint64_t> read(Inbox& inbox);
  void hand_over(Opened opened);
  void lend(Opened& opened);
  Opened open(Inbox& inbox, Cipher& cipher);
  void open(const Message& message, Inbox& inbox, Cipher& cipher, Opened& opened);

  const std::function<void()> wake_;
  UdpSocket& socket_;
  Keyring& keyring_;
  Paths& paths_;
  Counters& counters_;
  Inbox own_inbox_;
  Cipher own_cipher_;

  std::mutex reading_;
  std::uint64_t next_ticket_ = 0;
  Instant next_read_at_;
  Turnstile turnstile_;

  std::mutex mutex_;
  std::condition_variable taken_;
  std::deque<Opened> queue_;
  std::size_t queued_bytes_ = 0;
  std::atomic<std::size_t> queue_bytes_ = 0;
  const std::shared_ptr<std::atomic<std::size_t>> lent_bytes_ = std::make_shared<std::atomic<std::size_t>>(0);
  std::atomic<bool> stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace tallyrun::net
