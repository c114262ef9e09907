// One key exchange, over one short TCP connection:
//
//   dialler                          listener
//      | ------- mutual TLS 1.3 ------- |
//      | opens with the new keys        |
//      | ---------- greeting ---------> | opens and seals with them
//      | <--------- greeting ---------- |
//      | seals with them                |
//
// So no datagram arrives before its key, and a renewal loses nothing. No keys are kept if either side stands
// by, or talks with a rival of the other. Or else one briefing: see briefing.h.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>

#include "net/greeting.h"
#include "net/tls.h"

namespace tallyrun::net {

// Lives on one Asio thread, which must not be killed by SIGPIPE.
class Handshake : public std::enable_shared_from_this<Handshake> {
 public:
  struct Observer {
    Introduction self;
    std::function<void(const std::shared_ptr<Session>&)> on_keys;      // open with them from now on
    std::function<void(const Session&)> on_confirmed;                  // the peer has them too
    std::function<void(const Session&)> on_void = [](const auto&) {};  // in place of that
    std::function<std::optional<Rival>(const Session&)> find_rival = [](const auto&) { return std::nullopt; };
    // What the listener has said.
    std::function<void(MemberId, const Greeting&)> on_verdict = [](auto...) {};
    // For a listener: another node of that member wants the incumbent's place.
    std::function<void(MemberId, Candidacy)> on_turned_away = [](auto...) {};
    std::function<void(MemberId)> on_key_refused = [](auto...) {};
    // Always, once, and last. UNAUTHENTICATED: the two rosters differ about a key. ABORTED: this node stands
    // by, or is turned away.
    std::function<void(const absl::Status&)> on_ended;
    // The node there has an older roster. It is the listener, or a dialler that gets no keys.
    std::function<void(MemberId, const Endpoint&)> on_outdated = [](auto...) {};
    // The rest is for a listener: its standing, whether it will hear so much, and what it has heard.
    std::function<Bytes()> on_briefing;
    std::function<bool(std::size_t bytes)> on_offered;
    std::function<void(ByteView steps)> on_briefed;
  };

  // The socket must be connected.
  Handshake(asio::ip::tcp::socket socket, std::shared_ptr<const TlsContext> context, Observer observer);

  void dial(MemberId peer, std::uint8_t key_number);
  void brief(MemberId peer, std::shared_ptr<const ledger::Roster> roster);
  // `briefed_as`: the identity to show in a briefing, if it is another.
  void answer(std::shared_ptr<const TlsContext> briefed_as = nullptr);
  void end(const absl::Status& outcome);

  bool named_network() const { return tls_ && tls_->named_network(); }

 private:
  using Then = std::function<void()>;

  void start_tls(std::optional<MemberId> dialled, TlsConnection::Purpose purpose, Then then);
  void offer_keys(std::uint8_t key_number);
  absl::Status conclude(const Session& session, const Greeting& reply) const;
  void accept_keys();
  void accept_briefing();
  void say(Bytes bytes, Then then);
  void hear(std::size_t bytes, Then then);  // into `heard_`
  void repeat(std::function<TlsConnection::Step()> step, Then then);

  asio::ip::tcp::socket socket_;
  asio::steady_timer deadline_;
  const std::shared_ptr<const TlsContext> context_;
  std::shared_ptr<const TlsContext> briefed_as_;
  const Observer observer_;
  std::optional<TlsConnection> tls_;
  Endpoint far_end_;
  asio::ip::address near_end_;
  Bytes said_, heard_;
  bool ended_ = false;
};

}  // namespace tallyrun::net
