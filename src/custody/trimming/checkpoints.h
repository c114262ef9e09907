#pragma once

#include <set>

#include "custody/delivering/feed.h"
#include "custody/delivering/walk.h"
#include "custody/keeping/keeper.h"
#include "custody/trimming/floors.h"

namespace tallyrun::custody {

// The points of each copy at which a watermark or a floor can stand.
//
// To make a checkpoint afterwards takes reading all blocks since the one before. So some are noted as the
// blocks come: at heights that are multiples of a power of two, which all members thereby agree on, and where
// a stream stands still. Any other is made by a walk, once somebody has wanted it for a while.
class Checkpoints {
 public:
  using CommitPoint = std::function<ledger::Tip(MemberId origin)>;
  // Null unless it is at hand. It may be costly.
  using AtEnd = std::function<std::optional<ledger::Checkpoint>(MemberId origin)>;
  // The last checkpoint that each has been given is kept for it.
  enum class Use { kWatermark, kVotersFloor, kOwnFloor, kOverdue, kAsked, kEnd };
  // Why trimming may not take its time, which is otherwise a part of the retention.
  struct Haste {
    bool is_disk_full = false;
    bool is_floor_awaited = false;  // by a member that cannot go on without
  };
  enum class Place { kOnCopy, kElsewhere, kBeingRead, kUnknown };

  Checkpoints(const Context& context, const Keeper& keeper, const Feed& feed, const Floors& floors,
              CommitPoint commit_point, AtEnd at_end)
      : context_{context},
        keeper_{keeper},
        feed_{feed},
        floors_{floors},
        commit_point_{std::move(commit_point)},
        at_end_{std::move(at_end)} {}

  // The copy goes on with this block, whatever it has had in its place. True if its checkpoint is wanted.
  [[nodiscard]] bool on_block(MemberId origin, const ledger::Tip& tip);
  void note(ledger::Checkpoint checkpoint);
  // The copy no longer has the blocks that it had from there on.
  void forget_from(MemberId origin, std::uint64_t height);
  void tick(Haste haste, Instant now);

  // Between a node's lists.
  Duration round() const { return round_; }
  // The stream has gone on without a commit of this copy, or it is the node's own log, and has forked.
  bool is_halted(MemberId origin) const {
    return (origin == context_.self && keeper_.has_forked(origin)) || feed_.stream(origin).halted;
  }
  // The height up to which the copy is synced, and will stand. A halted one is evidence, and has none.
  std::uint64_t settled(MemberId origin);
  // The last one that is at hand, from the floor on; or null.
  const ledger::Checkpoint* last_within(MemberId origin, const Goal& goal) const;
  // The tip of the last one up to that height, whether settled or not, but within a closed stream.
  ledger::Tip last_to_trim(MemberId origin, std::uint64_t height) const;
  // Like `last_within`, but it makes a better one if that is due. The goal must be settled.
  const ledger::Checkpoint* reach(MemberId origin, Use use, const Goal& goal, Instant now);
  // Likewise, but one that other nodes are likely to choose too: the roundest above that height.
  const ledger::Checkpoint* reach_round(MemberId origin, Use use, std::uint64_t above, const Goal& goal,
                                        Instant now);
  // Its last walk has failed, for damage or for lack of a checkpoint to begin at.
  bool is_stuck(MemberId origin) const { return streams_.of(origin).is_stuck; }
  // Of the block with that height and mark. It begins a read if it must.
  Place place_of(MemberId origin, std::uint64_t height, ledger::Mark mark);

 private:
  struct Wish {
    std::optional<ledger::Checkpoint> given;
    Goal goal;
    Instant since;
    bool is_walked = false;
  };
  struct Stream {
    std::map<std::uint64_t, ledger::Checkpoint> noted;           // by height
    std::array<Wish, 6> wishes;                                  // by use
    std::map<std::uint64_t, std::optional<ledger::Mark>> marks;  // by height, as read
    std::set<std::uint64_t> to_read;
    std::uint64_t floor = 0, top = 0;  // heights; nothing above the second is known
    std::uint64_t end_seen = 0;
    std::size_t room = kNotedMax;
    int cuts = 0;
    Instant walk_at = kLongAgo;  // at the earliest; never during a walk
    bool is_reading = false, is_stuck = false;

    Wish& wish(Use use) { return wishes.at(static_cast<std::size_t>(use)); }
    // Between the heights that are noted.
    std::uint64_t step() const { return step_for(room); }
    std::uint64_t step_for(std::size_t count) const;
  };
  static constexpr std::size_t kNotedMax = 64;

  template <typename Visit>
  void visit(MemberId origin, Visit visitor) const;
  void note_end(MemberId origin, Stream& stream);
  bool has_waited(Use use, const Wish& wish, Instant now) const;
  void walk(MemberId origin, Use use, const ledger::Checkpoint& from, const Goal& goal);
  void read_marks(MemberId origin, Stream& stream);

  const Context& context_;
  const Keeper& keeper_;
  const Feed& feed_;
  const Floors& floors_;
  const CommitPoint commit_point_;
  const AtEnd at_end_;
  MemberMap<Stream> streams_;
  Duration round_{}, patience_{};
  Instant reread_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
