#include "api/serving/lobby.h"

#include <poll.h>
#include <sys/socket.h>

namespace tallyrun::api {
namespace {

constexpr Duration kAcceptPause = 100ms;
constexpr Duration kTurn = 10ms;
constexpr Duration kQueueTimeMax = 1s;

bool has_queue(const Socket& listener) {
  pollfd watch{.fd = listener.descriptor(), .events = POLLIN};
  return poll(&watch, 1, 0) > 0;
}

}  // namespace

Lobby::Lobby(Loop& loop, std::vector<Socket> listeners, Rules rules)
    : loop_{loop}, listeners_{std::move(listeners)}, rules_{std::move(rules)} {
  for (const Socket& listener : listeners_) loop_.post([this, &listener] { watch(listener); });
}

void Lobby::watch(const Socket& listener) {
  const auto on_ready = [this, &listener, queued_since = kNever]() mutable {
    accept(listener, queued_since);
  };
  if (loop_.watch(listener.descriptor(), on_ready)) return;
  loop_.after(kAcceptPause, [this, &listener] { watch(listener); });
}

// One in a round, so that those who are here go on between the newcomers. But the kernel's queue knows no
// turns, so one that lasts is taken in whole, and the places are shared out.
void Lobby::accept(const Socket& listener, Instant& queued_since) {
  const Instant now = Instant::clock::now();
  const bool has_lasted = queued_since < now - kQueueTimeMax;
  for (int left = has_lasted ? SOMAXCONN : 1; left > 0 && accept_one(listener);) --left;
  queued_since = !has_lasted && has_queue(listener) ? std::min(queued_since, now) : kNever;
}

bool Lobby::accept_one(const Socket& listener) {
  absl::StatusOr<Accepted> accepted = accept_from(listener);
  if (accepted.ok()) {
    enter(*std::move(accepted));
    return true;
  }
  if (absl::IsNotFound(accepted.status())) return false;
  rules_.on_accept_failed(accepted.status());
  loop_.forget(listener.descriptor());
  loop_.after(kAcceptPause, [this, &listener] { watch(listener); });
  return false;
}

void Lobby::enter(Accepted accepted) {
  if (visitors_.size() >= rules_.places) leave(least_deserving());
  const auto place =
      visitors_.insert(visitors_.end(), {std::move(accepted), rules_.visit, Instant::clock::now()});
  if (!loop_.watch(place->accepted.socket.descriptor(), [this, place] { advance(place); })) {
    leave(place);
    return;
  }
  advance(place);
  if (!timing_) send_late_away();
}

void Lobby::advance(Place place) {
  using enum Socket::Greeting;
  Duration& turn = turn_of(place->accepted.source);
  if (turn >= kTurn) return;  // its socket is still ready in the next round
  const Instant began = Instant::clock::now();
  const Socket::Greeting step = place->visit(place->accepted.socket);
  turn += Instant::clock::now() - began;
  if (step == kDone) return rules_.on_done(leave(place));
  if (step == kFailed) {
    leave(place);
  } else if (step != kUnheard) {
    place->heard = true;
    loop_.watch_for(place->accepted.socket.descriptor(), step == kWantsToRead, step == kWantsToWrite);
  }
}

Duration& Lobby::turn_of(const std::string& source) {
  if (turns_.empty()) loop_.post([this] { turns_.clear(); });
  return turns_[source];
}

// A crowd is those of one machine who have been heard, or those who have not. Nothing tells a client from the
// strangers in its crowd, and if all stayed equally long, a slow one would never finish. So the older half of
// the largest crowd may stay for a slow visit, and the quick get through in the other.
Lobby::Place Lobby::least_deserving() {
  std::unordered_map<std::string_view, std::array<std::vector<Place>, 2>> machines;
  for (auto place = visitors_.begin(); place != visitors_.end(); ++place)
    machines[place->accepted.source][place->heard ? 1 : 0].push_back(place);
  const auto places_beside = [&](const Visitor& visitor) {
    const auto& crowds = machines[visitor.accepted.source];
    return crowds[0].size() + crowds[1].size();
  };
  const auto& [unheard, heard] =
      machines[std::ranges::max_element(visitors_, {}, places_beside)->accepted.source];
  const std::vector<Place>& crowd = heard.size() > unheard.size() ? heard : unheard;
  const Duration slow_visit = rules_.visit_time_max / 6;
  return crowd.front()->came + slow_visit < Instant::clock::now() ? crowd.front()
                                                                  : crowd[(crowd.size() - 1) / 2];
}

Socket Lobby::leave(Place place) {
  Socket socket = std::move(place->accepted.socket);
  loop_.forget(socket.descriptor());
  visitors_.erase(place);
  return socket;
}

void Lobby::send_late_away() {
  const Instant too_early = Instant::clock::now() - rules_.visit_time_max;
  while (!visitors_.empty() && visitors_.front().came <= too_early) leave(visitors_.begin());
  timing_ = !visitors_.empty();
  if (timing_) loop_.after(visitors_.front().came - too_early, [this] { send_late_away(); });
}

void Lobby::send_all_away() {
  while (!visitors_.empty()) leave(visitors_.begin());
}

}  // namespace tallyrun::api
