#include "lab/run/proc.h"

#include <sched.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>

namespace tallyrun::lab {
namespace {

// Taken before any thread is bound to a part of them.
const cpu_set_t kAllowedCores = [] {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}();

// From a line such as "VmHWM:  1234 kB".
std::uint64_t bytes_in(const std::string& file, std::string_view key) {
  std::ifstream stream{file};
  for (std::string line; std::getline(stream, line);) {
    if (line.starts_with(key)) return std::strtoull(&line[key.size()], nullptr, 10) * 1024;
  }
  return 0;
}

}  // namespace

double cpu_seconds_of(pid_t process) {
  clockid_t clock{};
  timespec time{};
  if (::clock_getcpuclockid(process, &clock) != 0 || ::clock_gettime(clock, &time) != 0) return 0;
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

std::map<std::string, double> cpu_seconds_by_thread() {
  std::map<std::string, double> seconds;
  for (const auto& thread : std::filesystem::directory_iterator{"/proc/self/task"}) {
    std::string name;
    double nanoseconds = 0;
    if (std::ifstream{thread.path() / "comm"} >> name &&
        std::ifstream{thread.path() / "schedstat"} >> nanoseconds) {
      seconds[name] += nanoseconds * 1e-9;
    }
  }
  return seconds;
}

double idle_seconds() {
  double ticks = 0;
  std::ifstream stream{"/proc/stat"};
  for (std::string line; std::getline(stream, line);) {
    // Such as "cpu3 USER NICE SYSTEM IDLE IOWAIT ...". The line for all cores has no number.
    if (!line.starts_with("cpu") || line.starts_with("cpu ")) continue;
    std::size_t core = 0;
    double busy = 0, idle = 0, waiting = 0;
    std::istringstream{line.substr(3)} >> core >> busy >> busy >> busy >> idle >> waiting;
    if (CPU_ISSET(core, &kAllowedCores)) ticks += idle + waiting;
  }
  return ticks / static_cast<double>(::sysconf(_SC_CLK_TCK));
}

std::uint64_t rss_peak_of(pid_t process) {
  return bytes_in("/proc/" + std::to_string(process) + "/status", "VmHWM:");
}

double memory_available() { return static_cast<double>(bytes_in("/proc/meminfo", "MemAvailable:")); }

}  // namespace tallyrun::lab
