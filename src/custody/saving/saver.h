#pragma once

#include <deque>

#include "absl/container/node_hash_map.h"
#include "custody/keeping/keeper.h"
#include "custody/saving/retry_state.h"
#include "custody/saving/submission.h"
#include "custody/state/context.h"
#include "custody/state/sealed_tip.h"
#include "custody/talking/outbox.h"
#include "ledger/checkpoint.h"
#include "ledger/cursor.h"

namespace tallyrun::custody {

// The way of an admitted batch: seal, append and sync, hand out the receipt, and only then forward.
// Blocks that are drafted during one sync share the next.
class Saver {
 public:
  // What the next block is to say about the order of all streams, if anything.
  using TakeEntry = std::function<Bytes()>;

  Saver(const Context& context, Outbox& outbox, Keeper& keeper, RetryState& retries, OnStored on_saved,
        TakeEntry take_entry)
      : context_{context},
        outbox_{outbox},
        latest_time_ms_{keeper},
        retries_{retries},
        on_saved_{std::move(on_saved)},
        take_entry_{std::move(take_entry)} {}

  // The log ends there, and the retry state has caught up with it.
  void begin(ledger::Incarnation incarnation, const SealedTip& end, const ledger::Checkpoint& last_sound);
  // Writes the epoch block. If the disk is full, the call must be repeated.
  void open_epoch(Bytes proof);
  // Whether the other members would take a batch of this number next.
  bool is_free(ledger::Number number) const {
    return drafted_.numbers.find(number) == ledger::Known::kNeverSaved;
  }
  // The version that the log names. Nothing may be added under an older roster.
  std::uint64_t roster_version() const { return drafted_.roster_version; }
  // Takes a checked batch for the next block. Its number must be free, and its producer in force.
  void add(Submission submission);
  // Ends that block, and returns about how large it will be: zero if it has neither batches nor an entry.
  std::size_t close_block();
  void poll(Instant now);
  Instant next_deadline() const;

  // Whether a batch of this number is on its way to the disk, or was when the disk failed.
  bool is_saving(ledger::Number number) const { return saving_.contains(number); }
  // Null if there is none. A retry may join it.
  Submission* find_saving(ledger::Number number);
  // Of those of that producer, or zero.
  std::uint64_t highest_saving(ledger::ProducerId producer) const;

  // Of all its blocks, even trimmed ones. No later batch is stamped as if there had been none of that time.
  std::uint64_t latest_time_ms() const { return latest_time_ms_.latest(); }
  void recall_time(std::uint64_t time_ms) {
    latest_time_ms_.change(kNever) = std::max(latest_time_ms(), time_ms);
  }

  const ledger::Tip& saved() const { return saved_; }
  ledger::Incarnation incarnation() const { return incarnation_; }
  // Of the block that ends before this sequence, if that is one of the latest.
  std::optional<ledger::Mark> mark_before(ledger::Sequence next) const;
  // Of all batches that are saved. None stands after an epoch block, since no cursor names that.
  ledger::Checkpoint checkpoint() const {
    return {context_.self, last_sound_.tip, retries_.numbers().encode(), last_sound_.seal,
            last_sound_.last_read};
  }
  bool has_checkpoint() const { return last_sound_.tip.height > 0; }
  const ledger::Seal& seal() const { return seal_; }
  ledger::Sequence published() const { return published_; }
  // Since it began.
  bool has_saved() const { return ends_.size() > 1; }
  bool syncing() const { return syncing_; }
  bool idle() const { return backlog_bytes_ == 0; }
  // Admitted, and not forwarded yet.
  std::size_t backlog_bytes() const { return backlog_bytes_; }
  bool disk_full(Instant now) const { return now < full_until_; }
  bool failed() const { return failed_; }

 private:
  struct Draft {
    std::vector<ledger::HashedBatch> batches;
    ledger::Terms terms;
    Bytes epoch_proof, entry;
    std::uint8_t runs_kept = 0;
  };
  struct Commit {
    std::vector<Draft> drafts;
    std::size_t bytes = 0;
  };
  struct Written {
    absl::Status appended, synced;
    std::vector<ledger::HashedBlock> blocks;
    std::size_t bytes = 0;
  };
  struct Acknowledged {
    std::deque<Slice> blocks;
    std::size_t bytes = 0;
    ledger::Sequence next_sequence = 0;
    ledger::Digest last{};  // tells it from a later one without batches, which nobody holds
    Instant publish_at;
  };

  void forget_drafts();
  void write();
  void sync_again();
  void on_written(Written written, Instant now);
  void acknowledge(const std::vector<ledger::HashedBlock>& blocks, std::size_t bytes);
  void give_up(const Written& written, Instant now);
  ForwardingHold hold_until_dropped(const ledger::Digest& last);

  const Context& context_;
  Outbox& outbox_;
  Kept<&Memory::latest_time_ms> latest_time_ms_;
  RetryState& retries_;
  const OnStored on_saved_;
  const TakeEntry take_entry_;
  ledger::Incarnation incarnation_ = 0;
  ledger::Tip saved_;
  ledger::Seal seal_;
  ledger::Checkpoint last_sound_;       // without its producers
  std::optional<ledger::Stamp> stamp_;  // of the last block, once this run has saved one
  std::deque<ledger::Reach> ends_;      // of the latest blocks
  ledger::StreamState drafted_;         // after all that was added
  ledger::Sequence published_ = 0;      // the first that is not
  absl::node_hash_map<ledger::Number, Submission> saving_;
  std::vector<ledger::HashedBatch> open_block_;
  Commit next_commit_;
  std::optional<Written> unsynced_;  // appended, but the disk was too full for the sync
  std::deque<Acknowledged> acknowledged_;
  std::size_t backlog_bytes_ = 0;
  bool syncing_ = false;
  bool failed_ = false;
  Instant full_until_ = kLongAgo;
};

}  // namespace tallyrun::custody
