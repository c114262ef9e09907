#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <set>
#include <string>

#include "base/time.h"

namespace tallyrun::custody {

struct Settings {
  // For batches that wait or are being saved or checked, and for the retry state.
  std::size_t memory_bytes = 64 << 20;
  std::size_t payload_bytes_max = 16 << 20;
  // A start reads at least this much of the log, if it is retained, to answer retries with their receipts.
  std::uint64_t replay_bytes = 256 << 20;
  // But on an empty disk it needs only the last one to two times so many blocks, which are a few seconds or
  // more. It must be the same at all members.
  std::uint64_t foothold_blocks = 128;
  // A shorter history is fetched whole, in about the time that skipping it would take.
  std::uint64_t shortcut_bytes_min = 2 << 20;
  // So much of each origin's orphans is kept on any disk, and more on one that has room to spare.
  std::uint64_t orphan_bytes = 256 << 20;
  // No named consumer of this node holds a batch for longer beyond the retention, but for the exempt ones.
  // That keeps a forgotten consumer from filling every member's disk. It is off while zero, since a consumer
  // loses what it has not read by then. Set it where people name consumers by hand: journal/watermarks.md.
  Duration consumer_lag{};
  std::set<std::string, std::less<>> exempt_consumers;
  // Only for the times that blocks carry. Without a clock, they have none.
  std::function<std::chrono::system_clock::time_point()> wall_clock = [] {
    return std::chrono::system_clock::time_point{};
  };

  // The largest batch may share its block with an entry of the order, of up to 48 KiB among a thousand.
  std::size_t block_bytes_max() const {
    return payload_bytes_max + std::max<std::size_t>(1024, payload_bytes_max / 256);
  }
  std::size_t waiting_bytes() const { return memory_bytes / 2; }
  // Well under what the store appends in one step, since a commit must be saved whole or not at all.
  std::size_t saving_bytes() const { return std::min<std::size_t>(memory_bytes / 8, 512 << 20); }
  std::size_t checking_bytes() const { return memory_bytes / 8; }
  std::size_t retry_bytes() const { return memory_bytes / 4; }
};

}  // namespace tallyrun::custody
