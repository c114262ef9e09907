// A second thread for one connection. At gigabytes a second, moving bytes and hashing them are a core each.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace tallyrun::lab {

// Does jobs in order: on the caller's thread until the first large one comes, and on its own from then on.
class Helper {
 public:
  // Finishes the jobs first.
  ~Helper();

  bool takes(std::size_t bytes) const { return thread_.joinable() || bytes >= kLargeBytes; }
  // Waits if it is far behind, which then shows as the caller's lateness.
  void run(std::size_t bytes, std::function<void()> job);

 private:
  static constexpr std::size_t kLargeBytes = 256 << 10;
  static constexpr std::size_t kJobsMax = 32;
  void work();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> jobs_;
  bool ending_ = false;
  std::thread thread_;
};

}  // namespace tallyrun::lab
