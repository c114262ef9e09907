// Checks what nodes call committed, by the chronicle's record of who has synced what.
#pragma once

#include "custody/interface/status.h"
#include "quorum/certificate.h"
#include "sim/fault/oracle/chronicle.h"

namespace tallyrun::sim::fault {

struct World;

class CommitOracle {
 public:
  explicit CommitOracle(World& world) : world_{world} {}

  // The member has told a client that the block of this hash is committed.
  void on_committed(MemberId member, const ledger::Digest& hash);
  void on_status(MemberId member, const custody::Status& status);
  // It has told a reader of committed batches that those are not in its history.
  void on_other_history(MemberId member, MemberId origin, const ledger::Position& read);
  // It has halted the stream rather than give up a committed block.
  void check_boundary(MemberId origin);
  void on_halt(MemberId member, MemberId origin);
  void on_certificate(MemberId member, const quorum::Certificate& certificate);
  // It has signed its block of that height for somebody.
  void on_signed(MemberId voter, MemberId origin, std::uint64_t height);

  // Its origin has gone on without it. True if it may have been committed, which the bound must excuse.
  bool on_abandoned(const Entry& entry);

  bool may_be_committed(const Entry& entry);
  bool is_beyond_bound();
  bool is_beyond_bound(MemberId origin);  // for that stream
  // Whether enough honest voters run, and can become current on that stream, without an operator.
  bool has_working_quorum(MemberId origin);

  // While a quorum of honest voters runs, each running member commits and certifies all that they all hold,
  // and that includes all that was ever committed. Says what is still lacking, or nothing.
  std::string lack_of_commits();

 private:
  struct Sighting {
    Moment run_began{};
    std::uint64_t roster_version = 0;
  };

  bool has_quorum(const Entry& entry,
                  const std::vector<const ledger::Roster*>& rosters);  // under any of them
  bool exceeds_bound(std::optional<MemberId> forker);
  bool is_excused(const Entry& committed);
  void check_handover(MemberId member);
  bool is_intact(MemberId voter, MemberId origin);
  bool can_voters_catch_up(const ledger::Roster& newest, MemberId origin,
                           const std::vector<custody::Status>& statuses);
  std::string lack_in_stream(MemberId origin, const ledger::Tip& held);

  World& world_;
  std::map<MemberId, const Entry*> highest_;                    // by origin
  std::map<MemberId, std::map<Moment, const Entry*>> history_;  // of those
  std::set<const Entry*> checked_;
  std::map<MemberId, Sighting> current_on_all_;                 // the last of each, outside a handover
  std::map<std::pair<MemberId, MemberId>, Moment> current_on_;  // by member and origin: when that run began
  std::set<std::uint64_t> handed_over_;                         // the rosters whose handovers were checked
  Moment all_current_at_{};
  std::uint64_t all_current_under_ = 0;  // the voters of earlier rosters count no more
  bool was_beyond_bound_ = false;
  std::set<MemberId> forked_beyond_bound_;  // origins
};

}  // namespace tallyrun::sim::fault
