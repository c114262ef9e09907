#include "net/key_exchange.h"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <openssl/rand.h>

#include <asio/ip/v6_only.hpp>
#include <asio/post.hpp>
#include <csignal>

#include "ledger/roster_chain.h"
#include "net/briefing.h"
#include "net/connect.h"
#include "net/sources.h"

namespace tallyrun::net {
namespace {

using Tcp = asio::ip::tcp;

// Anybody may offer a long briefing, and it takes memory for as long as an exchange may last.
constexpr Duration kBriefingPause = 5s;

Instant now() { return std::chrono::steady_clock::now(); }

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
    if (former.id == self || was_present || !former.end || !former.end->trimmed ||
        may_have_split_off(roster, former))
      all->members.push_back(former);
  }
  all->sort();
  return all;
}

}  // namespace

KeyExchange::KeyExchange(MemberId self, Keyring& keyring, Paths& paths, Counters& counters, Complain complain,
                         HeldKeys held_keys, OnBriefed on_briefed, OnVerdict on_verdict,
                         OnTurnedAway on_turned_away, Names::Resolve resolver)
    : self_{self},
      keyring_{keyring},
      paths_{paths},
      counters_{counters},
      complain_{std::move(complain)},
      held_keys_{std::move(held_keys)},
      on_briefed_{std::move(on_briefed)},
      on_verdict_{std::move(on_verdict)},
      on_turned_away_{std::move(on_turned_away)},
      addresses_{loop_, std::move(resolver), std::bind_front(&KeyExchange::on_addresses, this)} {}

KeyExchange::~KeyExchange() { loop_.stop(); }

absl::Status KeyExchange::start(const Endpoint& local, std::shared_ptr<const ledger::Roster> roster,
                                const ledger::SigningKey& key) {
  const Tcp::endpoint endpoint{local.address(), local.port()};
  listening_ = local.address();
  introduction_ = {host_id(local), local.port()};
  asio::error_code error;
  acceptor_.open(endpoint.protocol(), error);
  if (!error) acceptor_.set_option(Tcp::acceptor::reuse_address{true}, error);
  if (!error && listening_.is_v6()) acceptor_.set_option(asio::ip::v6_only{false}, error);
  if (!error) acceptor_.bind(endpoint, error);
  if (!error) acceptor_.listen(Tcp::acceptor::max_listen_connections, error);
  if (error) return listen_error("TCP", local, error.value());
  // The kernel keeps a connection until it says something, so a member's first message is there on accept.
  const int seconds = 10;
  setsockopt(acceptor_.native_handle(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &seconds, sizeof seconds);

  adopt(std::move(roster), key);
  accept_next();
  brief_other_nodes();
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
    (unreachable_.contains(peer) ? waiting_again_ : waiting_).push_back(peer);
    start_dials();
  });
}

void KeyExchange::look_up(MemberId peer) {
  asio::post(loop_, [this, peer] {
    addresses_.refresh(peer, now());
    refresh_sources();
  });
}

void KeyExchange::adopt(std::shared_ptr<const ledger::Roster> roster, const ledger::SigningKey& key) {
  roster_ = std::move(roster);
  roster = with_former_members(*roster_, self_);
  const ledger::Roster nobody;
  for (const ledger::Member& before : (tls_ ? tls_->roster() : nobody).members) {
    const ledger::Member* const after = roster->find(before.id);
    if (after == nullptr) keyring_.dismiss(before.id);
    if (after != nullptr && after->key() != before.key()) keyring_.identity_changed(before.id, now());
    keyring_.end_trust(before.id);
  }
  for (const ledger::Member& member : roster->members) {
    if (member.id != self_) keyring_.admit(member.id);
  }
  tls_ = std::make_shared<const TlsContext>(std::move(roster), key);
  other_tls_ = nullptr;
  refused_by_.clear();
  addresses_.adopt(tls_->roster());
  addresses_.refresh(self_, now());
}

