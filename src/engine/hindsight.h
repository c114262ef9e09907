// How far the streams were committed at a past moment. The voters remember. The node names the moment by its
// age and by its wall time, and each voter takes the earlier. So the answer is too high only if a steady
// clock has stood still and a wall clock was ahead as well. Whatever else is unsure makes it lower.
#pragma once

#include <list>

#include "engine/claim.h"
#include "engine/parts.h"
#include "engine/timeline.h"

namespace tallyrun::engine {

// Of one moment, and of as many streams as fit a message. The voters are asked while somebody holds it.
struct Recall {
  struct Voter {
    int times_asked = 0;
    bool has_heeded_time = false;
    std::optional<std::vector<ledger::Sequence>> committed;
  };

  std::uint64_t ticket = 0;
  Moment moment;
  MemberId first{};
  MemberMap<Voter> voters;
};

class Hindsight {
 public:
  explicit Hindsight(Parts& parts) : parts_{parts}, context_{parts.context} {}

  void poll(Instant now);
  void tick(Instant now);
  void on_query(MemberId peer, const custody::RecallQuery& query, Instant now);
  void on_reply(MemberId peer, const custody::RecallReply& reply, Instant now);

  std::shared_ptr<const Recall> recall(MemberId origin, const Moment& moment);
  // All batches before this one were committed by then. Zero if too few remember; nothing while it waits.
  // With `needs_both_clocks`, a voter that has gone by the age alone does not count.
  std::optional<ledger::Sequence> outcome(const Recall& recall, MemberId origin, bool needs_both_clocks,
                                          Instant now) const;
  // What this node remembers itself, or zero.
  ledger::Sequence remembered(MemberId origin, const Moment& moment, Instant now) const;
  // Where the stream stood at this node's start, if all before that is older than the moment. Or zero.
  ledger::Sequence before_start(MemberId origin, const Moment& moment, Instant now) const;
  // When the reader was made. The node has just stood still for `paused`.
  Moment making_of(const NewReader& reader, Duration paused, Instant now) const;

 private:
  void record(MemberId origin, Instant now);
  void ask(MemberId voter, Instant now);
  Duration longer_of(Duration age, std::optional<ledger::WallTime> since) const;
  std::vector<MemberId> voters_in_touch(Instant now) const;

  Parts& parts_;
  const custody::Context& context_;
  MemberMap<Timeline> timelines_;
  MemberMap<ledger::Sequence> began_with_;
  std::list<std::shared_ptr<Recall>> recalls_;  // the oldest first
  std::uint64_t tickets_ = 0;
};

}  // namespace tallyrun::engine
