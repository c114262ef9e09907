// A queue on our uplink delays a stamp to every peer alike. So we stamp a few witnesses at the same
// moment, and take the least of their delays for the uplink's.
#pragma once

#include <deque>

#include "measure/link_sample.h"
#include "measure/path.h"

namespace tallyrun::measure {

class UplinkGauge {
 public:
  // `bytes_sent`: on the uplink in all, up to these stamps.
  void on_stamped(std::size_t witnesses, std::uint64_t bytes_sent, Instant now);
  void on_passage(const Passage& passage);
  // The next round that every witness has answered, or that has waited for `patience`.
  std::optional<LinkSample> poll(Duration patience, Instant now);
  // Gives up on answers that an overflowing uplink has dropped, or they would hold up the news of it.
  void give_up_on_dropped(Duration round_trip, Instant now);
  // When the stamps of the last sample left.
  Instant sampled_until() const { return last_ ? last_->sent : kLongAgo; }

 private:
  struct Round {
    Instant sent;
    std::uint64_t bytes_sent = 0;
    std::size_t awaited = 0;
    std::size_t answered = 0;
    std::size_t lossy = 0;
    Duration queue = Duration::max();
    double received = 0, lost = 0;

    // Loss that only a minority of the witnesses sees is not the uplink's.
    bool has_shared_loss() const { return 2 * lossy > answered; }
  };

  std::deque<Round> open_;
  std::optional<Round> last_;
};

}  // namespace tallyrun::measure
