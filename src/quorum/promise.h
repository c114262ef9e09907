// The first phase of Paxos, for one member's stream. A member that starts signs a Prepare for a higher epoch.
// Each voter promises at most one for each epoch, and none below one that it has promised. From then on it
// votes for no block of an earlier epoch, but see leeway.h.
#pragma once

#include <functional>

#include "base/member_map.h"
#include "base/time.h"
#include "ledger/keys.h"
#include "quorum/chain.h"
#include "quorum/handover.h"

namespace tallyrun::quorum {

// Whether a key that the roster gives this member has signed that.
using Verifier = std::function<bool(MemberId, const ledger::Digest&, const ledger::Signature&)>;

struct Prepare {
  MemberId member{};
  Epoch epoch = 0;
  std::uint64_t nonce = 0;  // so that a disk which has gone back cannot ask for an epoch a second time
  ledger::Signature signature{};
  Rank kept;  // the epoch block's parent will rank no lower

  ledger::Digest digest(const ledger::NetworkId& network) const;
  bool operator==(const Prepare&) const = default;
};

// A voter's word that it has synced that Prepare, and how far it held that member's stream afterwards.
struct Promise {
  Rank tip;                // or what the member keeps, if that is more
  Generation settled = 0;  // by the voter's knowledge: the configurations from this one on were in force
  ledger::Signature signature{};

  ledger::Digest digest(const ledger::NetworkId& network, const Prepare& prepare,
                        const ledger::Digest& configuration) const;
  bool operator==(const Promise&) const = default;
};

// The highest Prepare that this node knows of each member.
class Promises {
 public:
  // So a member that starts again and again costs the others little.
  static constexpr Duration kBetweenGrantsMin = 500ms;

  void use(const ledger::NetworkId& network, Verifier verifier);

  // Blank if there is none.
  const Prepare& of(MemberId member) const { return promised_.of(member).prepare; }
  std::vector<Prepare> all() const;
  // Rises with each change.
  std::uint64_t changes() const { return changes_; }

  // These are true if it takes the place of a lower one. The first is for one that its member has sent.
  [[nodiscard]] bool grant(const Prepare& prepare, Instant now);
  [[nodiscard]] bool adopt(const Prepare& prepare);
  // A promise lapses with the key that asked for it, so no thief can use up a member's epochs. True if so.
  [[nodiscard]] bool drop_if_unsigned(MemberId member);

 private:
  struct Promised {
    Prepare prepare;
    Instant granted_at = kLongAgo;
  };

  bool is_signed(const Prepare& prepare) const;

  ledger::NetworkId network_{};
  Verifier verifier_;
  MemberMap<Promised> promised_;
  std::uint64_t changes_ = 0;
};

}  // namespace tallyrun::quorum
