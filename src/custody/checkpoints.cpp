// The record is (length checkpoint)*.
#include "custody/checkpoints.h"

#include "custody/saved_numbers.h"

namespace tallyrun::custody {
namespace {

constexpr std::string_view kRecord = "checkpoints";

// An origin cannot be kept from signing nonsense, but the store can be kept from acting on it.
void trim_if_held(store::Archive& archive, MemberId origin, const ledger::Tip& tip) {
  if (tip.offset > archive.extent(origin).end.offset) return;
  const absl::StatusOr<ledger::Tip> held = archive.tip_at(origin, tip.offset);
  if (held.ok() ? *held == tip : absl::IsDataLoss(held.status())) archive.trim(origin, tip);
}

}  // namespace

Checkpoints::Checkpoints(Context& context, Parcels& parcels, Receiver& receiver, const Consumers& consumers)
    : context_{context}, parcels_{parcels}, receiver_{receiver}, consumers_{consumers} {
  const Bytes record = context.archive.get(kRecord).value_or(Bytes{});
  for (Reader reader{record}; reader.left() > 0;) {
    const absl::StatusOr<ledger::Checkpoint> checkpoint = ledger::parse_checkpoint(reader.sized_bytes());
    if (checkpoint.ok()) latest_[checkpoint->origin] = *checkpoint;
  }
}

const ledger::Checkpoint& Checkpoints::of(MemberId origin) const {
  static const ledger::Checkpoint kBeginning;
  const auto found = latest_.find(origin);
  return found == latest_.end() ? kBeginning : found->second;
}

void Checkpoints::add_own(ledger::Checkpoint checkpoint) {
  latest_[context_.self] = std::move(checkpoint);
  changed_ = true;
}

void Checkpoints::on_heard_of(MemberId origin, std::uint64_t height, MemberId holder, Instant now) {
  if (height <= of(origin).tip.height) return;
  // With room for producers that only a newer roster lists.
  const std::size_t producers = context_.roster->find_present_or_former(origin)->producers.size() + 8;
  parcels_.fetch(origin, holder, producers * SavedNumbers::kProducerBytesMax, now);
}

void Checkpoints::on_want(MemberId peer, const Want& want) {
  const ledger::Checkpoint& checkpoint = of(*want.subject);
  if (checkpoint.tip.height > 0)
    parcels_.serve(peer, want, checkpoint.tip.height, ledger::encode(checkpoint));
}

// A letter from the origin is as good as its signature, and a thousand members would check a million.
void Checkpoints::on_fetched(MemberId holder, ByteView document, Instant now) {
  const absl::StatusOr<ledger::Checkpoint> checkpoint = ledger::parse_checkpoint(document);
  if (!checkpoint.ok() ||
      (checkpoint->origin != holder &&
       !checkpoint->signed_by(context_.network, context_.roster->keys_of(checkpoint->origin)))) {
    ++context_.counters.malformed_messages;
    return;
  }
  if (checkpoint->tip.height <= of(checkpoint->origin).tip.height) return;
  latest_[checkpoint->origin] = *checkpoint;
  changed_ = true;
  jump_if_behind(checkpoint->origin, now);
}

void Checkpoints::jump_if_behind(MemberId origin, Instant now) {
  const ledger::Tip& tip = of(origin).tip;
  const ledger::Tip end = context_.archive.extent(origin).end;
  const bool ahead =
      tip.offset > end.offset && tip.height > end.height && tip.next_sequence >= end.next_sequence;
  if (ahead && context_.roster->find(origin) != nullptr) receiver_.jump(origin, tip, now);
}

void Checkpoints::tick(Instant now) {
  if (now < store_at_ || storing_) return;
  store_at_ = now + context_.periods.checkpoint(0s) / 2;
  for (const auto& [origin, checkpoint] : latest_) jump_if_behind(origin, now);
  store_and_trim();
}

// A full disk may have no room for the record, and trimming is what makes room, so that goes ahead anyway.
void Checkpoints::store_and_trim() {
  std::vector<std::pair<MemberId, ledger::Tip>> trims;
  Bytes record;
  for (const auto& [origin, checkpoint] : latest_) {
    if (changed_) Writer{record}.sized_bytes(ledger::encode(checkpoint));
    if (checkpoint.tip.offset > context_.archive.extent(origin).begin.offset &&
        checkpoint.tip.next_sequence <= consumers_.passed(origin)) {
      trims.emplace_back(origin, checkpoint.tip);
    }
  }
  if (!std::exchange(changed_, false) && trims.empty()) return;
  storing_ = true;
  context_.run(
      Lane::kSync,
      [&archive = context_.archive, record = std::move(record), trims = std::move(trims)] {
        const bool stored = record.empty() || archive.put(kRecord, record).ok();
        for (const auto& [origin, tip] : trims) trim_if_held(archive, origin, tip);
        return stored;
      },
      [this](bool stored, Instant) {
        storing_ = false;
        changed_ |= !stored;
      });
}

}  // namespace tallyrun::custody
