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
    if (checkpoint.ok()) stored_[checkpoint->origin] = *checkpoint;
  }
}

const ledger::Checkpoint& Checkpoints::of(MemberId origin) const {
  static const ledger::Checkpoint kBeginning;
  const auto found = stored_.find(origin);
  return found == stored_.end() ? kBeginning : found->second;
}

std::uint64_t Checkpoints::height_known(MemberId origin) const {
  const auto found = unstored_.find(origin);
  return (found == unstored_.end() ? of(origin) : found->second).tip.height;
}

// Somebody waits for it if it is this node's own, or if the stream cannot go on from the one before.
void Checkpoints::add(ledger::Checkpoint checkpoint, Instant now) {
  const MemberId origin = checkpoint.origin;
  if (checkpoint.tip.height <= height_known(origin)) return;
  const store::Extent extent = context_.archive.extent(origin);
  if (origin == context_.self || checkpoint.tip.height > extent.end.height ||
      of(origin).tip.height < extent.begin.height) {
    store_at_ = std::min(store_at_, now + context_.periods.hurried());
  }
  unstored_[origin] = std::move(checkpoint);
}

void Checkpoints::on_heard_of(MemberId origin, std::uint64_t height, MemberId holder, Instant now) {
  if (height <= height_known(origin)) return;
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
  add(*checkpoint, now);
}

void Checkpoints::jump_if_behind(MemberId origin, Instant now) {
  const ledger::Tip& tip = of(origin).tip;
  const ledger::Tip end = context_.archive.extent(origin).end;
  const bool ahead =
      tip.offset > end.offset && tip.height > end.height && tip.next_sequence >= end.next_sequence;
  if (ahead && context_.roster->find(origin) != nullptr) receiver_.jump(origin, tip, now);
}

void Checkpoints::poll(Instant now) {
  if (now < next_deadline()) return;
  store_at_ = now + context_.periods.checkpoint(0s) / 2;
  ByOrigin next = unstored_;
  next.insert(stored_.begin(), stored_.end());
  Bytes record;
  std::vector<std::pair<MemberId, ledger::Tip>> trims;
  for (const auto& [origin, checkpoint] : next) {
    if (!unstored_.empty()) Writer{record}.sized_bytes(ledger::encode(checkpoint));
    if (checkpoint.tip.offset > context_.archive.extent(origin).begin.offset &&
        checkpoint.tip.next_sequence <= consumers_.passed(origin)) {
      trims.emplace_back(origin, checkpoint.tip);
    }
  }

  storing_ = true;
  context_.run(
      Lane::kSync,
      [&context = context_, record = std::move(record), trims = std::move(trims)] {
        const bool stored = record.empty() || context.archive.put(kRecord, record).ok();
        // A full disk may have no room for the record. Replicas make room anyway: their origins have it.
        for (const auto& [origin, tip] : trims) {
          if (stored || origin != context.self) trim_if_held(context.archive, origin, tip);
        }
        return stored;
      },
      [this, next = std::move(next)](bool stored, Instant then) mutable {
        storing_ = false;
        if (stored) stored_ = std::move(next);
        std::erase_if(unstored_, [&](const auto& entry) { return entry.second.tip == of(entry.first).tip; });
        for (const auto& [origin, checkpoint] : stored_) jump_if_behind(origin, then);
      });
}

}  // namespace tallyrun::custody
