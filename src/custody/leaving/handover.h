// A planned removal. Once the roster marks a member as leaving, it saves no more. When a majority holds all
// that it has saved, its notes say that its stream is final. The roster that then removes it can end the
// stream exactly there, so no saved batch is lost.
#pragma once

#include "custody/trimming/spread.h"

namespace tallyrun::custody {

class Handover {
 public:
  Handover(const Context& context, const LastNotes& notes, const Spread& spread)
      : context_{context}, notes_{notes}, spread_{spread} {}

  // Whether this node, which saves no more and has saved the batches before `next`, may call that final.
  bool is_done(ledger::Sequence next) const;
  // Whether that peer has called its stream final, and this node has synced all of it.
  bool holds_all_of(MemberId peer) const;
  // If this node has been removed, and its stream is closed: the batches that it saved beyond the end.
  std::optional<Sequences> beyond_end() const;

 private:
  const Context& context_;
  const LastNotes& notes_;
  const Spread& spread_;
};

}  // namespace tallyrun::custody
