// Another thread for one connection. At gigabytes a second, moving bytes and hashing them are a core each.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace tallyrun::lab {

// Does jobs in order.
class Helper {
 public:
  static constexpr std::size_t kLargeBytes = 256 << 10;

  // Whether a client that takes times can come to wait for it.
  enum class Awaited { kNo, kYes };

  explicit Helper(Awaited awaited) : awaited_{awaited} {}
  // Finishes the jobs first.
  ~Helper();

  // Waits if it is far behind, which then shows as the caller's lateness.
  void run(std::function<void()> job);
  bool is_idle() const { return unfinished_ == 0; }

 private:
  static constexpr std::size_t kJobsMax = 128;
  void work();

  const Awaited awaited_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> jobs_;
  std::atomic<std::size_t> unfinished_ = 0;
  bool ending_ = false;
  std::thread thread_;
};

}  // namespace tallyrun::lab
