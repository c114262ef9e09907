#include "custody/keeping/disks.h"

namespace tallyrun::custody {

using store::Store;

namespace {

// One step. Returns how many times as long the disk should rest after it, or nothing if it found no work.
// Compaction must keep pace with the kept streams, so it may take half of the time.
std::optional<int> tidy(store::Archive& archive, Store store) {
  constexpr std::size_t kCompactBytes = 16 << 20;
  constexpr int kRestsAfterCopying = 1, kRestsAfterFreeing = 7;
  const bool has_copied = archive.compact(kCompactBytes, store).value_or(false);
  const bool has_freed = archive.tidy(store).value_or(false);
  if (!has_copied && !has_freed) return std::nullopt;
  return has_copied ? kRestsAfterCopying : kRestsAfterFreeing;
}

}  // namespace

Duration Disks::period_of(const Gauge& gauge) const {
  return (gauge.is_at_rest ? 2 : 1) * context_.periods.background();
}

Instant Disks::due(const Gauge& gauge) const {
  return gauge.working ? kNever : gauge.rounded_at + period_of(gauge);
}

void Disks::poll(Instant now) {
  for (const Store store : {Store::kOrigin, Store::kReplicas}) {
    if (now >= due(gauge_of(store))) make_round(store, now);
    if (now >= gauge_of(store).tidy_at) go_on_tidying(store, now);
  }
}

void Disks::make_round(Store store, Instant now) {
  Gauge& gauge = gauge_of(store);
  gauge.working = true;
  const Duration span = now - std::exchange(gauge.rounded_at, now);
  // Every byte is read about once a day, if the disk has the time, and in any case once a month.
  const std::size_t daily = gauge.usage.used_bytes / (24h / period_of(gauge));
  const auto scrub_bytes =
      std::max<std::size_t>(256 << 10, std::clamp(gauge.scrub_bytes_max, daily / 30, daily));

  context_.run(
      upkeep_of(store),
      [&archive = context_.archive, store, scrub_bytes] {
        archive.settle(store).IgnoreError();  // a failure shows in the gauge
        archive.sync(store, store::Haste::kQuick).IgnoreError();
        archive.plan(store);
        const bool is_untidy = tidy(archive, store).has_value();
        archive.scrub(store, scrub_bytes);
        return std::pair{archive.usage(store), is_untidy};
      },
      [this, store, span, now, scrub_bytes, stored = bytes_stored()](
          const std::pair<store::Usage, bool>& outcome, Instant then) {
        const auto& [usage, is_untidy] = outcome;
        gauge_of(store).working = false;
        // Syncs are late while the scrub reads, so a round should take an eighth of the time at most.
        const double spare = ratio(context_.periods.background() / 8, std::max<Duration>(then - now, 1ms));
        gauge_of(store).scrub_bytes_max = static_cast<std::size_t>(spare * static_cast<double>(scrub_bytes));
        gauge_of(store).measured_after = stored;
        read_gauge(store, usage, span);
        if (is_untidy && !std::exchange(gauge_of(store).tidying, true)) go_on_tidying(store, then);
      });
}

// Each step is a job of its own, so that records and mending wait for one at most. A disk that frees blocks
// writes little meanwhile, so while it has room the steps take only a part of its time. A busy store does not
// grow for that, since it writes over what is not yet freed.
void Disks::go_on_tidying(Store store, Instant now) {
  gauge_of(store).tidy_at = kNever;
  context_.run(
      upkeep_of(store), [&archive = context_.archive, store] { return tidy(archive, store); },
      [this, store, now](std::optional<int> rests, Instant then) {
        Gauge& gauge = gauge_of(store);
        gauge.tidying = rests.has_value();
        if (!rests) return;
        const bool has_room = gauge.usage.room_bytes > gauge.usage.used_bytes / 8;
        const Duration rest = std::min(*rests * (then - now), context_.periods.background());
        gauge.tidy_at = has_room ? then + rest : then;
      });
}

bool Disks::are_replicas_stalled(Instant now) const {
  return replicas_.working && now - replicas_.rounded_at > context_.periods.lease();
}

void Disks::read_gauge(Store store, const store::Usage& usage, Duration span) {
  Gauge& gauge = gauge_of(store);
  gauge.forecast.observe(gauge.usage, usage, span);
  gauge.is_at_rest =
      usage.used_bytes == gauge.usage.used_bytes && !usage.is_full && context_.archive.unreadable().empty();
  gauge.usage = usage;
  space_most_ = std::max(space_most_, space());
  const absl::Status failure = context_.archive.failure(store);
  if (failure.ok() || std::exchange(gauge.failed, true)) return;
  outbox_.alarm("disk",
                fmt::format("the {} takes no more writes until the node is restarted: {}",
                            store == Store::kOrigin ? "origin log" : "replica store", failure.ToString()));
}

bool Disks::is_nearly_full() const {
  const store::Usage& usage = origin_.usage;
  return usage.is_full || usage.free_bytes < std::min<std::uint64_t>(usage.used_bytes / 16, 64 << 20);
}

std::optional<store::Room> Disks::room_of_replicas() const {
  if (!replicas_.measured_after) return std::nullopt;
  store::Room room = replicas_.usage.room;
  const std::uint64_t taken = std::min(bytes_stored() - *replicas_.measured_after, room.free_bytes);
  room.free_bytes -= taken;
  room.used_bytes += taken;
  return room;
}

// It stays the same while the stores grow or are trimmed, since it is measured at one instant and counts the
// replicas only if they share the disk.
std::uint64_t Disks::space() const { return origin_.usage.room.free_bytes + origin_.usage.room.used_bytes; }

// An eighth of what the replicas have left.
bool Disks::is_crowded_out() const {
  const std::uint64_t taken = space_most_ - space();
  return taken > (taken + origin_.usage.free_bytes + origin_.usage.used_bytes) / 8;
}

void Disks::report(Status& status) const {
  status.origin_log_bytes = origin_.usage.used_bytes;
  status.origin_log_free_bytes = origin_.usage.free_bytes;
  status.replica_bytes = replicas_.usage.used_bytes;
  status.replica_free_bytes = replicas_.usage.free_bytes;
  for (const Gauge& gauge : {origin_, replicas_}) {
    if (const std::optional<Duration> left = gauge.forecast.full_in(gauge.usage))
      status.full_in = std::min(status.full_in.value_or(*left), *left);
  }
}

}  // namespace tallyrun::custody