// An address may have come to this host since, or left it.
void KeyExchange::refresh_sources() {
  if (now() < sources_found_at_ + 1s) return;
  sources_found_at_ = now();
  addresses_.refresh(self_, now());
  on_addresses(self_);
}

void KeyExchange::on_addresses(MemberId member) {
  if (member == self_) {
    sources_ = sources_for(listening_, addresses_.to_dial(self_).value_or(std::vector<Endpoint>{}));
    return paths_.set_sources(sources_);
  }
  if (waiting_for_names_.erase(member) > 0) dial(member);
  if (!met_.contains(member)) return;
  std::vector<Listed> listed = addresses_.listed(member);
  std::erase_if(listed, [&](const Listed& it) { return !can_reach(listening_, it.endpoint); });
  paths_.set_listed(member, std::move(listed), now());
}

// A dial to a dead member holds its place for seconds, so those leave half of the places to the others.
void KeyExchange::start_dials() {
  constexpr double kDialsMin = 8;
  const double dials_max = std::max(kDialsMin, kDialsMax * dial_share_.load(std::memory_order_relaxed));
  for (const auto& [queue, most] : {std::pair{&waiting_, dials_max}, {&waiting_again_, dials_max / 2}}) {
    for (; static_cast<double>(dials_) < most && !queue->empty(); queue->pop_front())
      start_dial(queue->front());
  }
}

void KeyExchange::start_dial(MemberId peer) {
  if (tls_->roster().find(peer) == nullptr || !keyring_.still_wanted(peer, now()))
    return keyring_.dial_ended(peer, true, now());
  addresses_.refresh(peer, now());
  const absl::StatusOr<std::vector<Endpoint>> endpoints = addresses_.to_dial(peer);
  if (endpoints.ok() && endpoints->empty()) {
    waiting_for_names_.insert(peer);
    return;
  }
  ++dials_;
  if (!endpoints.ok()) return on_dial_ended(peer, endpoints.status());
  call(*endpoints, refused_by_.contains(peer) ? other_tls_ : tls_,
       std::bind_front(&KeyExchange::on_dial_ended, this, peer),
       [this, peer](Handshake& handshake) { handshake.dial(peer, keyring_.unused_key_number(peer)); });
}

void KeyExchange::call(const std::vector<Endpoint>& endpoints, std::shared_ptr<const TlsContext> context,
                       OnEnded on_ended, std::function<void(Handshake&)> begin) {
  const auto on_connected = [this, context = std::move(context), on_ended = std::move(on_ended),
                             begin = std::move(begin)](Connected socket) {
    if (!socket.ok()) return on_ended(socket.status());
    begin(*std::make_shared<Handshake>(*std::move(socket), context, observer(context, on_ended)));
  };
  connect_to_any(loop_.get_executor(), sources_, endpoints, on_connected);
}

