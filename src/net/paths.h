// Keeps every peer's Path: seals and sends what they ask for, within one budget, and opens the spare ports.
#pragma once

#include <deque>

#include "base/member_map.h"
#include "ledger/roster.h"
#include "net/counters.h"
#include "net/keyring.h"
#include "net/path.h"
#include "net/path_status.h"

namespace tallyrun::net {

// Any thread may call, but only the one that runs the protocol may seal: way_to, on_data, on_message and
// poll.
class Paths {
 public:
  // `look_up` asks for a peer's names to be resolved again. It must not block or call back.
  Paths(MemberId self, UdpSocket& socket, Keyring& keyring, Counters& counters, Complain complain,
        std::function<void(MemberId)> look_up);

  void set_roster(std::shared_ptr<const ledger::Roster> roster);
  // The addresses of this host that spare ports are opened on.
  void set_sources(std::vector<asio::ip::address> sources);
  void set_listed(MemberId peer, std::vector<Listed> listed, Instant now);
  void on_connected(MemberId peer, const Endpoint& far_end, Instant now);
  void on_moved(MemberId peer, const Endpoint& far_end, Instant now);

  // Nothing while keys or a route are lacking. They are being sought then.
  std::optional<Way> way_to(MemberId peer, std::size_t datagram_bytes, Instant now);
  // A fresh, authentic datagram came, with that counter.
  void on_data(MemberId peer, std::uint32_t counter, Instant now);
  void on_message(MemberId peer, std::uint32_t counter, ByteView plaintext, Instant now);
  // A datagram in the peer's name could not be opened: it may be using a key from before our restart.
  void on_unreadable(MemberId peer, Instant now);

  // Sends the challenges that are due. A host that is short of CPU sends only `share` as many at once.
  void poll(double share, Instant now);

  PathStatuses statuses(Instant now);
  Duration unanswered_for(MemberId peer, Instant now);

 private:
  struct Peer {
    Path path;
    bool watched = false;
  };

  Peer& entry(MemberId id);
  void tell_of_change(MemberId id, const std::optional<Route>& before);
  void watch(MemberId id, Peer& peer, Instant now);
  void send(MemberId id, Path& path, const Path::Sendings& sendings, Instant now);
  std::vector<std::shared_ptr<const SparePort>> fresh_ports(Instant now);

  const MemberId self_;
  UdpSocket& socket_;
  Keyring& keyring_;
  Counters& counters_;
  const Complain complain_;
  const std::function<void(MemberId)> look_up_;

  std::mutex mutex_;
  std::shared_ptr<const ledger::Roster> roster_;
  Path::Host host_;
  MemberMap<Peer> peers_;
  std::deque<MemberId> watched_;  // those that may be busy, in turn
  Instant polled_at_ = kLongAgo;
  Cipher cipher_;

  std::vector<asio::ip::address> sources_;
  std::vector<std::shared_ptr<const SparePort>> fresh_ports_;
  Instant ports_opened_at_ = kLongAgo;
};

}  // namespace tallyrun::net
