#include "custody/saving/shared_ids.h"

namespace tallyrun::custody {

SharedIds::SharedIds(const Context& context, const Keeper& keeper) : context_{context}, keeper_{keeper} {
  const absl::StatusOr<Bytes> found = context.archive.get(Record::kName);
  is_unstored_ = absl::IsDataLoss(found.status());
  record_ = parse_record<Record>(found.value_or(Bytes{})).value_or(Record{.was_spoiled = is_unstored_});
}

// The ids of the first roster are the same on every branch.
void SharedIds::follow_roster() {
  const ledger::Member* const self = context_.roster->find_present_or_former(context_.self);
  if (self == nullptr) return;
  const ledger::Member* const founder = context_.roster->chain().front()->find(context_.self);
  for (const ledger::Producer& producer : self->producers) {
    if (founder == nullptr || founder->find(producer.id) == nullptr)
      is_unstored_ |= record_.keys[producer.id].insert(ledger::sha256(producer.key)).second;
  }
  tick();
}

// On the executor that appends to the log, so that a key is on the disk before any batch of it.
void SharedIds::tick() {
  if (!std::exchange(is_unstored_, false)) return;
  context_.run(
      Executor::kOriginLog,
      [&archive = context_.archive, record = encode_record(record_)] {
        return archive.put(Record::kName, record);
      },
      [this](const absl::Status& status, Instant) { is_unstored_ |= absl::IsResourceExhausted(status); });
}

bool SharedIds::may_be_shared(const ledger::Producer& producer) const {
  const auto known = record_.keys.find(producer.id);
  return !producer.rival_keys.empty() || (known != record_.keys.end() && known->second.size() > 1) ||
         (may_have_forgotten() && may_be_void_rosters_too(producer));
}

bool SharedIds::may_have_forgotten() const {
  const Memory& memory = keeper_.latest();
  return record_.was_spoiled || memory.own.recovering || memory.ages.recovered_at > Duration{};
}

// Nothing is known of a void roster but its digest. It had no cause to take an id that follows from another's
// key, and could take none of the first roster.
bool SharedIds::may_be_void_rosters_too(const ledger::Producer& producer) const {
  const std::vector<const ledger::Roster*> chain = context_.roster->chain();
  return producer.id != ledger::producer_id_of(producer.key) && record_.keys.contains(producer.id) &&
         std::ranges::any_of(chain, [](const ledger::Roster* step) { return !step->replaces.empty(); });
}

}  // namespace tallyrun::custody
