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

std::map<std::string, double> cpu_seconds_by_thread(pid_t process) {
  std::error_code gone;
  std::map<std::string, double> seconds;
  for (const auto& thread :
       std::filesystem::directory_iterator{"/proc/" + std::to_string(process) + "/task", gone}) {
    std::string name;
    double nanoseconds = 0;
    if (std::ifstream{thread.path() / "comm"} >> name &&
        std::ifstream{thread.path() / "schedstat"} >> nanoseconds) {
      seconds[name] += nanoseconds * 1e-9;
    }
  }
  return seconds;
}

const cpu_set_t& allowed_cores() { return kAllowedCores; }

UnusedSeconds unused_seconds() {
  const auto tick = 1 / static_cast<double>(::sysconf(_SC_CLK_TCK));
  UnusedSeconds seconds;
  std::ifstream stream{"/proc/stat"};
  for (std::string line; std::getline(stream, line);) {
    // Such as "cpu3 USER NICE SYSTEM IDLE IOWAIT IRQ SOFTIRQ STEAL ...". The line for all cores has no
    // number.
    if (!line.starts_with("cpu") || line.starts_with("cpu ")) continue;
    std::size_t core = 0;
    double busy = 0, idle = 0, waiting = 0, stolen = 0;
    std::istringstream{line.substr(3)} >> core >> busy >> busy >> busy >> idle >> waiting >> busy >> busy >>
        stolen;
    if (!CPU_ISSET(core, &kAllowedCores)) continue;
    seconds.idle += (idle + waiting) * tick;
    seconds.stolen += stolen * tick;
  }
  return seconds;
}

void bind_to_cores(pid_t process, const cpu_set_t& cores) {
  std::error_code gone;
  for (std::filesystem::directory_iterator thread{"/proc/" + std::to_string(process) + "/task", gone}, end;
       thread != end; thread.increment(gone))
    ::sched_setaffinity(std::stoi(thread->path().filename()), sizeof cores, &cores);
}

std::uint64_t rss_peak_of(pid_t process) {
  return bytes_in("/proc/" + std::to_string(process) + "/status", "VmHWM:");
}

double memory_available() { return static_cast<double>(bytes_in("/proc/meminfo", "MemAvailable:")); }

}  // namespace tallyrun::lab
