// What all parts of custody read. None of them can change it.
#pragma once

#include <fmt/format.h>

#include "base/member_map.h"
#include "base/random.h"
#include "custody/interface/settings.h"
#include "custody/interface/status.h"
#include "custody/interface/workers.h"
#include "custody/state/periods.h"
#include "ledger/boundary.h"
#include "store/archive.h"
#include "streams/carrier.h"

namespace tallyrun::custody {

// Jobs may use `self`, `network` and `archive`. The rest is for the engine's thread.
struct Context {
  Settings settings;  // only its memory ever changes
  const MemberId self;
  const ledger::NetworkId network;
  store::Archive& archive;
  streams::Carrier& carrier;
  Workers& workers;
  std::vector<ledger::SigningKey> keys;
  std::shared_ptr<const ledger::Roster> roster;
  std::vector<MemberId> peers;    // the roster's members, but for this one
  std::vector<MemberId> stayers;  // the peers that are not leaving
  std::vector<MemberId> awaited;  // the peers that are not suspended
  std::vector<MemberId> origins;  // whose streams it keeps copies of: the peers, and former members
  std::vector<MemberId> other_voters;
  std::size_t quorum_peers = 0;  // so many of those make a quorum, with this node if it votes
  std::size_t id_limit = 0;      // members' ids are below this, so it is the size of a table by member
  MemberMap<ledger::Withdrawals> withdrawals;
  Periods periods;

  void use(std::shared_ptr<const ledger::Roster> next);
  bool is_peer(MemberId member) const { return member != self && roster->find(member) != nullptr; }
  // Null unless that stream is closed.
  const ledger::StreamEnd* end_of(MemberId origin) const;
  // Where it ends then, and otherwise Tip{}.
  ledger::Tip last_tip_of(MemberId origin) const {
    return end_of(origin) != nullptr ? end_of(origin)->tip : ledger::Tip{};
  }
  // How many peers make a majority together with this node.
  std::size_t majority_peers() const { return (peers.size() + 1) / 2; }
  // How many stayers make a majority of the members that are not leaving, with this node if it is one.
  std::size_t majority_stayers() const;
  // For a start: a record that the node can do without. One that is spoiled is made blank, or the store would
  // count as damaged until its next write, which may never come.
  Bytes recall(std::string_view record, store::Store store) const;
  bool is_leaving(MemberId member) const;
  // The first roster, for a founder.
  const ledger::Roster& roster_before_admission() const;
  bool is_voter(MemberId member) const;
  // The newest of this member's keys that it has the secret of. Null once it has left the roster.
  const ledger::SigningKey* signing_key() const;
  // It takes a tenth of a millisecond.
  ledger::PairSecret pair_secret(MemberId peer) const;
  // Nothing if a few draws find none.
  std::optional<MemberId> random_live_peer(Random& random, Instant now) const;

  std::string name_of(MemberId member) const { return roster->name_of(member); }
  std::string names_of(std::span<const MemberId> members) const;

  Executor reads_of(MemberId origin) const {
    return origin == self ? Executor::kOriginReads : Executor::kReads;
  }
  // Runs `work()` on an executor, and then `finish(result, now)` on the engine's thread.
  template <typename Work, typename Finish>
  void run(Executor executor, Work work, Finish finish) const {
    workers.run(executor, [work = std::move(work), finish = std::move(finish)]() mutable -> Completion {
      return [result = work(), finish = std::move(finish)](Instant now) mutable {
        finish(std::move(result), now);
      };
    });
  }
};

inline Executor upkeep_of(store::Store store) {
  return store == store::Store::kOrigin ? Executor::kSync : Executor::kReplicaUpkeep;
}

}  // namespace tallyrun::custody
