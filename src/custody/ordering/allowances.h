// Keeps room for the order. Nothing is trimmed without a cut, and the entries that make one lie behind their
// voters' batches. So if a quorum's disks filled with unordered batches, they would never come free.
//
// Each voter therefore leaves as much room as its unordered batches take, and a margin, and shares out only
// the rest: it tells each origin the offset up to which that stream may grow. An origin takes no batch beyond
// what a quorum allows. Entries need no allowance, so whatever comes free goes to the order first.
#pragma once

#include "custody/keeping/disks.h"
#include "custody/ordering/cut_log.h"
#include "custody/talking/note.h"

namespace tallyrun::custody {

class Allowances {
 public:
  Allowances(const Context& context, const Disks& disks, const LastNotes& last_notes, const CutLog& log)
      : context_{context}, disks_{disks}, last_notes_{last_notes}, log_{log} {}

  void tick(Instant now);

  // What this node allows that origin. Nothing unless it is a voter, and the order is on.
  std::optional<Offset> given_to(MemberId origin) const { return given_.of(origin); }
  // It has allowed some stream nothing more.
  bool is_short() const { return is_short_; }
  // By how much a quorum lets this node's stream grow from there.
  std::uint64_t beyond(Offset end) const { return granted_ - std::min(granted_, end); }
  // The voters that allow nothing.
  std::vector<MemberId> withholding(Offset end, Instant now) const;

 private:
  // The blocks before `offset` have no batch from `sequence` on.
  struct Ordered {
    ledger::Sequence sequence = 0;
    Offset offset = 0;
  };

  void share_out(const store::Room& room);
  // Or more. It looks closer only if that matters beside so much room.
  std::uint64_t unordered_bytes(std::uint64_t room_bytes);
  void find_ordered(std::map<MemberId, ledger::Sequence> first_unordered);
  std::optional<Offset> given_by(MemberId voter, Instant now) const;
  Offset granted(Instant now) const;

  const Context& context_;
  const Disks& disks_;
  const LastNotes& last_notes_;
  const CutLog& log_;
  MemberMap<Ordered> ordered_;
  MemberMap<std::optional<Offset>> given_;
  Offset granted_ = UINT64_MAX;
  bool is_short_ = false, is_reading_ = false;
};

}  // namespace tallyrun::custody
