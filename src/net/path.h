// The way to one peer. It does no I/O.
//
// There is one rule: what is sent must be acknowledged. If it is not, every route to the peer is challenged,
// as in RFC 9000, section 8.2, and the first to be answered is used. Hearing a peer proves nothing, and nor
// does its silence: a path can fail in one direction, and many carry traffic in only one.
//
// Small datagrams keep the acknowledgements coming on a route that drops all large ones. So where there is a
// choice, a route that carries large ones is tried now and then with a challenge of full size.
//
// A route leads only to an address that the roster lists, never to where a datagram came from. It carries
// nothing but challenges until the peer has shown that it is there, by an answer or by a key exchange.
#pragma once

#include <functional>

#include "net/route.h"

namespace tallyrun::net {

// Zero stands for none. With neither, it only carries the acknowledgement in its seal.
struct PathMessage {
  std::uint64_t challenge = 0, response = 0;
};

class Path {
 public:
  // For an acknowledgement, before the first challenge. It is more than any round trip.
  static constexpr Duration kPatience = 1s;
  // The pause after a round of challenges grows by the first, up to the second.
  static constexpr Duration kRoundPauseStep = 500ms, kRoundPauseMax = 3s;
  // Challenges rest once there has been nothing to send for this long.
  static constexpr Duration kIdleAfter = 12s;
  // Between tries of routes that are better than one that works. A gateway forgets a flow within the second.
  static constexpr Duration kReturnPauseMin = 5s, kReturnPauseMax = 80s;
  // Between trials of full size, in intervals of acknowledgement. After so many that fail, other routes get
  // one.
  static constexpr int kTrialPause = 5, kTrialsMax = 3;

  // What all paths of a node share.
  struct Host {
    Duration ack_interval{};  // a peer that has nothing to say acknowledges this often
    std::function<std::vector<std::shared_ptr<const SparePort>>(Instant now)> fresh_ports;
    std::function<std::uint64_t()> draw;  // which nobody can foresee
  };
  struct Sending {
    Route route;
    PathMessage message;
    bool is_padded = false;  // to the size that every path must carry
  };
  using Sendings = std::vector<Sending>;

  explicit Path(const Host& host) : host_{host} {}

  const std::optional<Route>& route() const { return route_; }
  // The rounds of challenges that have been sent since the last answer.
  int rounds() const { return search_ ? search_->rounds : 0; }
  // Zero unless there is something to send, and every route has failed.
  Duration unanswered_for(Instant now) const;

  void set_listed(std::vector<Listed> listed, Instant now);
  // Keys were exchanged over a TCP connection with that far end.
  void on_connected(const Endpoint& far_end, Instant now);
  // The same, with another node of the peer's than before. The route led to that one.
  void on_moved(const Endpoint& far_end, Instant now);

  // There is something to send.
  void on_needed(Instant now);
  // It is larger than the datagrams of an idle network.
  void on_large(Instant now);
  // Whether what is about to be sent acknowledges the peer's data.
  bool take_ack(Instant now);

  [[nodiscard]] Sendings on_data(Instant now);
  void on_ack(Instant now);
  [[nodiscard]] Sendings on_message(PathMessage message, Instant now);

  // Whether `poll` will have something to send, if nothing else happens.
  bool is_busy(Instant now) const;
  [[nodiscard]] Sendings poll(Instant now);

 private:
  struct Search {
    Instant began, next_round, last_round;
    int rounds = 0;
  };
  struct Challenge {
    std::uint64_t number = 0;
    Route route;
    Instant sent;
    bool is_padded = false;
  };

  std::size_t cost_of(const Route& route) const;
  std::vector<Route> better_routes() const;
  std::vector<Route> all_routes(Instant now) const;
  Sendings challenge(const std::vector<Route>& routes, Instant now, bool is_padded = false);
  Sendings try_full_size(Instant now);
  void on_response(std::uint64_t number, Instant now);
  void use(Route route, Instant now);
  void on_news(Instant now);

  const Host& host_;
  std::optional<Route> route_;
  Instant confirmed_at_ = kLongAgo, needed_at_ = kLongAgo;
  std::optional<Search> search_;
  Instant return_at_ = kNever;
  Duration return_pause_{};
  Instant trial_at_ = kNever, tried_at_ = kLongAgo;
  int trials_ = 0;  // that have had no answer

  Instant data_at_ = kLongAgo, acked_at_ = kLongAgo;
  std::uint64_t peers_challenge_ = 0;
  Instant responded_at_ = kLongAgo;

  std::vector<Listed> listed_;
  Endpoint far_end_;
  std::vector<Challenge> challenges_;
};

}  // namespace tallyrun::net
