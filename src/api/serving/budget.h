#pragma once

#include <functional>
#include <memory>

namespace tallyrun::api {

// Bytes that many calls and threads share. The last charge may overdraw it, so any one message fits.
// A copy is the same budget.
class Budget {
 public:
  // Gives its bytes back when it is dropped, on any thread, also after the budget is gone.
  using Charge = std::shared_ptr<const void>;

  explicit Budget(std::size_t bytes);

  std::size_t bytes() const;
  std::size_t left() const;
  bool spent() const { return !outlasts(0); }
  // Whether something would be left after such a charge.
  bool outlasts(std::size_t bytes) const;
  [[nodiscard]] Charge charge(std::size_t bytes) const;
  // Charges as soon as the budget is not spent, first come first served, unless `waiter` is gone by then.
  // `on_charged` may run on any thread.
  void queue(std::size_t bytes, std::weak_ptr<const void> waiter,
             std::function<void(Charge)> on_charged) const;

 private:
  struct Account;

  explicit Budget(std::shared_ptr<Account> account) : account_{std::move(account)} {}
  void serve_queue() const;

  std::shared_ptr<Account> account_;
};

}  // namespace tallyrun::api
