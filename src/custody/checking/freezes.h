// This voter's part in setting the boundaries of frozen streams: see ledger/boundary.h. The voters commit a
// boundary as they commit a roster.
//
// A voter agrees only to a block that it holds, and beyond which it has voted for none. Any quorum that has
// committed a block shares a voter with the quorum that agrees. So all that is committed leads to the
// boundary, and a quorum can supply that. Meanwhile nodes go on taking the stream, so their copies converge.
//
// An earlier release's revocation has no boundary, though it has long been binding. A block of that producer
// is late at a voter that takes it only now. If its disk had the revocation then, it has never voted for that
// block, and wants the boundary before it. Otherwise it cannot tell, and wants nothing. Either goes along
// with a boundary that is backed, since no other could have a quorum. If none comes though all voters are
// there, it gives in, and lets the block pass.
#pragma once

#include "custody/checking/sweeper.h"
#include "quorum/catch_up.h"

namespace tallyrun::custody {

class Freezes {
 public:
  Freezes(const Context& context, Outbox& outbox, Random& random, Kept<&Memory::upgrade> memory,
          const LastNotes& notes, const Revocations& revocations, const Replicator& replicator,
          const quorum::CatchUp& catch_up, Sweeper& sweeper, Commits& commits)
      : context_{context},
        outbox_{outbox},
        random_{random},
        memory_{memory},
        notes_{notes},
        revocations_{revocations},
        replicator_{replicator},
        catch_up_{catch_up},
        sweeper_{sweeper},
        commits_{commits} {}

  void follow_roster(Instant now);
  void tick(Instant now);

  // The text of a decision, if any stream is ready for one.
  std::optional<Bytes> propose();
  // It may have to read the disk first, and says no until then. See Ballot::Host for what is backed.
  bool agrees_to(ByteView text, bool is_backed);

 private:
  // A block may have been committed without this voter knowing, before its start or under other voters.
  using Tenure = std::pair<quorum::Epoch, ledger::Digest>;
  struct Freeze {
    std::uint64_t version = 0;  // of the roster that began it
    Instant since, grew_at;
    quorum::Height height = 0;    // to which it grew then
    Instant lacked_at = since;    // when another voter may last have held more
    Instant drained_at = kNever;  // from then on it waits for no more that the origin saved before it knew
    Instant missed_at = since;    // when it last waited for a member to hear of it
    Instant cut_off_at = since;   // when a quorum may last have ended it without this node hearing
    std::optional<Tenure> tenure;
    quorum::Height least = 0;                             // that it agrees to, in that tenure
    std::pair<ledger::Digest, ledger::Digest> last_read;  // a tip's hash, and what StreamEnd says of it
    bool is_due = false, is_reading = false, is_reported = false;
    Instant all_able_at = kNever;  // since when every voter could agree to a block
    bool gives_in = false;
  };

  void note_handovers();
  Duration patience() const;
  bool is_cut_off(Instant now) const;
  Instant last_call(const Freeze& freeze) const;
  bool may_voter_hold_more(MemberId origin, const Freeze& freeze) const;
  bool misses_a_member(MemberId origin, const Freeze& freeze) const;
  bool awaits_members(const Freeze& freeze, Instant now) const;
  bool is_drained(MemberId origin, const Freeze& freeze, Instant now) const;
  bool has_turn(MemberId origin, const Freeze& freeze, Instant now) const;
  bool does_quorum_have(std::uint64_t version) const;
  std::optional<quorum::Height> least(MemberId origin, Freeze& freeze, bool is_backed = false);
  std::optional<ledger::Boundary> boundary_at(MemberId origin, quorum::Height height, bool is_backed = false);
  void find_last_read(MemberId origin, const ledger::Tip& tip);
  void note_upgrade();
  bool is_of_earlier_release(std::uint64_t version) const;
  std::vector<std::uint64_t> old_revocations(MemberId origin) const;
  void follow_upgrade(MemberId origin, Freeze& freeze, Instant now);
  std::optional<ledger::Tip> before_late_block(MemberId origin) const;
  bool had_revocations(MemberId origin) const;
  std::vector<MemberId> voters_unable(MemberId origin) const;
  quorum::Height most(MemberId origin, const Freeze& freeze, bool is_backed = false) const;
  void report(MemberId origin);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  Kept<&Memory::upgrade> memory_;
  const LastNotes& notes_;
  const Revocations& revocations_;
  const Replicator& replicator_;
  const quorum::CatchUp& catch_up_;
  Sweeper& sweeper_;
  Commits& commits_;
  std::map<MemberId, Freeze> freezes_;  // by origin
  std::set<MemberId> handed_over_;      // by their last word as members
};

}  // namespace tallyrun::custody
