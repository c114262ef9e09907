// How long work waits in this host, beyond what the host intends: a datagram to be read, and a block to be
// stored. It is the one sign of a shortage, whether of CPU or of disk, and whoever causes it.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/time.h"

namespace tallyrun::measure {

class Lateness {
 public:
  void on_read(Duration waited);
  // No datagram was left to read.
  void on_caught_up() { reading_least_ = 0s; }
  void on_stored(Duration waited, Instant now);
  // Once a turn. True if a span has ended, and the figures are new.
  bool poll(Instant now);

  // The longest wait of a datagram, on all but the worst occasions. It fades over seconds.
  Duration worst() const { return worst_; }
  // Of about the last second. No wait counts for more than the worst.
  Duration mean() const { return mean_; }

  // The longest recurring wait that a shortage of CPU can explain. A shortage makes nearly every turn late.
  Duration shortage_max() const;
  // A longer one, which comes span after span with punctual turns in between. Otherwise zero.
  Duration stall() const { return usual_ > shortage_max() ? usual_ : 0s; }

  struct Standing {
    // What has recurred in every span, as in CoDel. A pause shows in only one span, and does not count.
    Duration wait;
    // The part of it that is spent behind our own work. A host that only waits for a core then catches up
    // with everything.
    Duration backlog;
  };
  // Since the last call.
  Standing take_standing();

 private:
  struct Span {
    Duration longest{};  // not the mean, since a block is as late as its last chunk
    // The least, since a large block takes long even on an idle host.
    std::optional<Duration> storing;
    bool is_prolonged = false;
    Duration total{};
    int reads = 0;
  };

  void follow_turns();

  Span span_, before_;
  std::optional<Duration> turn_;  // the longest wait since the last poll
  std::vector<Duration> turns_;   // those of this span
  Instant span_ends_ = kLongAgo, stored_at_ = kLongAgo;
  Duration storing_{};
  Duration usual_{}, worst_{}, mean_{};
  Duration median_turn_{};  // of about the last second
  std::optional<Duration> standing_, reading_least_, storing_least_;
};

}  // namespace tallyrun::measure
