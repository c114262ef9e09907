// Stands in for a site's clients, its admission queue and its log: offers wait in order, are sealed as
// the multicast allows, and are published after a sync. What waits past its deadline is refused.
#pragma once

#include <deque>

#include "sim/flow/node.h"
#include "sim/flow/stream.h"
#include "sim/flow/syncs.h"

namespace tallyrun::sim::flow {

class Origin {
 public:
  Origin(Stream& stream, Duration deadline, Duration sync_time = kSyncTime)
      : stream_{stream}, deadline_{deadline}, sync_time_{sync_time} {}

  void run(Node& node, Duration now);
  Duration next_deadline() const;
  // It goes with the next block, or at `due` in one without batches.
  void add_entry(order::Entry entry, Duration due);
  void set_sync_delay(Duration delay) { sync_delay_ = delay; }
  // The clients offer again whatever was not saved.
  void crash();
  // Every offer is saved or refused.
  bool finished() const {
    return first_waiting_ == stream_.offers().size() && std::ranges::none_of(syncing_, &Block::batches);
  }
  std::size_t saved_batches() const { return saved_batches_; }
  std::uint64_t saved_bytes() const { return saved_bytes_; }

 private:
  void take_offers(Node& node, Duration now);
  void seal_while_allowed(Node& node, Duration now);
  void seal(Node& node, std::optional<std::size_t> block_bytes, Duration now);

  Stream& stream_;
  Duration deadline_, sync_time_;
  // The offers between these two wait.
  std::size_t first_waiting_ = 0, first_not_due_ = 0;
  std::size_t waiting_bytes_ = 0;
  Duration seal_at_ = Duration::max();
  order::Entry entry_;
  Duration entry_due_ = Duration::max();
  std::deque<Block> syncing_;
  Duration sync_delay_{};
  Syncs syncs_;
  std::size_t saved_batches_ = 0;
  std::uint64_t saved_bytes_ = 0;
};

}  // namespace tallyrun::sim::flow
