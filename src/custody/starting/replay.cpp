#include "custody/starting/replay.h"

namespace tallyrun::custody {

bool Replay::advance(const ledger::Checkpoint& checkpoint, Offset end, Instant now) {
  if (reading_ || now < retry_at_) return false;
  if (!reached_ || *reached_ < checkpoint.tip.offset) {
    std::optional<ledger::SavedNumbers> before = ledger::SavedNumbers::parse(checkpoint.producers);
    TALLYRUN_CHECK(before.has_value());  // this node made it, or checked it when it came
    retries_ = RetryState{context_.settings.retry_bytes() / RetryState::kBytesPerReceipt, *std::move(before)};
    reached_ = checkpoint.tip.offset;
    seal_ = checkpoint.seal;
    last_sound_ = {context_.self, checkpoint.tip, {}, checkpoint.seal, checkpoint.last_read};
  }
  if (*reached_ >= end) return *reached_ == end;

  reading_ = true;
  context_.run(
      Executor::kOriginLog,
      [&context = context_, from = *reached_, last = last_sound_, bytes = context_.settings.saving_bytes()] {
        return read(context, from, last, bytes);
      },
      [this](const Stretch& stretch, Instant then) {
        reading_ = false;
        if (!reached_) return;
        if (stretch.end == *reached_) {
          retry_at_ = then + context_.periods.heartbeat;
          return;
        }
        for (const RetryState::Entry& entry : stretch.entries) retries_.add(entry);
        reached_ = stretch.end;
        seal_ = stretch.seal;
        last_sound_ = stretch.last_sound;
      });
  return false;
}

Replay::Stretch Replay::read(const Context& context, Offset from, ledger::Checkpoint last_sound,
                             std::size_t bytes) {
  Stretch stretch{.end = from, .last_sound = std::move(last_sound)};
  auto blocks = context.archive.read_blocks(context.self, from, bytes);
  if (!blocks.ok()) return stretch;
  for (store::StoredBlock& block : *blocks) {
    stretch.end = block.range().end;
    const ledger::HashedBlock hashed = ledger::hash_block(context.network, std::move(block));
    stretch.seal = hashed.seal();
    stretch.last_sound.pass(hashed, stretch.end);
    const auto entries = RetryState::entries_of(hashed);
    stretch.entries.insert(stretch.entries.end(), entries.begin(), entries.end());
  }
  return stretch;
}

}  // namespace tallyrun::custody
