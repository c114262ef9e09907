// After a start, a node may lack batches that it once delivered: its disk may be an old copy, or may have
// lost what was not synced. It cannot tell from the disk. So a stream is current only once this node holds
// all that the origin had saved when it was first heard after the start.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "ledger/batch.h"

namespace tallyrun::custody {

class CatchUp {
 public:
  // The origin, which is in service, says that it has saved the batches before `next`.
  void on_announced(MemberId origin, ledger::Sequence next);
  // This node holds the batches before `next`.
  void on_held(MemberId origin, ledger::Sequence next);
  // Call it now and then, so that it sees which streams still grow.
  void tick(Instant now);

  bool has_heard(MemberId origin) const;
  bool is_current(MemberId origin) const;
  bool has_grown_since(MemberId origin, Instant since) const;

 private:
  struct Stream {
    std::optional<ledger::Sequence> target;
    std::optional<ledger::Sequence> held;
    bool has_grown = false;
    Instant grew_at = kLongAgo;

    bool is_current() const { return target && held.value_or(ledger::kFirstSequence) >= *target; }
  };

  Stream& stream_of(MemberId origin);

  std::vector<Stream> streams_;  // by member
};

}  // namespace tallyrun::custody
