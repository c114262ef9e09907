// When a node keeps silent for the sake of another node of its member:
//
//   standby    while as many voters turn it away as welcome it, so peers that are split between the two soon
//              agree. On what may be a spare disk, also until enough intact voters welcome it for it to catch
//              up. So no outage of the others puts it in the place of a node whose disk they will need.
//   replaced   most voters have turned it away after it has been in service. That lasts until a restart, so
//              two nodes never take turns.
#pragma once

#include "custody/starting/verdicts.h"
#include "engine/parts.h"

namespace tallyrun::engine {

class Failover {
 public:
  explicit Failover(Parts& parts) : parts_{parts}, context_{parts.context} {}

  void on_verdict(MemberId peer, const Verdict& verdict, Instant now);
  void on_note(MemberId peer, Instant now) {
    refusing_key_.erase(peer);
    verdicts_.on_note(peer, now);
  }
  void poll(bool was_leased, Instant now);
  // It has been so for long enough for the other node to take over, of which no voter in reach may know.
  void on_out_of_touch(Instant now);

  // Nothing while the node may speak.
  std::optional<custody::State> state() const { return state_; }
  Posture posture() const;
  bool has_rival() const { return state_ && !rival_.empty(); }
  // For the operator, while it may not speak.
  std::string explain() const;
  bool has_other_address() const;
  // The voters that did so at its last call, if they are more than may lie.
  std::vector<MemberId> refusing_key() const;

 private:
  quorum::Standing standing() const { return parts_.standings.catch_up().standing(context_.self); }
  bool begins_as_spare() const;
  std::size_t intact_needed() const;
  bool could_catch_up(const custody::Verdicts::Tally& tally) const;
  void enter(std::optional<custody::State> state, std::string rival);

  Parts& parts_;
  const custody::Context& context_;
  custody::Verdicts verdicts_;
  std::optional<custody::State> state_;
  std::string rival_;
  std::set<MemberId> refusing_key_;
  Instant count_at_ = kLongAgo, recheck_at_ = kLongAgo;
  bool has_begun_ = false, has_served_ = false, may_be_spare_ = false, knows_later_start_ = false;
};

}  // namespace tallyrun::engine
