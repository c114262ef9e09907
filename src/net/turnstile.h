#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>

namespace tallyrun::net {

// Puts work that threads did side by side back in order. Every ticket from 0 up must pass exactly once.
class Turnstile {
 public:
  template <typename Step>
  void pass(std::uint64_t ticket, Step step) {
    std::unique_lock lock{mutex_};
    turned_.wait(lock, [&] { return serving_ == ticket; });
    step();
    ++serving_;
    lock.unlock();
    turned_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable turned_;
  std::uint64_t serving_ = 0;
};

}  // namespace tallyrun::net
