// Keeps out what a thief signs with a revoked producer's key, or with a member's retired one.
//
// Beyond the key's boundary, such a block is refused. Before it, a false one could never commit, but it would
// keep the true one from a node that is catching up. So a block there is taken only if
//
//   - it leads to the boundary, by its hash;
//   - a weak quorum of voters holds it, which spares a node from reading a long stream backwards first; or
//   - for a member's key: a block under a present key is built on it.
#pragma once

#include <set>

#include "custody/delivering/lineages.h"
#include "custody/delivering/verify.h"
#include "custody/talking/outbox.h"

namespace tallyrun::custody {

class Revocations {
 public:
  using OnVerdict = std::function<void(MemberId origin, Instant now)>;
  using Chain = std::span<const SignedBlock* const>;
  enum class Verdict { kPasses, kUnproven, kForged, kBeyond };

  Revocations(const Context& context, Outbox& outbox, Lineages& lineages, OnVerdict on_verdict)
      : context_{context}, outbox_{outbox}, lineages_{lineages}, on_verdict_{std::move(on_verdict)} {}

  Verdict judge(const SignedBlock& block) const;
  // Notes what an unbroken chain of blocks after `taken` proves by itself.
  void study(const ledger::Tip& taken, Chain chain);
  // Asks who holds what is still unproven of such a chain. True until the answer; false once, if too few do.
  [[nodiscard]] bool inquire(const ledger::Tip& taken, Chain chain, Instant now);
  void on_chain_reply(MemberId peer, const ChainReply& reply, Instant now);
  void tick(Instant now);

  void on_taken(const ledger::Tip& before, const SignedBlock& block);
  // By the version that has revoked a producer: before the first block of that producer which was taken in
  // this run, while it had no boundary yet.
  const std::map<std::uint64_t, ledger::Tip>& before_unbounded(MemberId origin) const {
    return before_unbounded_.of(origin);
  }

 private:
  struct Inquiry {
    std::vector<Landmark> chain;
    std::map<MemberId, Landmark> held;  // by voter: the last of the chain that it is known to have
    unsigned questions = 0;
    Instant ends_at = kNever;  // unless it is open
    bool has_failed = false;
    std::set<Landmark> proven;  // by earlier ones, and not taken yet
  };

  const ledger::Boundary* boundary_for(const SignedBlock& block) const;
  void ask(MemberId origin, Inquiry& inquiry);

  const Context& context_;
  Outbox& outbox_;
  Lineages& lineages_;
  const OnVerdict on_verdict_;
  MemberMap<std::set<Landmark>> built_on_;  // by origin: under a retired key, and then under a present one
  std::map<MemberId, Inquiry> inquiries_;   // by origin
  MemberMap<std::map<std::uint64_t, ledger::Tip>> before_unbounded_;
};

}  // namespace tallyrun::custody
