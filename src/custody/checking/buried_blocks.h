// Searches the replicas for void blocks that lie under sound ones, which a node may have taken before it knew
// of the cutoff. It reads all above each final cutoff once in a run, at about the pace of a scrub.
//
// If the very recovery has built on the block, its origin has lied, and the block is given up. But a later
// start may rightly have adopted it, and withdrawn the cutoff, and then this may be the last copy of all that
// came since. So the node asks everybody for the withdrawal, and until it has one, the copy is disputed.
#pragma once

#include "custody/checking/void_blocks.h"

namespace tallyrun::custody {

class BuriedBlocks {
 public:
  BuriedBlocks(const Context& context, Outbox& outbox, const Keeper& keeper, CutoffBook& book,
               VoidBlocks& void_blocks, const Replicator& replicator, Feed& feed)
      : context_{context},
        outbox_{outbox},
        keeper_{keeper},
        book_{book},
        void_blocks_{void_blocks},
        replicator_{replicator},
        feed_{feed} {}

  void tick(Instant now);

 private:
  using Key = std::pair<MemberId, Cutoff>;
  struct Search {
    std::uint64_t next = 0, last = 0;  // heights; whatever was taken after `last` has passed the cutoff
    Instant due_at = kLongAgo;
    std::uint64_t passed = 0;  // the first block that could not be read, to which it returns in the end
    bool has_returned = false;
    bool is_found = false;     // the block at `next`, which is then read again once in a lease
    bool is_disputed = false;  // it is still there, and everybody has been asked
  };
  struct Step {
    std::uint64_t next = 0;
    bool is_found = false;
    bool is_own_work = false;  // the copy's last block is of the cutoff's own incarnation
  };

  static absl::StatusOr<Step> search(store::Archive& archive, const Key& key, std::uint64_t from);
  static void move_on(Search& search, std::uint64_t next, Instant now);
  bool is_void_above(const Key& key) const;
  void on_step(const Key& key, const absl::StatusOr<Step>& step, Instant now);
  void tell_readers(MemberId origin);

  const Context& context_;
  Outbox& outbox_;
  const Keeper& keeper_;
  CutoffBook& book_;
  VoidBlocks& void_blocks_;
  const Replicator& replicator_;
  Feed& feed_;
  std::map<Key, Search> searches_;
  bool is_reading_ = false;
};

}  // namespace tallyrun::custody
