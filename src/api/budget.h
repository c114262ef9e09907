#pragma once

#include <atomic>
#include <memory>

namespace tallyrun::api {

// Bytes that many calls and threads share. The last charge may overdraw it, so any one message fits.
class Budget {
 public:
  // Gives its bytes back when it is dropped, on any thread, also after the budget is gone.
  using Charge = std::shared_ptr<const void>;

  explicit Budget(std::size_t bytes) : bytes_{bytes} {}

  bool spent() const { return *charged_ >= bytes_; }
  [[nodiscard]] Charge charge(std::size_t bytes) {
    *charged_ += bytes;
    return {nullptr, [charged = charged_, bytes](const void*) { *charged -= bytes; }};
  }

 private:
  std::size_t bytes_;
  std::shared_ptr<std::atomic<std::size_t>> charged_ = std::make_shared<std::atomic<std::size_t>>(0);
};

}  // namespace tallyrun::api
