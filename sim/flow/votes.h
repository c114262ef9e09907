// A site's real voting, on top of its stand-ins for the log and the replica store.
#pragma once

#include <deque>

#include "quorum/voting.h"
#include "sim/flow/node.h"
#include "sim/flow/stream.h"
#include "sim/flow/syncs.h"

namespace tallyrun::sim::flow {

quorum::Configuration configuration_of(const scenario::Scenario& scenario);

class Votes {
 public:
  Votes(const quorum::Configuration& configuration, std::size_t site, std::size_t sites,
        Duration sync_time = kSyncTime)
      : configuration_{configuration}, site_{site}, sync_time_{sync_time}, committed_at_(sites) {}

  // `held`: how many blocks of each stream the disk has.
  void start(Node& node, const quorum::Voting::PairSecrets& secrets, std::span<const std::size_t> held);
  // The site's own blocks are synced already.
  void on_stored(std::size_t origin, quorum::Height height, std::size_t bytes = 0);
  void on_votes(const Node& node, std::span<const multicast::PeerMessage> votes, Duration now);
  void run(Node& node, Duration now);
  Duration next_deadline() const { return deadline_; }

  // When each block of a stream was first synced here, and its commit recorded.
  const std::vector<Duration>& committed_at(std::size_t origin) const { return committed_at_[origin]; }
  std::size_t blocks_committed() const { return blocks_committed_; }

 private:
  using Ends = std::vector<std::pair<std::size_t, quorum::Height>>;

  void sync(const Node& node, Duration now);
  void on_synced(std::size_t origin, quorum::Height height);
  void record(std::size_t origin, Duration pause, Duration now);
  void deliver(std::size_t origin, Duration now);

  const quorum::Configuration& configuration_;
  std::size_t site_;
  Duration sync_time_;
  std::optional<quorum::Voting> voting_;
  quorum::Epoch starts_ = 0;
  Ends unsynced_, syncing_;
  std::size_t unsynced_bytes_ = 0;
  std::vector<quorum::Height> synced_;
  Syncs record_;
  // Of the committed blocks that are not yet delivered.
  std::vector<std::deque<Duration>> recorded_at_;
  Duration sync_due_{}, synced_at_{}, deadline_ = Duration::max();
  std::vector<std::vector<Duration>> committed_at_;
  std::size_t blocks_committed_ = 0;
};

}  // namespace tallyrun::sim::flow
