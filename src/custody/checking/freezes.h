// This voter's part in setting the boundaries of frozen streams: see ledger/boundary.h. The voters commit a
// boundary as they commit a roster.
//
// A voter agrees only to a block that it holds, and beyond which it has voted for none. Any quorum that has
// committed a block shares a voter with the quorum that agrees. So all that is committed leads to the
// boundary, and a quorum can supply that. Meanwhile nodes go on taking the stream, so their copies converge.
#pragma once

#include "custody/checking/sweeper.h"
#include "quorum/catch_up.h"

namespace tallyrun::custody {

class Freezes {
 public:
  Freezes(const Context& context, Outbox& outbox, Random& random, const LastNotes& notes,
          const Replicator& replicator, const quorum::CatchUp& catch_up, Sweeper& sweeper, Commits& commits)
      : context_{context},
        outbox_{outbox},
        random_{random},
        notes_{notes},
        replicator_{replicator},
        catch_up_{catch_up},
        sweeper_{sweeper},
        commits_{commits} {}

  void follow_roster(Instant now);
  void tick(Instant now);

  // The text of a decision, if any stream is ready for one.
  std::optional<Bytes> propose();
  // It may have to read the disk first, and says no until then.
  bool agrees_to(ByteView text);

 private:
  // A block may have been committed without this voter knowing, before its start or under other voters.
  using Tenure = std::pair<quorum::Epoch, ledger::Digest>;
  struct Freeze {
    std::uint64_t version = 0;  // of the roster that began it
    Instant since, grew_at;
    quorum::Height height = 0;    // to which it grew then
    Instant drained_at = kNever;  // from then on it waits for no more that the origin saved before it knew
    std::optional<Tenure> tenure;
    quorum::Height least = 0;                             // that it agrees to, in that tenure
    std::pair<ledger::Digest, ledger::Digest> last_read;  // a tip's hash, and what StreamEnd says of it
    bool is_due = false, is_reading = false, is_reported = false;
  };

  Duration patience() const;
  bool is_drained(MemberId origin, const Freeze& freeze, Instant now) const;
  bool has_turn(MemberId origin, const Freeze& freeze, Instant now) const;
  bool does_quorum_have(std::uint64_t version) const;
  std::optional<quorum::Height> least(MemberId origin, Freeze& freeze);
  std::optional<ledger::Boundary> boundary_at(MemberId origin, quorum::Height height);
  void find_last_read(MemberId origin, const ledger::Tip& tip);
  void report(MemberId origin);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  const LastNotes& notes_;
  const Replicator& replicator_;
  const quorum::CatchUp& catch_up_;
  Sweeper& sweeper_;
  Commits& commits_;
  std::map<MemberId, Freeze> freezes_;  // by origin
};

}  // namespace tallyrun::custody
