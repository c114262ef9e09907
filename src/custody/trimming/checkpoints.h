#pragma once

#include "custody/delivering/replicator.h"
#include "custody/talking/downloads.h"
#include "custody/trimming/consumers.h"
#include "ledger/checkpoint.h"

namespace tallyrun::custody {

// Is given the seal of a checkpoint that does not lie on this node's chain. It may prove a fork.
using OnMismatch = std::function<void(const ledger::Seal& seal)>;

// The latest checkpoint of each stream that this node has accepted: its own, and those that `Clearance` or
// `Jumps` have let through. The node stores it, and then trims below it or jumps to it. It hands it to
// whoever asks, so that a stream outlives its origin and an origin outlives its disk.
class Checkpoints {
 public:
  Checkpoints(Context& context, Downloads& downloads, Replicator& replicator, const Consumers& consumers,
              OnMismatch on_mismatch);

  // The latest that is stored, or that of the stream's beginning. Nothing is done with one before.
  const ledger::Checkpoint& of(MemberId origin) const;
  // Also one that is not stored yet. The node will go on from it, so a starting origin must know of it.
  const ledger::Checkpoint& known(MemberId origin) const;
  std::uint64_t height_known(MemberId origin) const { return known(origin).tip.height; }
  // An old one is ignored.
  void add(ledger::Checkpoint checkpoint, Instant now);

  // Whether to take the node's own from peers. Once it has settled, its log must not jump.
  void recover_own(bool recovering) { recovering_own_ = recovering; }
  // `holder` has a checkpoint of this height.
  void on_heard_of(MemberId origin, std::uint64_t height, MemberId holder, Instant now);
  void fetch(MemberId origin, MemberId holder, Instant now);
  void on_fragment_request(MemberId peer, const FragmentRequest& request);
  // Returns it if it is another's, and sound. It is not accepted yet.
  std::optional<ledger::Checkpoint> on_fetched(ByteView document, Instant now);
  void poll(Instant now);
  Instant next_deadline() const { return rounds_ > 0 ? kNever : store_at_; }

 private:
  // One store's share of the periodic work.
  struct Round {
    store::Store store{};
    std::vector<ledger::Checkpoint> fresh, trims;
    Bytes record;
    std::size_t record_bytes_max = 0;
    std::vector<ledger::Seal> mismatches;
  };

  std::size_t size_max(MemberId origin) const;
  bool is_sound(const ledger::Checkpoint& checkpoint) const;
  void jump_if_behind(MemberId origin, Instant now);
  Round plan(store::Store store) const;
  static void carry_out(Round& round, store::Archive& archive);
  void finish(const Round& round, Instant now);

  Context& context_;
  Downloads& downloads_;
  Replicator& replicator_;
  const Consumers& consumers_;
  OnMismatch on_mismatch_;
  std::map<MemberId, ledger::Checkpoint> stored_, unstored_;
  bool recovering_own_ = false;
  int rounds_ = 0;  // in progress
  Instant store_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
