#include "custody/leaving/removals.h"

namespace tallyrun::custody {

void Removals::on_heard_from(MemberId former, Instant now) {
  Instant& told_at = told_at_.try_emplace(former, kLongAgo).first->second;
  if (now - told_at < context_.periods.heartbeat) return;
  told_at = now;
  outbox_.send(former, Removal{context_.roster->version});
}

std::optional<Sequences> Removals::beyond_end() const {
  const ledger::StreamEnd* end = context_.end_of(context_.self);
  const ledger::Sequence next = context_.archive.extent(context_.self).end.next_sequence;
  if (end == nullptr || next <= end->tip.next_sequence) return std::nullopt;
  return Sequences{end->tip.next_sequence, next - 1};
}

}  // namespace tallyrun::custody
