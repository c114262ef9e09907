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
  // It has told a reader of committed batches that those are not in its history.
  void on_other_history(MemberId member, MemberId origin);
  // It has halted the stream rather than give up a committed block.
  void on_halt(MemberId member, MemberId origin);
  void on_certificate(MemberId member, const quorum::Certificate& certificate);
  // It has signed its block of that height for somebody.
  void on_signed(MemberId voter, MemberId origin, std::uint64_t height);

  // While a quorum of honest voters runs, each running member commits and certifies all that they all hold,
  // and that includes all that was ever committed. Says what is still lacking, or nothing.
  std::string lack_of_commits();

 private:
  bool has_quorum(const Entry& entry);
  bool is_beyond_bound();
  bool can_voters_catch_up(MemberId origin, const std::vector<custody::Status>& statuses);
  std::string lack_in_stream(MemberId origin, const ledger::Tip& held);

  World& world_;
  std::map<MemberId, const Entry*> highest_;  // by origin
  std::set<const Entry*> checked_;
};

}  // namespace tallyrun::sim::fault
