// How the syncs of received blocks keep up. An append ends in the page cache, so a disk that is slower than
// the streams shows only here: each sync has more to write than the last, and takes longer.
#pragma once

#include <algorithm>
#include <utility>

#include "base/rate.h"

namespace tallyrun::measure {

class SyncTimes {
 public:
  // Even a spinning disk then spends most of a sync on the blocks, and little on the manifest.
  static constexpr Duration kTolerated = 500ms;

  void on_stored(std::size_t bytes) { unsynced_bytes_ += bytes; }
  void on_begun(Instant now) {
    running_bytes_ = std::exchange(unsynced_bytes_, 0);
    changed_at_ = now;
  }
  void on_ended(Instant now) {
    before_ = std::exchange(last_, running(now));
    if (last_.is_little()) latency_ = std::min(last_.length, before_.length);
    if (judge(before_, last_).length > kTolerated) {
      lately_ = {lately_.bytes * 3 / 4 + last_.bytes, lately_.length * 3 / 4 + last_.length};
      lengthen_streak();
    } else {
      streak_ = {};
      lately_ = {};
    }
    running_bytes_ = 0;
    changed_at_ = now;
  }

  struct Standing {
    Duration length{};       // of a sync, as far as fewer bytes would shorten it
    Rate rate = kUnlimited;  // at which the disk has written meanwhile
  };
  Standing standing(Instant now) const {
    const Sync current = running(now);
    if (current.bytes == 0 && current.length > last_.length) return {};
    const Standing ended = judge(before_, last_), so_far = judge(last_, current);
    const Rate mean = lately_.is_little() ? kUnlimited : lately_.rate();
    return {std::max(ended.length, so_far.length), std::min({ended.rate, so_far.rate, mean})};
  }

 private:
  struct Sync {
    std::uint64_t bytes = 0;
    Duration length{};

    // Then it shows the disk's latency, and not its rate.
    bool is_little() const { return bytes < 512 << 10 || length <= 0s; }
    Rate rate() const { return Rate::of(static_cast<double>(bytes), length); }
  };

  // Of syncs that were too long.
  struct Streak {
    int count = 0;
    Duration least = Duration::max(), most{};
  };

  // The intake has fallen with each. If they are all alike still, that is the disk's latency.
  void lengthen_streak() {
    constexpr int kSyncsToJudge = 12;
    constexpr double kAlike = 0.85;
    streak_ = {streak_.count + 1, std::min(streak_.least, last_.length),
               std::max(streak_.most, last_.length)};
    if (streak_.count < kSyncsToJudge) return;
    if (streak_.least > scaled(streak_.most, kAlike)) latency_ = streak_.least;
    streak_ = {};
  }

  Sync running(Instant now) const { return {running_bytes_, now - changed_at_}; }

  // By the better rate of two syncs, so that one pause of the disk does not count.
  Standing judge(const Sync& first, const Sync& second) const {
    if (first.is_little() || second.is_little()) return {};
    const Rate rate = std::max(first.rate(), second.rate());
    return {std::max<Duration>(rate.time_for(static_cast<double>(second.bytes)) - 2 * latency_, 0s), rate};
  }

  std::uint64_t unsynced_bytes_ = 0, running_bytes_ = 0;
  Instant changed_at_ = kLongAgo;
  Sync last_, before_;
  Streak streak_;
  // A fading sum of those. One alone may flatter the disk, since ext4 lets a sync write some of the next
  // one's.
  Sync lately_;
  Duration latency_{};
};

}  // namespace tallyrun::measure
