#include "net/keyring.h"

#include <utility>

namespace tallyrun::net {
namespace {

// One from each side's dial, their two predecessors, an unconfirmed one and a probe.
constexpr std::size_t kSessionsMax = 6;

auto find_key(auto& sessions, std::uint8_t key_number) {
  return std::find_if(sessions.begin(), sessions.end(),
                      [&](const auto& held) { return held.key_number == key_number; });
}

auto find_session(auto& sessions, const Session& session) {
  return std::find_if(sessions.begin(), sessions.end(),
                      [&](const auto& held) { return held.session.get() == &session; });
}

void erase_where(auto& all, auto goes) { all.erase(std::remove_if(all.begin(), all.end(), goes), all.end()); }

}  // namespace

Keyring::Keyring(MemberId self, std::function<void(MemberId)> dial, std::uint64_t seed)
    : self_{self}, dial_{std::move(dial)}, random_{seed} {}

void Keyring::admit(MemberId peer) {
  const std::lock_guard lock{mutex_};
  entry(peer).member = true;
}

void Keyring::dismiss(MemberId peer) {
  const std::lock_guard lock{mutex_};
  entry(peer) = {};
}

void Keyring::identity_changed(MemberId peer, Instant now) {
  const std::lock_guard lock{mutex_};
  entry(peer).incumbent.depose();
  for (Held& held : entry(peer).sessions) {
    held.renew_at = kLongAgo;
    held.expires_at = std::min(held.expires_at, now + kGrace);
  }
}

void Keyring::end_trust(MemberId peer) {
  const std::lock_guard lock{mutex_};
  entry(peer).trusted_until = kLongAgo;
}

void Keyring::set_lease(Duration lease) {
  const std::lock_guard lock{mutex_};
  lease_ = lease;
}

Duration Keyring::lease() {
  const std::lock_guard lock{mutex_};
  return lease_;
}

void Keyring::reserve_place(MemberId peer, Instant now) {
  const std::lock_guard lock{mutex_};
  entry(peer).incumbent.reserve(now);
}

bool Keyring::is_place_reserved(MemberId peer, Instant now) {
  const std::lock_guard lock{mutex_};
  return entry(peer).incumbent.is_reserved(now);
}

void Keyring::open_place(MemberId peer, Instant now) {
  const std::lock_guard lock{mutex_};
  entry(peer).incumbent.on_outdated(now);
}

void Keyring::set_candidacy(Candidacy candidacy) {
  const std::lock_guard lock{mutex_};
  if (is_standing_by(std::exchange(candidacy_, candidacy).posture) == is_standing_by(candidacy.posture))
    return;
  for (Peer& peer : peers_) {
    peer.sessions.clear();
    peer.dial_not_before = kLongAgo;
    peer.dial_pause = kDialPauseMin;
  }
}

Candidacy Keyring::candidacy() {
  const std::lock_guard lock{mutex_};
  return candidacy_;
}

std::shared_ptr<Session> Keyring::for_sealing(MemberId id, Instant now) {
  const std::lock_guard lock{mutex_};
  std::shared_ptr<Session> session = newest_session(id, now);
  if (!session || session->datagrams_sealed < kRenewAfterDatagrams) return session;
  want(id, entry(id), now);
  return session->datagrams_sealed < kDatagramsMax ? session : nullptr;
}

bool Keyring::has_keys(MemberId peer, Instant now) {
  const std::lock_guard lock{mutex_};
  return newest_session(peer, now) != nullptr;
}

std::shared_ptr<Session> Keyring::for_opening(MemberId id, std::uint8_t key_number, Instant now) {
  const std::lock_guard lock{mutex_};
  Peer* const peer = find(id);
  if (peer == nullptr) return nullptr;
  const auto held = find_key(peer->sessions, key_number);
  return held != peer->sessions.end() && now < held->expires_at ? held->session : nullptr;
}

void Keyring::heard(const Session& session, Instant now) {
  const std::lock_guard lock{mutex_};
  Peer& peer = entry(session.peer);
  const auto held = find_session(peer.sessions, session);
  if (held == peer.sessions.end()) return;
  held->confirmed = true;
  if (held->host) peer.incumbent.on_heard(*held->host, now);
  peer.heard_at = now;
  peer.trusted_until = kLongAgo;
  peer.trust = kTrustMin;
  if (now > held->added_at + kGrace) peer.sessions.erase(peer.sessions.begin(), held);
}

void Keyring::doubt(MemberId id, Instant now) {
  const std::lock_guard lock{mutex_};
  Peer* const peer = find(id);
  if (peer != nullptr && now >= std::max(peer->trusted_until, peer->heard_at + kDoubtAfter))
    want(id, *peer, now, /*only_doubted=*/true);
}

bool Keyring::still_wanted(MemberId peer, Instant now) {
  const std::lock_guard lock{mutex_};
  return entry(peer).wanted && (!entry(peer).only_doubted || doubts_paid_until_ < now + kDoubtCredit);
}

std::uint8_t Keyring::unused_key_number(MemberId peer) {
  const std::lock_guard lock{mutex_};
  const auto& sessions = entry(peer).sessions;
  while (true) {
    const auto number =
        static_cast<std::uint8_t>(2 * random_.below(kProbeKeyNumber / 2) + (self_ > peer ? 1 : 0));
    if (find_key(sessions, number) == sessions.end()) return number;
  }
}

void Keyring::add(std::shared_ptr<Session> session, Instant now) {
  const std::lock_guard lock{mutex_};
  Peer* const peer = find(session->peer);
  if (peer == nullptr || (is_standing_by(candidacy_.posture) && session->key_number != kProbeKeyNumber))
    return;
  auto& sessions = peer->sessions;
  erase_where(sessions, [&](const Held& held) { return held.key_number == session->key_number; });
  if (sessions.size() == kSessionsMax) {
    const auto by_worth = [](const Held& a, const Held& b) { return a.confirmed < b.confirmed; };
    sessions.erase(std::min_element(sessions.begin(), sessions.end(), by_worth));
  }
  const Instant expires_at = session->key_number == kProbeKeyNumber ? now + kGrace : kNever;
  // Spread out, so that a network that started together does not renew together.
  sessions.push_back(
      {session, session->key_number, now, now + kRenewAfter - random_.up_to(kRenewAfter / 4), expires_at});
}

std::optional<Rival> Keyring::rival_of(const Session& session, Instant now) {
  const std::lock_guard lock{mutex_};
  const Peer& peer = entry(session.peer);
  // A reboot makes it another host, but the place is reserved for that very node.
  Incumbent incumbent = peer.incumbent;
  if (session.endpoint == peer.incumbent_at) incumbent.end_reservation();
  const Duration wait = incumbent.wait_for(session.host, lease_, now);
  return wait > 0s ? std::optional{Rival{peer.incumbent_at, wait}} : std::nullopt;
}

bool Keyring::confirm(const Session& session) {
  const std::lock_guard lock{mutex_};
  Peer& peer = entry(session.peer);
  const auto held = find_session(peer.sessions, session);
  if (held == peer.sessions.end() || session.key_number == kProbeKeyNumber) return false;
  held->confirmed = true;
  held->host = session.host;
  peer.trusted_until = held->added_at + peer.trust;
  peer.trust = std::min(2 * peer.trust, kTrustMax);
  peer.wanted = false;
  peer.dial_pause = kDialPauseMin;
  peer.incumbent_at = session.endpoint;
  erase_where(peer.sessions, [&](const Held& other) { return other.host && other.host != session.host; });
  return peer.incumbent.appoint(session.host);
}

void Keyring::remove(const Session& session) {
  const std::lock_guard lock{mutex_};
  erase_where(entry(session.peer).sessions, [&](const Held& held) { return held.session.get() == &session; });
}

void Keyring::postpone(MemberId peer, Duration wait, Instant now) {
  const std::lock_guard lock{mutex_};
  entry(peer).turned_away_until = now + std::min(wait, lease_);
}

void Keyring::charge(MemberId peer, Instant now) {
  const std::lock_guard lock{mutex_};
  if (!entry(peer).only_doubted) return;
  const Duration cost = kDoubtCostPerMember * std::ranges::count(peers_, true, &Peer::member);
  // Dials that ran side by side may overdraw it, and must not hold up the next for long.
  doubts_paid_until_ = std::min(std::max(doubts_paid_until_, now) + cost, now + 2 * kDoubtCredit);
}

void Keyring::dial_ended(MemberId id, bool succeeded, Instant now) {
  const std::lock_guard lock{mutex_};
  Peer& peer = entry(id);
  peer.dialling = false;
  peer.dial_not_before = now + peer.dial_pause - random_.up_to(peer.dial_pause / 2);
  if (!succeeded) peer.dial_pause = std::min(2 * peer.dial_pause, kDialPauseMax);
}

Keyring::Peer& Keyring::entry(MemberId id) {
  if (index_of(id) >= peers_.size()) peers_.resize(index_of(id) + 1);
  return peers_[index_of(id)];
}

Keyring::Peer* Keyring::find(MemberId id) {
  return index_of(id) < peers_.size() && peers_[index_of(id)].member ? &peers_[index_of(id)] : nullptr;
}

// Asks for another if there is none, or it is old.
std::shared_ptr<Session> Keyring::newest_session(MemberId id, Instant now) {
  Peer* const peer = find(id);
  if (peer == nullptr) return nullptr;
  const auto newest = std::find_if(peer->sessions.rbegin(), peer->sessions.rend(),
                                   [](const Held& held) { return held.confirmed; });
  const bool usable = newest != peer->sessions.rend() && now < newest->expires_at;
  if (!usable || now >= newest->renew_at) want(id, *peer, now);
  return usable ? newest->session : nullptr;
}

void Keyring::want(MemberId id, Peer& peer, Instant now, bool only_doubted) {
  if (peer.dialling || now < std::max(peer.dial_not_before, peer.turned_away_until)) return;
  peer.wanted = peer.dialling = true;
  peer.only_doubted = only_doubted;
  dial_(id);
}

}  // namespace tallyrun::net
