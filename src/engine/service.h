// A node is in service from when its start has settled. This keeps its lease from then on, and says whether
// it may save now.
#pragma once

#include "custody/starting/lease.h"
#include "engine/failover.h"

namespace tallyrun::engine {

class Service {
 public:
  explicit Service(Parts& parts) : parts_{parts}, context_{parts.context} {}

  void follow_roster();
  void poll(Instant now);
  Instant next_deadline() const { return term_ && !parts_.startup.is_stopped() ? term_->raise_at : kNever; }
  void on_note(MemberId peer, const custody::Note& note, Instant now);
  void retire() { retiring_ = true; }

  Failover& failover() { return failover_; }
  const Failover& failover() const { return failover_; }

  bool has_begun() const { return term_ && parts_.startup.settled(); }
  // It can say what it has saved: in service, or halted or removed, with its log read.
  bool knows_log() const { return has_begun() || rests_; }
  bool may_be_old() const { return rests_ && may_lack_batches(); }
  bool was_leased() const { return term_ && term_->was_leased; }
  custody::Lease::Rise renewal() const { return lease_.renewal(context_.quorum_peers); }
  bool may_be_replaced(Instant now) const {
    return failover_.has_rival() || failover_.has_given_way() ||
           (was_leased() && failover_.has_other_address() &&
            now - renewal().at > context_.periods.own_lease());
  }
  custody::Pulse first_pulse() const { return {parts_.startup.epoch(), term_ ? term_->first_counter : 0}; }
  // When a client last waited for the peers' syncs.
  Instant awaited_at() const { return awaited_at_; }
  bool lacks_own_roster() const { return parts_.saver.roster_version() > context_.roster->version; }
  bool knows_roster(Instant now) const;
  bool is_removed() const { return context_.roster->find(context_.self) == nullptr; }
  custody::State state(Instant now) const;
  custody::Triage::Door door(Instant now) const;
  // Those of the order free room, so they do not wait for it.
  bool may_save_entries(Instant now) const;
  // Where its stream will end, with all that is admitted.
  Offset admitted_end() const { return parts_.saver.saved().offset + parts_.saver.backlog_bytes(); }

 private:
  struct Term {
    Instant began_at, raise_at;
    std::uint64_t first_counter = 0;
    std::set<MemberId> ahead;  // the voters that have echoed a counter which it has not reached
    bool was_leased = false;
  };

  custody::State state_in_term(Instant now) const;
  custody::State state_given_room(Instant now) const;
  bool is_halted() const {
    return parts_.keeper.has_forked(context_.self) || parts_.commits.is_halted(context_.self);
  }
  bool may_lack_batches() const;
  void on_echo(MemberId voter, std::uint64_t counter, Instant now);

  Parts& parts_;
  const custody::Context& context_;
  std::optional<Term> term_;
  custody::Lease lease_;
  Failover failover_{parts_};
  Instant awaited_at_ = kLongAgo;
  bool retiring_ = false, rests_ = false;
};

}  // namespace tallyrun::engine
