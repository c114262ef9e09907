#include "net/connect.h"

#include <netinet/tcp.h>

#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <list>

#include "base/time.h"

namespace tallyrun::net {
namespace {

using Tcp = asio::ip::tcp;

// More than a round trip, so that a healthy member sees one connection. Many attempts share the second time.
constexpr Duration kStagger = 400ms, kStaggerOfAll = 2s;
// Enough for two lost SYNs. A fresh dial notices a healed path sooner than TCP's own back-off would.
constexpr Duration kConnectTime = 3500ms;
// With any headers it fits 1,200 bytes, so the exchange passes a tunnel that sends no ICMP. The dialler's SYN
// announces it, which binds the listener too.
constexpr int kSegmentBytes = 1100;

struct Attempt {
  asio::ip::address source;
  Tcp::endpoint target;
};

asio::error_code prepare(Tcp::socket& socket, const Attempt& attempt) {
  asio::error_code error;
  socket.open(attempt.target.protocol(), error);
  if (error) return error;
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_MAXSEG, &kSegmentBytes, sizeof kSegmentBytes);
  if (attempt.source.is_unspecified()) return error;
  const int yes = 1;  // so that connections to different members may share a port
  setsockopt(socket.native_handle(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &yes, sizeof yes);
  socket.bind({attempt.source, 0}, error);
  return error;
}

class Race : public std::enable_shared_from_this<Race> {
 public:
  Race(const asio::any_io_executor& executor, std::deque<Attempt> attempts,
       std::function<void(Connected)> then)
      : stagger_{std::min(kStagger, kStaggerOfAll / (std::ssize(attempts) + 1))},
        timer_{executor},
        waiting_{std::move(attempts)},
        then_{std::move(then)} {}

  void go_on() {
    while (!waiting_.empty()) {
      const Attempt attempt = waiting_.front();
      waiting_.pop_front();
      if (begin(attempt)) return wait();
    }
    if (running_.empty()) end(absl::UnavailableError(error_.message()));
  }

 private:
  using Running = std::list<Tcp::socket>::iterator;

  bool begin(const Attempt& attempt) {
    Tcp::socket socket{timer_.get_executor()};
    if (const asio::error_code error = prepare(socket, attempt)) {
      error_ = error;
      return false;
    }
    const auto running = running_.insert(running_.end(), std::move(socket));
    running->async_connect(attempt.target, [self = shared_from_this(), running](asio::error_code error) {
      if (self->then_) self->on_connect(running, error);
    });
    return true;
  }

  void wait() {
    timer_.expires_after(waiting_.empty() ? kConnectTime : stagger_);
    timer_.async_wait([self = shared_from_this(), expiry = timer_.expiry()](asio::error_code) {
      if (!self->then_ || self->timer_.expiry() != expiry) return;
      if (!self->waiting_.empty()) return self->go_on();
      self->end(absl::UnavailableError(make_error_code(asio::error::timed_out).message()));
    });
  }

  void on_connect(Running running, asio::error_code error) {
    if (!error) return end(std::move(*running));
    error_ = error;
    running_.erase(running);
    go_on();
  }

  void end(Connected outcome) {
    // A reset, so that the listener does not take a loser for a caller that hung up.
    asio::error_code ignored;
    for (Tcp::socket& loser : running_) loser.set_option(Tcp::socket::linger{true, 0}, ignored);
    running_.clear();
    timer_.cancel();
    std::exchange(then_, nullptr)(std::move(outcome));
  }

  const Duration stagger_;
  asio::steady_timer timer_;
  std::deque<Attempt> waiting_;
  std::list<Tcp::socket> running_;
  asio::error_code error_ = asio::error::address_family_not_supported;  // the last
  std::function<void(Connected)> then_;                                 // null once it has ended
};

}  // namespace

void connect_to_any(const asio::any_io_executor& executor, std::span<const asio::ip::address> sources,
                    std::span<const Endpoint> targets, std::function<void(Connected)> then) {
  std::deque<Attempt> attempts;
  for (const asio::ip::address& source : sources) {
    for (const Endpoint& target : targets) {
      if (can_reach(source, target)) attempts.push_back({source, {target.address(), target.port()}});
    }
  }
  asio::post(executor, [race = std::make_shared<Race>(executor, std::move(attempts), std::move(then))] {
    race->go_on();
  });
}

}  // namespace tallyrun::net
