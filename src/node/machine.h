// What this process may use: the machine's memory and cores, or less in a container or a systemd slice.
#pragma once

#include <cstdint>
#include <filesystem>

#include "absl/status/status.h"

namespace tallyrun::node {

struct Machine {
  std::size_t memory_bytes = SIZE_MAX;
  std::size_t cores = SIZE_MAX;

  absl::Status check_holds(std::size_t bytes) const;
  bool operator==(const Machine&) const = default;
};

// As it was at the first call.
const Machine& this_machine();

// The tightest limits of the control groups, of either version, that /proc/self/cgroup names, and of their
// ancestors.
Machine limits_of_cgroups(const std::string& membership, const std::filesystem::path& mount);

}  // namespace tallyrun::node
