// A commit waits for the vote that completes the quorum at the last member. Most votes have time to spare,
// and only a few, which must cross an ocean twice, decide. If a relay serves those voters ahead of its queue,
// their votes travel while the others' chunks wait. See journal/pivotal-voters.md.
#pragma once

#include <vector>

#include "base/time.h"

namespace tallyrun::multicast {

// One-way distances among the live members, numbered from zero.
struct Geography {
  std::vector<Duration> from_relay;
  std::vector<std::vector<Duration>> to_reader;  // of a vote: by reader, and then by member
  // Relays that a block passes should agree, so all prefer those that come first here.
  std::vector<std::size_t> voters;
  std::size_t quorum = 0;  // at most all of them
};

struct Pivots {
  std::vector<std::size_t> voters;
  // From leaving the relay's queue until the last member has the chunk and a quorum's votes for it.
  Duration to_commit{};
};

// `queue`: the usual wait at the relay. Serving some first makes that longer for the rest.
Pivots find_pivots(const Geography& geography, Duration queue);

}  // namespace tallyrun::multicast
