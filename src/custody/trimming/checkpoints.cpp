// Each store has a record of its streams' checkpoints, so that losing the other disk cannot leave them
// trimmed without one. It is (length checkpoint)*.
#include "custody/trimming/checkpoints.h"

namespace tallyrun::custody {
namespace {

using store::Store;

constexpr std::string_view kRecord = "checkpoints";

// False if the stream does not pass through `tip`.
bool trim_if_held(store::Archive& archive, MemberId origin, const ledger::Tip& tip) {
  if (tip.offset > archive.extent(origin).end.offset) return false;
  const absl::StatusOr<ledger::Tip> held = archive.tip_at(origin, tip.offset);
  if (held.ok() ? *held != tip : !absl::IsDataLoss(held.status())) return false;
  archive.trim(origin, tip);
  return true;
}

// Nothing is trimmed before its checkpoint is stored, since that may be the last copy. So a disk that fills
// must have room for the record already. The room grows with the store, to spare a large and idle network.
void set_room_aside(store::Archive& archive, std::size_t record_bytes_max) {
  if (record_bytes_max == 0) return;
  const std::size_t affordable =
      std::max<std::size_t>(32'000, archive.usage(Store::kReplicas).used_bytes / 4);
  archive.reserve(kRecord, std::min(record_bytes_max, affordable), Store::kReplicas).IgnoreError();
}

}  // namespace

Checkpoints::Checkpoints(Context& context, Downloads& downloads, Replicator& replicator,
                         const Consumers& consumers, OnMismatch on_mismatch)
    : context_{context},
      downloads_{downloads},
      replicator_{replicator},
      consumers_{consumers},
      on_mismatch_{std::move(on_mismatch)} {
  for (const Store store : {Store::kOrigin, Store::kReplicas}) {
    const Bytes record = context.archive.get(kRecord, store).value_or(Bytes{});
    for (Reader reader{record}; reader.left() > 0;) {
      const absl::StatusOr<ledger::Checkpoint> checkpoint = ledger::parse_checkpoint(reader.sized_bytes());
      if (checkpoint.ok()) stored_[checkpoint->origin] = *checkpoint;
    }
  }
}

const ledger::Checkpoint& Checkpoints::of(MemberId origin) const {
  static const ledger::Checkpoint kBeginning;
  const auto found = stored_.find(origin);
  return found == stored_.end() ? kBeginning : found->second;
}

const ledger::Checkpoint& Checkpoints::known(MemberId origin) const {
  const auto found = unstored_.find(origin);
  return found == unstored_.end() ? of(origin) : found->second;
}

// Somebody waits for it if it is this node's own, or if the stream cannot go on from the one before.
void Checkpoints::add(ledger::Checkpoint checkpoint, Instant now) {
  const MemberId origin = checkpoint.origin;
  const ledger::StreamEnd* end = context_.end_of(origin);
  if (checkpoint.tip.height <= height_known(origin) || (end && checkpoint.tip.offset > end->tip.offset))
    return;
  const store::Extent extent = context_.archive.extent(origin);
  if (origin == context_.self || checkpoint.tip.height > extent.end.height ||
      of(origin).tip.height < extent.begin.height ||
      checkpoint.tip.offset >= extent.begin.offset + Periods::kAmpleBytes) {
    store_at_ = std::min(store_at_, now + context_.periods.hurried());
  }
  unstored_[origin] = std::move(checkpoint);
}

void Checkpoints::on_heard_of(MemberId origin, std::uint64_t height, MemberId holder, Instant now) {
  if (height > height_known(origin) && (origin != context_.self || recovering_own_))
    fetch(origin, holder, now);
}

void Checkpoints::fetch(MemberId origin, MemberId holder, Instant now) {
  // With room for producers that only a newer roster lists.
  downloads_.fetch(origin, holder, size_max(origin) + 8 * ledger::SavedNumbers::kProducerBytesMax, now);
}

std::size_t Checkpoints::size_max(MemberId origin) const {
  const std::size_t producers = context_.roster->find_present_or_former(origin)->producers.size();
  return ledger::kCheckpointOverheadMax + producers * ledger::SavedNumbers::kProducerBytesMax;
}

// Even a signed one may be nonsense, if its origin is hostile or a key was stolen.
bool Checkpoints::is_sound(const ledger::Checkpoint& checkpoint) const {
  const ledger::Member* origin = context_.roster->find_present_or_former(checkpoint.origin);
  if (origin == nullptr) return false;
  const std::vector<ledger::PublicKey> keys = origin->keys_at(checkpoint.tip.height);
  return checkpoint.is_consistent(context_.network) && checkpoint.state(context_.network).has_value() &&
         checkpoint.signed_by(context_.network, keys) && checkpoint.seal.signed_by(context_.network, keys);
}

void Checkpoints::on_fragment_request(MemberId peer, const FragmentRequest& request) {
  const ledger::Checkpoint& checkpoint = request.subject == peer ? known(peer) : of(*request.subject);
  if (checkpoint.tip.height > 0)
    downloads_.serve(peer, request, checkpoint.tip.height, ledger::encode(checkpoint));
}

std::optional<ledger::Checkpoint> Checkpoints::on_fetched(ByteView document, Instant now) {
  absl::StatusOr<ledger::Checkpoint> checkpoint = ledger::parse_checkpoint(document);
  if (!checkpoint.ok() || !is_sound(*checkpoint)) {
    ++context_.counters.malformed_messages;
    return std::nullopt;
  }
  if (checkpoint->origin != context_.self) return *std::move(checkpoint);
  if (recovering_own_) add(*std::move(checkpoint), now);
  return std::nullopt;
}

void Checkpoints::jump_if_behind(MemberId origin, Instant now) {
  const ledger::Tip& tip = of(origin).tip;
  const ledger::Tip end = context_.archive.extent(origin).end;
  const bool ahead =
      tip.offset > end.offset && tip.height > end.height && tip.next_sequence >= end.next_sequence;
  if (ahead && replicator_.idle(origin) && context_.roster->find_present_or_former(origin) != nullptr)
    replicator_.jump(origin, tip, now);
}

void Checkpoints::poll(Instant now) {
  if (now < next_deadline()) return;
  store_at_ = now + 8 * context_.periods.heartbeat;
  for (const Store store : {Store::kOrigin, Store::kReplicas}) {
    ++rounds_;
    context_.run(
        Executor::kSync,
        [&archive = context_.archive, round = plan(store)]() mutable {
          carry_out(round, archive);
          return std::move(round);
        },
        [this](const Round& round, Instant then) { finish(round, then); });
  }
}

Checkpoints::Round Checkpoints::plan(store::Store store) const {
  Round round{store};
  const auto is_here = [&](MemberId origin) { return context_.archive.store_of(origin) == store; };
  for (const auto& [origin, checkpoint] : unstored_) {
    if (is_here(origin)) round.fresh.push_back(checkpoint);
  }
  if (store == Store::kReplicas) {
    for (const MemberId origin : context_.origins) round.record_bytes_max += size_max(origin);
  }
  // A consumer may have come or been rewound since the checkpoint was accepted. It is given time to read,
  // unless it would wait at damage that nobody can mend any more.
  const std::vector<store::Damage> damage = context_.archive.damage();
  const auto is_wanted = [&](const ledger::Checkpoint& checkpoint) {
    return consumers_.passed(checkpoint.origin) < checkpoint.tip.next_sequence &&
           std::none_of(damage.begin(), damage.end(), [&](const store::Damage& it) {
             return it.origin == checkpoint.origin && it.range.begin < checkpoint.tip.offset;
           });
  };
  const auto consider = [&](const ledger::Checkpoint& checkpoint) {
    if (!round.fresh.empty()) Writer{round.record}.sized_bytes(ledger::encode(checkpoint));
    if (checkpoint.tip.offset > context_.archive.extent(checkpoint.origin).begin.offset &&
        !is_wanted(checkpoint)) {
      round.trims.push_back(checkpoint);
    }
  };
  for (const ledger::Checkpoint& checkpoint : round.fresh) consider(checkpoint);
  for (const auto& [origin, checkpoint] : stored_) {
    if (is_here(origin) && !unstored_.contains(origin)) consider(checkpoint);
  }
  return round;
}

void Checkpoints::carry_out(Round& round, store::Archive& archive) {
  set_room_aside(archive, round.record_bytes_max);
  if (!round.fresh.empty() && !archive.put(kRecord, round.record, round.store).ok())
    return round.fresh.clear();
  for (const ledger::Checkpoint& checkpoint : round.trims) {
    if (!trim_if_held(archive, checkpoint.origin, checkpoint.tip))
      round.mismatches.push_back(checkpoint.seal);
  }
}

void Checkpoints::finish(const Round& round, Instant now) {
  for (const ledger::Checkpoint& checkpoint : round.fresh) {
    stored_[checkpoint.origin] = checkpoint;
    if (unstored_.at(checkpoint.origin) == checkpoint) unstored_.erase(checkpoint.origin);
  }
  for (const ledger::Seal& seal : round.mismatches) on_mismatch_(seal);
  if (--rounds_ > 0) return;
  for (const auto& [origin, checkpoint] : stored_) jump_if_behind(origin, now);
}

}  // namespace tallyrun::custody
