#include "lab/run/confinement.h"

#include "lab/run/proc.h"
#include "lab/run/sleep.h"
#include "lab/wan/cores.h"
#include "lab/wan/punctual.h"

namespace tallyrun::lab {

void Confinement::play(std::deque<Host>& hosts, Instant scored_from, const std::stop_token& stop) const {
  wan::ask_to_be_punctual(wan::Urgency::kClients);
  const cpu_set_t all = wan::divided_cores() ? wan::divided_cores()->for_children : allowed_cores();
  cpu_set_t few = all;
  for (int core = CPU_SETSIZE - 1; CPU_COUNT(&few) > cores; --core) CPU_CLR(core, &few);

  if (!sleep_until(scored_from + after, stop)) return;
  for (Host& host : hosts) host.confine_to(few);
  if (!sleep_until(scored_from + after + lasts, stop)) return;
  for (Host& host : hosts) host.confine_to(all);
}

}  // namespace tallyrun::lab
