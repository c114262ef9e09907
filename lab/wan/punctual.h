#pragma once

#include <pthread.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

namespace tallyrun::lab::wan {

// Nodes take a late packet for a queue, so the network goes first.
enum class Urgency { kClients = 1, kNetwork = 2 };

// For a thread that stands for a machine of its own, and so should not wait behind the nodes for a core. It
// takes real-time priority where that is allowed: a nice value counts for little between sessions. Threads
// and processes that it starts are ordinary again.
inline void ask_to_be_punctual(Urgency urgency) {
  ::prctl(PR_SET_TIMERSLACK, 1);
  const sched_param real_time{.sched_priority = static_cast<int>(urgency)};
  if (::pthread_setschedparam(::pthread_self(), SCHED_RR | SCHED_RESET_ON_FORK, &real_time) == 0) return;
  ::setpriority(PRIO_PROCESS, ::gettid(), -20);
}

}  // namespace tallyrun::lab::wan
