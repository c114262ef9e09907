// Dials peers and answers them, on a thread of its own, and puts the sessions on the keyring.
#pragma once

#include <asio/io_context.hpp>
#include <atomic>
#include <deque>
#include <list>
#include <map>
#include <set>
#include <thread>

#include "net/counters.h"
#include "net/handshake.h"
#include "net/keyring.h"
#include "net/names.h"

namespace tallyrun::net {

class KeyExchange {
 public:
  // Each takes about 50 kB while it lasts, for up to three round trips.
  static constexpr std::size_t kDialsMax = 192;
  static constexpr std::size_t kCallersMax = 128;

  using HeldKeys = std::function<std::vector<ledger::SigningKey>()>;
  using OnBriefed = std::function<void(std::shared_ptr<const ledger::Roster> newer)>;

  KeyExchange(MemberId self, Keyring& keyring, Counters& counters, Complain complain, HeldKeys held_keys,
              OnBriefed on_briefed, Names::Resolve resolver = resolve);
  ~KeyExchange();

  absl::Status start(const Endpoint& local, std::shared_ptr<const ledger::Roster> roster,
                     const ledger::SigningKey& key);

  // Any thread may call these three.
  void set_roster(std::shared_ptr<const ledger::Roster> roster, const ledger::SigningKey& key);
  void dial(MemberId peer);
  void set_dial_share(double share) { dial_share_.store(share, std::memory_order_relaxed); }

 private:
  struct Caller {
    asio::ip::address source;
    bool from_a_members_address = false;
    std::shared_ptr<Handshake> handshake;
  };

  void adopt(std::shared_ptr<const ledger::Roster> roster, const ledger::SigningKey& key);
  void start_dials();
  void on_dial_ended(MemberId peer, const absl::Status& outcome);
  bool prepare_other_key();
  void brief(MemberId peer);
  bool admit_briefing(std::size_t bytes);
  void call_back_the_silent();
  void dial_the_silent();
  void after_a_pause(std::function<void()> then);
  void follow_names(std::size_t turn);
  void accept_next();
  void answer(asio::ip::tcp::socket socket);
  bool make_room_for(const Caller& newcomer);
  bool is_a_members(const asio::ip::address& address) const;
  Handshake::Observer observer(std::function<void(const absl::Status&)> on_ended);

  const MemberId self_;
  Keyring& keyring_;
  Counters& counters_;
  const Complain complain_;
  const HeldKeys held_keys_;
  const OnBriefed on_briefed_;

  asio::io_context loop_{1};
  asio::ip::tcp::acceptor acceptor_{loop_};
  asio::steady_timer accept_pause_{loop_}, look_up_pause_{loop_};
  Names& names_;
  bool reaches_ipv6_ = false;
  std::shared_ptr<const ledger::Roster> roster_;
  std::shared_ptr<const TlsContext> tls_;
  // During a rotation, a peer with another roster knows this member by its other key.
  std::shared_ptr<const TlsContext> other_tls_;
  std::set<MemberId> refused_by_;  // at the last dial, with the key in force
  Instant called_back_at_ = kLongAgo;
  std::set<MemberId> being_briefed_;
  Instant long_briefing_at_ = kLongAgo;
  std::deque<MemberId> waiting_;
  std::size_t dials_ = 0;
  std::atomic<double> dial_share_ = 1;
  std::list<Caller> callers_;  // oldest first
  // From the roster or, if that has a name, from the last exchange.
  std::map<MemberId, asio::ip::address> addresses_;
  std::jthread thread_;
};

}  // namespace tallyrun::net
