// Makes a revocation bind a stolen node. A block names the roster under which its producers are judged, so a
// thief could go on naming an old one for ever, and no block shows when it was signed. So a block with a
// revoked producer's batch is taken only if there is reason to think it older than the revocation:
//
//   - an honest origin could still be saving such blocks, since a majority has only just had that roster;
//   - a weak quorum of voters has that very block or one built on it, so that an honest one took it in
//     time; or
//   - the governors say so.
#pragma once

#include <set>

#include "custody/talking/outbox.h"
#include "custody/talking/roster_agreement.h"
#include "ledger/validity.h"

namespace tallyrun::custody {

class Revocations {
 public:
  using OnVerdict = std::function<void(MemberId origin, Instant now)>;

  Revocations(const Context& context, Outbox& outbox, const RosterAgreement& agreement, OnVerdict on_verdict)
      : context_{context}, outbox_{outbox}, agreement_{agreement}, on_verdict_{std::move(on_verdict)} {}

  void follow_roster();
  // The revoked producer for whose sake the block may not be taken, or null.
  const ledger::Producer* bars(const ledger::HashedBlock& block, Instant now) const;
  // Asks the voters about a barred block and those after it. True until the verdict; false once, after one
  // against.
  [[nodiscard]] bool appeal(MemberId origin, std::vector<Landmark> chain, Instant now);
  // Why the stream stops at a barred block, once the voters have had a lease to get it.
  ledger::BlockFlaw objection(const ledger::HashedBlock& block, Instant now) const;
  void on_chain_reply(MemberId peer, const ChainReply& reply, Instant now);
  void tick(Instant now);

 private:
  struct Appeal {
    std::vector<Landmark> chain;
    std::map<MemberId, Landmark> held;  // by voter: the last of the chain that it is known to have
    unsigned questions = 0;
    Instant ends_at = kNever;  // unless it is open
    bool is_lost = false;
    std::optional<Instant> first_lost_at;
    std::set<Landmark> cleared;  // by those that were won, and not taken yet
  };

  void ask(MemberId origin, Appeal& appeal);

  const Context& context_;
  Outbox& outbox_;
  const RosterAgreement& agreement_;
  const OnVerdict on_verdict_;
  std::map<std::uint64_t, Instant> binds_from_;  // for the versions up to each that was in force in this run
  std::map<MemberId, Appeal> appeals_;           // by origin
};

}  // namespace tallyrun::custody
