#include "multicast/planning/pivots.h"

#include <algorithm>
#include <array>
#include <optional>

namespace tallyrun::multicast {
namespace {

// Gains are tried in so many parts of the queue. One that is smaller does not pay for the others' wait.
constexpr int kSteps = 12, kStepsLeast = 3;
// Of the members, at most. If many went first, they would only queue behind each other.
constexpr std::array kPartsServedFirst{0.125, 0.25};
// One more vote for each so many voters should be in time, lest the commit wait for the slowest pivot.
constexpr std::size_t kVotersPerSpare = 25;

Duration vote_arrival(const Geography& map, std::size_t voter, std::size_t reader) {
  return map.from_relay[voter] + map.to_reader[reader][voter];
}

Duration time_to_commit(const Geography& map) {
  Duration last = std::ranges::max(map.from_relay);
  std::vector<Duration> votes(map.voters.size());
  const auto deciding = votes.begin() + static_cast<std::ptrdiff_t>(map.quorum) - 1;
  for (std::size_t reader = 0; reader < map.to_reader.size(); ++reader) {
    std::ranges::transform(map.voters, votes.begin(),
                           [&](std::size_t voter) { return vote_arrival(map, voter, reader); });
    std::ranges::nth_element(votes, deciding);
    last = std::max(last, *deciding);
  }
  return last;
}

// Whom to serve at once, if the rest wait so long and every member is to commit within the limit.
std::optional<std::vector<std::size_t>> pivots_for(const Geography& map, Duration limit, Duration wait) {
  const auto spare = static_cast<int>(map.voters.size() / kVotersPerSpare);
  std::vector<int> lacking;  // votes, by reader
  for (std::size_t reader = 0; reader < map.to_reader.size(); ++reader) {
    const auto is_in_time = [&](std::size_t it) { return vote_arrival(map, it, reader) + wait <= limit; };
    lacking.push_back(static_cast<int>(map.quorum) + spare -
                      static_cast<int>(std::ranges::count_if(map.voters, is_in_time)));
  }
  std::vector<std::size_t> pivots;
  for (const std::size_t voter : map.voters) {
    const auto is_brought_in_time = [&](std::size_t reader) {
      const Duration arrival = vote_arrival(map, voter, reader);
      return arrival <= limit && limit < arrival + wait;
    };
    bool is_needed = map.from_relay[voter] + wait > limit;
    for (std::size_t reader = 0; reader < lacking.size() && !is_needed; ++reader)
      is_needed = lacking[reader] > 0 && is_brought_in_time(reader);
    if (!is_needed) continue;
    pivots.push_back(voter);
    for (std::size_t reader = 0; reader < lacking.size(); ++reader)
      lacking[reader] -= is_brought_in_time(reader) ? 1 : 0;
  }
  return std::ranges::max(lacking) <= spare ? std::optional{pivots} : std::nullopt;
}

}  // namespace

Pivots find_pivots(const Geography& geography, Duration queue) {
  const Duration plain = time_to_commit(geography);
  const auto members = static_cast<double>(geography.from_relay.size());
  const Duration step = queue / kSteps;
  for (Duration gain = queue; gain > kStepsLeast * step; gain -= step) {
    for (const double part : kPartsServedFirst) {
      const Duration wait = scaled(queue, 1 / (1 - part));
      const auto within = [&](Duration gained) {
        const auto found = pivots_for(geography, plain + queue - gained, wait);
        return found && static_cast<double>(found->size()) <= part * members ? found : std::nullopt;
      };
      if (!within(gain)) continue;
      // At the very limit, the noise of measuring would choose among voters that are equally far.
      if (auto found = within(gain - step)) return {*std::move(found), plain - (gain - step)};
    }
  }
  return {{}, plain};
}

}  // namespace tallyrun::multicast
