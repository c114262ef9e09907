#include "net/probe.h"

#include <fmt/core.h>
#include <poll.h>

#include <asio/io_context.hpp>

#include "net/address_book.h"
#include "net/connect.h"
#include "net/handshake.h"
#include "net/transport.h"
#include "net/udp_socket.h"

namespace tallyrun::net {
namespace {

// Each size is tried several times, so that a lost datagram does not pass for a narrow path.
constexpr int kRounds = 3;
constexpr Duration kEchoTime = 1s;
// What tunnels commonly leave of a path.
constexpr std::size_t kUsualMtus[] = {128,  1200, 1280, 1380, 1400, 1420, 1440, 1450,
                                      1460, 1480, 1492, 1500, 4400, 8500, 9000};

Instant now() { return std::chrono::steady_clock::now(); }

class Echoes {
 public:
  Echoes(MemberId self, std::size_t header_bytes, Session& session, UdpSocket& socket)
      : self_{self}, header_bytes_{header_bytes}, session_{session}, socket_{socket} {}

  void send(std::size_t packet_bytes) {
    Bytes sealed(packet_bytes - header_bytes_);
    const SealHeader header{self_, kProbeKeyNumber, static_cast<std::uint32_t>(session_.datagrams_sealed++)};
    cipher_.seal(session_.sealing_key, header, Bytes(sealed.size() - kSealBytes), sealed.data());
    const Message message{session_.endpoint, sealed, sealed.size()};
    socket_.send({&message, 1});
  }

  // The size of the largest packet among the next that come, or zero.
  std::size_t receive(Instant deadline) {
    pollfd readable{socket_.descriptor(), POLLIN};
    poll(&readable, 1, static_cast<int>(std::max<Duration>(deadline - now(), 1ms) / 1ms));
    socket_.receive(inbox_);
    std::size_t largest = 0;
    for (const Message& message : inbox_.messages()) {
      message.for_each_datagram([&](ByteView sealed) {
        if (!cipher_.open(session_.opening_key, sealed, Bytes(sealed.size()).data())) return;
        largest = std::max(largest, sealed.size() + header_bytes_);
      });
    }
    return largest;
  }

 private:
  const MemberId self_;
  const std::size_t header_bytes_;
  Session& session_;
  UdpSocket& socket_;
  Cipher cipher_;
  Inbox inbox_;
};

ProbeResult measure(Echoes& echoes, std::size_t mtu) {
  ProbeResult result;
  for (int round = 0; round < kRounds && result.path_mtu < mtu; ++round) {
    const Instant sent_at = now();
    for (const std::size_t size : kUsualMtus) {
      if (size > result.path_mtu && size < mtu) echoes.send(size);
    }
    echoes.send(mtu);
    while (result.path_mtu < mtu && now() < sent_at + kEchoTime) {
      const std::size_t echoed = echoes.receive(sent_at + kEchoTime);
      if (echoed > 0 && result.path_mtu == 0) result.round_trip = now() - sent_at;
      result.path_mtu = std::max(result.path_mtu, echoed);
    }
  }
  return result;
}

ProbeResult probe_at(const Endpoint& endpoint, const Prober& prober, MemberId peer, std::size_t mtu) {
  const auto session = exchange_keys(prober, peer, endpoint, kProbeKeyNumber);
  if (!session.ok()) return {.handshake = session.status()};
  const ledger::Member* const self = prober.roster->find(prober.key.public_key());
  if (self == nullptr)
    return {.handshake = absl::FailedPreconditionError("it takes a key that this roster does not list")};
  ProbeResult result;
  for (const asio::ip::address& source : prober.sources) {
    if (result.path_mtu > 0 || !can_reach(source, endpoint)) continue;
    const auto socket = UdpSocket::bind({source, 0}, 1 << 20);
    if (!socket.ok()) return {.handshake = socket.status()};
    // As the nodes count them: with a DNS name in the roster they leave room for IPv6, and echo no more than
    // that.
    const std::size_t header_bytes = datagram_overhead(*prober.roster) - kSealBytes;
    Echoes echoes{self->id, header_bytes, **session, **socket};
    result = measure(echoes, mtu);
  }
  return result;
}

}  // namespace

absl::StatusOr<std::shared_ptr<Session>> exchange_keys(const Prober& prober, MemberId peer,
                                                       const Endpoint& endpoint, std::uint8_t key_number) {
  asio::io_context loop;
  absl::StatusOr<std::shared_ptr<Session>> result;
  const ledger::Member* const self = prober.roster->find(prober.key.public_key());
  const Address own = parse_address(self != nullptr ? self->address : "").value_or(Address{});
  const Handshake::Observer observer{.self = {.port = own.port},
                                     .on_keys = [&](const auto& session) { result = session; },
                                     .on_confirmed = [](const Session&) {},
                                     .on_ended =
                                         [&](const absl::Status& outcome) {
                                           if (!outcome.ok()) result = outcome;
                                         }};
  const auto context = std::make_shared<const TlsContext>(prober.roster, prober.key);
  connect_to_any(loop.get_executor(), prober.sources, {&endpoint, 1}, [&](Connected socket) {
    if (!socket.ok()) return observer.on_ended(socket.status());
    std::make_shared<Handshake>(*std::move(socket), context, observer)->dial(peer, key_number);
  });
  loop.run();
  return result;
}

std::vector<ProbeResult> probe(const Prober& prober, MemberId peer, std::size_t mtu) {
  std::vector<ProbeResult> results;
  for (const std::string& address : addresses_of(*prober.roster->find(peer))) {
    const absl::StatusOr<std::vector<Endpoint>> endpoints = resolve(address);
    if (!endpoints.ok()) results.push_back({address, endpoints.status()});
    for (const Endpoint& endpoint : endpoints.value_or(std::vector<Endpoint>{})) {
      results.push_back(probe_at(endpoint, prober, peer, mtu));
      results.back().address =
          endpoints->size() == 1 ? address : fmt::format("{} ({})", address, endpoint.address().to_string());
    }
  }
  return results;
}

}  // namespace tallyrun::net
