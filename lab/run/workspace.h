// A run's folders, on the disk and in memory. They are removed however the lab ends.
#pragma once

#include <filesystem>
#include <thread>

#include "absl/status/statusor.h"
#include "lab/wan/descriptor.h"
#include "scenario/scenario.h"

namespace tallyrun::lab {

class Workspace {
 public:
  struct Needs {
    double replica_bytes = 0, origin_log_bytes = 0;  // at any one time
    double node_bytes = 0;                           // of memory, for the processes
    bool may_use_memory = true, logs_may_use_memory = false;
    Rate growth;  // of all stores together
  };
  static Needs needs_of(const scenario::Scenario& scenario);
  // Checks that they will fit. Call it before any thread is started.
  static absl::StatusOr<std::unique_ptr<Workspace>> create(const Needs& needs,
                                                           const std::filesystem::path& parent);
  ~Workspace();

  const std::filesystem::path& disk() const { return disk_; }
  // On the disk too, if there is not enough memory.
  const std::filesystem::path& memory() const { return memory_; }
  // A virtual machine may give free memory back to its host, and then takes milliseconds to write a page. No
  // disk is like that, so this uses and frees as much as fast stores in memory will need. Call it last.
  void warm_memory();
  // Fails when the machine is about to run out of disk or memory.
  absl::Status check_room() const;

 private:
  Workspace() = default;

  std::filesystem::path disk_, memory_;
  std::size_t memory_bytes_ = 0;
  bool has_large_pages_ = false;
  pid_t janitor_ = 0;
  wan::Descriptor lifeline_;
  std::jthread warming_;
};

bool is_memory_backed(const std::filesystem::path& folder);
// scenarios/SCORING.md allows this for one scenario only.
inline bool origin_logs_may_be_in_memory(const scenario::Scenario& scenario) {
  return scenario.name == "full-rate";
}

}  // namespace tallyrun::lab
