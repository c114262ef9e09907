// Sealed datagrams between the members of a roster. Nobody else is heard.
#pragma once

#include "absl/functional/function_ref.h"
#include "base/datagram.h"
#include "base/incumbent.h"
#include "ledger/roster.h"
#include "multicast/wire/splicer.h"
#include "net/counters.h"
#include "net/names.h"
#include "net/path_status.h"
#include "net/resources.h"

namespace tallyrun::net {

// What IP, UDP and the seal add to each datagram: 51 bytes if every member has an IPv4 address, else 71.
std::size_t datagram_overhead(const ledger::Roster& roster);

// One thread calls it: the one that runs the protocol.
class Transport {
 public:
  struct Settings {
    MemberId self{};
    std::string listen;  // empty: every address, on the roster's port
    Resources resources;
    std::function<void()> wake;  // opening threads call it when `receive` has something
    Complain complain;
    // All of this member's keys, if given. The thread of the key exchanges calls it when a peer has refused
    // one.
    std::function<std::vector<ledger::SigningKey>()> held_keys;
    // That thread calls this with a newer roster, checked, from a peer whose key this node does not know.
    std::function<void(std::shared_ptr<const ledger::Roster>)> on_briefed;
    // And this after each dial that a peer has answered.
    std::function<void(MemberId peer, Verdict)> on_verdict;
    // And this when it has made a peer's second node wait.
    std::function<void(MemberId peer, Candidacy)> on_turned_away;
    Names::Resolve resolver = resolve;  // of the peers' names
  };

  struct Received {
    bool more_waiting = false;
  };

  // Running totals of datagrams' plaintext.
  struct Traffic {
    std::uint64_t bytes_sent = 0, bytes_received = 0;
  };

  static absl::StatusOr<std::unique_ptr<Transport>> open(const Settings& settings,
                                                         std::shared_ptr<const ledger::Roster> roster,
                                                         const ledger::SigningKey& key);
  ~Transport();

  void set_roster(std::shared_ptr<const ledger::Roster> roster, const ledger::SigningKey& key);
  // No less of anything than before.
  void set_resources(const Resources& resources);
  // Of the dials and challenges that a node makes at once, for a host that is short of CPU. The others wait.
  void set_dial_share(double share);
  // For so long a peer's node must be silent before another node of the same member is heard.
  void set_lease(Duration lease);
  // That peer's node is restarting, so another must wait for longer.
  void reserve_place(MemberId peer, Instant now);
  // That peer's node runs a release that cannot follow the roster, so for a lease another need not wait.
  void open_place(MemberId peer, Instant now);
  // While it stands by, nothing is sent or received. A train only causes a dial, for the peer's verdict.
  void set_candidacy(Candidacy candidacy);

  // A train to a peer without keys or a route is dropped, and those are sought. It also sends the challenges
  // that are due, so call it a few times a second at least.
  void send(std::span<const Train> trains, Instant now);
  // Hands over what has arrived, each datagram once. Never waits.
  // A transport that may have threads splices the datagrams that hold chunks into bursts.
  Received receive(absl::FunctionRef<void(const Arrival&)> on_datagram,
                   absl::FunctionRef<void(const multicast::Burst&)> on_burst);
  // Readable when `receive` has something. Negative while there are threads, which call `wake` instead.
  int descriptor() const;

  Traffic traffic() const;
  // Any thread may call these two.
  const Counters& counters() const;
  PathStatuses paths() const;

 private:
  struct Parts;
  explicit Transport(std::unique_ptr<Parts> parts);
  std::unique_ptr<Parts> parts_;
};

}  // namespace tallyrun::net
