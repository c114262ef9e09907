// Stands in for a site's verifier and replica store: checks candidates against what their origin saved,
// accepts them a moment later, and answers reads.
#pragma once

#include <deque>

#include "sim/flow/node.h"
#include "sim/flow/stream.h"
#include "sim/flow/tally.h"
#include "sim/flow/votes.h"

namespace tallyrun::sim::flow {

class Replica {
 public:
  Replica(const std::deque<Stream>& streams, std::size_t site, Votes& votes)
      : streams_{streams}, site_{site}, votes_{votes}, copies_(streams.size()) {}

  // Tells a fresh node what is held.
  void start(Node& node, Duration now);
  // Forgets unfinished work, and the blocks that were first accepted after `kept_until`.
  void crash(Duration kept_until);

  // Begins to store it, and returns how many batches it holds.
  std::size_t check(const multicast::Extract& candidate, Duration now);
  void read(const multicast::Read& read, Duration now);
  void run(Node& node, Duration now);
  Duration next_deadline() const;

  // How many blocks of each stream.
  std::vector<std::size_t> held() const;
  // When each block of a stream was first accepted here.
  const std::vector<Duration>& accepted_at(std::size_t origin) const { return copies_[origin].accepted_at; }
  std::size_t blocks_accepted() const { return blocks_accepted_; }
  const Tally& tally() const { return tally_; }

 private:
  struct Copy {
    std::size_t held = 0, checked = 0;  // blocks
    std::vector<Duration> accepted_at;
  };
  template <typename Work>
  using Pending = std::deque<std::pair<Duration, Work>>;

  void accept(Node& node, std::size_t origin, Duration now);
  Offset held_end(std::size_t origin) const;

  const std::deque<Stream>& streams_;
  std::size_t site_;
  Votes& votes_;
  std::vector<Copy> copies_;
  Pending<std::size_t> storing_;  // origins
  Pending<multicast::Read> reading_;
  std::size_t blocks_accepted_ = 0;
  Tally tally_;
};

}  // namespace tallyrun::sim::flow
