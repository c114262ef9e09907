#include "custody/leaving/handover.h"

namespace tallyrun::custody {

// The majority must have the roster too. Should this node restart without it, its start then hears of it.
bool Handover::is_done(ledger::Sequence next) const {
  const auto holds_all = [&](MemberId peer) {
    return spread_.of(peer).held >= next && notes_.of(peer).roster_version >= context_.roster->version;
  };
  return std::cmp_greater_equal(std::ranges::count_if(context_.peers, holds_all), context_.majority_peers());
}

bool Handover::holds_all_of(MemberId peer) const {
  const ledger::Member* member = context_.roster->find(peer);
  return member != nullptr && member->leaving && notes_.of(peer).final &&
         notes_.of(peer).saved == context_.archive.extent(peer).durable.next_sequence;
}

std::optional<Sequences> Handover::beyond_end() const {
  const ledger::StreamEnd* end = context_.end_of(context_.self);
  const ledger::Sequence next = context_.archive.extent(context_.self).end.next_sequence;
  if (end == nullptr || next <= end->tip.next_sequence) return std::nullopt;
  return Sequences{end->tip.next_sequence, next - 1};
}

}  // namespace tallyrun::custody
