#pragma once

#include "custody/delivering/checks.h"
#include "custody/delivering/feed.h"
#include "custody/delivering/replica_writer.h"
#include "custody/delivering/revocations.h"
#include "custody/delivering/stream_states.h"
#include "custody/keeping/orphan_files.h"
#include "custody/state/sealed_tip.h"

namespace tallyrun::custody {

// Turns the multicast's candidates into stored blocks: verified in parallel, appended in order.
// A block that is not valid is never stored: its stream stops there until a valid one comes in its place.
// A node that recovers receives its own stream like any other.
class Replicator {
 public:
  using OnGrowth = std::function<void(MemberId origin, const ledger::Tip& end)>;

  Replicator(const Context& context, Outbox& outbox, OrphanFiles& orphans, StreamStates& states,
             Revocations& revocations, Feed& feed, OnStored on_stored, OnGrowth on_growth)
      : context_{context},
        outbox_{outbox},
        orphans_{orphans},
        states_{states},
        revocations_{revocations},
        feed_{feed},
        on_stored_{std::move(on_stored)},
        on_growth_{std::move(on_growth)} {}

  // Begins to gather the streams that it has not known before. The node's own begins closed.
  void follow_roster(Instant now);
  // Until then it takes nothing, since the roster on the disk may trust keys that were stolen meanwhile.
  void trust_roster(Instant now);
  void on_candidates(std::vector<streams::Extract> candidates);
  // Takes what has been checked and need wait no longer.
  void take_checked(MemberId origin, Instant now);
  void tick(Instant now);

  void set_open(MemberId origin, bool open, Instant now);
  // It is neither taken nor supplied beyond that.
  void set_limit(MemberId origin, Offset limit, Instant now);
  // Forgets the bytes that were gathered but not taken.
  void restart(MemberId origin, Instant now);
  // What the stream waited for has come. A closed one stays as it is: the node's own may be in service by
  // now, and a restart would move its end past blocks that are saved but not yet published.
  void wake(MemberId origin, Instant now) {
    if (at(origin).open) restart(origin, now);
  }
  // Forgets the whole stream, and goes on from `tip`. Going back, a replica keeps what lies before it.
  void jump(MemberId origin, const ledger::Tip& tip, Instant now);
  // Likewise forwards, but the blocks above `height` may be orphans, and are kept as such.
  void jump_from(MemberId origin, std::uint64_t height, const ledger::Tip& tip, Instant now);
  // Goes on from `tip` too, but keeps the blocks up to `committed`. Those after that may be orphans.
  void jump_keeping(MemberId origin, const ledger::Tip& committed, const ledger::Tip& tip, bool has_orphans,
                    Instant now);
  // Like `jump` for the node's own stream, whose segments are kept for `resubmit`, with an alarm.
  void set_log_aside(const ledger::Tip& tip, Instant now);
  // The node's own log goes on from `tip`, if it is still empty. What lies before that is then a hole.
  void skip(const ledger::Tip& tip, Instant now);
  // Drops the blocks after `tip`, which are orphans. Only Commits may ask for that.
  void truncate(MemberId origin, const ledger::Tip& tip, Instant now);
  // The voters have committed another block in its place. Whoever supplied it would be asked first again, so
  // from now on it is rejected like a false one. That lasts until the next roster, which may close the stream
  // on either side.
  void shun(MemberId origin, const ledger::Digest& block) { at(origin).shunned = block; }
  // Gives up what a replica has past `tip`, if all of that is still damaged when its turn comes.
  void cut(MemberId origin, const ledger::Tip& tip, Instant now);

  // The end of what is verified, and stored or about to be.
  const ledger::Tip& taken(MemberId origin) const { return at(origin).taken; }
  bool idle(MemberId origin) const { return at(origin).writes == 0; }
  // Whether the node is in a state to judge and store more of the stream.
  bool could_take(MemberId origin) const { return can_judge(origin) && !cannot_store(origin); }
  bool can_judge(MemberId origin) const { return at(origin).can_judge; }
  // Whether what comes next in the stream has been rejected.
  bool stuck(MemberId origin) const { return at(origin).failures > 0; }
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
  bool is_full() const {
    return std::ranges::any_of(context_.origins, std::bind_front(&Replicator::cannot_store, this));
  }

 private:
  using Blocks = std::vector<store::ChecksummedBlock>;
  // What the multicast is told once the writes in progress have ended. A later one overrides an earlier.
  enum class Verdict { kNone, kReject, kSeek, kPause };
  struct Jump {
    ledger::Tip to;
    bool is_cut = false, keeps_files = false, leaves_hole = false;
    std::optional<std::uint64_t> orphans_above;
    std::optional<ledger::Tip> keeps_until;
  };
  struct Stream {
    bool known = false, open = false, paused = false;
    bool can_judge = false;  // more blocks are wanted, and the state that they must follow is known
    int pauses = 0;          // since a block was last stored
    Instant resume_at, grew_at = kLongAgo;
    Offset grew_to = 0;
    Offset end = UINT64_MAX, limit = UINT64_MAX;
    std::size_t retired_keys = 0;  // under which the candidates are checked
    bool has_warned = false;       // of a block beyond a boundary, since one was last taken
    ledger::Tip taken;
    Offset expected = 0;  // where the next candidate begins
    int writes = 0;
    bool last_write_failed = false;
    int failures = 0;  // since a block was last taken
    std::optional<ledger::Digest> shunned;
    ledger::BlockFlaw flaw;
    std::shared_ptr<const ledger::Roster> flawed_under;
    std::uint64_t awaited_roster = 0;  // which its next block names
    Verdict verdict = Verdict::kNone;
    std::optional<Jump> jump;
  };

  const Stream& at(MemberId origin) const { return streams_.at(index_of(origin)); }
  Stream& at(MemberId origin) { return streams_.at(index_of(origin)); }
  Executor executor_of(MemberId origin) const {
    return origin == context_.self ? Executor::kOriginLog : Executor::kReplicas;
  }

  bool goes_back(const SignedBlock& block) const;
  bool awaits_voters(MemberId origin, Instant now);
  Verdict refuse_beyond_boundary(const SignedBlock& block);
  // Of the next block. The readers are told, until one is taken.
  void set_flaw(MemberId origin, ledger::BlockFlaw flaw);
  Verdict take(MemberId origin, Checks::Check& check, Blocks& taken);
  void await_roster(MemberId origin, std::uint64_t version);
  void append(MemberId origin, const ledger::Tip& before, Blocks blocks, std::size_t charge);
  void on_log_synced(const absl::Status& status, Instant now);
  void sync_log_again();
  void on_refusal(MemberId origin, const absl::Status& status, Instant now);
  void on_written(MemberId origin, const absl::Status& status, Instant now);
  bool drop_amended_flaw(MemberId origin);
  void interrupt(MemberId origin, Verdict verdict, Instant now);
  void conclude(MemberId origin, Instant now);
  void write_jump(MemberId origin, const Jump& jump);

  const Context& context_;
  Outbox& outbox_;
  OrphanFiles& orphans_;
  StreamStates& states_;
  Revocations& revocations_;
  Feed& feed_;
  OnStored on_stored_;
  OnGrowth on_growth_;
  std::vector<Stream> streams_;
  Checks checks_{context_, std::bind_front(&Replicator::take_checked, this)};
  ReplicaWriter writer_{context_};
  std::vector<ReplicaWriter::OnWritten> unsynced_;  // of the node's own log
  Instant complained_at_ = kLongAgo;
  bool trusts_roster_ = false, is_syncing_log_ = false;
};

}  // namespace tallyrun::custody
