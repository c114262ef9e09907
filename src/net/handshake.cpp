#include "net/handshake.h"

#include "base/codec.h"
#include "net/briefing.h"

namespace tallyrun::net {
namespace {

using Tcp = asio::ip::tcp;
using Purpose = TlsConnection::Purpose;

// Generous, because a busy peer that is given up on has worked in vain.
constexpr Duration kExchangeTime = 10s;

}  // namespace

Handshake::Handshake(Tcp::socket socket, std::shared_ptr<const TlsContext> context, Observer observer)
    : socket_{std::move(socket)},
      deadline_{socket_.get_executor()},
      context_{std::move(context)},
      observer_{std::move(observer)} {}

void Handshake::dial(MemberId peer, std::uint8_t key_number) {
  start_tls(peer, Purpose::kKeys, [this, key_number] { offer_keys(key_number); });
}

void Handshake::brief(MemberId peer, std::shared_ptr<const ledger::Roster> roster) {
  start_tls(peer, Purpose::kBriefing, [this, roster = std::move(roster)] {
    hear(kStandingBytes, [this, roster] {
      Bytes briefing = briefing_for(heard_, *roster);
      if (briefing.empty()) briefing.resize(kLengthBytes);
      say(std::move(briefing), [this] { end(absl::OkStatus()); });
    });
  });
}

void Handshake::answer(std::shared_ptr<const TlsContext> briefed_as) {
  briefed_as_ = std::move(briefed_as);
  start_tls(std::nullopt, Purpose::kKeys, [this] {
    if (tls_->purpose() == Purpose::kBriefing) return accept_briefing();
    hear(Greeting::kBytes, [this] { accept_keys(); });
  });
}

void Handshake::end(const absl::Status& outcome) {
  if (std::exchange(ended_, true)) return;
  const auto self = shared_from_this();
  asio::error_code ignored;
  socket_.close(ignored);
  deadline_.cancel();
  observer_.on_ended(outcome);
}

void Handshake::start_tls(std::optional<MemberId> dialled, Purpose purpose, Then then) {
  asio::error_code error;
  socket_.set_option(Tcp::no_delay{true}, error);
  socket_.non_blocking(true, error);
  near_end_ = unmapped(socket_.local_endpoint(error).address());
  const Tcp::endpoint far_end = socket_.remote_endpoint(error);
  if (error) return end(absl::UnavailableError(error.message()));
  far_end_ = {unmapped(far_end.address()), far_end.port()};
  deadline_.expires_after(kExchangeTime);
  deadline_.async_wait([self = shared_from_this()](asio::error_code cancelled) {
    if (!cancelled) self->end(absl::DeadlineExceededError("no answer in time"));
  });
  tls_.emplace(context_, socket_.native_handle(), dialled, purpose);
  tls_->be_briefed_as(briefed_as_);
  repeat([this] { return tls_->negotiate(); }, std::move(then));
}

void Handshake::offer_keys(std::uint8_t key_number) {
  const std::shared_ptr<Session> session = tls_->export_session(key_number, far_end_);
  session->local = near_end_;
  if (!observer_.self.stands_by()) observer_.on_keys(session);
  // If the write fails, the peer has hung up, and the read finds its reason.
  tls_->write(encode(Greeting{key_number, observer_.self, context_->roster().version}));
  hear(Greeting::kBytes, [this, session] {
    const Greeting reply = parse_greeting(heard_);
    session->host = reply.node.host;
    observer_.on_verdict(session->peer, reply);
    const absl::Status outcome = conclude(*session, reply);
    outcome.ok() ? observer_.on_confirmed(*session) : observer_.on_void(*session);
    if (reply.roster_version < context_->roster().version) observer_.on_outdated(session->peer, far_end_);
    end(outcome);
  });
}

absl::Status Handshake::conclude(const Session& session, const Greeting& reply) const {
  if (reply.key_number != session.key_number) return absl::InternalError("it confirmed another key");
  if (session.key_number == kProbeKeyNumber) return absl::OkStatus();
  if (reply.node.stands_by())
    return absl::UnavailableError("the node at " + to_string(far_end_) + " stands by");
  if (reply.rival || observer_.self.stands_by()) return absl::AbortedError("this node must wait for another");
  if (const std::optional<Rival> rival = observer_.find_rival(session)) {
    return absl::UnavailableError("a second node answers at " + to_string(far_end_) + ", while the one at " +
                                  to_string(rival->endpoint) + " was heard lately");
  }
  return absl::OkStatus();
}

void Handshake::accept_keys() {
  const Greeting greeting = parse_greeting(heard_);
  const std::shared_ptr<Session> session =
      tls_->export_session(greeting.key_number, {far_end_.address(), greeting.node.port});
  session->local = near_end_;
  session->host = greeting.node.host;
  const Greeting reply{greeting.key_number, observer_.self, context_->roster().version,
                       observer_.find_rival(*session)};
  if (greeting.key_number == kProbeKeyNumber ||
      (!reply.rival && !reply.node.stands_by() && !greeting.node.stands_by())) {
    observer_.on_keys(session);
    observer_.on_confirmed(*session);
  } else if (greeting.roster_version < context_->roster().version) {
    observer_.on_outdated(session->peer, session->endpoint);
  }
  if (reply.rival && greeting.key_number != kProbeKeyNumber)
    observer_.on_turned_away(session->peer, greeting.node.candidacy);
  say(encode(reply), [this] { end(absl::OkStatus()); });
}

void Handshake::accept_briefing() {
  say(observer_.on_briefing(), [this] {
    hear(kLengthBytes, [this] {
      const std::size_t bytes = decode_length(heard_);
      if (bytes == 0) return end(absl::OkStatus());
      if (!observer_.on_offered(bytes))
        return end(absl::ResourceExhaustedError("it offers many rosters too soon after another"));
      hear(bytes, [this] {
        observer_.on_briefed(heard_);
        end(absl::OkStatus());
      });
    });
  });
}

void Handshake::say(Bytes bytes, Then then) {
  said_ = std::move(bytes);
  repeat([this] { return tls_->write(said_); }, std::move(then));
}

void Handshake::hear(std::size_t bytes, Then then) {
  heard_.resize(bytes);
  repeat([this, room = std::span{heard_}]() mutable { return tls_->read(room); }, std::move(then));
}

void Handshake::repeat(std::function<TlsConnection::Step()> step, Then then) {
  using Step = TlsConnection::Step;
  const Step result = step();
  if (result == Step::kDone) return then();
  if (result == Step::kFailed) {
    if (tls_->is_key_refused()) observer_.on_key_refused(tls_->peer().id);
    return end(tls_->rosters_differ() ? absl::UnauthenticatedError(tls_->failure())
                                      : absl::PermissionDeniedError(tls_->failure()));
  }
  socket_.async_wait(
      result == Step::kWantsRead ? Tcp::socket::wait_read : Tcp::socket::wait_write,
      [self = shared_from_this(), step = std::move(step), then = std::move(then)](asio::error_code) {
        if (!self->ended_) self->repeat(step, then);
      });
}

}  // namespace tallyrun::net
