// Makes the revocation of a producer, and the retirement of a member's key, bind whoever still has that key.
// No block shows when it was signed, and a thief could go on naming an old roster or an old height for ever.
// So a block with such a signature is taken only if there is reason to think it genuine:
//
//   - it leads to the block that the governors have named by its hash, in ratifying or in retiring;
//   - a weak quorum of voters vouches for that very block or one built on it, so that an honest one took it
//   in
//     time;
//   - for a producer: it leads to a block that this node has held itself, on a disk that it has lost since;
//   - for a producer: an honest origin could still be saving such blocks, since a majority has only just had
//     that roster; or
//   - for a member's key: a block under a present key is built on it.
#pragma once

#include <set>

#include "custody/delivering/lineages.h"
#include "custody/delivering/verify.h"
#include "custody/delivering/vouching.h"
#include "custody/keeping/keeper.h"
#include "custody/talking/outbox.h"

namespace tallyrun::custody {

class Revocations {
 public:
  using OnVerdict = std::function<void(MemberId origin, Instant now)>;
  using Chain = std::span<const SignedBlock* const>;
  // Why a block may not be taken.
  struct Bar {
    const ledger::Producer* producer = nullptr;  // who is revoked; null for a retired key of the origin
    ledger::Tip named;                           // what leads there is exempt
  };

  Revocations(const Context& context, Outbox& outbox, Kept<&Memory::once_held> memory,
              const Vouching& vouching, Lineages& lineages, OnVerdict on_verdict)
      : context_{context},
        outbox_{outbox},
        memory_{memory},
        vouching_{vouching},
        lineages_{lineages},
        on_verdict_{std::move(on_verdict)} {}

  void follow_roster();
  std::optional<Bar> bars(const SignedBlock& block, Instant now) const;
  // Whether a retired key has signed it, and another block is known to belong in its place.
  bool is_forged(const SignedBlock& block) const;
  // Lifts the bars that an unbroken chain of blocks after `taken` disposes of by itself.
  void study(const ledger::Tip& taken, Chain chain, Instant now);
  // Asks the voters about what is still barred of such a chain. True until the verdict; false once, after one
  // against.
  [[nodiscard]] bool appeal(const ledger::Tip& taken, Chain chain, Instant now);
  // Why the stream stops at a barred block, once the voters have had a lease to get it, and no trace may yet
  // let it pass.
  ledger::BlockFlaw objection(const SignedBlock& block, Instant now) const;
  void on_chain_reply(MemberId peer, const ChainReply& reply, Instant now);
  // A trace of that stream has got further, so there is no cause for alarm yet.
  void on_traced(MemberId origin, Instant now);
  void tick(Instant now);

 private:
  struct Appeal {
    std::vector<Landmark> chain;
    bool origin_vouches = false;                // by signing, with a key that is not retired
    std::map<MemberId, Landmark> held;          // by voter: the last of the chain that it is known to have
    std::map<MemberId, std::uint64_t> trimmed;  // by voter: a height
    unsigned questions = 0;
    Instant ends_at = kNever;  // unless it is open
    bool is_lost = false;
    std::optional<Instant> first_lost_at;
    Landmark named;              // by the first bar
    bool is_named_held = false;  // by some member's word
    std::set<Landmark> cleared;  // by those that were won, and not taken yet
  };

  bool hangs_on_retired_key(const SignedBlock& block) const;
  bool leads_to(const ledger::Tip& named, const SignedBlock& block) const;
  std::vector<MemberId> keepers_of(MemberId origin) const;
  void ask(MemberId origin, Appeal& appeal);
  void ask_who_holds(MemberId origin, const ledger::Tip& named, Appeal& appeal);
  ledger::Tip once_held(MemberId origin) const;
  void remember_what_is_held();

  const Context& context_;
  Outbox& outbox_;
  Kept<&Memory::once_held> memory_;
  const Vouching& vouching_;
  Lineages& lineages_;
  const OnVerdict on_verdict_;
  std::map<std::uint64_t, Instant> binds_from_;  // for the versions up to each that was in force in this run
  MemberMap<std::set<Landmark>> built_on_;  // by origin: under a retired key, and then under a present one
  std::map<MemberId, Appeal> appeals_;      // by origin
};

}  // namespace tallyrun::custody
