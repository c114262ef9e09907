// Looks up members' DNS names, each apart from the others.
//
// A look-up blocks its thread for as long as a name server likes, and cannot be cancelled. So each address
// has one at most, on a thread of its own, and all who need that address meanwhile share its answer.
#pragma once

#include <asio/any_io_executor.hpp>
#include <asio/execution_context.hpp>
#include <functional>
#include <map>
#include <mutex>

#include "net/address.h"

namespace tallyrun::net {

// A service of the loop that it answers on. The end of that loop waits for no look-up.
class Names final : public asio::execution_context::service {
 public:
  using Found = absl::StatusOr<std::vector<Endpoint>>;
  using Resolve = std::function<Found(std::string_view address)>;
  struct Asker {
    asio::any_io_executor executor;
    std::weak_ptr<const void> owner;  // once that is gone, the asker is forgotten
    std::function<void(const Found&)> on_found;
  };

  static inline asio::execution_context::id id;

  explicit Names(asio::execution_context& loop, Resolve resolver = resolve);

  void look_up(const std::string& address, Asker asker);

 private:
  // Outlives the service, while a look-up does.
  struct Shared {
    void answer(const std::string& address, Found found);

    const Resolve resolve;
    std::mutex mutex;
    std::map<std::string, std::vector<Asker>> askers;  // of the look-ups under way
  };

  void shutdown() override;

  const std::shared_ptr<Shared> shared_;
};

}  // namespace tallyrun::net
