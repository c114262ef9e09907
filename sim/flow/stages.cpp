#include "sim/flow/stages.h"

#include "lab/scoring/run.h"
#include "lab/scoring/samples.h"
#include "sim/flow/votes.h"

namespace tallyrun::sim::flow {
namespace {

using scoring::kForever;
using Times = std::vector<Duration>;  // by site

Times stored_at(const Record& record, std::size_t origin, std::size_t index) {
  Times times;
  for (const SiteRecord& site : record.sites)
    times.push_back(index < site.accepted_at[origin].size() ? site.accepted_at[origin][index] : kForever);
  times[origin] = record.sites[origin].blocks[index].saved_at;
  return times;
}

double p99_ms(const Record& record, auto done_at) {
  scoring::Samples latencies;
  for (std::size_t origin = 0; origin < record.sites.size(); ++origin) {
    const std::vector<Block>& blocks = record.sites[origin].blocks;
    for (std::size_t index = 0; index < blocks.size(); ++index) {
      if (!record.scenario.scores(blocks[index].saved_at)) continue;
      const Duration done = done_at(origin, stored_at(record, origin, index));
      for (std::size_t batch = 0; batch < blocks[index].batches; ++batch)
        latencies.add(scoring::milliseconds_between(blocks[index].saved_at, done));
    }
  }
  return latencies.quantile(0.99);
}

// When the last site has both the block and a quorum's votes. One site stands for its region.
Duration last_commit(const scenario::Scenario& scenario, const quorum::Configuration& configuration,
                     std::size_t origin, const Times& stored) {
  Duration last = std::ranges::max(stored);
  std::vector<bool> is_counted(scenario.network.round_trips.size());
  for (std::size_t site = 0; site < stored.size() && last != kForever; ++site) {
    if (site == origin || is_counted[scenario.sites[site].region]) continue;
    is_counted[scenario.sites[site].region] = true;
    Times votes;
    for (const MemberId voter : configuration.voters)
      votes.push_back(stored[index_of(voter)] +
                      (index_of(voter) == site ? 0s : scenario.round_trip(index_of(voter), site) / 2));
    const auto deciding = votes.begin() + static_cast<std::ptrdiff_t>(configuration.quorum) - 1;
    std::ranges::nth_element(votes, deciding);
    last = std::max(last, *deciding);
  }
  return last;
}

}  // namespace

double tentative_p99_ms(const Record& record) {
  return p99_ms(record, [](std::size_t, const Times& stored) { return std::ranges::max(stored); });
}

double instant_votes_p99_ms(const Record& record) {
  const quorum::Configuration configuration = configuration_of(record.scenario);
  return p99_ms(record, [&](std::size_t origin, const Times& stored) {
    return last_commit(record.scenario, configuration, origin, stored);
  });
}

double distance_p99_ms(const Record& record) {
  const quorum::Configuration configuration = configuration_of(record.scenario);
  return p99_ms(record, [&](std::size_t origin, Times stored) {
    for (std::size_t site = 0; site < stored.size(); ++site) {
      if (site != origin) stored[site] = stored[origin] + record.scenario.round_trip(origin, site) / 2;
    }
    return last_commit(record.scenario, configuration, origin, stored);
  });
}

}  // namespace tallyrun::sim::flow
