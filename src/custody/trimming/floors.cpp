// Each store has a record of its streams' floors, so that losing the other disk cannot leave them trimmed
// without one. The node's own floor is copied to the replica store too: it may be the only one there is.
#include "custody/trimming/floors.h"

#include "base/struct_codec.h"

namespace tallyrun::custody {
namespace {

using store::Store;

constexpr std::string_view kRecord = "floors";
constexpr std::array kStores{Store::kOrigin, Store::kReplicas};

// A disk that fills must have room for the record already, or nothing could be trimmed. The room grows with
// the store, to spare a large and idle network.
void set_room_aside(store::Archive& archive, Store store, std::size_t record_bytes_max) {
  const std::size_t affordable = std::max<std::size_t>(32'000, archive.usage(store).used_bytes / 4);
  // A blank copy cannot stand in for a twin that the disk will not read.
  if (absl::IsNotFound(archive.get(kRecord, store).status()))
    archive.put(kRecord, encode_struct(Floors::Record{}), store).IgnoreError();
  archive.reserve(kRecord, std::min(record_bytes_max, affordable), store).IgnoreError();
}

}  // namespace

Floors::Floors(const Context& context) : context_{context} {
  for (const Store store : kStores) {
    const Bytes record = context.archive.get(kRecord, store).value_or(Bytes{});
    for (auto& [origin, floor] : parse_struct<Record>(record).value_or(Record{})) {
      const std::uint64_t height = floor.checkpoint.tip.height;
      if (origin == context.self) own_heights_[store] = height;
      if (!stored_.contains(origin) || height > stored(origin).checkpoint.tip.height)
        stored_[origin] = std::move(floor);
    }
  }
}

const ledger::Floor& Floors::stored(MemberId origin) const {
  static const ledger::Floor kBeginning;
  const auto found = stored_.find(origin);
  return found == stored_.end() ? kBeginning : found->second;
}

const ledger::Floor& Floors::known(MemberId origin) const {
  const auto found = unstored_.find(origin);
  return found == unstored_.end() ? stored(origin) : found->second;
}

std::size_t Floors::size_max(MemberId origin) const {
  const std::size_t producers = context_.roster->find_present_or_former(origin)->producers.size();
  const std::size_t signatures = std::min(context_.id_limit, ledger::kVotersMax) / 3 + 3;
  return ledger::kCheckpointOverheadMax + producers * ledger::SavedNumbers::kProducerBytesMax +
         signatures * ledger::kFloorBytesPerSignature;
}

// So that the floor outlives the voters who made it: each holder's copy brings one signature that counts.
void Floors::countersign(ledger::Floor& floor) const {
  const ledger::SigningKey* key = context_.signing_key();
  if (key != nullptr && context_.is_voter(context_.self))
    floor.signatures[context_.self] = key->sign(floor.checkpoint.digest(context_.network));
}

void Floors::add(ledger::Floor floor, Instant now) {
  const MemberId origin = floor.checkpoint.origin;
  const ledger::Tip& tip = floor.checkpoint.tip;
  const ledger::StreamEnd* end = context_.end_of(origin);
  const bool is_renewal = floor.checkpoint == known(origin).checkpoint && !floor.signatures.empty();
  const bool is_other_end = end != nullptr && end->trimmed && tip == end->tip &&
                            tip.height == height(origin) && tip != known(origin).checkpoint.tip;
  if ((tip.height <= height(origin) && !is_renewal && !is_other_end) || (end && tip.offset > end->tip.offset))
    return;
  // The others wait for its own, a stream may wait to jump, or much of the disk is at stake.
  constexpr std::uint64_t kMuchBytes = 64 << 20;
  const store::Extent extent = context_.archive.extent(origin);
  if (origin == context_.self || tip.height > extent.end.height ||
      tip.offset > extent.begin.offset + kMuchBytes)
    store_at_ = std::min(store_at_, now + context_.periods.hurried());
  countersign(floor);
  unstored_[origin] = std::move(floor);
}

void Floors::follow_roster(Instant now) {
  for (auto* floors : {&stored_, &unstored_}) {
    for (auto& [origin, floor] : *floors) countersign(floor);
  }
  for (const ledger::Member* member : context_.roster->everybody()) {
    absl::StatusOr<ledger::Checkpoint> decreed = ledger::parse_checkpoint(member->floor);
    if (decreed.ok() && decreed->is_sound(context_.network)) add({*std::move(decreed)}, now);
    if (member->end && member->end->trimmed && member->id != context_.self)
      add({{member->id, member->end->tip}}, now);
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
  const std::uint64_t own_height = stored(context_.self).checkpoint.tip.height;
  Record record = fresh;
  if (!fresh.empty() || own_heights_[store] < own_height) record.merge(record_for(store));
  std::size_t record_bytes_max = size_max(context_.self);
  if (store == Store::kReplicas) {
    for (const MemberId origin : context_.origins) record_bytes_max += size_max(origin);
  }

  context_.run(
      upkeep_of(store),
      [&archive = context_.archive, store, record = std::move(record), record_bytes_max] {
        set_room_aside(archive, store, record_bytes_max);
        return !record.empty() && archive.put(kRecord, encode_struct(record), store).ok();
      },
      [this, store, own_height, fresh = std::move(fresh)](bool is_written, Instant now) {
        writing_.erase(store);
        if (postponed_.erase(store) > 0) store_at_ = now;
        if (!is_written) return;
        own_heights_[store] =
            fresh.contains(context_.self) ? fresh.at(context_.self).checkpoint.tip.height : own_height;
        for (const auto& [origin, floor] : fresh) {
          stored_[origin] = floor;
          if (unstored_.at(origin) == floor) unstored_.erase(origin);
        }
      });
}

}  // namespace tallyrun::custody
