#include "node/machine.h"

#include <fmt/core.h>
#include <sched.h>
#include <unistd.h>

#include <fstream>

#include "absl/strings/str_split.h"
#include "base/read.h"

namespace tallyrun::node {
namespace {

using Path = std::filesystem::path;

// Without a limit, a file is missing, or says "max" or -1.
void tighten(Machine& machine, const Path& group) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (std::size_t bytes = 0; std::ifstream{group / name} >> bytes)
      machine.memory_bytes = std::min(machine.memory_bytes, bytes);
  }
  std::int64_t quota = 0, period = 0;
  std::ifstream{group / "cpu.max"} >> quota >> period;
  std::ifstream{group / "cpu.cfs_quota_us"} >> quota;
  std::ifstream{group / "cpu.cfs_period_us"} >> period;
  if (quota > 0 && period > 0)
    machine.cores = std::min<std::size_t>(machine.cores, (quota + period - 1) / period);
}

Machine measure() {
  Machine machine = limits_of_cgroups(read_file("/proc/self/cgroup").value_or(""), "/sys/fs/cgroup");
  machine.memory_bytes =
      std::min<std::size_t>(machine.memory_bytes, sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  if (cpu_set_t allowed; sched_getaffinity(0, sizeof allowed, &allowed) == 0)
    machine.cores = std::min<std::size_t>(machine.cores, CPU_COUNT(&allowed));
  return machine;
}

}  // namespace

absl::Status Machine::check_holds(std::size_t bytes) const {
  if (bytes <= memory_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("the node may take {} MB, but its machine or container has {} MB; lower resources.memory, "
                  "or give it more",
                  bytes / 1'000'000, memory_bytes / 1'000'000));
}

const Machine& this_machine() {
  static const Machine kMachine = measure();
  return kMachine;
}

Machine limits_of_cgroups(const std::string& membership, const Path& mount) {
  Machine machine;
  for (const absl::string_view line : absl::StrSplit(membership, '\n')) {
    // "ID:CONTROLLERS:PATH", with no controllers in version 2.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    Path group = mount / fields[1];
    tighten(machine, group);
    for (const Path& step : Path{fields[2]}.relative_path()) tighten(machine, group /= step);
  }
  return machine;
}

}  // namespace tallyrun::node
