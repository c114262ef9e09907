// Sealed datagrams between the members of a roster. Nobody else is heard.
#pragma once

#include "absl/functional/function_ref.h"
#include "base/datagram.h"
#include "ledger/roster.h"
#include "net/counters.h"

namespace tallyrun::net {

// What IP, UDP and the seal add to each datagram: 51 bytes if every member has an IPv4 address, else 71.
std::size_t datagram_overhead(const ledger::Roster& roster);

// One thread calls it: the one that runs the protocol.
class Transport {
 public:
  struct Settings {
    MemberId self{};
    std::string listen;  // empty: every address, on the roster's port
    std::size_t socket_buffer_bytes = 4 << 20;
    // For sealing, and as many for opening. With none, the caller's thread does both.
    std::size_t threads = 0;
    std::size_t queue_bytes = 8 << 20;  // between those threads and the caller, each way
    std::function<void()> wake;         // they call it when `receive` has something
    Complain complain;
  };

  struct Received {
    std::size_t datagrams = 0;
    bool more_waiting = false;
  };

  static absl::StatusOr<std::unique_ptr<Transport>> open(const Settings& settings,
                                                         std::shared_ptr<const ledger::Roster> roster,
                                                         const ledger::SigningKey& key);
  ~Transport();

  void set_roster(std::shared_ptr<const ledger::Roster> roster, const ledger::SigningKey& key);

  // A train to a peer without keys is dropped, and keys are fetched.
  void send(std::span<const Train> trains, Instant now);
  // Hands over what has arrived, each datagram once. Never waits.
  Received receive(absl::FunctionRef<void(const Arrival&)> deliver);
  // Readable when `receive` has something. Negative if there are threads, which call `wake` instead.
  int descriptor() const;

  const Counters& counters() const;

 private:
  struct Parts;
  explicit Transport(std::unique_ptr<Parts> parts);
  std::unique_ptr<Parts> parts_;
};

}  // namespace tallyrun::net
