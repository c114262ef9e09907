#include "api/serving/door.h"

#include <future>

#include "api/serving/local_user.h"

namespace tallyrun::api {

Door::Door(Loop& loop, std::vector<Socket> listeners, Hall& hall, Settings settings)
    : loop_{loop},
      hall_{hall},
      complain_{std::move(settings.complain)},
      tls_{std::move(settings.tls)},
      seats_{settings.seats},
      waiting_max_{settings.lobby_places / 2},
      lobby_{loop,
             std::move(listeners),
             {.places = settings.lobby_places,
              .visit_time_max = 20s,  // as long as gRPC's clients try
              .visit = [this](Socket& socket) { return socket.greet(tls_); },
              .on_done = [this](Socket socket) { admit(std::move(socket)); },
              .on_accept_failed = [this](const absl::Status& why) { on_shut(std::string{why.message()}); }}} {
  if (tls_.context) loop_.post([this] { watch_certificates(); });
}

absl::Status Door::check_certificates() const {
  const std::lock_guard lock{tls_mutex_};
  return tls_.validity.check(absl::Now());
}

// The wall clock may step, so no timer can be set for the day.
void Door::watch_certificates() {
  if (std::exchange(watches_certificates_, true)) return;
  if (const absl::Status valid = check_certificates(); !valid.ok())
    complain_("certificate_invalid", std::string{valid.message()});
  loop_.after(1min, [this] {
    watches_certificates_ = false;
    watch_certificates();
  });
}

void Door::admit(Socket socket) {
  if (tls_.context) {
    Client client{.name = socket.client(), .is_certified = true};
    return seat(std::move(socket), std::move(client));
  }
  const absl::StatusOr<uid_t> user = peer_user_of(socket.descriptor());
  if (!user.ok() || is_plainly_trusted(socket.descriptor(), *user))
    return seat_local_user(std::move(socket), user.status());
  waiting_.push_back({std::move(socket), *user, directory_.ask(*user)});
  seat_local_users();
  if (waiting_.size() > waiting_max_) send_one_away();
}

// The oldest connection of the user who has the most.
void Door::send_one_away() {
  std::map<uid_t, std::size_t> counts;
  for (const LocalUser& user : waiting_) ++counts[user.id];
  waiting_.erase(std::ranges::max_element(waiting_, {}, [&](const LocalUser& it) { return counts[it.id]; }));
}

// Other users share one name, so that together they get no more seats than one client.
void Door::seat_local_user(Socket socket, const absl::Status& trusted) {
  seat(std::move(socket), {trusted.ok() ? "" : "another user", trusted});
}

void Door::seat_local_users() {
  waiting_.remove_if([this](LocalUser& user) {
    if (!UserDirectory::has_come(user.trusted)) return false;
    seat_local_user(std::move(user.socket), user.trusted.get());
    return true;
  });
  if (waiting_.empty() || std::exchange(will_look_again_, true)) return;
  loop_.after(5ms, [this] {
    will_look_again_ = false;
    seat_local_users();
  });
}

void Door::seat(Socket socket, Client client) {
  const bool has_name = !client.name.empty();
  if (std::shared_ptr<Seat> taken = seats_.take(std::move(socket), std::move(client)))
    return Connection::serve(hall_, std::move(taken));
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
    {
      const std::lock_guard lock{tls_mutex_};
      tls_ = std::move(tls);
    }
    watch_certificates();
    if (other_authorities) {
      lobby_.send_all_away();
      waiting_.clear();
    }
    seats_.hang_up_on(
        [&](const Client& client) { return other_authorities || roles.gives_less(client, before); });
    changed->set_value();
  });
  done.wait();
}

}  // namespace tallyrun::api
