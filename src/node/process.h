#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <vector>

namespace tallyrun::node {

// A child in a process group of its own. It never outlives this object, or the thread that started it.
class Process {
 public:
  // Both of its outputs are appended to `output`.
  Process(const std::vector<std::string>& command, const std::filesystem::path& output);
  Process(const Process&) = delete;
  ~Process();

  pid_t id() const { return id_; }
  // After SIGSTOP, it returns only once the child stands still.
  void signal(int number) const;
  // As a shell gives it: 128 and up for a signal. Nothing while it runs.
  std::optional<int> exit_code();
  int wait();

 private:
  void reap(int flags);

  pid_t id_ = 0;
  std::optional<int> exit_code_;
};

}  // namespace tallyrun::node
