#include "net/paths.h"

#include <fmt/core.h>
#include <openssl/rand.h>

#include "base/codec.h"

namespace tallyrun::net {
namespace {

// A member that sends to all the others gets at most 250 bare acknowledgements a second.
constexpr Duration kAckIntervalPerMember = 4ms, kAckIntervalMin = 1s, kAckIntervalMax = 4s;
// A thousand peers get a round of challenges within a second, or within ten on the busiest host.
constexpr Duration kPollPause = 100ms;
constexpr double kRoundsPerPollMax = 100, kRoundsPerPollMin = 10;
// By then every route has failed twice, so it may be the keys that the peer has lost.
constexpr int kRoundsBeforeDialling = 3;
// All peers that are sought at about the same time share the ports.
constexpr Duration kPortFreshFor = 1s;
// A peer's trains may all leave by one port, in the pacer's longest burst. This is a limit, and costs
// nothing.
constexpr std::size_t kSparePortBufferBytes = 256 << 20;
// Heartbeats are usually smaller than the first. Every path must carry an IP packet of the second.
constexpr std::size_t kIdleBytesMax = 256, kPacketBytes = 1200;

Bytes plaintext_of(const Path::Sending& sending) {
  Bytes plaintext;
  Writer writer{plaintext};
  writer.fixed(sending.message.challenge);
  writer.fixed(sending.message.response);
  const std::size_t header_bytes = sending.route.to.address().is_v4() ? 28 : 48;
  if (sending.is_padded) plaintext.resize(kPacketBytes - header_bytes - kSealBytes);
  return plaintext;
}

std::uint64_t draw_secret() {
  std::uint64_t number = 0;
  TALLYRUN_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&number), sizeof number) == 1);
  return number;
}

}  // namespace

Paths::Paths(MemberId self, UdpSocket& socket, Keyring& keyring, Counters& counters, Complain complain,
             std::function<void(MemberId)> look_up)
    : self_{self},
      socket_{socket},
      keyring_{keyring},
      counters_{counters},
      complain_{std::move(complain)},
      look_up_{std::move(look_up)},
      host_{.fresh_ports = std::bind_front(&Paths::fresh_ports, this), .draw = draw_secret} {}

void Paths::set_roster(std::shared_ptr<const ledger::Roster> roster) {
  const std::lock_guard lock{mutex_};
  roster_ = std::move(roster);
  host_.ack_interval =
      std::clamp(kAckIntervalPerMember * std::ssize(roster_->members), kAckIntervalMin, kAckIntervalMax);
}

void Paths::set_sources(std::vector<asio::ip::address> sources) {
  const std::lock_guard lock{mutex_};
  sources_ = std::move(sources);
}

void Paths::set_listed(MemberId peer, std::vector<Listed> listed, Instant now) {
  const std::lock_guard lock{mutex_};
  entry(peer).path.set_listed(std::move(listed), now);
}

void Paths::on_connected(MemberId peer, const Endpoint& far_end, Instant now) {
  const std::lock_guard lock{mutex_};
  entry(peer).path.on_connected(far_end, now);
}

void Paths::on_moved(MemberId peer, const Endpoint& far_end, Instant now) {
  const std::lock_guard lock{mutex_};
  const std::optional<Route> before = entry(peer).path.route();
  entry(peer).path.on_moved(far_end, now);
  tell_of_change(peer, before);
}

std::optional<Way> Paths::way_to(MemberId id, std::size_t datagram_bytes, Instant now) {
  std::shared_ptr<Session> session = keyring_.for_sealing(id, now);
  if (!session) return std::nullopt;
  const std::lock_guard lock{mutex_};
  Peer& peer = entry(id);
  peer.path.on_needed(now);
  if (datagram_bytes > kIdleBytesMax) peer.path.on_large(now);
  watch(id, peer, now);
  if (!peer.path.route()) return std::nullopt;
  return Way{std::move(session), *peer.path.route(), peer.path.take_ack(now)};
}

void Paths::on_data(MemberId id, std::uint32_t counter, Instant now) {
  const std::lock_guard lock{mutex_};
  Path& path = entry(id).path;
  if (counter & kAcknowledges) path.on_ack(now);
  send(id, path, path.on_data(now), now);
}

void Paths::on_message(MemberId id, std::uint32_t counter, ByteView plaintext, Instant now) {
  Reader in{plaintext};
  const PathMessage message{.challenge = in.fixed<std::uint64_t>(), .response = in.fixed<std::uint64_t>()};
  const std::lock_guard lock{mutex_};
  Peer& peer = entry(id);
  const std::optional<Route> before = peer.path.route();
  if (counter & kAcknowledges) peer.path.on_ack(now);
  send(id, peer.path, peer.path.on_message(message, now), now);
  watch(id, peer, now);
  tell_of_change(id, before);
}

