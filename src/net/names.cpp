#include "net/names.h"

#include <asio/post.hpp>
#include <thread>

namespace tallyrun::net {

Names::Names(asio::execution_context& loop, Resolve resolver)
    : service{loop}, shared_{new Shared{std::move(resolver)}} {}

void Names::look_up(const std::string& address, Asker asker) {
  std::unique_lock lock{shared_->mutex};
  const auto [entry, is_new] = shared_->askers.try_emplace(address);
  std::erase_if(entry->second, [](const Asker& earlier) { return earlier.owner.expired(); });
  entry->second.push_back(std::move(asker));
  lock.unlock();
  if (!is_new) return;
  try {
    std::thread{[shared = shared_, address] { shared->answer(address, shared->resolve(address)); }}.detach();
  } catch (const std::system_error& error) {
    shared_->answer(address, absl::ResourceExhaustedError("cannot resolve " + address + ": " + error.what()));
  }
}

// The answer moves to the loop whole, so that the two threads share nothing of it.
void Names::Shared::answer(const std::string& address, Found found) {
  const std::lock_guard lock{mutex};
  auto entry = askers.extract(address);
  if (entry.empty()) return;
  const asio::any_io_executor loop = entry.mapped().front().executor;
  asio::post(loop, [found = std::move(found), waiting = std::move(entry.mapped())] {
    for (const Asker& asker : waiting) {
      if (const auto alive = asker.owner.lock()) asker.on_found(found);
    }
  });
}

void Names::shutdown() {
  const std::lock_guard lock{shared_->mutex};
  shared_->askers.clear();
}

}  // namespace tallyrun::net
