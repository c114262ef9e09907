#include "node/processor.h"

#include <sched.h>

#include <ctime>

#include "ed25519/verify.h"
#include "ledger/keys.h"

namespace tallyrun::node {
namespace {

Duration thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + std::chrono::nanoseconds{time.tv_nsec};
}

// The first rounds build the tables and warm the caches.
Rate checks_of_a_core() {
  constexpr int kRounds = 4;
  const ledger::SigningKey key{ledger::Seed{}};
  const std::vector claims(ed25519::kEquationsMax, ed25519::Claim{key.public_key(), {}, key.sign({})});
  Rate best;
  for (int round = 0; round < kRounds; ++round) {
    const Duration begun = thread_time();
    ed25519::Verifier verifier{claims};
    for (std::size_t index = 0; index < claims.size(); ++index) TALLYRUN_CHECK(verifier.is_valid(index));
    best = std::max(
        best, Rate::of(static_cast<double>(claims.size()), std::max<Duration>(thread_time() - begun, 1us)));
  }
  return best;
}

// The call fails only if there are more than the set has room for.
double usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

}  // namespace

// Hashing and parsing a small batch cost about as much again as its signature. Half of the cores are left for
// datagrams, disks and subscribers.
multicast::Processor measure_processor(const Config& config) {
  const double cores =
      std::min(usable_cores() / 2, static_cast<double>(config.threads.value_or(CPU_SETSIZE)));
  return {.checks_per_core = checks_of_a_core() / 2, .cores = std::max(cores, 1.0)};
}

}  // namespace tallyrun::node
