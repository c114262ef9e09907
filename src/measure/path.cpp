#include "measure/path.h"

#include <utility>

namespace tallyrun::measure {
namespace {

using std::chrono::microseconds;

// Two clocks drift apart by at most one part in this many: twice the most that NTP slews one by.
constexpr int kDriftDivisor = 1000;
constexpr Duration kDriftSpanMax = 1s;  // that one echo may correct
constexpr Duration kSkewMax = microseconds{1 << 30};
constexpr Duration kTimestampNoise = 500us;

Tick tick_of(Instant time) {
  return static_cast<Tick>(std::chrono::duration_cast<microseconds>(time.time_since_epoch()).count());
}

Duration between(Tick earlier, Tick later) {
  return microseconds{static_cast<std::int32_t>(later - earlier)};
}

double growth(std::uint32_t earlier, std::uint32_t later) {
  return std::max(0, static_cast<std::int32_t>(later - earlier));
}

}  // namespace

Duration Path::OneWay::queue(Tick sent, Tick arrived, Instant now) {
  const Tick skewed = arrived - sent;
  // Clocks that drift would in some months take the difference to where it changes sign.
  if (!first_ || std::chrono::abs(between(*first_, skewed)) > kSkewMax) first_ = skewed, least_ = {};
  const Duration delay = between(*first_, skewed);
  least_.add(delay, now);
  last_ = delay;
  return delay - least_.value();
}

void Path::OneWay::bound(Duration queue_max, Instant now) {
  const Duration drift_max = std::min(now - std::exchange(bounded_at_, now), kDriftSpanMax) / kDriftDivisor;
  least_.raise_to(std::min(last_ - queue_max, least_.value() + drift_max));
}

Probe Path::probe(bool wants_echo, Instant now) const { return {tick_of(now), wants_echo, to_echo_}; }

void Path::on_datagram(int missed, std::uint32_t count) {
  received_ += count;
  lost_ += static_cast<std::uint32_t>(missed);
}

Path::News Path::on_probe(const Probe& probe, Instant arrived) {
  to_echo_ = {probe.sent, tick_of(arrived), received_, lost_};
  News news{inbound_.queue(probe.sent, tick_of(arrived), arrived)};
  if (probe.echo) news.outbound = on_echo(*probe.echo, probe.sent, arrived);
  return news;
}

std::optional<EchoedProbe> Path::on_echo(const Probe::Echo& echo, Tick replied, Instant arrived) {
  const Duration age = between(echo.sent, tick_of(arrived));
  const Duration held = between(echo.arrived, replied);
  const bool repeated =
      last_echo_ && std::chrono::abs(between(last_echo_->sent, echo.sent)) <= 2 * kTickError;
  if (repeated || age < 0s || held < 0s || arrived - age < confirmed_) return std::nullopt;

  confirmed_ = arrived - age;
  ++echoes_;
  round_trip_.add(std::max<Duration>(age - held, 1us), arrived);
  EchoedProbe result{confirmed_, outbound_.queue(echo.sent, echo.arrived, arrived)};
  // The clocks' drift adds to one way and takes from the other, so the round trip is free of it. Neither way
  // can
  // have queued for longer than the round trip did.
  const Duration queues = std::max<Duration>(age - held - round_trip_.value(), 0s) + kTimestampNoise;
  inbound_.bound(queues, arrived);
  outbound_.bound(queues, arrived);
  if (last_echo_) {
    result.received = growth(last_echo_->received, echo.received);
    result.lost = growth(lost_most_, echo.lost);
  }
  // If a probe overtakes datagrams, the peer counts them as lost until they come, and its count then falls
  // again.
  // So only a count above the highest so far shows a new loss.
  const bool counts_afresh = !last_echo_ || growth(echo.received, last_echo_->received) > 0;
  if (counts_afresh || result.lost > 0) lost_most_ = echo.lost;
  last_echo_ = echo;
  return result;
}

}  // namespace tallyrun::measure
