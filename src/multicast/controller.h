// Runs the control loops of docs/control.md: it takes what the parts have measured, has the planners decide,
// and hands the decisions to the parts. It is the one writer of this node's report and of the survey in the
// Context.
#pragma once

#include "multicast/parts.h"

namespace tallyrun::multicast {

class Controller {
 public:
  explicit Controller(Parts& parts) : parts_{parts}, context_{parts.context} {}

  // Plans anew as if a heartbeat had passed.
  void replan_now(Instant now);
  // Before a peer's fresh report replaces its last one.
  void on_report(const Peer& peer, const Report& report, Instant now);
  void set_overdue(bool overdue) { overdue_ = overdue; }
  void set_awaits_votes(bool awaits);
  void retire(Instant now);
  std::optional<Instant> retiring_since() const { return retiring_since_; }

  // Being called long after the deadline shows that this process did not run.
  void expect_poll(Instant deadline) { awake_by_ = deadline; }
  void notice_stall(Instant now);

  void poll(Instant now);
  Instant next_deadline() const { return std::min(replan_due_, rates_due_); }
  Rate sending_rate(Instant now) const { return parts_.links.sending_rate(now) * uplink_affordable(); }

 private:
  // The slow loop.
  void replan(Instant now);
  void survey(Instant now);
  void take_measurements(Instant now);
  void renew_report(Instant now);

  // The fast loop: what a change in this node's own host and links cannot leave to the next plan.
  void follow_host(Instant now);
  void follow_lineup(Instant now);
  void follow_uplink(Instant now);
  void follow_downlink(Instant now);
  double uplink_affordable() const;  // the part of it that the host can fill
  DownlinkBudget::Backlog backlog(Instant now) const;

  Parts& parts_;
  const Context& context_;
  bool overdue_ = false, awaits_votes_ = false;
  Instant replan_due_ = kLongAgo, rates_due_ = kNever, awake_by_ = kNever;
  std::size_t neighbours_planned_for_ = 0;
  std::optional<Instant> retiring_since_;
  Instant uplink_collapsed_ = kLongAgo, downlink_collapsed_ = kLongAgo;
  std::uint64_t duplicate_bytes_ = 0;  // that the retry budget has paid for
  // For the report.
  Duration round_trip_farthest_{};
  Rate demand_;
  std::uint64_t progress_ = 0;
  bool respreading_ = false;
};

}  // namespace tallyrun::multicast
