#include "api/serving/door.h"

#include <future>

#include "api/serving/local_user.h"

namespace tallyrun::api {
namespace {

// Other users share one name, so that together they get no more seats than one client.
Client local_client_at(const Socket& socket) {
  const absl::StatusOr<uid_t> user = peer_user_of(socket.descriptor());
  const absl::Status trusted = user.ok() ? check_user_or_group(*user) : user.status();
  return {trusted.ok() ? "" : "another user", trusted};
}

}  // namespace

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
  Client client = tls_.context ? Client{socket.client()} : local_client_at(socket);
  const bool has_name = !client.name.empty();
  if (std::shared_ptr<Seat> seat = seats_.take(std::move(socket), std::move(client)))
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
        [&](const Client& client) { return other_authorities || roles.gives_less(client, before); });
    changed->set_value();
  });
  done.wait();
}

}  // namespace tallyrun::api
