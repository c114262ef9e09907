// What Linux says of a process and of the machine. Zero where it says nothing.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace tallyrun::lab {

// Of all its threads, in user and kernel mode.
double cpu_seconds_of(pid_t process);
std::uint64_t rss_peak_of(pid_t process);
double memory_available();

}  // namespace tallyrun::lab
