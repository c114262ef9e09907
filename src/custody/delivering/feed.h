#pragma once

#include <mutex>

#include "custody/interface/delivery.h"
#include "store/archive.h"

namespace tallyrun::custody {

// Tells subscribers how far each stream may be read. They do the reading themselves, from the archive.
class Feed final : public Delivery {
 public:
  explicit Feed(store::Archive& archive) : archive_{archive} {}

  std::unique_ptr<Subscription> subscribe(Interest interest, std::function<void()> wake) override;
  absl::StatusOr<Run> fetch(MemberId origin, ledger::Sequence sequence) override;

  // Batches before `next` may be read.
  void offer(MemberId origin, ledger::Sequence next);
  // After each attempt to mend damage. Subscribers that wait there try again, and are told if it has failed.
  void set_unmended(MemberId origin, bool unmended);
  void mark_forked(MemberId origin);
  // What is wrong with the block after those that are offered, if anything.
  void set_invalid(MemberId origin, std::optional<std::string> why);
  // No batch is offered from `end` on, and a subscriber that gets there is told so.
  void set_end(MemberId origin, std::optional<ledger::Position> end);
  void set_recovered(bool recovered);
  // While the node may lack batches of that stream that it once delivered, it cannot say that one is not
  // there.
  void set_behind(MemberId origin, bool behind);
  // Once for all the changes above, or a subscriber would get a response for each.
  void wake_subscribers();
  ledger::Sequence offered(MemberId origin) const;

 private:
  class Subscriber;
  struct Stream {
    ledger::Sequence next = 0;
    bool forked = false, unmended = false;
    std::optional<std::string> invalid;
    bool behind = false;
    std::optional<ledger::Position> end;

    ledger::Sequence offered() const { return end ? std::min(next, end->next) : next; }
  };

  bool is_past_end(MemberId origin, ledger::Sequence sequence) const;
  // These need the lock.
  Stream& stream_of(MemberId origin);
  void tell_subscribers(MemberId origin);

  store::Archive& archive_;
  mutable std::mutex mutex_;
  std::vector<Stream> streams_;
  std::vector<Subscriber*> subscribers_;
  bool recovered_ = false;
};

}  // namespace tallyrun::custody
