#include "custody/ordering/resumption.h"

namespace tallyrun::custody {

// The new cut's slot is not known before the roster commits, so its place carries that of the cut before.
Bytes Resumption::propose(const ledger::Roster& roster, order::Page own,
                          const std::map<MemberId, ledger::Tip>& tips) {
  order::Cut next{own.last.number + 1, own.last.heights, own.last.batches, own.last.slot};
  std::map<MemberId, ledger::Mark> grown;
  for (const auto& [origin, tip] : tips) {
    next.heights.raise(origin, tip.height);
    next.batches.raise(origin, tip.next_sequence - ledger::kFirstSequence);
    if (next.batches.of(origin) > own.last.batches.of(origin)) grown[origin] = tip.mark;
  }
  if (roster.feature_level >= ledger::kLevelOfMarkedCuts) next.mark = order::mark_of_cut(grown);
  own.append(roster.network, next);
  return encode(own);
}

std::optional<Resumption> Resumption::between(const ledger::Roster& before, const ledger::Roster& next) {
  if (!before.order_from || next.order_resumed == before.order_resumed) return std::nullopt;
  std::optional<order::Page> page = order::parse_page(next.network, next.order_resumed);
  if (!page) return std::nullopt;
  const order::Slot slot = page->last.slot;
  const std::uint64_t named = page->milestones.front().number;
  return Resumption{*std::move(page), slot != order::Slot{} ? std::optional{slot} : std::nullopt, named};
}

bool Resumption::omits_last_of(const order::Page& own) const {
  return own.last.number >= named().number ? own.milestones.back() != named()
                                           : omits(own.last.number, own.last.slot);
}

void Resumptions::add(Resumption next, order::Generation generation) {
  next.page.last.slot = {{generation}};
  for (; !line_.empty() && next.follows < line_.back().page.last.slot; line_.pop_back())
    next.agreed = std::min(next.agreed, line_.back().agreed);
  line_.push_back(std::move(next));
}

std::span<const Resumption> Resumptions::after(const order::Cut& last) const {
  const auto slot_of = [](const Resumption& it) { return it.page.last.slot; };
  return {std::ranges::upper_bound(line_, last.slot, {}, slot_of), line_.end()};
}

}  // namespace tallyrun::custody
