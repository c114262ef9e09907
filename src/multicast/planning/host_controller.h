// Fits a node's work to its host. There is one signal, the lateness. As it grows the node takes these steps,
// the cheapest first:
//
//   1. Its timers allow for the lateness, and it sends ahead, so that the uplink is kept fed.
//   2. Unless its waits are rare, or its own alone, it saves work: turns, rounds and blocks grow, so that
//   there are fewer.
//   3. Its retries draw on a budget (state/retry_budget.h).
//   4. Unless it only stalls, it relays less, which others can make up for.
//   5. If it no longer keeps up, it takes in less, which slows every origin.
//
// The last two are taken back if they do not help (host_limit.h). Besides, it takes in no more than its disk
// can sync (journal/slow-replica-disk.md).
// Rounds, blocks and retries cost their receivers, so those also follow the lateness that most hubs report.
// See journal/one-host-controller.md.
#pragma once

#include "measure/lateness.h"
#include "measure/sync_times.h"
#include "multicast/interface/events.h"
#include "multicast/planning/host_limit.h"
#include "multicast/state/context.h"

namespace tallyrun::multicast {

class HostController {
 public:
  explicit HostController(const Context& context) : context_{context} {}

  void on_datagram(Instant arrived, Instant now);
  // `waited`: from a block's last byte until it was verified and stored.
  void on_stored(std::size_t bytes, Duration waited, Instant now);
  void on_sync_begun(Instant now) { syncs_.on_begun(now); }
  void on_sync_ended(Instant now) { syncs_.on_ended(now); }
  // `shallow`: the uplink's buffer may hold little. True if the leeway and the retry rate are new.
  bool poll(bool shallow, Instant now);
  void end_turn(bool has_sent, Instant now);

  // Once a heartbeat, which is about how long the others take to follow. The counts are running totals.
  void judge(std::uint64_t received_bytes, std::uint64_t sent_bytes, Instant now);

  const Leeway& leeway() const { return leeway_; }
  const Pace& pace() const { return pace_; }
  Rate retry_rate() const { return retry_rate_; }
  // What the host can afford: to send, in whole IP packets, and to take in, in stream bytes.
  Rate output() const { return output_.rate(); }
  Rate intake() const { return std::min(intake_.rate(), disk_intake_.rate()); }

 private:
  static double stretch_for(Duration lateness, double most);
  Duration from_shortage(Duration worst) const;
  Duration from_work(Duration wait, Duration backlog) const;
  Duration stall_to_bridge(Duration turn) const;
  Leeway leeway_for(bool shallow) const;

  const Context& context_;
  measure::Lateness lateness_;
  measure::SyncTimes syncs_;
  Leeway leeway_;
  Pace pace_;
  bool has_received_ = false;  // in this turn
  Instant last_traffic_ = kLongAgo, read_at_ = kLongAgo;

  Rate retry_rate_ = kUnlimited;
  HostLimit output_, intake_, disk_intake_;
  std::uint64_t received_bytes_ = 0, sent_bytes_ = 0, stored_bytes_ = 0;
  Instant judged_at_ = kLongAgo;
  Duration backlog_{};  // the longest of late
};

}  // namespace tallyrun::multicast
