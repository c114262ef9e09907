#include "custody/committing/halts.h"

namespace tallyrun::custody {

std::map<MemberId, ledger::Tip> Halts::recall() const {
  const Bytes record = context_.recall(HaltsRecord::kName, store::Store::kReplicas);
  return parse_record<HaltsRecord>(record).value_or(HaltsRecord{}).points;
}

void Halts::add(MemberId origin, const ledger::Tip& committed) {
  record_.points.emplace(origin, committed);
  store();
}

void Halts::store() {
  if (stored_ == record_.points.size() || std::exchange(is_storing_, true)) return;
  context_.run(
      Executor::kReplicaUpkeep,
      [&archive = context_.archive, record = encode_record(record_)] {
        return archive.put(HaltsRecord::kName, record, store::Store::kReplicas);
      },
      [this, count = record_.points.size()](const absl::Status& status, Instant) {
        is_storing_ = false;
        if (status.ok()) stored_ = count;
      });
}

}  // namespace tallyrun::custody
