#include "multicast/relay/express_lane.h"

namespace tallyrun::multicast {

Train ExpressLane::next_train(Rate capacity, RelayState state, Instant now) {
  // With at most a quarter of the receivers, such a round lasts no longer than one of the relay's.
  constexpr int kRounds = 4;
  if (!fan_out_.is_in_round())
    begin_round(capacity.bytes_in(kRounds * context_.timing.fan_out_round()), state, now);
  if (!fan_out_.is_in_round()) return {};
  Train train = fan_out_.next_train();
  if (!fan_out_.is_in_round()) fan_out_.end_round(now);
  return train;
}

void ExpressLane::begin_round(double bytes, RelayState state, Instant now) {
  fan_out_.begin_round(queue_, bytes, state);
  if (!fan_out_.is_in_round()) fan_out_.end_round(now);
}

}  // namespace tallyrun::multicast
