#pragma once

#include "custody/trimming/ages.h"
#include "custody/trimming/announcements.h"
#include "custody/trimming/consumers.h"

namespace tallyrun::custody {

// Signs a voter's floors. One is a block that it has, that is committed and past the retention, and that the
// watermark of every member has reached, unless that member is suspended. A watermark counts only if its
// block is on this voter's copy, and the voter has the roster that it names.
//
// It also signs what is past the roster's longest lag, and repeats what a weak quorum has signed: a liar may
// have helped to that, and may fall silent.
class FloorSigner {
 public:
  FloorSigner(const Context& context, Outbox& outbox, const RosterAgreement& agreement, const Ages& ages,
              const Floors& floors, const FloorTally& tally, const Announcements& announcements,
              const Consumers& consumers, Checkpoints& checkpoints, Lists& lists)
      : context_{context},
        outbox_{outbox},
        agreement_{agreement},
        ages_{ages},
        floors_{floors},
        tally_{tally},
        announcements_{announcements},
        consumers_{consumers},
        checkpoints_{checkpoints},
        lists_{lists} {}

  // `knows_consumers`: so it knows whether it has lost announcements.
  void tick(ledger::Incarnation epoch, bool knows_consumers, Instant now);

 private:
  struct Awaited {
    MemberId member{};
    const ledger::Watermarks* list = nullptr;  // blank unless it counts
  };

  // The different watermarks of one stream, as they were at one instant. To place them on the copy may take
  // reads, and meanwhile newer ones come. So it keeps to these, which stay true.
  using Sample = std::vector<ledger::Watermark>;

  std::vector<Awaited> awaited() const;
  // The height that a member's watermark counts for. Nothing while its block is being read.
  std::optional<std::uint64_t> count(MemberId origin, const ledger::Watermark& watermark);
  // The least of a sample. Nothing while any of its blocks is being read.
  std::optional<std::uint64_t> count(MemberId origin, const Sample& sample);
  void take_samples(std::span<const Awaited> members, Instant now);
  bool awaits_reads(Instant now);
  // It keeps those that are still being read, for the next list.
  void drop_samples();
  ledger::VoterFloor last_floor(MemberId origin) const;
  std::uint64_t ripe(MemberId origin);
  Offset backlog(MemberId origin);
  // None until it has counted the others' floors.
  double share_over_lag(Instant now);
  std::uint64_t overdue(MemberId origin, double share_of_backlog);
  // With its tip and its epoch.
  ledger::VoterFloor floor_of(MemberId origin, std::span<const Awaited> members, double share_of_backlog,
                              Instant now);
  std::vector<MemberId> holders(MemberId origin, std::span<const Awaited> members, Instant now);

  const Context& context_;
  Outbox& outbox_;
  const RosterAgreement& agreement_;
  const Ages& ages_;
  const Floors& floors_;
  const FloorTally& tally_;
  const Announcements& announcements_;
  const Consumers& consumers_;
  Checkpoints& checkpoints_;
  Lists& lists_;
  std::map<MemberId, Sample> samples_;                  // by origin
  std::optional<Instant> sampled_at_;                   // for the list that is due
  Instant signed_at_ = kLongAgo, named_at_ = kLongAgo;  // a higher floor; those who hold it back
};

}  // namespace tallyrun::custody
