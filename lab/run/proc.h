// What Linux says of a process and of the machine. Zero where it says nothing.
#pragma once

#include <sched.h>
#include <sys/types.h>

#include <cstdint>
#include <map>
#include <string>

namespace tallyrun::lab {

// Of all its threads, in user and kernel mode.
double cpu_seconds_of(pid_t process);
// Of its living threads, by their names.
std::map<std::string, double> cpu_seconds_by_thread(pid_t process);
// The cores that this program was started on.
const cpu_set_t& allowed_cores();
// Of all those together. Waiting for a disk counts as idle.
struct UnusedSeconds {
  double idle = 0, stolen = 0;
};
UnusedSeconds unused_seconds();
// All its threads.
void bind_to_cores(pid_t process, const cpu_set_t& cores);
std::uint64_t rss_peak_of(pid_t process);
double memory_available();

}  // namespace tallyrun::lab
