// A node is in service from when its start has settled. This keeps its lease from then on, and says whether
// it may save now.
#pragma once

#include "custody/starting/lease.h"
#include "engine/parts.h"

namespace tallyrun::engine {

class Service {
 public:
  explicit Service(Parts& parts) : parts_{parts}, context_{parts.context} {}

  void follow_roster() {
    for (const ledger::Member& former : context_.roster->former_members) lease_.forget(former.id);
  }
  void poll(Instant now);
  Instant next_deadline() const { return term_ && !parts_.startup.is_stopped() ? term_->raise_at : kNever; }
  void on_note(MemberId peer, const custody::Note& note, Instant now);
  void retire() { retiring_ = true; }

  bool has_begun() const { return term_ && parts_.startup.settled(); }
  // It can say what it has saved: in service, or halted or removed, with its log read.
  bool knows_log() const { return has_begun() || rests_; }
  bool was_leased() const { return term_ && term_->was_leased; }
  custody::Lease::Rise renewal() const { return lease_.renewal(context_.majority_peers()); }
  // When a client last waited for the peers' syncs.
  Instant awaited_at() const { return awaited_at_; }
  bool lacks_own_roster() const { return parts_.saver.roster_version() > context_.roster->version; }
  custody::State state(Instant now) const;
  custody::Triage::Door door(Instant now) const;

 private:
  struct Term {
    Instant began_at, raise_at;
    Instant inquire_at = kLongAgo, complain_at = kLongAgo;
    std::map<MemberId, Instant> more_held_since;
    bool was_leased = false;
  };

  bool knows_roster(Instant now) const;
  bool is_removed() const { return context_.roster->find(context_.self) == nullptr; }
  bool may_lack_batches() const;
  void take_up_log();
  void stop(Instant now);
  // In this term.
  bool has_saved() const;
  bool awaits_proof(MemberId peer, Instant now);
  void on_more_held(MemberId peer, const custody::Answer& answer, Instant now);

  Parts& parts_;
  const custody::Context& context_;
  std::optional<Term> term_;
  custody::Lease lease_;
  Instant awaited_at_ = kLongAgo;
  bool retiring_ = false, rests_ = false;
};

}  // namespace tallyrun::engine
