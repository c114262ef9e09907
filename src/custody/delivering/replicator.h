#pragma once

#include "custody/delivering/checks.h"
#include "custody/delivering/feed.h"
#include "custody/delivering/incarnation_ends.h"
#include "custody/delivering/replica_writer.h"
#include "custody/delivering/revocations.h"
#include "custody/delivering/stream_states.h"
#include "custody/keeping/keeper.h"
#include "custody/state/sealed_tip.h"

namespace tallyrun::custody {

// Turns the multicast's candidates into stored blocks: verified in parallel, appended in order.
// A block that is not valid is never stored: its stream stops there until a valid one comes in its place.
// One that waits for its origin's word is held meanwhile, since it may have taken minutes to gather.
// A node that recovers receives its own stream like any other.
class Replicator {
 public:
  // Blocks of earlier incarnations pass only as far as `limit`.
  struct Gate {
    ledger::Incarnation incarnation = 0;
    Offset limit = 0;

    bool operator==(const Gate&) const = default;
  };
  using OnGrowth = std::function<void(MemberId origin, const ledger::Tip& end)>;

  Replicator(const Context& context, Outbox& outbox, const Keeper& keeper, StreamStates& states,
             IncarnationEnds& ends, Lineages& lineages, Revocations& revocations, Vouching& vouching,
             Feed& feed, OnStored on_stored, OnGrowth on_growth)
      : context_{context},
        outbox_{outbox},
        keeper_{keeper},
        states_{states},
        ends_{ends},
        lineages_{lineages},
        revocations_{revocations},
        vouching_{vouching},
        feed_{feed},
        on_stored_{std::move(on_stored)},
        on_growth_{std::move(on_growth)} {}

  // Begins to gather the streams that it has not known before. The node's own begins closed.
  void follow_roster(Instant now);
  void on_candidates(std::vector<streams::Extract> candidates);
  // Candidates that are proven to lead to the end of a closed stream, so that no fence holds them back. They
  // push aside the multicast's, if they go on from taken().
  void supply(std::vector<streams::Extract> candidates, Instant now);
  // Takes what has been checked and need wait no longer.
  void take_checked(MemberId origin, Instant now);
  void tick(Instant now);

  void set_gate(MemberId origin, Gate gate, Instant now);
  void set_open(MemberId origin, bool open, Instant now);
  // Of the next block. The readers are told, until one is taken. One that may be genuine only stalls its
  // stream.
  void set_flaw(MemberId origin, ledger::BlockFlaw flaw,
                StreamFault::Kind kind = StreamFault::Kind::kStalled);
  // Forgets the bytes that were gathered but not taken. Blocks that are held are judged again instead.
  void restart(MemberId origin, Instant now);
  // What the stream waited for has come. A closed one stays as it is: the node's own may be in service by
  // now, and a restart would move its end past blocks that are saved but not yet published.
  void wake(MemberId origin, Instant now) {
    if (at(origin).open) restart(origin, now);
  }
  // Forgets the whole stream, and goes on from `tip`. Going back, a replica keeps what lies before it.
  void jump(MemberId origin, const ledger::Tip& tip, Instant now);
  // Likewise for the node's own stream, whose segments are kept for `resubmit`, with an alarm.
  void set_log_aside(const ledger::Tip& tip, Instant now);
  // Gives up what a replica has past `tip`, if all of that is still damaged when its turn comes.
  void cut(MemberId origin, const ledger::Tip& tip, Instant now);

