#pragma once

#include "base/member_map.h"
#include "custody/state/context.h"
#include "custody/talking/outbox.h"
#include "custody/trimming/floors.h"

namespace tallyrun::custody {

// Whether this node's commits are of the history that stands. Members tell each other what they have released
// and keep by sequences, and once a quorum's disks are lost, those may name other batches.
//
// Histories part only where an origin starts. So a copy is in doubt from each start of its origin, and from
// this node's own, until another block commits on it, or the origin has found its commit point on its log.
// While the origin cannot say, any peer's word will do.
class Corroboration {
 public:
  using CommitPoint = std::function<ledger::Tip(MemberId origin)>;

  Corroboration(const Context& context, Outbox& outbox, Random& random, const LastNotes& notes,
                const Floors& floors, CommitPoint commit_point)
      : context_{context},
        outbox_{outbox},
        random_{random},
        notes_{notes},
        floors_{floors},
        commit_point_{std::move(commit_point)} {}

  void on_chain_reply(MemberId peer, const ChainReply& reply, Instant now);
  void tick(Instant now);

  bool is_in_doubt(MemberId origin) const;

 private:
  using Start = std::pair<ledger::Incarnation, bool>;  // an origin's, and whether it has settled
  struct Stream {
    std::optional<Start> start;            // the last that this node has heard of
    std::optional<std::uint64_t> doubted;  // the height of the commit point at that time
    Instant ask_at;
  };

  Start start_of(MemberId origin) const { return {notes_.of(origin).pulse.epoch, notes_.of(origin).settled}; }
  bool can_origin_say(MemberId origin, Instant now) const;
  void ask(MemberId origin, Instant now);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  const LastNotes& notes_;
  const Floors& floors_;
  const CommitPoint commit_point_;
  MemberMap<Stream> streams_;
};

}  // namespace tallyrun::custody
