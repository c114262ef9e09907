#include "api/serving/seats.h"

#include <map>

namespace tallyrun::api {

std::shared_ptr<Seat> Seats::take(Socket socket, Client client) {
  for (auto* seats : {&taken_, &leaving_}) std::erase_if(*seats, [](const auto& it) { return it.expired(); });
  // An eighth is kept for those that are leaving.
  if (taken_.size() + leaving_.size() >= count_) return nullptr;
  auto seat = std::make_shared<Seat>(std::move(socket), std::move(client));
  if (taken_.size() >= count_ - count_ / 8 && !make_room_for(seat->client.name)) return nullptr;
  taken_.push_back(seat);
  return seat;
}

bool Seats::make_room_for(const std::string& newcomer) {
  std::vector<std::shared_ptr<Seat>> seats;
  std::map<std::string_view, std::size_t> held;
  for (const std::weak_ptr<Seat>& taken : taken_) {
    if (!seats.emplace_back(taken.lock())) return true;
    ++held[seats.back()->client.name];
  }

  std::optional<std::size_t> chosen;
  std::pair<std::size_t, Duration> worst{};
  for (std::size_t index = 0; index < seats.size(); ++index) {
    const Instant idle_since = seats[index]->idle_since;
    const std::pair rank{held[seats[index]->client.name], kNever - idle_since};
    if (rank < worst || (idle_since == kNever && rank.first <= held[newcomer] + 1)) continue;
    worst = rank;
    chosen = index;
  }
  if (chosen) hang_up(taken_.begin() + static_cast<std::ptrdiff_t>(*chosen));
  return chosen.has_value();
}

void Seats::hang_up_on(const std::function<bool(const Client&)>& is_unwelcome) {
  for (auto place = taken_.begin(); place != taken_.end();) {
    const std::shared_ptr<Seat> seat = place->lock();
    place = seat && is_unwelcome(seat->client) ? hang_up(place) : place + 1;
  }
}

Seats::Place Seats::hang_up(Place place) {
  if (const std::shared_ptr<Seat> seat = place->lock()) seat->socket.hang_up();
  leaving_.push_back(*place);
  return taken_.erase(place);
}

}  // namespace tallyrun::api
