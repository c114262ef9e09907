#include "custody/delivering/syncer.h"

namespace tallyrun::custody {
namespace {

// Beside this much a sync costs little, so it comes sooner.
constexpr std::uint64_t kAmpleBytes = 1 << 20;
constexpr int kTimesSooner = 5;

}  // namespace

void Syncer::on_growth(MemberId origin) {
  const store::Extent extent = context_.archive.extent(origin);
  if (extent.durable.offset != extent.end.offset) {
    const std::uint64_t bytes = std::min(extent.end.offset - extent.durable.offset, kAmpleBytes);
    unsynced_bytes_ += bytes - std::exchange(unsynced_[origin], bytes);
  }
  feed_.offer(origin, extent.durable.next_sequence);
  if (std::exchange(offered_[origin], extent.durable) != extent.durable) on_offered_(origin);
}

void Syncer::poll(Instant now) {
  // That saves waking this thread and another in between. What is offered still goes by the store's word.
  const bool follows_append = !syncing_ && now >= due_at_ && context_.workers.would_sync_follow_append();
  if (now < next_deadline() && !follows_append) return;
  syncing_ = true;
  const Duration pause = context_.periods.between_replica_syncs();
  due_at_ = now + pause;
  due_at_if_ample_ = now + pause / kTimesSooner;
  context_.carrier.on_sync_begun(now);
  context_.run(
      Executor::kReplicaSync,
      [&archive = context_.archive] { return archive.sync(store::Store::kReplicas, store::Haste::kQuick); },
      [this](const absl::Status& status, Instant then) {
        syncing_ = false;
        context_.carrier.on_sync_ended(then);
        if (!status.ok()) due_at_ = due_at_if_ample_ = then + context_.periods.heartbeat;
        unsynced_bytes_ = 0;
        for (const auto& [origin, bytes] : std::exchange(unsynced_, {})) on_growth(origin);
      });
}

Instant Syncer::next_deadline() const {
  if (syncing_ || unsynced_.empty()) return kNever;
  return unsynced_bytes_ >= kAmpleBytes ? due_at_if_ample_ : due_at_;
}

// The store changes on other threads. Of an end that was offered, it may know the hash only since a mending.
ledger::Tip Syncer::synced(MemberId origin) const {
  const ledger::Tip durable = context_.archive.extent(origin).durable, offered = offered_.of(origin);
  return offered.offset < durable.offset ? offered : durable;
}

}  // namespace tallyrun::custody
