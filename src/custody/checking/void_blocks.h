// Looks for blocks on this node's disk that a cutoff excludes, as after a backup was put back.
//
// A replica gives up those that are void, and says so to its log and its readers. An origin that has adopted
// such a block stands by it, and withdraws the cutoff.
#pragma once

#include "custody/checking/cutoff_book.h"
#include "custody/committing/commits.h"

namespace tallyrun::custody {

class VoidBlocks {
 public:
  VoidBlocks(const Context& context, Outbox& outbox, const Keeper& keeper, CutoffBook& book,
             Lineages& lineages, Replicator& replicator, Feed& feed, Commits& commits)
      : context_{context},
        outbox_{outbox},
        keeper_{keeper},
        book_{book},
        lineages_{lineages},
        replicator_{replicator},
        feed_{feed},
        commits_{commits} {}

  // This node may hold a void block there.
  void look_for(MemberId origin, std::uint64_t height);
  // `run` is the node's incarnation, if it has settled.
  void tick(std::optional<ledger::Incarnation> run);

 private:
  struct Stream {
    Cutoffs seen;
    std::optional<std::uint64_t> suspect;  // the height of the block to look at
    bool is_reading = false;
    bool is_unproven = false;  // it holds void blocks that may lead to the end of a closed stream
  };

  void examine_replica(MemberId origin);
  void end_doubt(MemberId origin);
  void await_proof(MemberId origin, const ledger::Tip& after, Instant now);
  void give_up(MemberId origin, const ledger::Tip& after, Instant now);
  void examine_log(ledger::Incarnation run);

  const Context& context_;
  Outbox& outbox_;
  const Keeper& keeper_;
  CutoffBook& book_;
  Lineages& lineages_;
  Replicator& replicator_;
  Feed& feed_;
  Commits& commits_;
  std::map<MemberId, Stream> streams_;
  ledger::Incarnation examined_in_ = 0;  // the run whose log agrees with the cutoffs that were seen
};

}  // namespace tallyrun::custody
