// Measures this node's own edge: its uplink and its downlink.
#pragma once

#include "measure/capacity.h"
#include "measure/downlink_gauge.h"
#include "measure/lossy_senders.h"
#include "measure/meter.h"
#include "measure/uplink_gauge.h"
#include "multicast/planning/probe_peers.h"
#include "multicast/state/conduct.h"
#include "multicast/state/outbox.h"
#include "multicast/wire/splicer.h"

namespace tallyrun::multicast {

// See Report for what each means.
struct LinkReport {
  Rate uplink, uplink_used, downlink, downlink_used, output;
  bool sees_loss = false, downlink_congested = false;
};

class Links {
 public:
  Links(const Context& context, Outbox& outbox, Conduct& conduct, Instant now);

  void on_datagrams(Measured& sender, const Arrivals& arrivals, Instant now);
  // Its clock and its counts start afresh.
  static void on_restart(Measured& peer, const Report& last, Instant now) {
    peer = {peer.heard, peer.missed, now, last.uplink};
  }
  // Until a queue has shown an undeclared link's size, the others know more about it than we do.
  void learn_from_peers(Instant now);
  // The first guess at our downlink would slow every origin down, for the round trip until we know better.
  bool is_first_guess() const { return downlink_.is_starting() && !has_learned_; }
  Rate uplink_recalled(const Peer& peer, Instant now) const;
  void on_probe(Measured& sender, MemberId from, const Probe& probe, Instant arrived, Instant now);

  void on_sent(Instant now) { uplink_gauge_.on_sent(now); }
  // While this process did not run, queues and losses piled up that were no link's fault.
  void on_woken(Instant now);

  void poll(Instant now);
  Instant next_deadline() const { return probe_due_; }

  const measure::Capacity& uplink() const { return uplink_; }
  const measure::Capacity& downlink() const { return downlink_; }
  Rate sending_rate(Instant now) const;
  // What was sent until then is known to have met no queue.
  Instant uplink_clear_until() const { return uplink_clear_until_; }
  // Stream bytes that the downlink can carry.
  Rate intake() const;
  Duration downlink_queue() const { return downlink_queue_; }
  // The uplink has lost datagrams without a long queue. So long a memory tries a shallow buffer too seldom to
  // show in the p99.
  bool may_be_shallow(Instant now) const { return now - uplink_lost_at_ < 2min; }
  // By how much a datagram may be overtaken; zero while the paths keep them in order.
  Duration overtaking(Instant now) const;
  // Once a heartbeat: renews the figures.
  void take_figures(Instant now);
  const LinkReport& figures() const { return figures_; }

 private:
  measure::Capacity::Tuning uplink_tuning() const;
  measure::Capacity::Tuning downlink_tuning() const;
  bool leave_out_stalls(measure::LinkSample& sample, Instant now);
  void count_uplink_losses(MemberId to, const measure::EchoedProbe& result, Instant since);
  void judge_buffer(const measure::LinkSample& sample, Instant now);
  void meter_traffic(Instant now);
  void meter_loss(Instant now);
  void send_probes(Instant now);

  const Context& context_;
  Outbox& outbox_;
  Conduct& conduct_;
  measure::Capacity uplink_, downlink_;
  measure::UplinkGauge uplink_gauge_;
  measure::DownlinkGauge downlink_gauge_;
  measure::LossySenders lossy_senders_, lossy_receivers_;
  measure::Losses uplink_losses_;  // since the last sample
  ProbePeers probe_peers_{context_};
  Instant probe_due_;
  bool has_learned_ = false;
  Duration probe_interval_{};
  Duration probe_peer_round_trip_{};
  Instant uplink_clear_until_ = kLongAgo, uplink_lost_at_ = kLongAgo, uplink_deep_at_ = kLongAgo;
  Instant blind_until_ = kLongAgo, unbroken_at_ = kLongAgo;

  LinkReport figures_;
  Duration downlink_queue_{}, passed_over_{};
  Counters counted_;
  // The rarer an event, the longer it is averaged. What repairs take of the uplink must show soon.
  measure::Meter sent_{1s}, received_{1s}, reserved_{500ms}, datagrams_{5s}, lost_{5s}, overtaken_{5s};
  measure::Meter overhead_received_{2s};
  measure::Meter time_lost_{1s};  // by the pacer, in seconds
  double part_of_time_kept_ = 1;
  Rate overhead_in_;  // control, and the headers of datagrams that are not full
  std::uint64_t datagrams_received_ = 0, datagrams_overtaken_ = 0;
  std::int64_t datagrams_lost_ = 0;
  measure::NewLosses new_losses_;
  measure::ReorderingDepth reordering_;
  double loss_ambient_ = 0;
};

}  // namespace tallyrun::multicast
