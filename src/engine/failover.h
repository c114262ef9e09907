// When a node keeps silent for the sake of another node of its member:
//
//   standby    while as many voters turn it away as welcome it, so peers that are split between the two soon
//              agree. On what may be a spare disk, also until enough intact voters welcome it for it to catch
//              up. So no outage of the others puts it in the place of a node whose disk they will need.
//              Also for two leases if its disk is unfit and the other node is waiting and fit, which then
//              takes over.
//   replaced   most voters have turned it away after it has been in service. That lasts until a restart, so
//              two nodes never take turns.
#pragma once

#include "custody/starting/verdicts.h"
#include "custody/talking/note.h"
#include "engine/parts.h"

namespace tallyrun::engine {

class Failover {
 public:
  explicit Failover(Parts& parts) : parts_{parts}, context_{parts.context} {}

  void on_verdict(MemberId peer, const Verdict& verdict, Instant now);
  void on_note(MemberId peer, const custody::Note& note, Instant now);
  void poll(bool was_leased, Instant now);
  // It has been so for long enough for the other node to take over, of which no voter in reach may know.
  void on_out_of_touch(Instant now);

  // Of this node's stop.
  void announce_restart(Instant now) { restarts_ = has_other_address() && !is_disk_unfit(now); }
  bool restarts() const { return restarts_; }
  // It leaves the place to its standby, and the stream lacks none of its batches.
  bool stops_clear() const;
  bool has_taken_over() const { return has_stood_by_ && !state_; }

  // Of the peers.
  std::vector<MemberId> take_restarting() { return std::exchange(restarting_, {}); }
  std::vector<MemberId> take_outdated() { return std::exchange(outdated_, {}); }

  // Nothing while the node may speak.
  std::optional<custody::State> state() const { return state_; }
  Candidacy candidacy() const;
  bool has_rival() const { return state_ && !rival_.empty(); }
  // It keeps silent because of its disk.
  bool has_given_way() const { return state_ && gave_way_; }
  // For the operator, while it may not speak.
  std::string explain() const;
  bool has_other_address() const;
  // The voters that did so at its last call, if they are more than may lie.
  std::vector<MemberId> refusing_key() const;

 private:
  quorum::Standing standing() const { return parts_.standings.catch_up().standing(context_.self); }
  Posture posture() const;
  bool may_have_stranded() const;
  std::string describe_stranded() const;
  bool is_disk_unfit(Instant now) const;
  bool is_standby_within_reach(Instant now) const;
  void consider_giving_way(Instant now);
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
  MemberMap<std::optional<Instant>> told_of_standby_at_;  // by each peer
  std::vector<MemberId> restarting_, outdated_;
  Instant had_room_at_ = kLongAgo;
  Instant aside_until_ = kLongAgo, give_way_at_ = kLongAgo;  // the second: again, at the earliest
  int leases_between_tries_ = 4;
  bool is_fit_ = true, gave_way_ = false, restarts_ = false;
  bool has_stood_by_ = false;  // for a node that most voters heard
  bool has_begun_ = false, has_served_ = false, may_be_spare_ = false, knows_later_start_ = false;
};

}  // namespace tallyrun::engine