void KeyExchange::on_dial_ended(MemberId peer, const absl::Status& outcome) {
  --dials_;
  const bool was_refused = absl::IsPermissionDenied(outcome) || absl::IsUnauthenticated(outcome);
  if (refused_by_.erase(peer) == 0 && was_refused && prepare_other_key()) refused_by_.insert(peer);
  if (outcome.ok() || absl::IsDeadlineExceeded(outcome)) keyring_.charge(peer, now());
  keyring_.dial_ended(peer, outcome.ok(), now());
  asio::post(loop_, [this] { start_dials(); });
  const ledger::Member* const member = tls_->roster().find(peer);
  if (outcome.ok() || absl::IsAborted(outcome) || member == nullptr) return;
  if (absl::IsUnauthenticated(outcome)) brief(peer);
  unreachable_.insert(peer);
  addresses_.on_dial_failed(peer);
  refresh_sources();
  if (member->end) return;  // it is only called in case it follows a rival, and is expected to be gone
  ++counters_.dials_failed;
  complain_("dial_failed", fmt::format("{} at {}: {}", member->name, fmt::join(addresses_of(*member), " or "),
                                       std::string{outcome.message()}));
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
void KeyExchange::brief(MemberId peer, const std::optional<Endpoint>& at) {
  constexpr std::size_t kBriefingsMax = 8;
  if (roster_->parent.roster == nullptr || tls_->roster().find(peer) == nullptr) return;
  absl::StatusOr<std::vector<Endpoint>> endpoints = addresses_.to_dial(peer);
  if (at && endpoints.ok() && std::ranges::count(*endpoints, *at) > 0) endpoints = std::vector{*at};
  if (!endpoints.ok() || being_briefed_.size() >= kBriefingsMax || !being_briefed_.insert(peer).second)
    return keyring_.end_trust(peer);
  // It may have been turned away, or have been given only a part. If it is still silent, a dial will tell.
  const auto on_ended = [this, peer](const absl::Status&) {
    const auto pause = std::make_shared<asio::steady_timer>(loop_, kBriefingPause);
    pause->async_wait([this, peer, pause](asio::error_code) {
      being_briefed_.erase(peer);
      keyring_.end_trust(peer);
    });
  };
  call(*endpoints, tls_, on_ended, [peer, roster = roster_](Handshake& it) { it.brief(peer, roster); });
}

// No peer calls a node that stands by, and it may no longer know any by its key or address.
void KeyExchange::brief_other_nodes() {
  briefing_pause_.expires_after(kBriefingPause);
  briefing_pause_.async_wait([this](asio::error_code) { brief_other_nodes(); });
  if (roster_->parent.roster == nullptr || roster_->find(self_) == nullptr) return;
  const std::vector<Listed> own = addresses_.listed(self_);
  for (const auto& [endpoint, rank] : own) {
    const bool is_here =
        endpoint.port() == introduction_.port && std::ranges::count(sources_, endpoint.address()) > 0;
    if (own.size() == 1 || is_here) continue;
    call(
        {endpoint}, tls_, [](const absl::Status&) {},
        [self = self_, roster = roster_](Handshake& it) { it.brief(self, roster); });
  }
}

// A caller that refuses this node's key has not said who it is. Those that share its address take turns.
void KeyExchange::brief_standby_at(const asio::ip::address& source) {
  std::vector<std::pair<MemberId, Endpoint>> nodes;
  for (const ledger::Member& member : roster_->members) {
    if (member.id == self_ || member.other_addresses.empty()) continue;
    for (const auto& [endpoint, rank] : addresses_.listed(member.id)) {
      if (endpoint.address() == source) nodes.emplace_back(member.id, endpoint);
    }
  }
  if (nodes.empty()) return;
  const auto& [member, endpoint] = nodes[standbys_briefed_ % nodes.size()];
  if (being_briefed_.contains(member)) return;
  ++standbys_briefed_;
  brief(member, endpoint);
}

bool KeyExchange::admit_briefing(std::size_t bytes) {
  if (bytes <= kShortBriefingBytes) return true;
  if (now() - long_briefing_at_ < kBriefingPause) return false;
  long_briefing_at_ = now();
  return true;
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
  const Caller newcomer{source, addresses_.is_a_members(source)};
  if (error || !make_room_for(newcomer)) {
    ++counters_.handshakes_refused;
    return;
  }
  const auto caller = callers_.insert(callers_.end(), newcomer);
  const auto on_ended = [this, caller, source](const absl::Status& outcome) {
    callers_.erase(caller);
    if (outcome.ok()) return;
    ++counters_.handshakes_refused;
    // Anybody can call, and the keys are read from files.
    if (absl::IsUnauthenticated(outcome) && now() > keys_read_at_ + 250ms) {
      keys_read_at_ = now();
      prepare_other_key();
      brief_standby_at(source);
    }
    complain_("caller_refused", fmt::format("{}: {}", source.to_string(), std::string{outcome.message()}));
  };
  const auto handshake = std::make_shared<Handshake>(std::move(socket), tls_, observer(tls_, on_ended));
  caller->handshake = handshake;
  // The key in force here may have been retired since, and the other may never have come into force. It is
  // drawn by lot, for a stranger could take every second turn.
  handshake->answer(toss() ? other_tls_ : nullptr);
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

void KeyExchange::on_keys(const std::shared_ptr<Session>& session, const TlsContext& began_under) {
  const MemberId peer = session->peer;
  // The roster may have changed while the handshake ran.
  const ledger::Member* const present = tls_->roster().find(peer);
  if (present == nullptr) return;
  if (session->key_number != kProbeKeyNumber) {
    met_.insert(peer);
    unreachable_.erase(peer);
    addresses_.on_met(peer, session->endpoint.address());
    addresses_.refresh(peer, now());
    on_addresses(peer);
    paths_.on_connected(peer, session->endpoint, now());
  }
  keyring_.add(session, now());
  if (present->key() != began_under.roster().find(peer)->key()) keyring_.identity_changed(peer, now());
}

void KeyExchange::on_confirmed(const Session& session) {
  if (keyring_.confirm(session)) paths_.on_moved(session.peer, session.endpoint, now());
  ++counters_.handshakes_completed;
}

// A node at its member's only address never waits: any other is from before a reboot, or before a move.
std::optional<Rival> KeyExchange::rival_of(const Session& session) {
  if (tls_->roster().find(session.peer) == nullptr) return std::nullopt;
  const std::vector<Listed> listed = addresses_.listed(session.peer);
  if (listed.size() == 1 && listed.front().endpoint == session.endpoint) return std::nullopt;
  // One that is heard, but can be reached at no address, is of no more use than one that is silent.
  if (paths_.unanswered_for(session.peer, now()) > keyring_.lease() &&
      !keyring_.is_place_reserved(session.peer, now()))
    return std::nullopt;
  return keyring_.rival_of(session, now());
}

void KeyExchange::on_verdict(MemberId peer, const Greeting& reply) {
  Verdict verdict{.posture = reply.node.candidacy.posture};
  if (reply.rival) {
    keyring_.postpone(peer, reply.rival->wait, now());
    verdict.rival = to_string(reply.rival->endpoint);
  }
  if (on_verdict_) on_verdict_(peer, std::move(verdict));
}

Handshake::Observer KeyExchange::observer(std::shared_ptr<const TlsContext> context, OnEnded on_ended) {
  return {
      .self = {introduction_.host, introduction_.port, keyring_.candidacy()},
      .on_keys = [this, context = std::move(context)](const auto& session) { on_keys(session, *context); },
      .on_confirmed = std::bind_front(&KeyExchange::on_confirmed, this),
      .on_void = std::bind_front(&Keyring::remove, &keyring_),
      .find_rival = std::bind_front(&KeyExchange::rival_of, this),
      .on_verdict = std::bind_front(&KeyExchange::on_verdict, this),
      .on_turned_away =
          [this](MemberId peer, Candidacy candidacy) {
            if (on_turned_away_) on_turned_away_(peer, candidacy);
          },
      .on_key_refused =
          [this](MemberId peer) {
            if (on_verdict_) on_verdict_(peer, {.refuses_key = true});
          },
      .on_ended = std::move(on_ended),
      .on_outdated = [this](MemberId peer, const Endpoint& at) { brief(peer, at); },
      .on_briefing = [this] { return encode_standing(*roster_); },
      .on_offered = [this](std::size_t bytes) { return admit_briefing(bytes); },
      .on_briefed =
          [this](ByteView steps) {
            if (auto newer = newer_roster_in(steps, roster_); newer && on_briefed_)
              on_briefed_(std::move(newer));
          }};
}

}  // namespace tallyrun::net
