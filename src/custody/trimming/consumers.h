#pragma once

#include <deque>
#include <set>

#include "custody/delivering/replicator.h"
#include "custody/interface/caller.h"
#include "custody/keeping/keeper.h"
#include "custody/trimming/announcements.h"
#include "custody/trimming/consumer_names.h"
#include "custody/trimming/peer_copies.h"
#include "quorum/chain.h"

namespace tallyrun::custody {

// Cursors that the node keeps by name. The voters remember which there are, and whose, so that losing the
// disk does not let anybody trim what a consumer has yet to read. A change is confirmed once a quorum has
// stored an attestation that covers it, so that it cannot be undone unnoticed.
//
// After a disk was lost or rewound, each of a consumer's positions is in doubt until it is committed again.
// Such a stream is held from its beginning, and is not resumed by name.
//
// A rewind may be to a backup, which cannot name the streams that had no batch then, or did not exist. So
// those that it leaves out keep their positions, but are held from their beginnings too, and may still go
// back.
//
// A position is stored only if its stream is committed up to there. Batches that were saved, or saved again,
// below one that lay beyond would be skipped, and trimmed unread. The same goes for a position after an
// orphan, so its hash is checked if the block is recent. An older one is checked when it is read from.
//
// A copy that lacks room, or ends below its floor, cannot grow until the consumers let go of it. So there the
// voters' word shows how far the stream is committed.
class Consumers {
 public:
  // Counts the changes. The first is what the disk held at the start.
  using Serial = std::uint64_t;
  using ChainOf = std::function<const quorum::Chain&(MemberId)>;
  using HeightOf = std::function<std::uint64_t(MemberId)>;

  static constexpr std::size_t kCountMax = 64;

  Consumers(const Context& context, Outbox& outbox, Kept<&Memory::consumers> memory, const Feed& feed,
            const Replicator& replicator, const Floors& floors, const Announcements& announcements,
            PeerCopies& copies, ChainOf chain_of, HeightOf ordered);

  // Engine says what these answer. An enrolment is a commit that nobody waits for.
  absl::Status enrol(const std::string& name, const ledger::Cursor& cursor, Scope scope, Instant now);
  void commit(const std::string& name, const ledger::Cursor& cursor, Scope scope, Rewind rewind,
              OnDone on_done, Instant now);
  void remove(const std::string& name, OnDone on_done, Instant now);
  void resume(const std::string& name, const Interest& interest, OnResumed on_resumed, Instant now);
  std::vector<Consumer> list() const;
  absl::Status act_as(const Caller& caller, const std::string& name, const std::function<void()>& act,
                      Instant now);

  // `has_started`: the node is in service and in touch, so it lacks no roster and none of its own batches.
  void poll(bool has_started, Instant now);
  void tick(Instant now);

  // The member's other node may serve from now on, so nothing that this one has been told so far counts.
  void disown_recent();
  // When the node last found that its member's other node may have changed the consumers.
  Instant taken_over_at() const { return taken_over_at_; }

  // For the attester.

  // Whether a quorum has told the node which consumers it has. Until then all streams are held, unless the
  // disk is proven not to have gone back.
  void set_known(bool are_known, bool is_disk_intact);
  bool are_known() const { return are_known_; }
  // The member has attested exactly these on another disk. What this one has beyond them was removed there,
  // or never confirmed.
  void on_superseded(const std::vector<quorum::AttestedConsumer>& attested, Instant now);
  // The disk is old or empty: the node has attested these since.
  void on_gone_back(const std::vector<quorum::AttestedConsumer>& attested, Instant now);
  // So the list shows it.
  bool is_loss_stored() const { return last_loss_ <= confirmed_ || memory_.stored() == memory_.latest(); }
  bool is_empty() const { return memory_.latest().named.empty(); }
  std::vector<quorum::AttestedConsumer> to_attest() const;
  // Of all names and positions.
  ledger::Mark mark() const;
  Serial last_change() const { return last_change_; }
  bool is_confirmed() const { return confirmed_ == last_change_; }
  void on_confirmed(Serial change) { confirmed_ = change; }
  void confirm_once_stored(Instant now);
  // Whether, since the last call, something has come up that a client is likely to wait for.
  [[nodiscard]] bool take_hurry() { return std::exchange(hurry_, false); }

