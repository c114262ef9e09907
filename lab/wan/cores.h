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
// Lets an ordinary thread take what either side leaves. False if the cores are not divided.
bool roam_if_divided();

}  // namespace tallyrun::lab::wan
