#include "api/serving/budget.h"

#include <atomic>
#include <deque>
#include <mutex>

namespace tallyrun::api {

struct Budget::Account {
  struct Waiting {
    std::size_t bytes;
    std::weak_ptr<const void> waiter;
    std::function<void(Charge)> on_charged;
  };

  std::size_t bytes = 0;
  std::atomic<std::size_t> charged = 0;
  std::mutex mutex;
  std::deque<Waiting> queue;
};

Budget::Budget(std::size_t bytes) : account_{std::make_shared<Account>()} { account_->bytes = bytes; }

std::size_t Budget::bytes() const { return account_->bytes; }

std::size_t Budget::left() const {
  return account_->bytes - std::min<std::size_t>(account_->charged, account_->bytes);
}

bool Budget::outlasts(std::size_t bytes) const { return account_->charged + bytes < account_->bytes; }

Budget::Charge Budget::charge(std::size_t bytes) const {
  account_->charged += bytes;
  return {account_.get(), [account = account_, bytes](const void*) {
            if (account->charged.fetch_sub(bytes) >= account->bytes) Budget{account}.serve_queue();
          }};
}

void Budget::queue(std::size_t bytes, std::weak_ptr<const void> waiter,
                   std::function<void(Charge)> on_charged) const {
  {
    const std::lock_guard lock{account_->mutex};
    std::erase_if(account_->queue, [](const Account::Waiting& other) { return other.waiter.expired(); });
    account_->queue.push_back({bytes, std::move(waiter), std::move(on_charged)});
  }
  serve_queue();
}

void Budget::serve_queue() const {
  while (true) {
    std::unique_lock lock{account_->mutex};
    if (spent() || account_->queue.empty()) return;
    const Account::Waiting first = std::move(account_->queue.front());
    account_->queue.pop_front();
    if (first.waiter.expired()) continue;
    Charge charged = charge(first.bytes);
    lock.unlock();
    first.on_charged(std::move(charged));
  }
}

}  // namespace tallyrun::api
