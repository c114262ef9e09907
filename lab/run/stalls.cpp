#include "lab/run/stalls.h"

#include <thread>

#include "lab/run/sleep.h"
#include "lab/wan/punctual.h"

namespace tallyrun::lab {

void play_stalls(const scenario::Stalls& stalls, std::uint64_t seed, std::deque<Host>& hosts, Instant zero,
                 const std::stop_token& stop) {
  if (!stalls.happen()) return;
  const auto stall_site = [&](std::size_t site) {
    wan::ask_to_be_punctual(wan::Urgency::kClients);
    for (Duration begin = stalls.begin(seed, site, 0s); sleep_until(zero + begin, stop);
         begin = stalls.begin(seed, site, begin + stalls.length)) {
      hosts[site].stall_until(zero + begin + stalls.length);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < hosts.size()) threads.emplace_back(stall_site, threads.size());
}

}  // namespace tallyrun::lab
