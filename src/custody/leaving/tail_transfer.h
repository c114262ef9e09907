// Carries blocks from a removed member, which takes no part in the multicast, in one-off messages. Whoever
// lacks them pulls them, a window at a time. Nothing here believes a byte: see retrieval.h.
#pragma once

#include "custody/state/context.h"
#include "custody/talking/outbox.h"

namespace tallyrun::custody {

// At the removed member. Whether its disk is current does not matter, since the asker goes by hashes.
void serve_tail(const Context& context, Outbox& outbox, MemberId peer, const TailQuery& query);

class TailTransfer {
 public:
  // Asks for the whole blocks that cover `wanted`, which ends where a block does.
  TailTransfer(const Context& context, Outbox& outbox, MemberId origin, Range wanted, Instant now);

  std::size_t bytes_received() const { return bytes_.size(); }
  // All the bytes, with the last part.
  std::optional<streams::Extract> on_part(const TailPart& part, Instant now);
  // Asks again for what is overdue. False if the last lease has brought next to nothing.
  [[nodiscard]] bool tick(Instant now);

 private:
  void ask(Instant now);

  const Context& context_;
  Outbox& outbox_;
  const MemberId origin_;
  Range range_;  // from the first part on, it begins where a block does
  Bytes bytes_;
  std::size_t asked_until_ = 0, size_when_judged_ = 0;
  Instant heard_at_, judged_at_;
};

}  // namespace tallyrun::custody