  // The end of what has passed the gate, stored or about to be.
  const ledger::Tip& taken(MemberId origin) const { return at(origin).taken; }
  // Of the last block that was taken in this run.
  ledger::Incarnation incarnation(MemberId origin) const { return at(origin).incarnation; }
  const Gate& gate(MemberId origin) const { return at(origin).gate; }
  bool idle(MemberId origin) const { return at(origin).writes == 0; }
  // Whether the node is in a state to judge and store more of the stream.
  bool could_take(MemberId origin) const { return can_judge(origin) && !cannot_store(origin); }
  bool can_judge(MemberId origin) const { return at(origin).can_judge; }
  // Whether what comes next in the stream has been rejected or fenced off.
  bool stuck(MemberId origin) const { return at(origin).failures > 0; }
  // Its next block has come, and its origin has not said that it adopts that.
  bool is_at_gate(MemberId origin) const { return at(origin).gated_at == at(origin).taken; }
  // What was wrong with the block that the origin signed to come next.
  const ledger::BlockFlaw& flaw(MemberId origin) const { return at(origin).flaw; }
  // Whether it has all of a closed stream.
  bool is_complete(MemberId origin) const { return at(origin).taken.offset >= at(origin).end; }
  // Whether the next block is arriving or being checked, and nothing is known that would keep it off the
  // disk.
  bool is_underway(MemberId origin, Instant now) const;
  Instant grew_at(MemberId origin) const { return at(origin).grew_at; }
  // The end of the last block that a peer has supplied to this process.
  Offset grew_to(MemberId origin) const { return at(origin).grew_to; }
  bool cannot_store(MemberId origin) const { return at(origin).last_write_failed; }

 private:
  using Blocks = std::vector<store::ChecksummedBlock>;
  // What the multicast is told once the writes in progress have ended. A later one overrides an earlier.
  enum class Verdict { kNone, kReject, kSeek, kPause };
  // While it lasts, nothing more of the stream is gathered.
  struct Hold {
    Instant since;
    std::size_t bytes = 0;
  };
  struct Jump {
    ledger::Tip to;
    bool is_cut = false, keeps_files = false;
  };
  struct Stream {
    bool known = false, open = false, paused = false;
    bool can_judge = false;  // more blocks are wanted, and the state that they must follow is known
    int pauses = 0;          // since a block was last stored
    Instant resume_at, grew_at = kLongAgo;
    Offset grew_to = 0;
    Gate gate;
    Offset end = UINT64_MAX;  // by the roster
    ledger::Tip taken;
    std::optional<ledger::Tip> gated_at;
    ledger::Incarnation incarnation = 0;
    Offset expected = 0;  // where the next candidate begins
    int writes = 0;
    bool last_write_failed = false;
    int failures = 0;  // since a block was last taken
    ledger::BlockFlaw flaw;
    std::shared_ptr<const ledger::Roster> flawed_under;
    std::uint64_t awaited_roster = 0;  // which its next block names
    Verdict verdict = Verdict::kNone;
    std::optional<Hold> hold;
    std::optional<Jump> jump;
  };

  const Stream& at(MemberId origin) const { return streams_.at(index_of(origin)); }
  Stream& at(MemberId origin) { return streams_.at(index_of(origin)); }
  Executor executor_of(MemberId origin) const {
    return origin == context_.self ? Executor::kOriginLog : Executor::kReplicas;
  }

  bool is_cut_off(const ledger::BlockHeader& block) const;
  bool leads_to_end(const SignedBlock& block, Instant now);
  bool is_barred(const SignedBlock& block, Instant now) const;
  bool awaits_voters(MemberId origin, Instant now);
  // No verdict, if the rest of the check must wait for its origin's word.
  std::optional<Verdict> take(MemberId origin, Checks::Check& check, Blocks& taken, Instant now);
  [[nodiscard]] bool hold(MemberId origin, Instant now);
  void await_roster(MemberId origin, std::uint64_t version);
  void append(MemberId origin, const ledger::Tip& before, Blocks blocks, std::size_t charge);
  void on_written(MemberId origin, const absl::Status& status, Instant now);
  bool drop_amended_flaw(MemberId origin);
  void interrupt(MemberId origin, Verdict verdict, Instant now);
  void conclude(MemberId origin, Instant now);
  void write_jump(MemberId origin, const Jump& jump);

  const Context& context_;
  Outbox& outbox_;
  const Keeper& keeper_;
  StreamStates& states_;
  IncarnationEnds& ends_;
  Lineages& lineages_;
  Revocations& revocations_;
  Vouching& vouching_;
  Feed& feed_;
  OnStored on_stored_;
  OnGrowth on_growth_;
  std::vector<Stream> streams_;
  Checks checks_{context_, std::bind_front(&Replicator::take_checked, this)};
  ReplicaWriter writer_{context_, vouching_};
  Instant complained_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
