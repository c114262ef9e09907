#include "net/handshake.h"

#include <netinet/tcp.h>

#include "base/codec.h"
#include "net/briefing.h"
#include "net/names.h"

namespace tallyrun::net {
namespace {

using Tcp = asio::ip::tcp;
using Purpose = TlsConnection::Purpose;

// Enough for two lost SYNs. A fresh dial notices a healed path sooner than TCP's own back-off would.
constexpr Duration kConnectTime = 3500ms;
// Generous, because a busy peer that is given up on has worked in vain.
constexpr Duration kExchangeTime = 10s;
// With any headers it fits 1,200 bytes, so the exchange passes a tunnel that sends no ICMP. The dialler's SYN
// announces it, which binds the listener too.
constexpr int kSegmentBytes = 1100;

}  // namespace

Handshake::Handshake(Tcp::socket socket, std::shared_ptr<const TlsContext> context, Observer observer)
    : socket_{std::move(socket)},
      deadline_{socket_.get_executor()},
      context_{std::move(context)},
      observer_{std::move(observer)} {}

void Handshake::dial(MemberId peer, std::uint8_t key_number) {
  call(peer, Purpose::kKeys, [this, key_number] { offer_keys(key_number); });
}

void Handshake::brief(MemberId peer, std::shared_ptr<const ledger::Roster> roster) {
  call(peer, Purpose::kBriefing, [this, roster = std::move(roster)] {
    hear(kStandingBytes, [this, roster] {
      Bytes briefing = briefing_for(heard_, *roster);
      if (briefing.empty()) return end(absl::OkStatus());
      say(std::move(briefing), [this] { end(absl::OkStatus()); });
    });
  });
}

void Handshake::answer(bool reaches_ipv6, std::shared_ptr<const TlsContext> briefed_as) {
  briefed_as_ = std::move(briefed_as);
  start_tls(std::nullopt, Purpose::kKeys, [this, reaches_ipv6] {
    if (tls_->purpose() == Purpose::kBriefing) return accept_briefing();
    hear(1,
         [this, reaches_ipv6] { locate(tls_->peer(), [this, reaches_ipv6] { accept_keys(reaches_ipv6); }); });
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

void Handshake::allow(Duration time) {
  deadline_.expires_after(time);
  deadline_.async_wait([self = shared_from_this()](asio::error_code cancelled) {
    if (!cancelled) self->end(absl::DeadlineExceededError("no answer in time"));
  });
}

void Handshake::locate(const ledger::Member& member, Then then) {
  const absl::StatusOr<Address> address = parse_address(member.address);
  if (!address.ok()) return end(address.status());
  if (const std::optional<Endpoint> literal = address->literal()) {
    endpoints_ = {*literal};
    return then();
  }
  // Its deadline keeps this alive meanwhile.
  const auto on_found = [this, then](const Names::Found& found) {
    if (!found.ok()) end(found.status());
    if (ended_) return;
    endpoints_ = *found;
    then();
  };
  asio::use_service<Names>(asio::query(socket_.get_executor(), asio::execution::context))
      .look_up(member.address, {socket_.get_executor(), weak_from_this(), on_found});
}

// Tries the addresses in turn, and leaves the one that answered in front.
void Handshake::connect(Then then) {
  deadline_.expires_after(kConnectTime);
  deadline_.async_wait([self = shared_from_this()](asio::error_code cancelled) {
    asio::error_code ignored;
    if (!cancelled && !self->tls_) self->socket_.close(ignored);
  });
  const Tcp::endpoint target{endpoints_.front().address(), endpoints_.front().port()};
  asio::error_code unopened;  // then connecting fails too
  socket_.open(target.protocol(), unopened);
  setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_MAXSEG, &kSegmentBytes, sizeof kSegmentBytes);
  socket_.async_connect(target, [this, self = shared_from_this(), then](asio::error_code error) {
    if (ended_) return;
    if (!socket_.is_open()) error = asio::error::timed_out;
    if (!error) return then();
    endpoints_.erase(endpoints_.begin());
    if (endpoints_.empty()) return end(absl::UnavailableError(error.message()));
    socket_.close(error);
    connect(then);
  });
}

void Handshake::call(MemberId peer, Purpose purpose, Then then) {
  allow(kExchangeTime);
  locate(*context_->roster().find(peer), [this, peer, purpose, then = std::move(then)] {
    connect([this, peer, purpose, then] { start_tls(peer, purpose, then); });
  });
}

void Handshake::start_tls(std::optional<MemberId> dialled, Purpose purpose, Then then) {
  asio::error_code error;
  socket_.set_option(Tcp::no_delay{true}, error);
  socket_.non_blocking(true, error);
  if (error) return end(absl::UnavailableError(error.message()));
  allow(kExchangeTime);
  tls_.emplace(context_, socket_.native_handle(), dialled, purpose);
  tls_->be_briefed_as(briefed_as_);
  repeat([this] { return tls_->negotiate(); }, std::move(then));
}

void Handshake::offer_keys(std::uint8_t key_number) {
  const std::shared_ptr<Session> session = tls_->export_session(key_number, endpoints_.front());
  observer_.on_keys(session);
  // If the write fails, the peer has hung up, and the read finds its reason.
  tls_->write(Bytes{key_number});
  hear(1 + sizeof(std::uint64_t), [this, session] {
    Reader answer{heard_};
    if (answer.fixed<std::uint8_t>() != session->key_number)
      return end(absl::InternalError("it confirmed another key"));
    observer_.on_confirmed(*session);
    if (answer.fixed<std::uint64_t>() < context_->roster().version && observer_.on_outdated)
      observer_.on_outdated(session->peer);
    end(absl::OkStatus());
  });
}

void Handshake::accept_keys(bool reaches_ipv6) {
  // Of the addresses behind a name, the one that just reached us is known to work.
  asio::error_code ignored;
  const asio::ip::address source = unmapped(socket_.remote_endpoint(ignored).address());
  const auto promise = [&](const Endpoint& endpoint) {
    return std::tuple{reaches_ipv6 || endpoint.address().is_v4(), endpoint.address() == source,
                      endpoint.address().is_v4() == source.is_v4()};
  };
  const Endpoint best =
      *std::max_element(endpoints_.begin(), endpoints_.end(),
                        [&](const auto& a, const auto& b) { return promise(a) < promise(b); });

  const std::shared_ptr<Session> session = tls_->export_session(heard_.front(), best);
  observer_.on_keys(session);
  observer_.on_confirmed(*session);
  Writer{heard_}.fixed(context_->roster().version);
  say(heard_, [this] { end(absl::OkStatus()); });
}

void Handshake::accept_briefing() {
  say(observer_.on_briefing(), [this] {
    hear(kLengthBytes, [this] {
      const std::size_t bytes = decode_length(heard_);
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
