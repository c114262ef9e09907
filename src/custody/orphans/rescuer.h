// The origin's part in bringing orphans back. It fetches the parcels that holders offer, and works on one at
// a time:
//
//   1. skips the batches that its stream has;
//   2. submits the others like a client, unless they are older than the retention;
//   3. waits until its log, as it then is, has committed, so that no later start can change the verdict;
//   4. tells the holder that the parcel is saved or, with an alarm, that it must be set aside.
//
// It stores nothing of that: the holder offers a parcel until it is told.
#pragma once

#include <deque>

#include "custody/keeping/orphan_files.h"
#include "custody/orphans/parcel.h"
#include "custody/orphans/search.h"
#include "custody/saving/triage.h"
#include "custody/talking/downloads.h"

namespace tallyrun::custody {

class Rescuer {
 public:
  Rescuer(const Context& context, Outbox& outbox, Downloads& downloads, OrphanFiles& files,
          const RetryState& retries, Triage& triage)
      : context_{context},
        outbox_{outbox},
        downloads_{downloads},
        files_{files},
        retries_{retries},
        triage_{triage} {}

  void on_offer(MemberId holder, const OrphanOffer& offer, Instant now);
  // The holder may be this node.
  void on_fetched(MemberId holder, Slice parcel, Instant now);
  void tick(Instant now) { advance(now); }

  bool would_take_from(MemberId holder) const;
  // Null unless it was given lately.
  const OrphanVerdict* verdict_on(const ledger::Digest& parcel) const;

 private:
  struct Rescue {
    MemberId holder{};
    Slice bytes;
    std::optional<Parcel> parcel;  // with the orphans that are neither judged nor being saved
    std::optional<Receipts> searched;
    std::size_t pending = 0;  // jobs and submissions
    std::size_t saved = 0;
    std::map<std::string_view, std::size_t> set_aside;  // how many batches, by the reason
    std::optional<ledger::Sequence> rests_on;
  };
  using Shared = std::shared_ptr<Rescue>;

  bool can_judge() const;
  void advance(Instant now);
  // Runs `read`, keeps what it has found, and goes on.
  template <typename Found, typename Read>
  void find(const Shared& rescue, std::optional<Found> Rescue::*found, Read read);
  void search(const Shared& rescue, Instant now);
  void judge(const Shared& rescue, Parcel::Orphan orphan, Instant now);
  void keep_aside(const Shared& rescue);
  void conclude(const Shared& rescue);

  const Context& context_;
  Outbox& outbox_;
  Downloads& downloads_;
  OrphanFiles& files_;
  const RetryState& retries_;
  Triage& triage_;
  std::deque<Shared> rescues_;  // at most one of each holder
  std::deque<OrphanVerdict> verdicts_;
};

}  // namespace tallyrun::custody
