// The highest commit point that this disk has known of each stream. It never goes back, and is written before
// any client hears of it. So a node that restarts delivers again without waiting for a quorum, and knows what
// it must not give up.
#pragma once

#include "absl/container/inlined_vector.h"
#include "custody/keeping/records.h"
#include "custody/state/context.h"

namespace tallyrun::custody {

class CommitRecord {
 public:
  // Counts the changes.
  using Version = std::uint64_t;
  // In either store. Also if neither takes it and the replicas' disk is full, since room may come only once
  // that commit has been read.
  using OnWritten = std::function<void(MemberId origin, const ledger::Tip& tip)>;

  CommitRecord(const Context& context, OnWritten on_written);

  const std::map<MemberId, ledger::Tip>& points() const { return record_.points; }
  ledger::Tip of(MemberId origin) const;
  void raise(MemberId origin, const ledger::Tip& tip);
  // The copy no longer has that block: it was lost, ruined, or erased by order.
  void forget(MemberId origin);
  // For all streams, so that a disk which fills has the room already.
  void reserve();

  bool is_written(MemberId origin, const ledger::Tip& tip) const { return tip.height <= written_.of(origin); }
  // The sum of the heights that a start would find, at the least.
  std::uint64_t stored_in_all() const { return stored_in_all_; }
  Version version() const { return latest_; }
  bool is_stored(Version version) const { return version <= stored_; }

  void poll(Instant now);
  void tick();
  Instant next_deadline() const { return is_storing_ || is_stored(latest_) ? kNever : store_at_; }

 private:
  using Points = std::map<MemberId, ledger::Tip>;
  static constexpr std::size_t kEntryBytesMax = 96;

  void encode(const Points& points);
  Bytes encoded() const;
  void store_beside_log(bool ends_if_refused);
  void on_write_ended(Points& points);

  const Context& context_;
  const OnWritten on_written_;
  CommitsRecord record_;
  std::uint64_t heights_in_all_ = 0;  // of the record
  // By origin; empty without a point. Each is a record by itself, and in a row they are the whole one.
  std::vector<absl::InlinedVector<std::uint8_t, kEntryBytesMax>> entries_;
  MemberMap<std::uint64_t> written_;  // heights
  Points raised_, storing_, storing_beside_log_;
  Version latest_ = 0, stored_ = 0;
  std::uint64_t stored_in_all_ = 0;
  ledger::Tip own_at_last_tick_;
  bool is_storing_ = false, is_storing_beside_log_ = false;
  Instant store_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
