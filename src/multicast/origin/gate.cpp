#include "multicast/origin/gate.h"

namespace tallyrun::multicast {
namespace {

constexpr double kBlockBytesLeast = 512;
// Blocks of these sizes spend 2% and under 1% on their header and signature.
constexpr double kBlockBytesFair = 6000;
constexpr double kBlockBytesThrifty = 16'000;
constexpr double kBlockBytesAmple = 1'000'000;
// What headers and headroom leave of a link.
constexpr double kSqueezed = 0.93;

}  // namespace

void Gate::on_offered(std::size_t bytes, Instant now) {
  offered_.add(static_cast<double>(bytes), now);
  offered_usually_.add(static_cast<double>(bytes), now);
}

void Gate::on_admitted(std::size_t bytes, Instant now) {
  pacer_.charge(static_cast<double>(bytes), now);
  waiting_bytes_ -= std::min(waiting_bytes_, bytes);
}

// A block is as late as its last byte, so it holds only a moment's worth of the stream.
double Gate::block_bytes_for(Rate rate) const {
  const Duration round_trip_max = context_.timing.round_trip_max;
  const auto up_to = [&](double bytes, Duration moment) { return std::min(bytes, rate.bytes_in(moment)); };
  double wanted = std::max(rate.bytes_in(round_trip_max / 12), up_to(kBlockBytesThrifty, round_trip_max / 6));
  // Where a downlink is the limit, the relays have room to fan out a longer moment's worth.
  if (plan_.limit == Limit::kDownlink)
    wanted = std::max(
        {wanted, up_to(kBlockBytesThrifty, round_trip_max / 4), up_to(kBlockBytesFair, round_trip_max / 2)});
  const double most = std::min(kBlockBytesAmple, static_cast<double>(context_.settings.block_bytes_max) / 4);
  return std::max(std::min(wanted, most), kBlockBytesLeast);
}

Admission Gate::admission(std::size_t waiting_bytes, Instant now) {
  const Duration round_trip_max = context_.timing.round_trip_max;
  const Rate rate = dispatcher_.rate();
  waiting_bytes_ = waiting_bytes;
  asked_ = now;
  pacer_.set_rate(rate, round_trip_max / 6, now);

  const double block_bytes = block_bytes_for(rate);
  const bool backed_up =
      static_cast<double>(dispatcher_.bytes_waiting()) > block_bytes + rate.bytes_in(round_trip_max / 30) ||
      dispatcher_.memory() > context_.memory_for_sending();
  return {.opens_at = backed_up ? kNever : pacer_.clear_at(),
          .block_bytes = static_cast<std::size_t>(block_bytes),
          .linger = plan_.contended ? linger() : 0s,
          .rate = std::min(rate, plan_.allowance)};
}

Rate Gate::demand(Instant now) const {
  // Whoever has stopped asking has nothing waiting.
  const std::size_t waiting = now - asked_ < context_.timing.heartbeat ? waiting_bytes_ : 0;
  // A block that is being gathered is no backlog. Relays would keep room for it that nobody fills.
  const Rate offered = offered_.rate(now);
  const double backlog =
      static_cast<double>(waiting) - context_.block_bytes_usual - offered.bytes_in(linger());
  Rate wanted = offered + Rate::of(std::max(backlog, 0.0), 2s);
  if (plan_.squeezed_to)
    wanted = std::min(wanted, std::max(*plan_.squeezed_to, offered_usually_.rate(now) * kSqueezed));
  return std::min(wanted, context_.settings.stream_rate_max);
}

}  // namespace tallyrun::multicast
