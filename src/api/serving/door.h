// Lets clients in: through the lobby, where they show their certificates, to a seat.
#pragma once

#include "api/serving/connection.h"
#include "api/serving/lobby.h"
#include "api/serving/user_directory.h"

namespace tallyrun::api {

using Complain = std::function<void(std::string_view event, const std::string& text)>;

// Any thread may use it. It must outlive its loop's thread, which should be one of its own: handshakes cost
// much, and anybody can ask for them.
class Door {
 public:
  struct Settings {
    std::size_t lobby_places = 0, seats = 0;
    Tls tls;
    Complain complain;
  };

  Door(Loop& loop, std::vector<Socket> listeners, Hall& hall, Settings settings);

  // Also hangs up on those who might not be let in again, or have lost a role. They may call again.
  void change_access(Tls tls, const Roles& roles);
  // Whether it has just had to turn away a client for want of room, and not for that client's own greed.
  bool is_shut() const { return Instant::clock::now() - shut_at_.load() < 2s; }
  // Fails while no handshake can succeed.
  absl::Status check_certificates() const;

 private:
  struct LocalUser {
    Socket socket;
    uid_t id;
    UserDirectory::Verdict trusted;
  };

  void admit(Socket socket);
  void send_one_away();
  void seat_local_user(Socket socket, const absl::Status& trusted);
  void seat_local_users();
  void seat(Socket socket, Client client);
  void watch_certificates();
  void on_shut(std::string_view why);

  Loop& loop_;
  Hall& hall_;
  const Complain complain_;
  mutable std::mutex tls_mutex_;  // the loop's thread reads without it
  Tls tls_;
  Seats seats_;
  std::atomic<Instant> shut_at_ = kLongAgo;
  UserDirectory directory_;
  const std::size_t waiting_max_;
  std::list<LocalUser> waiting_;  // for the directory; the oldest first
  bool will_look_again_ = false, watches_certificates_ = false;
  Lobby lobby_;
};

}  // namespace tallyrun::api
