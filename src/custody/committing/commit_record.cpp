#include "custody/committing/commit_record.h"

namespace tallyrun::custody {

CommitRecord::CommitRecord(const Context& context)
    : context_{context},
      record_{parse_record<CommitsRecord>(context.recall(CommitsRecord::kName, store::Store::kReplicas))
                  .value_or(CommitsRecord{})} {}

ledger::Tip CommitRecord::of(MemberId origin) const {
  const auto found = record_.points.find(origin);
  return found != record_.points.end() ? found->second : ledger::Tip{};
}

void CommitRecord::raise(MemberId origin, const ledger::Tip& tip) {
  if (tip.height <= of(origin).height) return;
  record_.points[origin] = tip;
  ++latest_;
}

void CommitRecord::forget(MemberId origin) { latest_ += record_.points.erase(origin); }

CommitRecord::Version CommitRecord::hurry() {
  hurried_ = latest_;
  store();
  return latest_;
}

void CommitRecord::tick(Instant now) {
  if (now < store_at_) return;
  store_at_ = now + context_.periods.background();
  store();
}

void CommitRecord::store() {
  if (is_stored(latest_) || std::exchange(is_storing_, true)) return;
  context_.run(
      Executor::kReplicaUpkeep,
      [&archive = context_.archive, record = encode_record(record_)] {
        return archive.put(CommitsRecord::kName, record, store::Store::kReplicas);
      },
      [this, version = latest_](const absl::Status& status, Instant) {
        is_storing_ = false;
        if (!status.ok()) return;
        stored_ = version;
        if (!is_stored(hurried_)) store();
      });
}

}  // namespace tallyrun::custody
