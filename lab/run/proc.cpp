#include "lab/run/proc.h"

#include <ctime>
#include <filesystem>
#include <fstream>
#include <string>

namespace tallyrun::lab {
namespace {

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
  double uptime = 0, idle = 0;
  std::ifstream{"/proc/uptime"} >> uptime >> idle;
  return idle;
}

std::uint64_t rss_peak_of(pid_t process) {
  return bytes_in("/proc/" + std::to_string(process) + "/status", "VmHWM:");
}

double memory_available() { return static_cast<double>(bytes_in("/proc/meminfo", "MemAvailable:")); }

}  // namespace tallyrun::lab
