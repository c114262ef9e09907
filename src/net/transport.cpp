#include "net/transport.h"

#include <fmt/core.h>

#include <random>

#include "base/overloaded.h"
#include "net/echo_ration.h"
#include "net/key_exchange.h"
#include "net/shards.h"
#include "net/sources.h"

namespace tallyrun::net {
namespace {

constexpr std::size_t kOverheadMax = 40 + 8 + kSealBytes;  // with IPv6 and UDP

}  // namespace

std::size_t datagram_overhead(const ledger::Roster& roster) {
  const auto is_ipv4 = [](const std::string& text) {
    const absl::StatusOr<Address> address = parse_address(text);
    return address.ok() && address->literal() && address->literal()->address().is_v4();
  };
  const bool only_ipv4 = std::ranges::all_of(roster.members, [&](const ledger::Member& member) {
    return std::ranges::all_of(addresses_of(member), is_ipv4);
  });
  return only_ipv4 ? kOverheadMax - 20 : kOverheadMax;
}

struct Transport::Parts {
  Parts(const Settings& settings, const Endpoint& local, std::unique_ptr<UdpSocket> bound)
      : self{settings.self},
        complain{settings.complain},
        sockets{settings.self, local, std::move(bound)},
        keyring{settings.self, [this](MemberId peer) { exchange.dial(peer); }, std::random_device{}()},
        paths{settings.self, sockets[0],        keyring,
              counters,      settings.complain, [this](MemberId peer) { exchange.look_up(peer); }},
        exchange{settings.self,
                 keyring,
                 paths,
                 counters,
                 settings.complain,
                 settings.held_keys,
                 settings.on_briefed,
                 settings.on_verdict,
                 settings.on_turned_away,
                 settings.resolver},
        shards{settings.wake,
               sockets,
               {settings.self, keyring, counters, std::bind_front(&Paths::on_unreadable, &paths)},
               settings.complain} {}

  void admit(const Opened::Run& run, absl::FunctionRef<void(const Arrival&)> on_datagram,
             absl::FunctionRef<void(const multicast::Burst&)> on_burst, Instant now) {
    const Session& session = *run.session;
    if (session.key_number == kProbeKeyNumber) {
      for (const auto& item : run.items) echo(run, std::get<Opened::Datagram>(item).plaintext.view(), now);
      return;
    }
    keyring.heard(session, now);
    bool has_data = false;
    const Overloaded deliver{[&](const multicast::Burst& burst) {
                               on_burst(burst);
                               traffic.bytes_received += burst.bytes;
                               has_data = true;
                             },
                             [&](const Opened::Datagram& datagram) {
                               const ByteView plaintext = datagram.plaintext.view();
                               if (datagram.counter & kPathMessage)
                                 return paths.on_message(session.peer, datagram.counter, plaintext, now);
                               on_datagram({session.peer, plaintext, datagram.arrived_at, datagram.missed});
                               traffic.bytes_received += plaintext.size();
                               has_data = true;
                             }};
    for (const auto& item : run.items) std::visit(deliver, item);
    if (has_data) paths.on_data(session.peer, run.data_flags, now);
  }

  void echo(const Opened::Run& run, ByteView plaintext, Instant now) {
    const MemberId peer = run.session->peer;
    if (roster->find(peer) == nullptr || run.session->datagrams_sealed >= Keyring::kDatagramsMax) return;
    if (!echoes.spend(peer, plaintext.size() + kOverheadMax, now)) return;
    Session& session = *run.session;
    Bytes sealed(plaintext.size() + kSealBytes);
    const auto counter = static_cast<std::uint32_t>(session.datagrams_sealed++);
    Cipher{}.seal(session.sealing_key, {self, kProbeKeyNumber, counter}, plaintext, sealed.data());
    // From the address that was asked, or a firewall would not take it for a reply.
    if (!sockets[0].send_from(session.local, run.source, sealed)) ++counters.messages_unsent;
  }

