#include "measure/uplink_gauge.h"

#include <utility>

namespace tallyrun::measure {
namespace {

constexpr int kSpreadMemory = 16;  // rounds
// Sending goes on after the probes have left. Allowing for all of it would hide short queues.
constexpr Duration kSendingTime = 2ms;
// One probe peer may get so much more of our traffic than the others. More loss than that is its word alone.
constexpr double kLossLeadMax = 8;

}  // namespace

double UplinkGauge::Round::shared_loss() const {
  if (!has_shared_loss()) return 0;
  const double of_the_others = lost - lost_most;
  return answered == 1 ? lost : of_the_others + std::min(lost_most, kLossLeadMax * of_the_others);
}

void UplinkGauge::on_probed(std::vector<MemberId> probe_peers, std::uint64_t bytes_sent, Instant now,
                            Duration time_lost) {
  open_.push_back({now, bytes_sent, time_lost, std::move(probe_peers)});
}

void UplinkGauge::on_sent(Instant now) {
  if (open_.empty() || open_.back().held) return;
  open_.back().held = std::max<Duration>(now - open_.back().sent - kSendingTime, 0s);
}

void UplinkGauge::on_result(MemberId from, const EchoedProbe& result) {
  for (Round& round : open_) {
    if (std::chrono::abs(round.sent - result.sent) > kTickError || std::erase(round.awaited, from) == 0)
      continue;
    ++round.answered;
    const Duration queue = result.queue - std::min(result.queue, round.held.value_or(0s));
    round.queue_next = std::min(round.queue_next, std::max(round.queue, queue));
    round.queue = std::min(round.queue, queue);
    round.received += result.received;
    round.lost += result.lost;
    round.lost_most = std::max(round.lost_most, result.lost);
    round.lossy += result.lost > 0 ? 1 : 0;
  }
}

void UplinkGauge::give_up_on_dropped(Duration round_trip, Instant now) {
  bool overdue = false;
  for (auto round = open_.rbegin(); round != open_.rend(); ++round) {
    overdue |= round->has_shared_loss() && now - round->sent > round_trip + round->queue;
    if (overdue) round->awaited.clear();
  }
}

std::optional<LinkSample> UplinkGauge::poll(Duration patience, Instant now) {
  while (!open_.empty()) {
    const Round round = open_.front();
    // Once a later round is complete, what this one lacks was lost.
    const auto is_complete = [](const Round& it) { return it.awaited.empty(); };
    if (std::ranges::none_of(open_, is_complete) && now - round.sent < patience) break;
    open_.pop_front();
    if (round.answered == 0) continue;
    if (round.answered > 1) spread_ += (round.queue_next - round.queue - spread_) / kSpreadMemory;
    const std::optional<Round> before = std::exchange(last_, round);
    if (!before) continue;
    return LinkSample{.span = (round.sent + round.queue) - (before->sent + before->queue),
                      .queue = round.queue,
                      .bytes = static_cast<double>(round.bytes_sent - before->bytes_sent),
                      .datagrams_received = round.received,
                      .datagrams_lost = round.shared_loss(),
                      .time_lost = round.time_lost - before->time_lost};
  }
  return std::nullopt;
}

}  // namespace tallyrun::measure