void Paths::tell_of_change(MemberId id, const std::optional<Route>& before) {
  const std::optional<Route>& route = entry(id).path.route();
  if (!before || !route || route == before) return;
  ++counters_.paths_changed;
  complain_("path_changed", fmt::format("{} is now reached at {}{}", roster_->name_of(id),
                                        to_string(route->to), route->from ? ", from a spare port" : ""));
}

// It counts as something to send. So it costs a dial if there are no keys, and else a challenge at most.
void Paths::on_unreadable(MemberId id, Instant now) {
  if (!keyring_.has_keys(id, now)) return;
  const std::lock_guard lock{mutex_};
  Peer& peer = entry(id);
  peer.path.on_needed(now);
  watch(id, peer, now);
}

void Paths::poll(double share, Instant now) {
  const std::lock_guard lock{mutex_};
  if (now < polled_at_ + kPollPause) return;
  polled_at_ = now;
  double budget = std::max(kRoundsPerPollMax * share, kRoundsPerPollMin);
  for (std::size_t turns = watched_.size(); turns > 0 && budget > 0; --turns) {
    const MemberId id = watched_.front();
    watched_.pop_front();
    Peer& peer = entry(id);
    const int rounds_before = peer.path.rounds();
    send(id, peer.path, peer.path.poll(now), now);
    peer.watched = false;
    watch(id, peer, now);
    if (peer.path.rounds() == rounds_before) continue;
    --budget;
    if (rounds_before > 0) look_up_(id);
    if (rounds_before >= kRoundsBeforeDialling) keyring_.doubt(id, now);
  }
}

PathStatuses Paths::statuses(Instant now) {
  const std::lock_guard lock{mutex_};
  PathStatuses all;
  for (const auto& [id, peer] : peers_) {
    const std::optional<Route>& route = peer.path.route();
    all[id] = {route ? to_string(route->to) : "", route && route->from, peer.path.unanswered_for(now)};
  }
  return all;
}

Duration Paths::unanswered_for(MemberId peer, Instant now) {
  const std::lock_guard lock{mutex_};
  const Peer* const found = peers_.find(peer);
  return found != nullptr ? found->path.unanswered_for(now) : Duration{};
}

Paths::Peer& Paths::entry(MemberId id) {
  Peer* const found = peers_.find(id);
  return found != nullptr ? *found : peers_.try_emplace(id, Peer{Path{host_}});
}

void Paths::watch(MemberId id, Peer& peer, Instant now) {
  if (peer.watched || !peer.path.is_busy(now)) return;
  peer.watched = true;
  watched_.push_back(id);
}

// A failure is no news: most of these routes are expected to be dead.
void Paths::send(MemberId id, Path& path, const Path::Sendings& sendings, Instant now) {
  if (sendings.empty()) return;
  const std::shared_ptr<Session> session = keyring_.for_sealing(id, now);
  if (!session || session->path_messages_sealed + sendings.size() > kCountMax) return;
  const std::uint32_t flags = kPathMessage | (path.take_ack(now) ? kAcknowledges : 0);
  for (const Path::Sending& sending : sendings) {
    const Route& route = sending.route;
    const Bytes plaintext = plaintext_of(sending);
    Bytes sealed(plaintext.size() + kSealBytes);
    cipher_.seal(session->sealing_key, {self_, session->key_number, flags | session->path_messages_sealed++},
                 plaintext, sealed.data());
    const Message datagram{route.to, sealed, sealed.size()};
    (route.from ? *route.from->socket : socket_).send({&datagram, 1});
    ++counters_.path_messages_sent;
  }
}

std::vector<std::shared_ptr<const SparePort>> Paths::fresh_ports(Instant now) {
  if (now < ports_opened_at_ + kPortFreshFor) return fresh_ports_;
  ports_opened_at_ = now;
  fresh_ports_.clear();
  for (const asio::ip::address& source : sources_) {
    auto socket = UdpSocket::bind({source, 0}, kSparePortBufferBytes);
    if (!socket.ok()) continue;
    (*socket)->stop_buffering_arrivals();
    fresh_ports_.push_back(std::make_shared<const SparePort>(SparePort{source, *std::move(socket)}));
  }
  return fresh_ports_;
}

}  // namespace tallyrun::net
