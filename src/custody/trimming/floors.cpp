// Each store has a record of its streams' floors, so that losing the other disk cannot leave them trimmed
// without one. The node's own floor is copied to the replica store too: it may be the only one there is.
#include "custody/trimming/floors.h"

#include "custody/keeping/records.h"
#include "ledger/gap_budget.h"

namespace tallyrun::custody {
namespace {

using store::Store;

constexpr std::string_view kRecord = FloorsRecord::kName;
constexpr std::array kStores{Store::kOrigin, Store::kReplicas};

// A disk that fills must have room for the record already, or nothing could be trimmed. The room grows with
// the store, to spare a large and idle network.
void set_room_aside(store::Archive& archive, Store store, std::size_t record_bytes_max) {
  const std::size_t affordable = std::max<std::size_t>(32'000, archive.usage(store).used_bytes / 4);
  // A blank copy cannot stand in for a twin that the disk will not read.
  if (const absl::Status found = archive.get(kRecord, store).status();
      absl::IsNotFound(found) || absl::IsDataLoss(found))
    archive.put(kRecord, {}, store).IgnoreError();
  archive.reserve(kRecord, std::min(record_bytes_max, affordable), store).IgnoreError();
}

const ledger::Checkpoint& floor_in(const Floors::Record& record, MemberId origin) {
  static const ledger::Checkpoint kBeginning;
  const auto found = record.find(origin);
  return found == record.end() ? kBeginning : found->second;
}

}  // namespace

Floors::Floors(const Context& context, Outbox& outbox) : context_{context}, outbox_{outbox} {
  for (const Store store : kStores) {
    const Bytes record = context.archive.get(kRecord, store).value_or(Bytes{});
    FloorsRecord found = parse_record<FloorsRecord>(record).value_or(FloorsRecord{});
    for (const auto& [origin, base] : found.bases) overtrimmed_.insert(origin);
    for (auto& [origin, floor] : found.floors) {
      const std::uint64_t height = floor.checkpoint.tip.height;
      if (origin == context.self) own_heights_[store] = height;
      if (height > stored(origin).tip.height) note_stored(std::move(floor.checkpoint), origin);
    }
  }
}

const ledger::Checkpoint& Floors::or_ordered(MemberId origin, const ledger::Checkpoint& voted) const {
  const ledger::Checkpoint& ordered = floor_in(ordered_, origin);
  const ledger::Tip &theirs = ordered.tip, &ours = voted.tip;
  return theirs.height >= ours.height && theirs != ours ? ordered : voted;
}

const ledger::Checkpoint& Floors::stored(MemberId origin) const {
  return or_ordered(origin, floor_in(stored_, origin));
}

const ledger::Checkpoint& Floors::known(MemberId origin) const { return or_ordered(origin, voted(origin)); }

const ledger::Checkpoint& Floors::voted(MemberId origin) const {
  return floor_in(unstored_.contains(origin) ? unstored_ : stored_, origin);
}

bool Floors::is_voted(MemberId origin) const {
  return stored(origin).tip.height > 0 && &stored(origin) == &floor_in(stored_, origin);
}

std::size_t Floors::size_max(MemberId origin) const {
  const ledger::Checkpoint& floor = voted(origin);
  return ledger::kCheckpointOverheadMax +
         std::max(floor.producers.size(),
                  numbers_bytes_max(*context_.roster, origin, floor.seal.terms.roster_version));
}

void Floors::add(ledger::Checkpoint floor, Instant now) {
  const MemberId origin = floor.origin;
  const ledger::Tip& tip = floor.tip;
  const ledger::StreamEnd* end = context_.end_of(origin);
  if (tip.height <= height(origin) || (end && tip.offset > end->tip.offset)) return;
  hurry_for(origin, tip, now);
  unstored_[origin] = std::move(floor);
}

// A start may wait for its own, a stream may wait to jump, or much of the disk is at stake.
void Floors::hurry_for(MemberId origin, const ledger::Tip& tip, Instant now) {
  constexpr std::uint64_t kMuchBytes = 64 << 20;
  const store::Extent extent = context_.archive.extent(origin);
  if (origin == context_.self || tip.height > extent.end.height ||
      tip.offset > extent.begin.offset + kMuchBytes)
    store_at_ = std::min(store_at_, now + context_.periods.hurried());
}

void Floors::follow_roster() {
  take_orders();
  // After a restart, only the copy shows that the erasing has begun.
  for (const ledger::Member& former : context_.roster->former_members) {
    if (is_to_be_erased(former.id) &&
        context_.archive.extent(former.id).begin.height > stored(former.id).tip.height)
      take_order(former.id);
  }
}

// A later roster may drop that order. No stream can go on from its floor, which has no state.
bool Floors::is_to_be_erased(MemberId origin) const {
  const ledger::StreamEnd* end = context_.end_of(origin);
  return origin != context_.self && end != nullptr && end->trimmed;
}

bool Floors::has_taken_order(MemberId origin) const {
  const auto found = erased_to_.find(origin);
  return is_to_be_erased(origin) && found != erased_to_.end() &&
         found->second == context_.last_tip_of(origin);
}

void Floors::take_order(MemberId origin) {
  erased_to_[origin] = context_.last_tip_of(origin);
  take_orders();
}

// From the whole chain, since what was given up under one roster does not come back with its successor.
void Floors::take_orders() {
  ordered_.clear();
  for (const ledger::Roster* step : context_.roster->chain()) {
    for (const ledger::Member* member : step->everybody()) {
      const std::optional<ledger::StreamEnd>& end = member->end;
      if (end && end->trimmed && has_taken_order(member->id)) ordered_[member->id] = {member->id, end->tip};
      if (member->floor.empty()) continue;
      const absl::StatusOr<ledger::Checkpoint> decreed = ledger::parse_checkpoint(member->floor);
      if (decreed.ok() && decreed->is_sound(context_.network) &&
          (!end || decreed->tip.offset <= end->tip.offset) &&
          decreed->tip.height > floor_in(ordered_, member->id).tip.height)
        ordered_[member->id] = *decreed;
    }
  }
  for (const auto& [origin, floor] : ordered_) {
    if (floor.last_read && &stored(origin) == &floor)
      context_.archive.note_last_read(origin, *floor.last_read);
  }
}

void Floors::poll(Instant now) {
  if (now < next_deadline()) return;
  store_at_ = now + context_.periods.background();
  for (const Store store : kStores) write(store);
}

// The stored floors that belong in this store's record.
Floors::Record Floors::record_for(Store store) const {
  Record record = stored_;
  if (store == Store::kOrigin)
    std::erase_if(record, [&](const auto& it) { return it.first != context_.self; });
  return record;
}

void Floors::write(Store store) {
  if (!writing_.insert(store).second) {
    postponed_.insert(store);
    return;
  }
  Record fresh = unstored_;
  std::erase_if(fresh, [&](const auto& it) { return context_.archive.store_of(it.first) != store; });
  const std::uint64_t own_height = floor_in(stored_, context_.self).tip.height;
  std::optional<FloorsRecord> record;
  if (!fresh.empty() || own_heights_[store] < own_height) {
    record.emplace();
    for (const Record& floors : {record_for(store), fresh}) {
      for (const auto& [origin, floor] : floors) record->floors[origin] = {floor};
    }
  }
  std::size_t record_bytes_max = size_max(context_.self);
  if (store == Store::kReplicas) {
    for (const MemberId origin : context_.origins) record_bytes_max += size_max(origin);
  }

  context_.run(
      upkeep_of(store),
      [&archive = context_.archive, store, record = std::move(record), record_bytes_max] {
        set_room_aside(archive, store, record_bytes_max);
        return record ? std::optional{archive.put(kRecord, encode_record(*record), store)} : std::nullopt;
      },
      [this, store, own_height, fresh = std::move(fresh)](const std::optional<absl::Status>& written,
                                                          Instant now) {
        writing_.erase(store);
        if (postponed_.erase(store) > 0) store_at_ = now;
        if (!written) return;
        note_outcome(store, *written);
        if (!written->ok()) return;
        own_heights_[store] = fresh.contains(context_.self) ? fresh.at(context_.self).tip.height : own_height;
        for (const auto& [origin, floor] : fresh) {
          note_stored(floor, origin);
          if (unstored_.at(origin) == floor) unstored_.erase(origin);
        }
      });
}

void Floors::note_stored(ledger::Checkpoint floor, MemberId origin) {
  if (floor.last_read) context_.archive.note_last_read(origin, *floor.last_read);
  stored_[origin] = std::move(floor);
}

void Floors::note_outcome(Store store, const absl::Status& written) {
  if (written.ok()) {
    failing_.erase(store);
  } else if (failing_.insert(store).second) {
    outbox_.alarm("disk", "cannot store the floors, and trims nothing without them: " + written.ToString());
  }
}

}  // namespace tallyrun::custody
