#include "net/key_exchange.h"

#include <fmt/core.h>
#include <netinet/tcp.h>
#include <openssl/rand.h>

#include <asio/ip/v6_only.hpp>
#include <asio/post.hpp>
#include <csignal>

#include "net/briefing.h"
#include "net/udp_socket.h"

namespace tallyrun::net {
namespace {

using Tcp = asio::ip::tcp;

// Anybody may offer a long briefing, and it takes memory for as long as an exchange may last.
constexpr Duration kBriefingPause = 5s;

Instant now() { return std::chrono::steady_clock::now(); }

bool has_moved_or_joined(MemberId member, const ledger::Roster& roster) {
  const ledger::Member* const present = roster.find(member);
  return present != nullptr && std::ranges::any_of(roster.chain(), [&](const ledger::Roster* step) {
           const ledger::Member* const earlier = step->find(member);
           return earlier == nullptr || earlier->address != present->address;
         });
}

bool toss() {
  std::uint8_t byte = 0;
  TALLYRUN_CHECK(RAND_bytes(&byte, 1) == 1);
  return byte % 2 == 0;
}

// OpenSSL writes to sockets with plain write().
void block_broken_pipes() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

// A removed member must be able to hear of its removal, and of where its stream was closed. So keys are
// exchanged with it until that stream is trimmed. It gets the rosters, and no echoes. A roster that removes
// it and trims at once may be void, and the member may be the only one to have the replacement.
std::shared_ptr<const ledger::Roster> with_former_members(const ledger::Roster& roster, MemberId self) {
  auto all = std::make_shared<ledger::Roster>(roster);
  for (const ledger::Member& former : roster.former_members) {
    const bool was_present = roster.parent.roster && roster.parent.roster->find(former.id) != nullptr;
    if (former.id == self || was_present || !former.end || !former.end->trimmed)
      all->members.push_back(former);
  }
  all->sort();
  return all;
}

}  // namespace

KeyExchange::KeyExchange(MemberId self, Keyring& keyring, Counters& counters, Complain complain,
                         HeldKeys held_keys, OnBriefed on_briefed, Names::Resolve resolver)
    : self_{self},
      keyring_{keyring},
      counters_{counters},
      complain_{std::move(complain)},
      held_keys_{std::move(held_keys)},
      on_briefed_{std::move(on_briefed)},
      names_{asio::make_service<Names>(loop_, std::move(resolver))} {}

KeyExchange::~KeyExchange() { loop_.stop(); }

absl::Status KeyExchange::start(const Endpoint& local, std::shared_ptr<const ledger::Roster> roster,
                                const ledger::SigningKey& key) {
  const Tcp::endpoint endpoint{local.address(), local.port()};
  reaches_ipv6_ = local.address().is_v6();
  asio::error_code error;
  acceptor_.open(endpoint.protocol(), error);
  if (!error) acceptor_.set_option(Tcp::acceptor::reuse_address{true}, error);
  if (!error && reaches_ipv6_) acceptor_.set_option(asio::ip::v6_only{false}, error);
  if (!error) acceptor_.bind(endpoint, error);
  if (!error) acceptor_.listen(Tcp::acceptor::max_listen_connections, error);
  if (error) return listen_error("TCP", local, error.value());
  // The kernel keeps a connection until it says something, so a member's first message is there on accept.
  const int seconds = 10;
  setsockopt(acceptor_.native_handle(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &seconds, sizeof seconds);

  adopt(std::move(roster), key);
  accept_next();
  follow_names(0);
  thread_ = std::jthread{[this] {
    pthread_setname_np(pthread_self(), "key exchange");
    block_broken_pipes();
    loop_.run();
  }};
  return absl::OkStatus();
}

void KeyExchange::set_roster(std::shared_ptr<const ledger::Roster> roster, const ledger::SigningKey& key) {
  asio::post(loop_, [this, roster = std::move(roster), key] { adopt(roster, key); });
}

void KeyExchange::dial(MemberId peer) {
  asio::post(loop_, [this, peer] {
    waiting_.push_back(peer);
    start_dials();
  });
}

void KeyExchange::adopt(std::shared_ptr<const ledger::Roster> roster, const ledger::SigningKey& key) {
  roster_ = std::move(roster);
  if (has_moved_or_joined(self_, *roster_)) keyring_.may_be_unknown();
  roster = with_former_members(*roster_, self_);
  for (const ledger::Member& before : tls_ ? tls_->roster().members : std::span<const ledger::Member>{}) {
    const ledger::Member* const after = roster->find(before.id);
    if (after == nullptr) keyring_.dismiss(before.id);
    if (after != nullptr && after->key() != before.key()) keyring_.identity_changed(before.id, now());
    if (after == nullptr || after->address == before.address) continue;
    keyring_.address_changed(before.id);
    // If this member has moved already, the peers cannot fetch the roster that says so. If it has not, a new
    // exchange would send their datagrams astray. Their silence tells which.
    if (before.id == self_) after_a_pause([this] { dial_the_silent(); });
  }
  for (const ledger::Member& member : roster->members) {
    if (member.id != self_) keyring_.admit(member.id);
    const absl::StatusOr<Address> address = parse_address(member.address);
    if (address.ok() && address->literal()) addresses_[member.id] = unmapped(address->literal()->address());
  }
  std::erase_if(addresses_, [&](const auto& entry) { return roster->find(entry.first) == nullptr; });
  tls_ = std::make_shared<const TlsContext>(std::move(roster), key);
  other_tls_ = nullptr;
  refused_by_.clear();
}

void KeyExchange::start_dials() {
  constexpr double kDialsMin = 8;  // so that a few dead members cannot hold up the rest
  const double dials_max = std::max(kDialsMin, kDialsMax * dial_share_.load(std::memory_order_relaxed));
  while (static_cast<double>(dials_) < dials_max && !waiting_.empty()) {
    const MemberId peer = waiting_.front();
    waiting_.pop_front();
    if (tls_->roster().find(peer) == nullptr || !keyring_.still_wanted(peer)) {
      keyring_.dial_ended(peer, true, now());
      continue;
    }
    ++dials_;
    const auto on_ended = [this, peer](const absl::Status& outcome) { on_dial_ended(peer, outcome); };
    std::make_shared<Handshake>(Tcp::socket{loop_}, refused_by_.contains(peer) ? other_tls_ : tls_,
                                observer(on_ended))
        ->dial(peer, keyring_.unused_key_number(peer));
  }
}

void KeyExchange::on_dial_ended(MemberId peer, const absl::Status& outcome) {
  --dials_;
  const bool was_refused = absl::IsPermissionDenied(outcome) || absl::IsUnauthenticated(outcome);
  if (refused_by_.erase(peer) == 0 && was_refused && prepare_other_key()) refused_by_.insert(peer);
  keyring_.dial_ended(peer, outcome.ok(), now());
  asio::post(loop_, [this] { start_dials(); });
  const ledger::Member* const member = tls_->roster().find(peer);
  if (outcome.ok() || member == nullptr) return;
  if (absl::IsUnauthenticated(outcome)) brief(peer);
  if (member->end) return;  // it is only called in case it follows a rival, and is expected to be gone
  ++counters_.dials_failed;
  complain_("dial_failed",
            fmt::format("{} at {}: {}", member->name, member->address, std::string{outcome.message()}));
}

// Nobody accepts a key that is not in force in its own roster. So a member tries both of its keys in turn,
// and the newer roster can then travel, whichever side has it.
bool KeyExchange::prepare_other_key() {
  for (const ledger::SigningKey& key : held_keys_ ? held_keys_() : std::vector<ledger::SigningKey>{}) {
    if (key.public_key() == tls_->key()) continue;
    if (!other_tls_ || other_tls_->key() != key.public_key()) other_tls_ = tls_->with(key);
    return true;
  }
  return false;
}

// Its roster may be so old that it knows neither the key nor the address of any member that has a newer one.
void KeyExchange::brief(MemberId peer) {
  constexpr std::size_t kBriefingsMax = 8;
  if (roster_->parent.roster == nullptr || tls_->roster().find(peer) == nullptr) return;
  if (being_briefed_.size() >= kBriefingsMax || !being_briefed_.insert(peer).second) return;
  // It may have been turned away, or have been given only a part. If it is still silent, a dial will tell.
  const auto on_ended = [this, peer](const absl::Status&) {
    after_a_pause([this, peer] {
      being_briefed_.erase(peer);
      keyring_.doubt(peer, now());
    });
  };
  std::make_shared<Handshake>(Tcp::socket{loop_}, tls_, observer(on_ended))->brief(peer, roster_);
}

bool KeyExchange::admit_briefing(std::size_t bytes) {
  if (bytes <= kShortBriefingBytes) return true;
  if (now() - long_briefing_at_ < kBriefingPause) return false;
  long_briefing_at_ = now();
  return true;
}

// A caller that refuses this member's key does so before it has said who it is. And this side may still have
// an old session with it, and so no other reason to dial.
void KeyExchange::call_back_the_silent() {
  constexpr Duration kPause = 250ms;  // anybody can call
  if (now() - called_back_at_ < kPause) return;
  called_back_at_ = now();
  prepare_other_key();
  dial_the_silent();
}

void KeyExchange::dial_the_silent() {
  for (const ledger::Member& member : tls_->roster().members) keyring_.doubt(member.id, now());
}

void KeyExchange::after_a_pause(std::function<void()> then) {
  const auto timer = std::make_shared<asio::steady_timer>(loop_, kBriefingPause);
  timer->async_wait([timer, then = std::move(then)](asio::error_code) { then(); });
}

// A name may follow its member late. The session that was made meanwhile sends to the old address, and opens
// all that comes, so nothing else would end it. Each turn is for one peer, if keys were exchanged with it.
void KeyExchange::follow_names(std::size_t turn) {
  constexpr Duration kRound = 10s;
  constexpr Duration kPauseMin = 100ms;  // each look-up takes a thread
  const std::vector<ledger::Member>& members = tls_->roster().members;
  const ledger::Member& peer = members[turn % members.size()];
  const absl::StatusOr<Address> address = parse_address(peer.address);
  if (address.ok() && !address->literal() && addresses_.contains(peer.id)) {
    const auto on_found = [this, id = peer.id](const Names::Found& found) {
      if (found.ok()) keyring_.located(id, *found);
    };
    names_.look_up(peer.address, {loop_.get_executor(), tls_, on_found});
  }
  look_up_pause_.expires_after(std::max(kPauseMin, kRound / std::ssize(members)));
  look_up_pause_.async_wait([this, turn](asio::error_code) { follow_names(turn + 1); });
}

void KeyExchange::accept_next() {
  acceptor_.async_accept([this](asio::error_code error, Tcp::socket socket) {
    if (!error) {
      answer(std::move(socket));
      return accept_next();
    }
    complain_("accept_failed", error.message());
    accept_pause_.expires_after(100ms);
    accept_pause_.async_wait([this](asio::error_code) { accept_next(); });
  });
}

void KeyExchange::answer(Tcp::socket socket) {
  asio::error_code error;
  const asio::ip::address source = unmapped(socket.remote_endpoint(error).address());
  const Caller newcomer{source, is_a_members(source)};
  if (error || !make_room_for(newcomer)) {
    ++counters_.handshakes_refused;
    return;
  }
  const auto caller = callers_.insert(callers_.end(), newcomer);
  const auto on_ended = [this, caller, source](const absl::Status& outcome) {
    callers_.erase(caller);
    if (outcome.ok()) return;
    ++counters_.handshakes_refused;
    if (absl::IsUnauthenticated(outcome)) call_back_the_silent();
    complain_("caller_refused", fmt::format("{}: {}", source.to_string(), std::string{outcome.message()}));
  };
  const auto handshake = std::make_shared<Handshake>(std::move(socket), tls_, observer(on_ended));
  caller->handshake = handshake;
  // The key in force here may have been retired since, and the other may never have come into force. It is
  // drawn by lot, for a stranger could take every second turn.
  handshake->answer(reaches_ipv6_, toss() ? other_tls_ : nullptr);
}

bool KeyExchange::is_a_members(const asio::ip::address& address) const {
  return std::any_of(addresses_.begin(), addresses_.end(),
                     [&](const auto& entry) { return entry.second == address; });
}

// Strangers go first, then unknown addresses for a member's, then the address that holds the most places.
// Members are otherwise never thrown out for a newcomer: when everyone calls at once, some must be allowed to
// finish.
bool KeyExchange::make_room_for(const Caller& newcomer) {
  if (callers_.size() < kCallersMax) return true;
  auto victim = std::find_if(callers_.begin(), callers_.end(),
                             [](const Caller& caller) { return !caller.handshake->named_network(); });
  if (victim == callers_.end() && newcomer.from_a_members_address) {
    victim = std::find_if(callers_.begin(), callers_.end(),
                          [](const Caller& caller) { return !caller.from_a_members_address; });
  }
  if (victim == callers_.end()) {
    std::map<asio::ip::address, std::size_t> places;
    for (const Caller& caller : callers_) ++places[caller.source];
    victim = std::max_element(callers_.begin(), callers_.end(), [&](const Caller& a, const Caller& b) {
      return places[a.source] < places[b.source];
    });
    if (places[victim->source] <= places[newcomer.source] + 1) return false;
  }
  victim->handshake->end(absl::ResourceExhaustedError("too many callers at once"));
  return true;
}

Handshake::Observer KeyExchange::observer(std::function<void(const absl::Status&)> on_ended) {
  return {.on_keys =
              [this, began_under = tls_](const std::shared_ptr<Session>& session) {
                keyring_.add(session, now());
                // The roster may have changed while the handshake ran.
                const ledger::Member* const present = tls_->roster().find(session->peer);
                const ledger::Member& greeted = *began_under->roster().find(session->peer);
                if (present == nullptr) return;
                addresses_[session->peer] = unmapped(session->endpoint.address());
                if (present->key() != greeted.key()) keyring_.identity_changed(session->peer, now());
                if (present->address != greeted.address) keyring_.address_changed(session->peer);
              },
          .on_confirmed =
              [this](const Session& session) {
                keyring_.confirm(session);
                ++counters_.handshakes_completed;
              },
          .on_ended = std::move(on_ended),
          .on_outdated = [this](MemberId peer) { brief(peer); },
          .on_briefing = [this] { return encode_standing(*roster_); },
          .on_offered = [this](std::size_t bytes) { return admit_briefing(bytes); },
          .on_briefed =
              [this](ByteView steps) {
                if (auto newer = newer_roster_in(steps, roster_); newer && on_briefed_)
                  on_briefed_(std::move(newer));
              }};
}

}  // namespace tallyrun::net
