#pragma once

#include <map>
#include <set>

#include "custody/delivering/fences.h"
#include "custody/trimming/checkpoints.h"

namespace tallyrun::custody {

// Compares streams with other members: those that are stuck or whose origin is silent, and now and then one
// at random. That finds forks, and tells what a silent origin cannot. Only signed evidence halts a stream.
class ForkDetector {
 public:
  ForkDetector(Context& context, const Keeper& keeper, Replicator& replicator, Fences& fences,
               const Checkpoints& checkpoints, OnFork on_fork);

  // Asks about the end of the stream or, from a peer that holds less, about its block at `height`.
  void inquire(MemberId origin, MemberId peer, std::uint64_t height = UINT64_MAX);
  // Each query, reply or proof may cost a read or a signature check, so each peer has a ration.
  [[nodiscard]] bool has_time_for(MemberId peer);
  void on_chain_query(MemberId peer, const ChainQuery& query);
  void on_chain_reply(MemberId peer, const ChainReply& reply, Instant now);
  // Finds out whether a seal contradicts what this node has of that stream.
  void examine(const ledger::Seal& other);
  void tick(Instant now);

 private:
  bool may_read();
  void give_up_damaged_end(MemberId origin);
  void give_up(MemberId origin, const ledger::Tip& from, Instant now);
  std::optional<MemberId> whom_to_ask(MemberId origin, Instant now);

  Context& context_;
  const Keeper& keeper_;
  Replicator& replicator_;
  Fences& fences_;
  const Checkpoints& checkpoints_;
  OnFork on_fork_;
  std::size_t turn_ = 0;             // among the origins
  std::set<MemberId> damaged_;       // streams, as of the last tick
  int reads_left_ = 0;               // until the next tick
  std::map<MemberId, int> letters_;  // since the last tick
  Instant audit_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
