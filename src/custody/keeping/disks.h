#pragma once

#include "custody/keeping/forecast.h"
#include "custody/state/context.h"
#include "custody/talking/outbox.h"

namespace tallyrun::custody {

// The stores' background work: syncing trims and mends, removing segments, looking for damage, and watching
// the room that is left.
class Disks {
 public:
  Disks(const Context& context, Outbox& outbox) : context_{context}, outbox_{outbox} {}

  void poll(Instant now);
  Instant next_deadline() const {
    return std::min({due(origin_), due(replicas_), origin_.tidy_at, replicas_.tidy_at});
  }

  // The last of the origin log's disk is kept for records and mending, without which nothing is trimmed.
  bool is_nearly_full() const;
  // The origin log has about as little room as the replicas, when those allow nothing more.
  bool is_at_margin() const { return origin_.usage.room_bytes < 2 * origin_.usage.room.margin(); }
  // Since the start, other programs have taken much of the origin log's disk.
  bool is_crowded_out() const;
  // As last measured, less all that has been stored since. Nothing before the first round.
  std::optional<store::Room> room_of_replicas() const;
  bool origin_failed() const { return origin_.failed; }
  bool replicas_failed() const { return replicas_.failed; }
  bool are_replicas_stalled(Instant now) const;
  void report(Status& status) const;

 private:
  struct Gauge {
    store::Usage usage;
    Forecast forecast;
    std::optional<std::uint64_t> measured_after;  // so many bytes were stored
    bool failed = false;
    Instant rounded_at = kLongAgo;
    Instant tidy_at = kNever;
    std::size_t scrub_bytes_max = 0;  // in the next round
    bool working = false, tidying = false;
    bool is_at_rest = false;  // it has room, its last round found it unchanged, and no read is to be repeated
  };

  Gauge& gauge_of(store::Store store) { return store == store::Store::kOrigin ? origin_ : replicas_; }
  Duration period_of(const Gauge& gauge) const;
  Instant due(const Gauge& gauge) const;
  void make_round(store::Store store, Instant now);
  void go_on_tidying(store::Store store, Instant now);
  std::uint64_t space() const;
  std::uint64_t bytes_stored() const {
    return outbox_.counters.bytes_saved + outbox_.counters.bytes_received;
  }
  void read_gauge(store::Store store, const store::Usage& usage, Duration span);

  const Context& context_;
  Outbox& outbox_;
  Gauge origin_, replicas_;
  std::uint64_t space_most_ = 0;
};

}  // namespace tallyrun::custody
