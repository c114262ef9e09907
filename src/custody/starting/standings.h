// Where this node stands on each stream. It tells quorum::CatchUp and quorum::Acceptor what the disk shows
// and what the peers say, stores their hard state, and carries out what they decide.
#pragma once

#include "custody/checking/holes.h"
#include "custody/interface/slate.h"
#include "custody/keeping/keeper.h"
#include "custody/starting/volume.h"
#include "quorum/acceptor.h"

namespace tallyrun::custody {

class Standings {
 public:
  Standings(const Context& context, Outbox& outbox, Random& random, Kept<&Memory::voting> memory,
            const Slate& slate, Commits& commits, const Holes& holes, Feed& feed);

  // After the commits have.
  void follow_roster();
  void begin(Instant now);
  // The operator's word that the disk has not gone back. Refused where the node knows better.
  absl::Status declare_current();
  // So it would refuse that.
  bool knows_disk_is_behind() const;
  // One of the stores held less than it had synced: at this start, or at one that never caught up. A
  // newcomer lacks the past just so.
  bool has_gone_back() const { return has_gone_back_; }
  // It has gone back, and has not yet seen committed all that it fetched to catch up on that stream.
  bool may_lag(MemberId origin) const;
  // By the mark, the formatting or the operator, it has not gone back.
  bool was_proven() const { return catch_up_.trusts_disk(); }
  // There is no mark, and the disk was not formatted just now.
  bool may_be_image() const { return slate_.found.empty() && slate_.is_disk_aged; }
  // It is the only voter of its roster, and has lost its mark. On a backup, that roster may be long past.
  bool is_alone_and_unproven() const { return is_alone_and_unproven_; }
  // The mark or a voter has shown that the origin log's disk has.
  bool is_disk_old() const { return is_behind_mark_ || catch_up_.has_forgotten_start(); }

  // Until its end is stored, a restart would need the old voters again.
  bool is_handing_over() const {
    const quorum::Handover& handover = catch_up_.handover();
    return handover.is_underway() ||
           (handover.settled() > 0 && memory_.stored().state.settled != handover.settled_digest());
  }

  quorum::CatchUp& catch_up() { return catch_up_; }
  const quorum::CatchUp& catch_up() const { return catch_up_; }
  quorum::Acceptor& acceptor() { return acceptor_; }

  // Before anything leaves the node that depends on what its disks have synced.
  void poll(Instant now);
  void tick(Instant now);
  Instant next_deadline() const { return catch_up_.next_deadline(); }

 private:
  // The least that the disks hold. It is kept on the slate, which no backup has and no boot.
  struct Mark {
    quorum::Epoch epoch = 0, next_epoch = 0;  // either
    std::uint64_t writes = 0;                 // of the Memory
    Offset log_end = 0;
    quorum::Height synced = 0;     // of all replicas together
    quorum::Height committed = 0;  // likewise
    quorum::Standing most{};       // no stream stands higher, whatever the disk says
    VolumeLabel volume;
    bool has_gone_back = false, is_alone_and_unproven = false;
    bool is_recovering = false;  // and `most` allows for that

    bool operator==(const Mark&) const = default;
  };

  quorum::CatchUp::Host host() const;
  // Of the streams on which a node can catch up.
  bool is_any_stream(const std::function<bool(MemberId)>& is_so) const;
  quorum::Height replicated_in_all() const;
  absl::Status declare_intact();
  void spare_log();
  void note_catching_up();
  void follow_cuts();
  void store(Instant now);
  void tell_of_handover();

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  Kept<&Memory::voting> memory_;
  const Slate& slate_;
  Commits& commits_;
  const Holes& holes_;
  Feed& feed_;
  quorum::CatchUp catch_up_;
  quorum::Acceptor acceptor_{context_.self, context_.network, commits_.voting(), catch_up_};
  MemberMap<std::optional<quorum::Height>> caught_up_at_;  // while it is current
  std::optional<Mark> mark_;                               // as written
  std::optional<CommitRecord::Version> caught_up_in_;
  Volume volume_{context_};
  std::uint64_t cuts_seen_ = 0;
  std::uint64_t hurried_ = 0;  // the last version of the hard state that anybody has waited for
  bool was_recovering_ = false, is_behind_mark_ = false, has_gone_back_ = false, was_handing_over_ = false;
  bool is_alone_and_unproven_ = false;
  bool has_lost_only_replicas_ = false;  // by the mark, at this start
};

}  // namespace tallyrun::custody
