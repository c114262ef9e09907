// A queue on our uplink delays a probe to every peer alike. So we probe a few probe peers at the same
// moment, and take the least of their delays for the uplink's.
#pragma once

#include <deque>
#include <vector>

#include "base/ids.h"
#include "measure/link_sample.h"
#include "measure/path.h"

namespace tallyrun::measure {

class UplinkGauge {
 public:
  // `bytes_sent` and `time_lost`: on the uplink in all, up to these probes.
  void on_probed(std::vector<MemberId> probe_peers, std::uint64_t bytes_sent, Instant now,
                 Duration time_lost = {});
  // A probe bears the time at which it was written, but a thread that loses its core sends it later.
  void on_sent(Instant now);
  // Each peer that was asked counts once.
  void on_result(MemberId from, const EchoedProbe& result);
  // The next round that every probe peer has answered, or that has waited for `patience`.
  std::optional<LinkSample> poll(Duration patience, Instant now);
  // Gives up on answers that an overflowing uplink has dropped, or they would hold up the news of it.
  void give_up_on_dropped(Duration round_trip, Instant now);
  // When the probes of the last sample left.
  Instant sampled_until() const { return last_ ? last_->sent : kLongAgo; }
  // The mean gap between a round's two least delays. Our own queue adds nothing to it.
  Duration spread() const { return spread_; }

 private:
  struct Round {
    Instant sent;
    std::uint64_t bytes_sent = 0;
    Duration time_lost{};
    std::vector<MemberId> awaited;
    std::size_t answered = 0;
    std::size_t lossy = 0;
    Duration queue = Duration::max(), queue_next = Duration::max();
    double received = 0, lost = 0, lost_most = 0;
    std::optional<Duration> held;  // in this host

    // Loss that only a minority of the probe peers sees is not the uplink's.
    bool has_shared_loss() const { return 2 * lossy > answered; }
    double shared_loss() const;
  };

  std::deque<Round> open_;
  std::optional<Round> last_;
  Duration spread_{};
};

}  // namespace tallyrun::measure
