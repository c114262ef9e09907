// Threads that share out many short rounds of independent tasks.
#pragma once

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

namespace tallyrun::sim::flow {

// Each worker starts on its own part of the tasks, which keeps caches warm, and then helps the others.
// A round waits for its tasks and not for the workers, so one that gets no core holds nobody up.
class Crew {
 public:
  using Task = std::function<void(std::size_t index, std::size_t worker)>;

  Crew(std::size_t workers, std::size_t tasks, Task task);
  ~Crew();

  // Runs every task once. The caller is worker 0.
  void run_round();

 private:
  struct alignas(64) Claim {
    std::atomic<std::uint32_t> round{0};
  };

  void serve(std::size_t worker);
  void work(std::size_t worker, std::uint32_t round);

  std::size_t workers_;
  Task task_;
  std::vector<Claim> claims_;
  alignas(64) std::atomic<std::uint32_t> round_{0};
  alignas(64) std::atomic<std::uint32_t> unfinished_{0};
  std::atomic<bool> stopping_{false};
  std::vector<std::jthread> threads_;
};

}  // namespace tallyrun::sim::flow
