// Says whether this node lacks cuts that others may have, so that its disk does not yet count as a copy of
// the order. It fetches nothing. What every member denies having is not owed, since no wait would bring it.
#pragma once

#include "custody/ordering/cut_log.h"
#include "custody/state/context.h"
#include "custody/talking/outbox.h"

namespace tallyrun::custody {

class CutDebt {
 public:
  CutDebt(const Context& context, Outbox& outbox, const CutLog& log)
      : context_{context}, outbox_{outbox}, log_{log} {}

  // The node was in service before the order began, so it has missed nothing.
  void forgive() { due_ = 0, knows_gaps_ = true; }
  // The log has gone on from a later cut, and may have a gap before that.
  void on_skipped() { knows_gaps_ = false; }
  // With the cut at which its last gap ends.
  void on_tidied(std::optional<std::uint64_t> gap_end);
  void on_reply(MemberId peer, const CutReply& reply);
  // `lacks_blocks`: it cannot work out the next cuts by itself.
  void tick(bool lacks_blocks, Instant now);

  bool is_open() const;
  // When it last lacked nothing, or something else.
  Instant moved_at() const { return moved_at_; }

 private:
  // The cut that it needs first. A gap is filled from its end.
  struct Need {
    std::uint64_t cut = 0;
    bool ends_gap = false;

    bool operator==(const Need&) const = default;
  };

  std::optional<Need> need() const;
  bool is_denied_by(MemberId peer) const { return need() == asked_ && deniers_.contains(peer); }

  const Context& context_;
  Outbox& outbox_;
  const CutLog& log_;
  std::map<MemberId, std::uint64_t> lasts_;  // the voters', until a quorum has named one
  std::optional<std::uint64_t> due_;         // the cut that they had at this node's start
  std::optional<std::uint64_t> gap_end_;
  bool knows_gaps_ = false, lacks_blocks_ = false;
  std::optional<Need> asked_;
  std::set<MemberId> deniers_;  // of that
  std::size_t turn_ = 0;
  Instant moved_at_ = kNever;
};

}  // namespace tallyrun::custody
