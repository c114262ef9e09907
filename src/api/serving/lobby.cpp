#include "api/serving/lobby.h"

namespace tallyrun::api {
namespace {

constexpr Duration kAcceptPause = 100ms;

}  // namespace

Lobby::Lobby(Loop& loop, std::vector<Socket> listeners, Rules rules)
    : loop_{loop}, listeners_{std::move(listeners)}, rules_{std::move(rules)} {
  for (const Socket& listener : listeners_) loop_.post([this, &listener] { watch(listener); });
}

void Lobby::watch(const Socket& listener) {
  if (loop_.watch(listener.descriptor(), [this, &listener] { accept(listener); })) return;
  loop_.after(kAcceptPause, [this, &listener] { watch(listener); });
}

// One in a round, so that those who are here go on between the newcomers.
void Lobby::accept(const Socket& listener) {
  absl::StatusOr<Accepted> accepted = accept_from(listener);
  if (accepted.ok()) return enter(*std::move(accepted));
  if (absl::IsNotFound(accepted.status())) return;
  rules_.on_accept_failed(accepted.status());
  loop_.forget(listener.descriptor());
  loop_.after(kAcceptPause, [this, &listener] { watch(listener); });
}

void Lobby::enter(Accepted accepted) {
  if (waste_.is_excessive(accepted.source, Instant::clock::now())) return;
  if (visitors_.size() >= rules_.places) send_away(least_deserving());
  const auto place = visitors_.insert(
      visitors_.end(), {std::move(accepted), rules_.visit, Instant::clock::now() + rules_.visit_time_max});
  if (!loop_.watch(place->accepted.socket.descriptor(), [this, place] { advance(place); })) {
    leave(place);
    return;
  }
  advance(place);
  if (!timing_) send_late_away();
}

void Lobby::advance(Place place) {
  using enum Socket::Greeting;
  const Instant began = Instant::clock::now();
  if (waste_.is_excessive(place->accepted.source, began)) return send_away(place);
  const Socket::Greeting step = place->visit(place->accepted.socket);
  place->took += Instant::clock::now() - began;
  if (step == kDone) return rules_.on_done(leave(place));
  if (step == kFailed) return send_away(place);
  if (step == kUnheard) return;
  place->heard = true;
  loop_.watch_for(place->accepted.socket.descriptor(), step == kWantsToRead, step == kWantsToWrite);
}

// Of the machine that holds the most places; one that has not been heard, if there is one; the oldest.
Lobby::Place Lobby::least_deserving() {
  std::unordered_map<std::string_view, std::size_t> places;
  for (const Visitor& visitor : visitors_) ++places[visitor.accepted.source];
  return std::ranges::max_element(visitors_, {}, [&](const Visitor& visitor) {
    return std::pair{places[visitor.accepted.source], !visitor.heard};
  });
}

void Lobby::send_away(Place place) {
  waste_.add(place->accepted.source, place->took, Instant::clock::now());
  leave(place);
}

Socket Lobby::leave(Place place) {
  Socket socket = std::move(place->accepted.socket);
  loop_.forget(socket.descriptor());
  visitors_.erase(place);
  return socket;
}

void Lobby::send_late_away() {
  const Instant now = Instant::clock::now();
  while (!visitors_.empty() && visitors_.front().deadline <= now) send_away(visitors_.begin());
  timing_ = !visitors_.empty();
  if (timing_) loop_.after(visitors_.front().deadline - now, [this] { send_late_away(); });
}

void Lobby::send_all_away() {
  while (!visitors_.empty()) leave(visitors_.begin());
}

}  // namespace tallyrun::api
