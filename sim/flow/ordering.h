// A site's real rule and voter of the one order, on top of its commits. It does what custody's Orderer does.
#pragma once

#include "order/voter.h"
#include "sim/flow/origin.h"
#include "sim/flow/votes.h"

namespace tallyrun::sim::flow {

class Ordering {
 public:
  Ordering(const quorum::Configuration& configuration, const std::deque<Stream>& streams, std::size_t site,
           const Votes& votes, Origin& origin)
      : configuration_{configuration},
        streams_{streams},
        site_{site},
        votes_{votes},
        origin_{origin},
        ordered_at_(streams.size()) {}

  // With nothing but its last cut.
  void start(Duration now);
  void on_echoes(std::span<const multicast::PeerMessage> echoes, Instant now);
  void run(Node& node, Duration now);
  Duration next_deadline() const;

  // When each block of a stream was first in a cut here.
  const std::vector<Duration>& ordered_at(std::size_t origin) const { return ordered_at_[origin]; }
  std::size_t batches_ordered() const;

 private:
  void decide(Duration now);
  void vote(Node& node, Duration now);
  void send_echo(Node& node) const;

  const quorum::Configuration& configuration_;
  const std::deque<Stream>& streams_;
  std::size_t site_;
  const Votes& votes_;
  Origin& origin_;
  order::Cut last_cut_ = order::Cut::first(0);
  std::optional<order::Rule> rule_;
  std::optional<order::Voter> voter_;
  std::size_t blocks_noticed_ = 0;
  Duration polled_at_{}, news_at_{}, tick_at_{};
  std::vector<std::vector<Duration>> ordered_at_;
};

}  // namespace tallyrun::sim::flow
