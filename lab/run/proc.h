// What Linux says of a process and of the machine. Zero where it says nothing.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <string>

namespace tallyrun::lab {

// Of all its threads, in user and kernel mode.
double cpu_seconds_of(pid_t process);
// Of our own living threads, by their names.
std::map<std::string, double> cpu_seconds_by_thread();
// Of all the cores together that this program was started on. Waiting for a disk counts as idle.
double idle_seconds();
std::uint64_t rss_peak_of(pid_t process);
double memory_available();

}  // namespace tallyrun::lab
