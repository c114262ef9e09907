#include "custody/trimming/given_up.h"

#include "ledger/checkpoint.h"

namespace tallyrun::custody {

GivenUp::GivenUp(const Context& context) : context_{context}, record_{at_worst()} {
  const std::optional<Record> stored =
      parse_record<Record>(context.recall(Record::kName, store::Store::kOrigin));
  if (stored && stored->floor == record_.floor) record_ = *stored;
}

// Members go by the highest floor of the chain, whatever came after it.
GivenUp::Record GivenUp::at_worst() const {
  ledger::Tip highest;
  ledger::Incarnation last = 0;
  for (const ledger::Roster* step : context_.roster->chain()) {
    const ledger::Member* self = step->find_present_or_former(context_.self);
    if (self == nullptr || self->floor.empty()) continue;
    const ledger::Checkpoint floor = ledger::parse_checkpoint(self->floor).value_or(ledger::Checkpoint{});
    if (floor.tip.next_sequence > highest.next_sequence) highest = floor.tip;
    last = std::max(last, floor.seal.incarnation);
  }
  return {highest, last, last};
}

void GivenUp::follow_roster(Reached reached) {
  Record next = at_worst();
  if (next.floor == record_.floor) return;
  const auto is_spared = [&](ledger::Sequence spread) {
    return next.floor.next_sequence <= std::max(spread, until());
  };
  if (is_spared(reached.majority))
    next.gap_for_majority = std::min(next.gap_for_majority, record_.gap_for_majority);
  if (is_spared(reached.all)) next.gap_for_all = std::min(next.gap_for_all, record_.gap_for_all);
  record_ = next;
  store_at_ = kLongAgo;
}

void GivenUp::poll(Instant now) {
  if (now < store_at_ || std::exchange(is_storing_, true)) return;
  store_at_ = kNever;
  context_.run(
      Executor::kSync,
      [&archive = context_.archive, record = encode_record(record_)] {
        return archive.put(Record::kName, record);
      },
      [this](const absl::Status& status, Instant then) {
        is_storing_ = false;
        if (!status.ok()) store_at_ = then + context_.periods.background();
      });
}

}  // namespace tallyrun::custody
