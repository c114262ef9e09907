#include "multicast/gate.h"

namespace tallyrun::multicast {
namespace {

constexpr double kBlockBytesLeast = 512;
// A block of this size spends under 1% on its header and signature.
constexpr double kBlockBytesThrifty = 16'000;
constexpr double kBlockBytesAmple = 1'000'000;

}  // namespace

void Gate::on_admitted(std::size_t bytes, Instant now) {
  pacer_.charge(static_cast<double>(bytes), now);
  waiting_bytes_ -= std::min(waiting_bytes_, bytes);
}

// A block is as late as its last byte, so it holds only a moment's worth of the stream.
double Gate::block_bytes_for(Rate rate) const {
  const Duration horizon = context_.timing.horizon;
  // Where a downlink is the limit, the relays have room to fan out a longer moment's worth.
  const Duration moment = plan_.limit == Limit::kDownlink ? horizon / 4 : horizon / 6;
  const double wanted =
      std::max(rate.bytes_in(horizon / 12), std::min(kBlockBytesThrifty, rate.bytes_in(moment)));
  const double most = std::min(kBlockBytesAmple, static_cast<double>(context_.settings.block_bytes_max) / 4);
  return std::max(std::min(wanted, most), kBlockBytesLeast);
}

Admission Gate::admission(std::size_t waiting_bytes, Instant now) {
  const Duration horizon = context_.timing.horizon;
  const Rate rate = dispatcher_.rate();
  waiting_bytes_ = waiting_bytes;
  asked_ = now;
  pacer_.set_rate(rate, horizon / 6, now);

  const double block_bytes = block_bytes_for(rate);
  const bool backed_up =
      static_cast<double>(dispatcher_.bytes_waiting()) > block_bytes + rate.bytes_in(horizon / 30) ||
      dispatcher_.memory() > context_.memory_for_sending();
  return {.opens_at = backed_up ? kNever : pacer_.clear_at(),
          .block_bytes = static_cast<std::size_t>(block_bytes),
          .linger = plan_.contended ? horizon / 5 : 0s,
          .rate = std::min(rate, plan_.allowance)};
}

Rate Gate::demand(Instant now) const {
  // Whoever has stopped asking has nothing waiting.
  const std::size_t waiting = now - asked_ < context_.timing.heartbeat ? waiting_bytes_ : 0;
  const Rate wanted = offered_.rate(now) + Rate::of(static_cast<double>(waiting), 1s);
  return std::min(wanted, context_.settings.stream_rate_max);
}

}  // namespace tallyrun::multicast
