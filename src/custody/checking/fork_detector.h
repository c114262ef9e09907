#pragma once

#include <map>
#include <set>

#include "custody/checking/branches.h"
#include "custody/committing/commits.h"

namespace tallyrun::custody {

// Compares streams with other members: those that are stuck or whose origin is silent, and now and then one
// at random. That finds forks, and tells what a silent origin cannot. Only signed evidence halts a stream.
class ForkDetector {
 public:
  ForkDetector(const Context& context, Outbox& outbox, Random& random, Kept<&Memory::forks> memory,
               Replicator& replicator, Commits& commits, Branches& branches, const Floors& floors,
               const Feed& feed)
      : context_{context},
        outbox_{outbox},
        random_{random},
        memory_{memory},
        replicator_{replicator},
        commits_{commits},
        branches_{branches},
        floors_{floors},
        feed_{feed} {}

  // Asks about the end of the stream, or for the peer's seal at `height`.
  void inquire(MemberId origin, MemberId peer, std::optional<std::uint64_t> height = std::nullopt);
  // Completes the reply, which has the query and what other parts know, and sends it.
  void on_chain_query(MemberId peer, ChainReply reply);
  void on_chain_reply(const ChainReply& reply);
  // Finds out whether a seal contradicts what this node has of that stream.
  void examine(const ledger::Seal& other);
  // A true floor that is not on this node's chain shows a fork, even where two seals cannot prove it to
  // others.
  void on_stray_floor(const ledger::Checkpoint& floor);
  // Stores it, tells its origin, and has the stream halted.
  void record(const Fork& fork, Instant now);
  void tick(Instant now);

 private:
  struct Findings {
    std::optional<Fork> fork;
    std::optional<ledger::Tip> intact_until;  // after that lies damage of another history
    std::optional<Landmark> replaced;         // a committed block, by one of a later epoch
    quorum::Epoch trimmed_epoch = 0;          // of that block, if only its seal is left
  };

  Fork confess(Fork fork) const;
  bool is_fork(const Fork& fork) const;
  void give_up_damaged_end(MemberId origin);
  void act_on(MemberId origin, const Findings& findings, Instant now);
  std::optional<MemberId> whom_to_ask(MemberId origin, Instant now);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  Kept<&Memory::forks> memory_;
  Replicator& replicator_;
  Commits& commits_;
  Branches& branches_;
  const Floors& floors_;
  const Feed& feed_;
  std::size_t turn_ = 0;        // among the origins
  std::set<MemberId> damaged_;  // streams, as of the last tick
  Instant audit_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
