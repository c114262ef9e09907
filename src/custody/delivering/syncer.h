#pragma once

#include <map>

#include "custody/delivering/feed.h"
#include "custody/state/context.h"

namespace tallyrun::custody {

// Syncs the replicas as soon as they have grown, and only then offers what they have grown by. A ledger that
// read more could have read what a power loss takes back. Blocks that come during one sync share the next.
class Syncer {
 public:
  using OnOffered = std::function<void(MemberId origin)>;

  Syncer(const Context& context, Feed& feed, OnOffered on_offered)
      : context_{context}, feed_{feed}, on_offered_{std::move(on_offered)} {}

  // The end of a replica has moved, either way.
  void on_growth(MemberId origin);
  void poll(Instant now);
  Instant next_deadline() const;

  bool is_waiting(MemberId origin) const { return unsynced_.contains(origin); }
  // The end of what is both synced and offered.
  ledger::Tip synced(MemberId origin) const;

 private:
  const Context& context_;
  Feed& feed_;
  const OnOffered on_offered_;
  MemberMap<ledger::Tip> offered_;
  std::map<MemberId, std::uint64_t> unsynced_;  // and their bytes
  std::uint64_t unsynced_bytes_ = 0;
  Instant due_at_ = kLongAgo, due_at_if_ample_ = kLongAgo;
  bool syncing_ = false;
};

}  // namespace tallyrun::custody
