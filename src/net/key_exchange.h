// Dials peers and answers them, on a thread of its own, and puts the sessions on the keyring.
#pragma once

#include <asio/io_context.hpp>
#include <atomic>
#include <deque>
#include <list>
#include <map>
#include <set>
#include <thread>

#include "net/address_book.h"
#include "net/counters.h"
#include "net/handshake.h"
#include "net/keyring.h"
#include "net/paths.h"

namespace tallyrun::net {

class KeyExchange {
 public:
  // Each takes about 50 kB while it lasts, for up to three round trips.
  static constexpr std::size_t kDialsMax = 192;
  static constexpr std::size_t kCallersMax = 128;

  using HeldKeys = std::function<std::vector<ledger::SigningKey>()>;
  using OnBriefed = std::function<void(std::shared_ptr<const ledger::Roster> newer)>;
  using OnVerdict = std::function<void(MemberId peer, Verdict)>;
  using OnTurnedAway = std::function<void(MemberId peer, Candidacy)>;

  KeyExchange(MemberId self, Keyring& keyring, Paths& paths, Counters& counters, Complain complain,
              HeldKeys held_keys, OnBriefed on_briefed, OnVerdict on_verdict, OnTurnedAway on_turned_away,
              Names::Resolve resolver = resolve);
  ~KeyExchange();

  absl::Status start(const Endpoint& local, std::shared_ptr<const ledger::Roster> roster,
                     const ledger::SigningKey& key);

  // Any thread may call these four.
  void set_roster(std::shared_ptr<const ledger::Roster> roster, const ledger::SigningKey& key);
  void dial(MemberId peer);
  void look_up(MemberId peer);
  void set_dial_share(double share) { dial_share_.store(share, std::memory_order_relaxed); }

 private:
  using OnEnded = std::function<void(const absl::Status&)>;
  struct Caller {
    asio::ip::address source;
    bool from_a_members_address = false;
    std::shared_ptr<Handshake> handshake;
  };

  void adopt(std::shared_ptr<const ledger::Roster> roster, const ledger::SigningKey& key);
  void refresh_sources();
  void on_addresses(MemberId member);
  void start_dials();
  void start_dial(MemberId peer);
  void call(const std::vector<Endpoint>& endpoints, std::shared_ptr<const TlsContext> context,
            OnEnded on_ended, std::function<void(Handshake&)> begin);
  void on_dial_ended(MemberId peer, const absl::Status& outcome);
  bool prepare_other_key();
  void brief(MemberId peer, const std::optional<Endpoint>& at = std::nullopt);
  void brief_other_nodes();
  void brief_standby_at(const asio::ip::address& source);
  bool admit_briefing(std::size_t bytes);
  void accept_next();
  void answer(asio::ip::tcp::socket socket);
  bool make_room_for(const Caller& newcomer);
  Handshake::Observer observer(std::shared_ptr<const TlsContext> context, OnEnded on_ended);
  void on_keys(const std::shared_ptr<Session>& session, const TlsContext& began_under);
  void on_confirmed(const Session& session);
  std::optional<Rival> rival_of(const Session& session);
  void on_verdict(MemberId peer, const Greeting& reply);

  const MemberId self_;
  Keyring& keyring_;
  Paths& paths_;
  Counters& counters_;
  const Complain complain_;
  const HeldKeys held_keys_;
  const OnBriefed on_briefed_;
  const OnVerdict on_verdict_;
  const OnTurnedAway on_turned_away_;

  asio::io_context loop_{1};
  asio::ip::tcp::acceptor acceptor_{loop_};
  asio::steady_timer accept_pause_{loop_}, briefing_pause_{loop_};
  AddressBook addresses_;
  asio::ip::address listening_;
  Introduction introduction_;
  std::vector<asio::ip::address> sources_;
  Instant sources_found_at_ = kLongAgo;
  std::shared_ptr<const ledger::Roster> roster_;
  std::shared_ptr<const TlsContext> tls_;
  // During a rotation, a peer with another roster knows this member by its other key.
  std::shared_ptr<const TlsContext> other_tls_;
  std::set<MemberId> refused_by_;  // at the last dial, with the key in force
  Instant keys_read_at_ = kLongAgo;
  std::set<MemberId> being_briefed_;
  std::size_t standbys_briefed_ = 0;
  Instant long_briefing_at_ = kLongAgo;
  std::set<MemberId> met_;                        // keys were exchanged with them, so they have a path
  std::set<MemberId> unreachable_;                // at the last dial
  std::deque<MemberId> waiting_, waiting_again_;  // the second are unreachable
  std::set<MemberId> waiting_for_names_;
  std::size_t dials_ = 0;
  std::atomic<double> dial_share_ = 1;
  std::list<Caller> callers_;  // oldest first
  std::jthread thread_;
};

}  // namespace tallyrun::net
