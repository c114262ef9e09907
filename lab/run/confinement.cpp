#include "lab/run/confinement.h"

#include "lab/run/proc.h"
#include "lab/run/sleep.h"
#include "lab/wan/cores.h"
#include "lab/wan/punctual.h"

namespace tallyrun::lab {
namespace {

std::vector<int> cores_of(std::deque<Host>& hosts) {
  std::vector<int> counts;
  std::ranges::transform(hosts, std::back_inserter(counts), &Host::cores);
  return counts;
}

}  // namespace

Confinement::Cores Confinement::play(std::deque<Host>& hosts, Instant scored_from,
                                     const std::stop_token& stop) const {
  wan::ask_to_be_punctual(wan::Urgency::kClients);
  const cpu_set_t all = wan::divided_cores() ? wan::divided_cores()->for_children : allowed_cores();
  cpu_set_t few = all;
  for (int core = CPU_SETSIZE - 1; CPU_COUNT(&few) > cores; --core) CPU_CLR(core, &few);

  Cores had{cores_of(hosts)};
  for (const auto& [time, allowed] : {std::pair{after, few}, std::pair{after + lasts, all}}) {
    if (!sleep_until(scored_from + time, stop)) break;
    for (Host& host : hosts) host.confine_to(allowed);
    had.push_back(cores_of(hosts));
  }
  return had;
}

}  // namespace tallyrun::lab
