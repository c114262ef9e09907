#include "custody/delivering/syncer.h"

namespace tallyrun::custody {

void Syncer::on_growth(MemberId origin) {
  const store::Extent extent = context_.archive.extent(origin);
  if (extent.durable.offset != extent.end.offset) unsynced_.insert(origin);
  feed_.offer(origin, extent.durable.next_sequence);
  if (std::exchange(offered_[origin], extent.durable) != extent.durable) on_offered_(origin);
}

void Syncer::poll(Instant now) {
  if (now < next_deadline()) return;
  syncing_ = true;
  not_before_ = now + context_.periods.between_replica_syncs(context_.roster->members.size());
  context_.carrier.on_sync_begun(now);
  context_.run(
      Executor::kReplicaSync, [&archive = context_.archive] { return archive.sync(store::Store::kReplicas); },
      [this](const absl::Status& status, Instant then) {
        syncing_ = false;
        context_.carrier.on_sync_ended(then);
        if (!status.ok()) not_before_ = then + context_.periods.heartbeat;
        for (const MemberId origin : std::exchange(unsynced_, {})) on_growth(origin);
      });
}

// The store changes on other threads. Of an end that was offered, it may know the hash only since a mending.
ledger::Tip Syncer::synced(MemberId origin) const {
  const ledger::Tip durable = context_.archive.extent(origin).durable, offered = offered_.of(origin);
  return offered.offset < durable.offset ? offered : durable;
}

}  // namespace tallyrun::custody
