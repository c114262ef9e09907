// Makes a revocation bind a stolen node. A block names the roster under which its producers are judged, so a
// thief could go on naming an old one for ever, and no block shows when it was signed. So a block with a
// revoked producer's batch is taken only if there is reason to think it older than the revocation:
//
//   - an honest origin could still be saving such blocks, since a majority has only just had that roster;
//   - a weak quorum of voters has it, so that an honest one took it in time; or
//   - the governors say so.
#pragma once

#include "custody/talking/outbox.h"
#include "custody/talking/roster_agreement.h"
#include "ledger/validity.h"

namespace tallyrun::custody {

class Revocations {
 public:
  using OnVouched = std::function<void(MemberId origin, Instant now)>;

  Revocations(const Context& context, Outbox& outbox, const RosterAgreement& agreement, OnVouched on_vouched)
      : context_{context}, outbox_{outbox}, agreement_{agreement}, on_vouched_{std::move(on_vouched)} {}

  void follow_roster();
  // Of a valid block that follows `before`. If it may not be taken, the voters are asked about it.
  [[nodiscard]] bool admits(const ledger::Block& block, const ledger::Tip& before, Instant now);
  // Why the stream has stopped, once the voters have had the time to answer.
  ledger::BlockFlaw objection(MemberId origin, Instant now) const;
  void on_chain_reply(MemberId peer, const ChainReply& reply, Instant now);
  void tick(Instant now);

 private:
  struct Appeal {
    ledger::Tip before;  // the block in question
    std::string producer;
    Instant since;
    std::map<MemberId, Offset> synced;  // by the voters that agree with `before`
  };

  const ledger::Producer* revoked_in(const ledger::Block& block, Instant now) const;
  Offset vouched_until(MemberId origin) const;
  bool is_open(MemberId origin, const Appeal& appeal) const;

  const Context& context_;
  Outbox& outbox_;
  const RosterAgreement& agreement_;
  const OnVouched on_vouched_;
  std::map<std::uint64_t, Instant> binds_from_;  // for the versions up to each that was in force in this run
  std::map<MemberId, Appeal> appeals_;           // by origin
  Instant ask_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
