// A recovery goes on without what its origin had signed and nobody else had got. Such a block may turn up
// again, and then looks like a fork. A cutoff tells the two apart.
//
// The origin signs where it goes on from. Each member countersigns that it holds nothing beyond, and will
// take nothing there that is older. Once all have, the cutoff is final and those blocks are void: no honest
// member held one, so no origin can rewrite a ledger this way.
#pragma once

#include <map>

#include "ledger/roster.h"
#include "ledger/seal.h"

namespace tallyrun::custody {

struct Cutoff {
  ledger::Incarnation incarnation = 0;  // of the recovery
  std::uint64_t height = 0;             // of the last block that it has adopted
  std::uint64_t roster_version = 0;     // whose members must countersign
  ledger::Signature signature{};        // the origin's

  bool excludes(ledger::Incarnation author, std::uint64_t at) const {
    return author < incarnation && at > height;
  }
  ledger::Digest digest(const ledger::Roster& roster, MemberId origin) const;
  // It covers the signature, so that it lapses with the origin's key, as the members' promises do. And each
  // roster that has set others aside, since a cutoff may name one that its countersigners do not have yet.
  ledger::Digest digest_to_countersign(const ledger::Roster& roster, MemberId origin) const;
  // The members of its roster who are still there. Nothing unless that roster and all since have stood:
  // one that was set aside may have left a member out, or have freed the members from their promise.
  std::optional<std::vector<MemberId>> parties(const ledger::Roster& roster) const;
  bool can_be_final(const ledger::Roster& roster) const { return parties(roster).has_value(); }
  auto operator<=>(const Cutoff&) const = default;
};

// The origin takes back its cutoffs up to this incarnation, as when a later start has adopted a block that
// one of them excludes. Whoever then takes that block has this to show, and the fork stands.
struct Withdrawal {
  ledger::Incarnation through = 0;
  ledger::Signature signature{};

  ledger::Digest digest(const ledger::Roster& roster, MemberId origin) const;
  bool operator==(const Withdrawal&) const = default;
};

// Unless it has, none of its cutoffs and withdrawals has lapsed.
bool has_given_up_keys(const ledger::Roster& roster, MemberId origin);

// All that a node knows of one origin's.
struct Cutoffs {
  // As many as fit in a message. An origin withdraws the oldest to make room.
  static constexpr std::size_t kCountMax = 8;

  Withdrawal withdrawal;
  std::map<Cutoff, bool> is_final;

  ledger::Incarnation last_incarnation() const {
    return is_final.empty() ? withdrawal.through : is_final.rbegin()->first.incarnation;
  }
  // Whether the block must not be taken.
  bool exclude(ledger::Incarnation author, std::uint64_t height) const;
  // If the block is void: the height of the last one before it that may not be.
  std::optional<std::uint64_t> void_after(ledger::Incarnation author, std::uint64_t height) const;
  bool is_void(const ledger::Seal& seal) const {
    return void_after(seal.incarnation, seal.height).has_value();
  }
  bool operator==(const Cutoffs&) const = default;
};

// The proof that a cutoff is final.
struct Certificate {
  Cutoff cutoff;
  std::map<MemberId, ledger::Signature> countersignatures;

  // Each of the cutoff's parties must have signed. With the origin they must make a weak quorum, or an origin
  // could name a roster so old that only its friends are left of it.
  [[nodiscard]] bool is_valid(const ledger::Roster& roster, MemberId origin) const;
  bool operator==(const Certificate&) const = default;
};

}  // namespace tallyrun::custody
