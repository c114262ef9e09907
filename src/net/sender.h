// Seals datagrams and sends them in order: on the caller's thread, or on several of its own.
#pragma once

#include <deque>
#include <thread>

#include "net/counters.h"
#include "net/session.h"
#include "net/turnstile.h"
#include "net/udp_socket.h"

namespace tallyrun::net {

class Sender {
 public:
  struct Settings {
    MemberId self{};
    std::size_t threads = 0;
    std::size_t queue_bytes = 0;  // beyond this, flush waits for the threads
  };

  Sender(const Settings& settings, UdpSocket& socket, Counters& counters, Complain complain);
  ~Sender();

  // All datagrams but the last are `size` long. One thread calls these two.
  void add(const std::shared_ptr<Session>& session, const Endpoint& to, Slice datagrams, std::size_t size);
  void flush();

 private:
  // What becomes one Message.
  struct Piece {
    std::shared_ptr<const Session> session;
    Endpoint to;
    std::uint32_t first_counter = 0;
    Slice datagrams;
    std::size_t datagram_bytes = 0;
  };
  struct Job {
    std::vector<Piece> pieces;
    std::size_t sealed_bytes = 0;
    std::uint64_t ticket = 0;
  };
  // What one thread needs for sealing.
  struct Bench {
    Cipher cipher;
    Bytes sealed;
    std::vector<Message> messages;
  };

  void work();
  std::optional<Job> take_job();
  void seal(const Job& job, Bench& bench) const;
  void send(const Bench& bench);

  const Settings settings_;
  UdpSocket& socket_;
  Counters& counters_;
  const Complain complain_;
  Job filling_;
  Bench own_bench_;

  std::mutex mutex_;
  std::condition_variable job_added_, job_taken_;
  std::deque<Job> queue_;
  std::size_t queued_bytes_ = 0;
  std::uint64_t next_ticket_ = 0;
  bool stopping_ = false;
  Turnstile turnstile_;
  std::vector<std::jthread> threads_;
};

}  // namespace tallyrun::net
