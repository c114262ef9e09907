// A holder's part in bringing orphans back. It offers each origin its oldest parcel, and erases that only
// when the origin says that all its batches are committed. An origin can drop its own batches anyway, so its
// word will do.
#pragma once

#include "custody/orphans/rescuer.h"

namespace tallyrun::custody {

class OrphanHolder {
 public:
  // The node's own orphans go straight to its rescuer.
  OrphanHolder(const Context& context, Outbox& outbox, Downloads& downloads, OrphanFiles& files,
               Rescuer& rescuer)
      : context_{context}, outbox_{outbox}, downloads_{downloads}, files_{files}, rescuer_{rescuer} {}

  void on_request(MemberId origin, const FragmentRequest& request);
  void on_verdict(MemberId origin, const OrphanVerdict& verdict);
  void tick(Instant now);

  // How many files wait for that origin.
  std::size_t files_waiting_for(MemberId origin) const;
  // Only the operator knows whether the stream lacks their batches, and says no by deleting them.
  const OrphanFiles::SetAside& set_aside() const { return set_aside_; }
  // Also true while it has yet to look.
  bool may_hold_any_of(MemberId origin) const;
  // Likewise, and also if they are set aside.
  bool may_hold_own() const;

 private:
  using File = OrphanFiles::File;
  struct Queue {
    std::deque<File> files;
    // Of the first file. The bytes stay in memory for a lease.
    std::optional<ledger::Digest> digest;
    Slice bytes;
    bool is_busy = false;
    Instant offer_at = kLongAgo, read_at = kLongAgo;
  };

  void list(store::Store store);
  void recall_set_aside(const File& file);
  void count_set_aside();
  void offer(MemberId origin, Queue& queue, Instant now);
  void read(MemberId origin, Queue& queue, std::optional<FragmentRequest> request);
  void retire(MemberId origin, Queue& queue, std::optional<std::string_view> why_set_aside);

  const Context& context_;
  Outbox& outbox_;
  Downloads& downloads_;
  OrphanFiles& files_;
  Rescuer& rescuer_;
  std::map<MemberId, Queue> queues_;
  std::set<store::Store> unlisted_, listed_;
  int listings_ = 0;  // in progress
  OrphanFiles::SetAside set_aside_;
  bool is_counting_ = false, may_have_uncounted_ = false;
  Instant count_at_ = kNever;
};

}  // namespace tallyrun::custody
