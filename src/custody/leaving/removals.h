// A removed member gets no more notes, so it would not hear of the roster that removes it. Whoever hears from
// it says which roster there is, and lets it fetch that. It then stops, and later learns where its stream was
// closed.
#pragma once

#include "custody/state/context.h"
#include "custody/talking/outbox.h"

namespace tallyrun::custody {

class Removals {
 public:
  Removals(const Context& context, Outbox& outbox) : context_{context}, outbox_{outbox} {}

  void on_heard_from(MemberId former, Instant now);

  // If this node is the removed one, and its stream is closed: the batches that it saved beyond the end.
  std::optional<Sequences> beyond_end() const;

 private:
  const Context& context_;
  Outbox& outbox_;
  std::map<MemberId, Instant> told_at_;
};

}  // namespace tallyrun::custody
