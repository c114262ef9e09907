// Which handler gets which call, who may make it, and how many at a time.
#pragma once

#include <set>

#include "api/serving/call.h"

namespace tallyrun::api {

// Methods are added before the first call. The rest is for any thread.
class Router {
 public:
  using Handler = std::function<void(Call&)>;

  struct Admission {
    const Route& route;
    const Handler& handler;
    Budget::Charge slot;
    custody::Caller caller;
  };

  // It sees every call before that call's handler does.
  explicit Router(Handler before_each = [](Call&) {}) : before_each_{std::move(before_each)} {}

  // For a handler that reads for itself.
  void add(const Route& route, Handler handler);

  // For a method whose client sends one message.
  template <typename Message>
  void add(const Route& route, std::function<void(Call&, Message)> handler) {
    add(route, [handler = std::move(handler)](Call& call) {
      call.read_single([&call, &handler](const Request& request) {
        if (std::optional<Message> message = call.parse<Message>(request)) handler(call, *std::move(message));
      });
    });
  }

  const std::set<std::string>& services() const { return services_; }
  // Returns the roles that held before.
  Roles enforce(Roles roles);
  absl::StatusOr<Admission> admit(std::string_view path, const Client& client);
  bool has_calls();

 private:
  struct Entry {
    Route route;
    Handler handler;
  };
  // The slots that are taken. They are given back on any thread, also after the router is gone.
  struct Slots {
    std::mutex mutex;
    std::map<const Entry*, std::size_t> of_all;
    std::map<std::pair<const Entry*, std::string>, std::size_t> of_each;
  };

  Budget::Charge take_slot(const Entry& entry, const std::string& client, bool has_role);

  const Handler before_each_;
  std::map<std::string, Entry, std::less<>> entries_;
  std::set<std::string> services_;
  const std::shared_ptr<Slots> slots_ = std::make_shared<Slots>();
  std::mutex roles_mutex_;
  Roles roles_;
};

}  // namespace tallyrun::api
