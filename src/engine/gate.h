// Says whether the node has caught up so far that it may make a claim. Reads of what it holds, its status and
// its operator's calls make none.
//
// Whenever the node comes in touch, the voters tell it how far each stream goes. That is its goal, and it
// knows the stream's end once it has seen so much committed. Time alone never opens the gate.
#pragma once

#include "engine/claim.h"
#include "engine/health.h"
#include "engine/hindsight.h"
#include "engine/service.h"

namespace tallyrun::engine {

class Gate {
 public:
  Gate(const Parts& parts, const Service& service, const Health& health, Hindsight& hindsight)
      : parts_{parts}, context_{parts.context}, service_{service}, health_{health}, hindsight_{hindsight} {}

  void poll(Instant now);

  // Engine says what these answer.
  absl::Status check(Claim claim, std::span<const MemberId> origins, Instant now) const;
  std::optional<ledger::Position> find_new(MemberId origin, NewSearch& search, Instant now) const;

 private:
  using Height = quorum::Height;

  bool allows(Claim claim, MemberId origin, Instant now) const;
  bool knows_roster(Instant now) const;
  bool knows_consumers(Instant now) const;
  bool knows_beginning(MemberId origin, Instant now) const;
  bool knows_end(MemberId origin, Instant now) const;
  bool knows_present_end(MemberId origin, Instant now) const;

  bool is_in_touch(Instant now) const;
  bool has_been_paused(Instant now) const;
  Duration since_pause_began(Instant now) const;
  bool can_commit_without_us(MemberId origin) const;
  bool has_empty_or_old_disk() const;
  bool may_lack_the_past(MemberId origin) const;
  bool is_level(MemberId origin) const;
  std::optional<Height> reported(MemberId origin) const;
  std::optional<Height> goal(MemberId origin) const;
  bool has_reached(MemberId origin, std::optional<Height> height, Instant now) const;
  bool has_committed_its_copy(MemberId origin) const;
  bool stands_still(MemberId origin, Instant now) const;
  bool is_stuck(MemberId origin, Instant now) const;
  std::optional<ledger::Position> begin_search(MemberId origin, NewSearch& search, Instant now) const;
  std::optional<ledger::Position> look_back(MemberId origin, NewSearch& search,
                                            ledger::Sequence reported_next, Instant now) const;
  ledger::Sequence own_place(MemberId origin, const NewSearch& search, Instant now) const;
  std::optional<ledger::Position> reported_end(MemberId origin, std::optional<Height>& last_old,
                                               Instant now) const;
  ledger::Position present_end(MemberId origin, Instant now) const;

  const Parts& parts_;
  const custody::Context& context_;
  const Service& service_;
  const Health& health_;
  Hindsight& hindsight_;
  const quorum::Voting& voting_ = parts_.commits.voting();
  const quorum::CatchUp& catch_up_ = parts_.standings.catch_up();
  MemberMap<std::optional<Height>> goals_;
  MemberMap<Height> lacked_;      // what the voters reported when it was last behind
  std::set<MemberId> caught_up_;  // at some time in this epoch
  quorum::Epoch epoch_ = 0;
  Instant look_at_ = kLongAgo, alone_at_ = kLongAgo, out_of_touch_at_ = kLongAgo;
  Instant polled_at_ = kLongAgo, paused_at_ = kLongAgo, fresh_from_ = kLongAgo;
};

}  // namespace tallyrun::engine
