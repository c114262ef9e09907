#include "plan/disks.h"

#include <map>

namespace tallyrun::plan {

std::vector<Rate> growth_in_an_absence(std::span<const Rate> streams,
                                       std::span<const std::vector<std::size_t>> rankings,
                                       std::size_t keepers) {
  std::vector<Rate> kept(streams.size());
  std::map<std::pair<std::size_t, std::size_t>, Rate> taken_over;  // by the stand-in, and the absent site
  for (std::size_t stream = 0; stream < streams.size(); ++stream) {
    const std::vector<std::size_t>& ranking = rankings[stream];
    for (std::size_t rank = 0; rank < std::min(keepers, ranking.size()); ++rank) {
      kept[ranking[rank]] += streams[stream];
      // An absent origin saves nothing.
      if (rank > 0 && ranking.size() > keepers)
        taken_over[{ranking[keepers], ranking[rank]}] += streams[stream];
    }
  }
  std::vector<Rate> growth = kept;
  for (const auto& [sites, rate] : taken_over)
    growth[sites.first] = std::max(growth[sites.first], kept[sites.first] + rate);
  return growth;
}

}  // namespace tallyrun::plan