  const MemberId self;
  const Complain complain;
  std::shared_ptr<const ledger::Roster> roster;
  EchoRation echoes;
  Traffic traffic;
  double dial_share = 1;
  Duration lease{};  // these two are as the keyring was told, whose lock is not taken in every turn
  Candidacy candidacy;
  Counters counters;
  SocketGroup sockets;
  Keyring keyring;
  Paths paths;
  KeyExchange exchange;
  Shards shards;
};

absl::StatusOr<std::unique_ptr<Transport>> Transport::open(const Settings& settings,
                                                           std::shared_ptr<const ledger::Roster> roster,
                                                           const ledger::SigningKey& key) {
  const absl::StatusOr<Endpoint> local =
      local_endpoint(settings.listen, *roster->find_present_or_former(settings.self));
  if (!local.ok()) return local.status();
  absl::StatusOr<std::unique_ptr<UdpSocket>> socket =
      UdpSocket::bind(*local, settings.resources.socket_buffer_bytes);
  if (!socket.ok()) return socket.status();

  auto parts = std::make_unique<Parts>(settings, *local, *std::move(socket));
  parts->roster = roster;
  parts->paths.set_roster(roster);
  if (absl::Status started = parts->exchange.start(*local, std::move(roster), key); !started.ok())
    return started;
  std::unique_ptr<Transport> transport{new Transport{std::move(parts)}};
  transport->set_resources(settings.resources);
  return transport;
}

Transport::Transport(std::unique_ptr<Parts> parts) : parts_{std::move(parts)} {}
Transport::~Transport() = default;

void Transport::set_roster(std::shared_ptr<const ledger::Roster> roster, const ledger::SigningKey& key) {
  parts_->roster = roster;
  parts_->paths.set_roster(roster);
  parts_->exchange.set_roster(std::move(roster), key);
}

void Transport::set_resources(const Resources& resources) {
  // Twice its share, since peers are not alike.
  const std::size_t wanted = 2 * resources.socket_buffer_bytes / std::max<std::size_t>(resources.threads, 2);
  const absl::Status grown = parts_->shards.set_resources(resources, wanted);
  if (!grown.ok()) parts_->complain("few_sockets", std::string{grown.message()});
  for (std::size_t shard = 0; shard < parts_->sockets.size(); ++shard)
    parts_->sockets[shard].set_buffers(wanted);
  if (const std::size_t granted = parts_->sockets[0].buffer_bytes(); granted < wanted) {
    parts_->complain(
        "small_socket_buffer",
        fmt::format("got {} bytes; set net.core.rmem_max and net.core.wmem_max to {}", granted, wanted));
  }
}

void Transport::set_dial_share(double share) {
  parts_->dial_share = share;
  parts_->exchange.set_dial_share(share);
}

void Transport::set_lease(Duration lease) {
  if (std::exchange(parts_->lease, lease) != lease) parts_->keyring.set_lease(lease);
}

void Transport::reserve_place(MemberId peer, Instant now) { parts_->keyring.reserve_place(peer, now); }

void Transport::open_place(MemberId peer, Instant now) { parts_->keyring.open_place(peer, now); }

void Transport::set_candidacy(Candidacy candidacy) {
  if (std::exchange(parts_->candidacy, candidacy) != candidacy) parts_->keyring.set_candidacy(candidacy);
}

void Transport::send(std::span<const Train> trains, Instant now) {
  for (const Train& train : trains) {
    const std::size_t largest = std::min(train.datagram_bytes, train.datagrams.size());
    if (const std::optional<Way> way = parts_->paths.way_to(train.to, largest, now)) {
      parts_->shards.add(*way, train.datagrams, train.datagram_bytes);
      parts_->traffic.bytes_sent += train.datagrams.size();
    } else {
      ++parts_->counters.trains_without_keys;
    }
  }
  parts_->shards.flush();
  parts_->shards.follow_load(now);
  parts_->paths.poll(parts_->dial_share, now);
}

Transport::Received Transport::receive(absl::FunctionRef<void(const Arrival&)> on_datagram,
                                       absl::FunctionRef<void(const multicast::Burst&)> on_burst) {
  const auto [opened, more_waiting] = parts_->shards.take();
  // Not the time of arrival: a node that reads late must not take its peers for silent.
  const Instant now = std::chrono::steady_clock::now();
  for (const Opened::Run& run : opened.runs) parts_->admit(run, on_datagram, on_burst, now);
  return {more_waiting};
}

int Transport::descriptor() const { return parts_->shards.descriptor(); }

const Counters& Transport::counters() const { return parts_->counters; }

PathStatuses Transport::paths() const { return parts_->paths.statuses(std::chrono::steady_clock::now()); }

Transport::Traffic Transport::traffic() const { return parts_->traffic; }

}  // namespace tallyrun::net
