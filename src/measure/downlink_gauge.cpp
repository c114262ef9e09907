#include "measure/downlink_gauge.h"

namespace tallyrun::measure {
namespace {

// A silence is longer than a time slice, and than so many datagrams have lately taken: a link may be slow.
constexpr Duration kSilenceMin = 10ms;
constexpr int kGapsPerSilence = 4;
// A delay that stands for so many samples is a queue, whether on the link or in a machine that cannot keep
// up.
constexpr int kSamplesMax = 10;

}  // namespace

void DownlinkGauge::on_arrivals(Instant first, Instant last) {
  const Instant before = arrived_.value_or(first);
  const Duration gap = std::max<Duration>(first - before, 0s);
  if (gap > std::max(kSilenceMin, kGapsPerSilence * gap_usual_)) silent_until_ = first;
  gap_usual_ += (gap - gap_usual_) / kGapsPerSilence;
  arrived_ = std::max(before, last);
}

void DownlinkGauge::on_datagram(MemberId from, std::size_t bytes, int missed, std::uint32_t count) {
  // A long gap is a cut or a restart, not a full queue.
  constexpr int kGapCounted = 8;
  sample_.bytes += static_cast<double>(bytes);
  sample_.all_paths.add(from, count, std::min(missed, kGapCounted));
}

std::optional<LinkSample> DownlinkGauge::on_probe(MemberId from, Duration queue, Instant arrived,
                                                  Duration span, std::size_t senders) {
  sample_.queue = std::min(sample_.queue, queue);
  // The queue may be on a sender's own uplink. Among so many senders, two often have one at the same time.
  constexpr std::size_t kMany = 6;
  const std::size_t enough = senders >= kMany ? 3 : std::min<std::size_t>(senders, 2);
  if (silent_until_ - (arrived - queue) > kSilenceMin) {
    if (++held_up_ < kSamplesMax * enough) return std::nullopt;
    span *= kSamplesMax;
  }
  if (heard_.size() < enough) heard_.insert(from);
  if (opened_ && (arrived - *opened_ < span || heard_.size() < enough)) return std::nullopt;

  LinkSample sample = sample_;
  sample.span = arrived - opened_.value_or(arrived);
  sample.all_paths.lost = new_losses_.of(sample.all_paths.lost);
  sample.datagrams_received = sample.all_paths.received;
  sample.datagrams_lost = sample.all_paths.lost;
  sample_ = {0s, Duration::max()};
  heard_.clear();
  held_up_ = 0;
  opened_ = arrived;
  return sample;
}

}  // namespace tallyrun::measure
