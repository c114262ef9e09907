#pragma once

#include "custody/delivering/replicator.h"
#include "custody/delivering/walk.h"
#include "custody/trimming/corroboration.h"
#include "custody/trimming/erasures.h"
#include "custody/trimming/floor_fetcher.h"

namespace tallyrun::custody {

// Follows the checkpoint that each origin proposes, this node's own included.
//
//   - It releases what lies before it, as far as that is committed, and passed by its named consumers.
//   - If it votes, it signs the checkpoint once that is committed and released, and it has held it for the
//   retention.
//   - If no floor follows, because some member has not released, it leaves those blocks to the keepers: the
//     checkpoint becomes the base of its copy.
//   - If a keeper then goes, and it is next in rank, it takes them back, and the mender fetches them.
class Releaser {
 public:
  // Is given the seal of a checkpoint that may not lie on this node's chain. It may prove a fork.
  using OnMismatch = std::function<void(const ledger::Seal& seal)>;
  struct Sources {
    const Keeper& keeper;
    const Replicator& replicator;
    const Feed& feed;
    const Consumers& consumers;
    const Ages& ages;
    const FloorFetcher& fetcher;
    const Erasures& erasures;
    const Corroboration& corroboration;
  };

  Releaser(const Context& context, Outbox& outbox, Sources sources, Downloads& downloads, Releases& releases,
           Keepers& keepers, Floors& floors, OnMismatch on_mismatch)
      : context_{context},
        outbox_{outbox},
        sources_{sources},
        downloads_{downloads},
        releases_{releases},
        keepers_{keepers},
        floors_{floors},
        on_mismatch_{std::move(on_mismatch)} {}

  void on_note(MemberId origin, const Note& note, Instant now);
  void on_fetched(MemberId origin, ByteView document);
  // Null if there is none.
  void set_proposal(MemberId origin, const ledger::Checkpoint* checkpoint);
  const ledger::Checkpoint* proposal(MemberId origin) const {
    const std::optional<Proposal>& held = streams_.of(origin).proposal;
    return held ? &held->checkpoint : nullptr;
  }

  // Until it is in service, a node cannot tell whether it has lost consumers. So it tells of no release.
  Keeping answer(MemberId peer, const KeepingQuery& query, ledger::Incarnation incarnation, bool in_service);
  // These only in service.
  std::optional<Keeping::Signed> sign_proposal(MemberId origin);
  void tick(Instant now);

  // Of a member that is leaving: enough others keep what is unreleased.
  bool has_handed_over() const { return is_leaving_ && heirs_.empty(); }
  // Until then, the keepers that it waits for.
  const std::set<MemberId>& awaited_heirs() const { return heirs_; }
  // By origin: who has kept this node from trimming that stream, for a while past its retention.
  const std::map<MemberId, std::vector<MemberId>>& pinned_by() const { return pinned_by_; }

 private:
  enum class Place { kUnknown, kOnChain, kOffChain };
  struct Proposal {
    ledger::Checkpoint checkpoint;
    Place place = Place::kUnknown;
    std::optional<std::pair<std::uint64_t, ledger::Signature>> signature;  // with the roster's version
  };
  // For how long something has not got to where it should have been then.
  struct Lag {
    std::uint64_t goal = 0;
    Instant since = kNever;

    Duration update(std::uint64_t reached, std::uint64_t wanted, Instant now);
  };
  struct Delayed {
    std::uint64_t earlier = 0, later = 0;
    Instant since;

    // What the value was, between one and two delays ago.
    std::uint64_t update(std::uint64_t value, Instant now, Duration delay);
  };
  struct Stream {
    Delayed goal;                                            // what all are asked to release
    std::pair<ledger::Sequence, std::uint64_t> first_batch;  // after the base, and the height of its block
    std::optional<Proposal> proposal;
    ledger::Incarnation epoch = 0;  // of the origin
    bool is_reading = false;        // one job at a time, however fast the origin changes its proposal
    Lag floor, base, retention, backlog, vacancy, doubt;
    std::optional<ledger::Sequence> bequest;  // how far its copy was committed when it began to leave
  };

  ledger::Sequence committed(MemberId origin) const;
  ledger::Sequence kept_from(MemberId origin) const;
  Range offer(MemberId origin, std::span<const store::Damage> damage) const;
  ledger::Sequence wanted(MemberId origin) const;
  ledger::Sequence releasable(MemberId origin) const;
  bool must_reach_end(MemberId origin) const;
  bool is_halted(MemberId origin) const;
  bool is_astray(MemberId origin) const;
  ledger::Sequence corroborated(MemberId origin) const;
  ledger::Sequence signable(MemberId origin) const;
  bool is_ripe(const Proposal& proposal, ledger::Sequence limit) const;
  void compare_with_chain(Stream& stream);
  void advance(MemberId origin, Instant now);
  bool is_due(MemberId origin, ledger::Sequence goal);
  void end_idle_doubt(MemberId origin, Instant now);
  void leave_to_keepers(MemberId origin, ledger::Sequence released, Instant now);
  void await_heirs(MemberId origin);
  std::optional<Duration> grace_before_taking_back(MemberId origin);
  bool has_room_to_take_back(MemberId origin) const;
  void take_back_if_needed(MemberId origin, Instant now);
  bool is_overdue(MemberId origin, Lag Stream::*lag, std::uint64_t height, Instant now);
  void find_who_pins(MemberId origin, Instant now);
  void name_the_seemingly_willing();
  bool has_only_young_batches(MemberId origin) const;
  bool knows_first_batch(MemberId origin);

  const Context& context_;
  Outbox& outbox_;
  const Sources sources_;
  Downloads& downloads_;
  Releases& releases_;
  Keepers& keepers_;
  Floors& floors_;
  const OnMismatch on_mismatch_;
  MemberMap<Stream> streams_;
  std::map<MemberId, std::vector<MemberId>> pinned_by_;
  bool is_full_ = false, is_leaving_ = false;
  std::set<MemberId> heirs_;
};

}  // namespace tallyrun::custody