  // The operator's bound: from now on only exempt consumers hold what lies before that tip.
  void pass_over(MemberId origin, const ledger::Tip& tip) { overdue_[origin] = tip; }
  void pass_over_nothing() { overdue_ = {}; }
  // Whether some consumer is known to stand before that batch, whether or not it still holds it.
  bool is_any_before(MemberId origin, ledger::Sequence next) const;
  // The first sequence that some consumer has not passed, or would not have after a crash.
  ledger::Sequence passed(MemberId origin) const;
  // The one order reads every block, like a consumer inside the node. It needs those above this height.
  std::uint64_t ordered(MemberId origin) const { return ordered_(origin); }
  // An archive needs those above this one, even without batches: each links the one before to a later
  // certificate.
  std::uint64_t archived(MemberId origin) const;
  // Each has passed `next`, or has lost its position and now names one as far, which the node has yet to
  // reach.
  bool are_beyond(MemberId origin, ledger::Sequence next) const;

 private:
  struct Change {
    Serial serial = 0;
    bool holds = false;  // so its answer depends on what has been announced
    Instant deadline;
    OnDone on_done;
    ledger::Cursor refused;  // it waits for the votes on batches that are here
  };
  // Where a reader waits, ahead of what is stored.
  struct Awaited {
    ledger::Position position;
    bool was_saved = false;  // all before it, when the reader came: so it skips nothing that came later
  };
  // What has become of a consumer in this run.
  struct Recent {
    bool is_new = false;
    std::set<MemberId> committed;
    Serial last_change = 0;
    Serial began_anew = 0;  // by its creation or a rewind: earlier commits may not move it any more
    ledger::Cursor named;   // what its last commits asked for, stored or not
    std::map<MemberId, Awaited> awaited;
  };

  absl::Status check(const std::string& name, const ledger::Cursor& cursor) const;
  ledger::Sequence commit_point(MemberId origin) const;
  bool is_blocked(MemberId origin) const;
  bool is_reached(MemberId origin, ledger::Sequence next) const;
  bool awaits_votes(const ledger::Cursor& cursor) const;
  absl::Status check_move(const NamedCursor& consumer, MemberId origin, const ledger::Position& position,
                          Rewind rewind) const;
  NamedCursor& find_or_create(const std::string& name, Scope scope, Instant now);
  // Takes the positions that pass the check, and returns the first objection to another.
  absl::Status move(const std::string& name, NamedCursor& consumer, const ledger::Cursor& cursor,
                    Rewind rewind);
  void note_heights(const std::string& name, const std::map<MemberId, std::uint64_t>& heights, Instant now);
  ledger::Sequence passed_in(const ConsumerMemory& memory, MemberId origin) const;
  ledger::Tip overdue_for(const std::string& name, MemberId origin) const;
  absl::Status check_hold(const std::string& name, const ledger::Cursor& committed) const;
  // Its name, or the short form of that under which it was recovered.
  std::string key_of(const std::string& name) const;
  std::string key_of(const quorum::AttestedConsumer& lost) const;
  void spell_out(const std::string& short_form, const std::string& owner, Instant now);
  bool may_be_forgotten(const std::string& name) const;
  std::set<MemberId> all_streams() const;
  void check_exemptions();
  void await(Serial serial, bool holds, OnDone on_done, Instant now, ledger::Cursor refused = {});

  const Context& context_;
  Outbox& outbox_;
  Kept<&Memory::consumers> memory_;
  const Feed& feed_;
  const Replicator& replicator_;
  const Floors& floors_;
  const Announcements& announcements_;
  PeerCopies& copies_;
  ChainOf chain_of_;
  HeightOf ordered_;
  std::map<std::string, Recent> recent_;
  std::deque<Change> unconfirmed_;
  MemberMap<ledger::Tip> overdue_;  // by origin
  Serial last_change_ = 1, before_recent_ = 1, last_removal_ = 0, last_loss_ = 0, confirmed_ = 0;
  Instant taken_over_at_ = kLongAgo;
  std::vector<std::string> exempt_in_vain_;  // as last reported
  bool hurry_ = false, are_known_ = false, has_started_ = false;
  // Until the first poll, so that a start trims again at once what a crash has brought back.
  bool is_disk_intact_ = !memory_.keeper().latest().own.recovering;
};

}  // namespace tallyrun::custody
