// One key exchange, over one short TCP connection:
//
//   dialler                          listener
//      | ------- mutual TLS 1.3 ------- |
//      | opens with the new keys        |
//      | --------- key number --------> | opens and seals with them
//      | <-------- key number --------- |
//      | seals with them                |
//
// So no datagram arrives before its key, and a renewal loses nothing.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>

#include "net/tls.h"

namespace tallyrun::net {

// Lives on one Asio thread, which must not be killed by SIGPIPE.
class Handshake : public std::enable_shared_from_this<Handshake> {
 public:
  struct Observer {
    std::function<void(const std::shared_ptr<Session>&)> on_keys;  // open with them from now on
    std::function<void(const Session&)> on_confirmed;              // the peer has them too
    std::function<void(const absl::Status&)> on_ended;             // always, once, and last
  };

  Handshake(asio::ip::tcp::socket socket, std::shared_ptr<const TlsContext> context, Observer observer);

  void dial(MemberId peer, std::uint8_t key_number);
  // The socket must be connected. `reaches_ipv6`: whether our datagrams can go to such an address.
  void answer(bool reaches_ipv6);
  void end(const absl::Status& outcome);

  bool named_network() const { return tls_ && tls_->named_network(); }

 private:
  using Then = std::function<void()>;

  void allow(Duration time);
  void locate(const ledger::Member& member, Then then);
  void connect(Then then);
  void start_tls(std::optional<MemberId> dialled, Then then);
  void offer_keys();
  void accept_keys(bool reaches_ipv6);
  void repeat(std::function<TlsConnection::Step()> step, Then then);

  asio::ip::tcp::socket socket_;
  asio::steady_timer deadline_;
  const std::shared_ptr<const TlsContext> context_;
  const Observer observer_;
  std::optional<TlsConnection> tls_;
  std::vector<Endpoint> endpoints_;  // the peer's, most promising first
  std::uint8_t key_number_ = 0;
  bool ended_ = false;
};

}  // namespace tallyrun::net
