// How far the streams were committed at a moment when this node was out of touch. The voters remember, and it
// asks them by that moment's age, so no two clocks need agree. Whatever is unsure makes the answer lower.
#pragma once

#include <list>

#include "engine/parts.h"
#include "engine/timeline.h"

namespace tallyrun::engine {

// Of one moment, and of as many streams as fit a message. The voters are asked while somebody holds it.
struct Recall {
  struct Voter {
    int times_asked = 0;
    std::optional<std::vector<ledger::Sequence>> committed;
  };

  std::uint64_t ticket = 0;
  Instant moment;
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

  std::shared_ptr<const Recall> recall(MemberId origin, Instant moment);
  // All batches before this one were committed by then. Zero if too few remember; nothing while it waits.
  std::optional<ledger::Sequence> outcome(const Recall& recall, MemberId origin, Instant now) const;

 private:
  void record(MemberId origin, Instant now);
  void ask(MemberId voter, Instant now);
  std::vector<MemberId> voters_in_touch(Instant now) const;

  Parts& parts_;
  const custody::Context& context_;
  MemberMap<Timeline> timelines_;
  std::list<std::shared_ptr<Recall>> recalls_;  // the oldest first
  std::uint64_t tickets_ = 0;
};

}  // namespace tallyrun::engine
