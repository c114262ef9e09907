#include "api/serving/door.h"

#include <future>

namespace tallyrun::api {

Door::Door(Loop& loop, std::vector<Socket> listeners, Hall& hall, Settings settings)
    : loop_{loop},
      hall_{hall},
      complain_{std::move(settings.complain)},
      tls_{std::move(settings.tls)},
      seats_{settings.seats},
      lobby_{loop,
             std::move(listeners),
             {.places = settings.lobby_places,
              .visit_time_max = 20s,  // as long as gRPC's clients try
              .visit = [this](Socket& socket) { return socket.greet(tls_); },
              .on_done = [this](Socket socket) { admit(std::move(socket)); },
              .on_accept_failed = [this](const absl::Status& why) { on_shut(std::string{why.message()}); }}} {
}

void Door::admit(Socket socket) {
  const bool has_name = !socket.client().empty();
  if (std::shared_ptr<Seat> seat = seats_.take(std::move(socket)))
    return Connection::serve(hall_, std::move(seat));
  constexpr std::string_view kWhy = "all connections are in use";
  has_name ? complain_("client_turned_away", std::string{kWhy}) : on_shut(kWhy);
}

void Door::on_shut(std::string_view why) {
  shut_at_ = Instant::clock::now();
  complain_("client_turned_away", std::string{why});
}

void Door::change_access(Tls tls, const Roles& roles) {
  const auto changed = std::make_shared<std::promise<void>>();
  const std::future<void> done = changed->get_future();
  loop_.post([&, changed] {
    const Roles before = hall_.router.enforce(roles);
    const bool other_authorities = tls.authorities != tls_.authorities;
    tls_ = std::move(tls);
    if (other_authorities) lobby_.send_all_away();
    seats_.hang_up_on(
        [&](const std::string& client) { return other_authorities || roles.gives_less(client, before); });
    changed->set_value();
  });
  done.wait();
}

}  // namespace tallyrun::api
