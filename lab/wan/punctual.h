#pragma once

#include <pthread.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include "lab/wan/cores.h"

namespace tallyrun::lab::wan {

// Nodes take a late packet for a queue, so the network goes first. Helpers take no times, and go last.
enum class Urgency { kHelpers = 1, kClients = 2, kNetwork = 3 };

// For a thread that stands for a machine of its own, and so should not wait behind the nodes for a core. It
// takes real-time priority where that is allowed: a nice value counts for little between sessions. Threads
// and processes that it starts are ordinary again.
inline void ask_to_be_punctual(Urgency urgency) {
  if (const auto& cores = divided_cores()) ::sched_setaffinity(0, sizeof cores->for_lab, &cores->for_lab);
  ::prctl(PR_SET_TIMERSLACK, 1);
  const sched_param real_time{.sched_priority = static_cast<int>(urgency)};
  if (::pthread_setschedparam(::pthread_self(), SCHED_RR | SCHED_RESET_ON_FORK, &real_time) == 0) return;
  ::setpriority(PRIO_PROCESS, ::gettid(), -20);
}

}  // namespace tallyrun::lab::wan
