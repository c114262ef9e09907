// A real-time thread that wakes takes its core from whoever is on it, though others are idle. Where the cores
// suffice, the lab's punctual threads and its children therefore keep apart.
#pragma once

#include <sched.h>

#include <optional>

namespace tallyrun::lab::wan {

struct Cores {
  cpu_set_t for_lab, for_children;
};

// Before any thread is started. Does nothing unless there are eight cores for each child.
void divide_cores(std::size_t children);
const std::optional<Cores>& divided_cores();

}  // namespace tallyrun::lab::wan
