#include "custody/committing/commit_record.h"

#include "base/try.h"

namespace tallyrun::custody {
namespace {

using store::Store;
const bool old = std::getenv("X_OLD"), unstored = std::getenv("X_UNSTORED");

CommitsRecord recall(const Context& context, Store store) {
  return parse_record<CommitsRecord>(context.recall(CommitsRecord::kName, store)).value_or(CommitsRecord{});
}

absl::Status reserve_for(std::size_t streams, store::Archive& archive) {
  constexpr std::size_t kBytesOfEach = 96;
  if (absl::IsNotFound(archive.get(CommitsRecord::kName, Store::kReplicas).status()))
    TALLYRUN_TRY(archive.put(CommitsRecord::kName, {}, Store::kReplicas));
  return archive.reserve(CommitsRecord::kName, streams * kBytesOfEach, Store::kReplicas);
}

}  // namespace

CommitRecord::CommitRecord(const Context& context, OnWritten on_written)
    : context_{context}, on_written_{std::move(on_written)}, record_{recall(context, Store::kReplicas)} {
  for (const auto& [origin, tip] : recall(context, Store::kOrigin).points) {
    if (tip.height <= context.archive.extent(origin).durable.height) raise(origin, tip);
  }
  for (const auto& [origin, tip] : record_.points) written_[origin] = tip.height;
}

ledger::Tip CommitRecord::of(MemberId origin) const {
  const auto found = record_.points.find(origin);
  return found != record_.points.end() ? found->second : ledger::Tip{};
}

void CommitRecord::raise(MemberId origin, const ledger::Tip& tip) {
  if (tip.height <= of(origin).height) return;
  record_.points[origin] = raised_[origin] = tip;
  if (unstored) written_[origin] = tip.height;
  ++latest_;
}

void CommitRecord::forget(MemberId origin) {
  latest_ += record_.points.erase(origin);
  for (Points* points : {&raised_, &storing_, &storing_beside_log_}) points->erase(origin);
  written_[origin] = 0;
}

void CommitRecord::reserve() {
  context_.run(
      Executor::kCommits,
      [&archive = context_.archive, streams = context_.id_limit] { return reserve_for(streams, archive); },
      [](const absl::Status&, Instant) {});
}

// Commits that come during one write share the next.
void CommitRecord::poll(Instant now) {
  if (now < next_deadline()) return;
  is_storing_ = true;
  storing_ = std::exchange(raised_, {});
  store_at_ = now + (unstored ? Duration{1s} : old ? context_.periods.between_replica_syncs() : context_.periods.between_commit_records());
  context_.run(
      Executor::kCommits,
      [&archive = context_.archive, record = encode_record(record_)] {
        return archive.put(CommitsRecord::kName, record, Store::kReplicas, store::Haste::kQuick);
      },
      [this, version = latest_](const absl::Status& status, Instant then) {
        is_storing_ = false;
        if (status.ok()) {
          stored_ = version;
          return on_write_ended(storing_);
        }
        store_at_ = then + context_.periods.heartbeat;
        raised_.merge(storing_);
        store_beside_log(/*ends_if_refused=*/absl::IsResourceExhausted(status));
      });
}

void CommitRecord::tick() {
  const ledger::Tip own = of(context_.self), overdue = std::exchange(own_at_last_tick_, own);
  if (!is_written(context_.self, overdue) && !is_written(context_.self, own))
    store_beside_log(/*ends_if_refused=*/false);
}

// The replicas' disk refuses the record, or the node's own producers have waited for it too long.
void CommitRecord::store_beside_log(bool ends_if_refused) {
  const auto is_new = [&](const auto& point) { return !is_written(point.first, point.second); };
  if (std::ranges::none_of(record_.points, is_new) || std::exchange(is_storing_beside_log_, true)) return;
  storing_beside_log_ = record_.points;
  context_.run(
      Executor::kSync,
      [&archive = context_.archive, record = encode_record(CommitsRecord{storing_beside_log_})] {
        return archive.put(CommitsRecord::kName, record, Store::kOrigin);
      },
      [this, ends_if_refused](const absl::Status& status, Instant) {
        is_storing_beside_log_ = false;
        if (status.ok() || ends_if_refused) on_write_ended(storing_beside_log_);
      });
}

void CommitRecord::on_write_ended(Points& points) {
  for (const auto& [origin, tip] : std::exchange(points, {})) {
    if (is_written(origin, tip)) continue;
    written_[origin] = tip.height;
    on_written_(origin, tip);
  }
}

}  // namespace tallyrun::custody
