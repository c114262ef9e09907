// Seals datagrams and sends them in the order given: on the caller's thread, or on others.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "base/lazy_bytes.h"
#include "net/counters.h"
#include "net/route.h"
#include "net/session.h"

namespace tallyrun::net {

class Sealer {
 public:
  struct Settings {
    MemberId self{};
    std::function<void()> on_queued;  // if set, another thread is to call send_some
    std::size_t queue_bytes = 0;      // beyond this, flush waits for that thread
  };

  Sealer(const Settings& settings, UdpSocket& socket, Counters& counters, Complain complain);

  // All datagrams but the last are `size` long. One thread calls these two.
  void add(const Way& way, const LazyBytes& datagrams, std::size_t size);
  void flush();

  // Any thread may call these. False if nothing was queued, or another thread is sending it.
  bool send_some();
  std::size_t queued_bytes() const { return queued_bytes_; }

 private:
  // What becomes one Message.
  struct Piece {
    std::shared_ptr<const Session> session;
    Route route;
    std::uint32_t first_counter = 0;
    LazyBytes train;
    std::size_t from = 0, bytes = 0, datagram_bytes = 0;
  };
  struct Job {
    std::vector<Piece> pieces;
    std::size_t sealed_bytes = 0;
  };

  Job take_job();
  void send(const Job& job);
  // Returns the end of what it wrote.
  std::uint8_t* seal(const Piece& piece, std::uint8_t* to);
  void report(const UdpSocket::Losses& losses);

  const Settings settings_;
  UdpSocket& socket_;
  Counters& counters_;
  const Complain complain_;
  Job filling_;

  // Of whichever thread seals.
  std::mutex sealing_;
  Cipher cipher_;
  const LazyBytes* written_ = nullptr;  // in `plaintext_`, since a relay sends one train to many peers
  Bytes plaintext_, sealed_;
  std::vector<Message> messages_;

  std::mutex mutex_;
  std::condition_variable job_taken_;
  std::deque<Job> queue_;
  std::atomic<std::size_t> queued_bytes_ = 0;
};

}  // namespace tallyrun::net
