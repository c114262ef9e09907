// How long work waits in this host, beyond what the host intends: a datagram to be read, and a block to be
// stored. It is the one sign of a shortage, whether of CPU or of disk, and whoever causes it.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace tallyrun::measure {

class Lateness {
 public:
  void on_read(Duration waited) { span_.longest = std::max(span_.longest, waited); }
  void on_stored(Duration waited, Instant now);
  // True if a span has ended, and the figures are new.
  bool poll(Instant now);

  // The longest wait of a datagram, on all but the worst occasions. It fades over seconds.
  Duration worst() const { return worst_; }
  // The wait that has recurred in every span since the last call: the queue that stands, as in CoDel. A pause
  // shows in only one span, and does not count.
  Duration take_standing();

 private:
  struct Span {
    Duration longest{};  // not the mean, since a block is as late as its last chunk
    // The least, since a large block takes long even on an idle host.
    std::optional<Duration> storing;
    bool is_prolonged = false;
  };

  Span span_, before_;
  Instant span_ends_ = kLongAgo, stored_at_ = kLongAgo;
  Duration storing_{};
  Duration usual_{}, worst_{};
  std::optional<Duration> standing_;
};

}  // namespace tallyrun::measure
