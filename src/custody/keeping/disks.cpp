#include "custody/keeping/disks.h"

namespace tallyrun::custody {

using store::Store;

// In each round.
constexpr std::size_t kCompactBytes = 16 << 20;

Instant Disks::next_deadline() const {
  return working_ ? kNever : rounded_at_ + context_.periods.background();
}

void Disks::poll(Instant now) {
  if (now < next_deadline()) return;
  working_ = true;
  const Duration span = now - std::exchange(rounded_at_, now);
  // Every byte is read about once a day.
  const auto scrub_bytes =
      std::max<std::size_t>(256 << 10, replicas_.usage.used_bytes / (24h / context_.periods.background()));

  context_.run(
      Executor::kSync,
      [&archive = context_.archive, scrub_bytes] {
        archive.sync(Store::kReplicas).IgnoreError();  // a failure shows in the gauge
        archive.sync(Store::kOrigin).IgnoreError();
        archive.plan_spares().IgnoreError();
        archive.scrub(scrub_bytes);
        archive.compact(kCompactBytes).IgnoreError();  // the next round tries again
        return std::pair{archive.usage(Store::kOrigin), archive.usage(Store::kReplicas)};
      },
      [this, span](const std::pair<store::Usage, store::Usage>& usage, Instant) {
        working_ = false;
        read_gauge(Store::kOrigin, usage.first, span);
        read_gauge(Store::kReplicas, usage.second, span);
      });
}

void Disks::read_gauge(Store store, const store::Usage& usage, Duration span) {
  constexpr Duration kAveragedOver = 60s;
  Gauge& gauge = store == Store::kOrigin ? origin_ : replicas_;
  if (span < kAveragedOver) {
    const double grown = static_cast<double>(usage.used_bytes) - static_cast<double>(gauge.usage.used_bytes);
    gauge.growth += (Rate::of(grown, span) - gauge.growth) * ratio(span, kAveragedOver);
  }
  gauge.usage = usage;
  const absl::Status failure = context_.archive.failure(store);
  if (failure.ok() || std::exchange(gauge.failed, true)) return;
  outbox_.alarm("disk",
                fmt::format("the {} takes no more writes until the node is restarted: {}",
                            store == Store::kOrigin ? "origin log" : "replica store", failure.ToString()));
}

bool Disks::is_nearly_full() const {
  return origin_.usage.free_bytes < std::min<std::uint64_t>(origin_.usage.used_bytes / 16, 64 << 20);
}

void Disks::report(Status& status) const {
  status.origin_log_bytes = origin_.usage.used_bytes;
  status.origin_log_free_bytes = origin_.usage.free_bytes;
  status.replica_bytes = replicas_.usage.used_bytes;
  status.replica_free_bytes = replicas_.usage.free_bytes;
  for (const Gauge& gauge : {origin_, replicas_}) {
    if (gauge.growth.bytes_per_second < 1) continue;
    const double seconds = static_cast<double>(gauge.usage.free_bytes) / gauge.growth.bytes_per_second;
    const Duration left = from_seconds(std::min(seconds, to_seconds(24h * 365)));
    status.full_in = std::min(status.full_in.value_or(left), left);
  }
}

}  // namespace tallyrun::custody
