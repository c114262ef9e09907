#pragma once

#include <csignal>

namespace tallyrun::client {

// For a thread of the library, on which the program's handlers must not run.
inline void block_signals() {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace tallyrun::client
