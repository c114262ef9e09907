#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"

namespace tallyrun::lab::wan {

struct Command {
  std::vector<std::string> arguments;          // The first is the program: a path, or a name on PATH.
  std::vector<std::string> environment;        // NAME=value, on top of our own.
  std::filesystem::path output = "/dev/null";  // Standard output and error are appended to it.
};

// A child that cannot outlive us, even if we are killed. It has its own session, so Ctrl-C reaches only us.
class Process {
 public:
  // From any thread. Without a descriptor of a network namespace, the child shares ours.
  static absl::StatusOr<Process> spawn(const Command& command, int network_namespace = -1);

  Process(Process&& other) noexcept;
  Process& operator=(Process&& other) noexcept;
  ~Process() { kill(); }

  pid_t id() const { return id_; }
  // Does nothing once the child has been seen to end.
  void signal(int number) const;

  // Both give the exit code, or 128 plus the signal that ended it. Only wait() blocks.
  std::optional<int> exit_code();
  int wait();
  // SIGKILL, and waits until it is gone.
  void kill();

 private:
  explicit Process(pid_t id) : id_{id} {}
  void reap(int options);

  pid_t id_ = 0;
  std::optional<int> exit_code_;
};

}  // namespace tallyrun::lab::wan
