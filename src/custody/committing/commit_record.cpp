#include "custody/committing/commit_record.h"

#include "base/try.h"

namespace tallyrun::custody {
namespace {

using store::Store;

CommitsRecord recall(const Context& context, Store store) {
  return parse_record<CommitsRecord>(context.recall(CommitsRecord::kName, store)).value_or(CommitsRecord{});
}

std::uint64_t heights_in_all(const CommitsRecord& record) {
  std::uint64_t sum = 0;
  for (const auto& [origin, tip] : record.points) sum += tip.height;
  return sum;
}

absl::Status reserve_for(std::size_t bytes, store::Archive& archive) {
  if (absl::IsNotFound(archive.get(CommitsRecord::kName, Store::kReplicas).status()))
    TALLYRUN_TRY(archive.put(CommitsRecord::kName, {}, Store::kReplicas));
  return archive.reserve(CommitsRecord::kName, bytes, Store::kReplicas);
}

}  // namespace

CommitRecord::CommitRecord(const Context& context, OnWritten on_written)
    : context_{context}, on_written_{std::move(on_written)}, record_{recall(context, Store::kReplicas)} {
  for (const auto& [origin, tip] : recall(context, Store::kOrigin).points) {
    if (tip.height <= context.archive.extent(origin).durable.height) raise(origin, tip);
  }
  for (const auto& [origin, tip] : record_.points) written_[origin] = tip.height;
  stored_in_all_ = heights_in_all_ = heights_in_all(record_);
  encode(record_.points);
}

ledger::Tip CommitRecord::of(MemberId origin) const {
  const auto found = record_.points.find(origin);
  return found != record_.points.end() ? found->second : ledger::Tip{};
}

void CommitRecord::raise(MemberId origin, const ledger::Tip& tip) {
  const std::uint64_t before = of(origin).height;
  if (tip.height <= before) return;
  heights_in_all_ += tip.height - before;
  record_.points[origin] = raised_[origin] = tip;
  ++latest_;
}

void CommitRecord::forget(MemberId origin) {
  heights_in_all_ -= of(origin).height;
  if (index_of(origin) < entries_.size()) entries_[index_of(origin)].clear();
  latest_ += record_.points.erase(origin);
  for (Points* points : {&raised_, &storing_, &storing_beside_log_}) points->erase(origin);
  written_[origin] = 0;
  stored_in_all_ = std::min(stored_in_all_, heights_in_all_);
}

void CommitRecord::reserve() {
  context_.run(
      Executor::kCommits,
      [&archive = context_.archive, bytes = context_.id_limit * kEntryBytesMax] {
        return reserve_for(bytes, archive);
      },
      [](const absl::Status&, Instant) {});
}

// A record is written for every few commits, and the other points are as they were.
void CommitRecord::encode(const Points& points) {
  for (const auto& point : points) {
    const Bytes entry = encode_record(CommitsRecord{{point}});
    entries_.resize(std::max<std::size_t>(entries_.size(), index_of(point.first) + 1));
    entries_[index_of(point.first)].assign(entry.begin(), entry.end());
  }
}

Bytes CommitRecord::encoded() const {
  Bytes record;
  record.reserve(entries_.size() * kEntryBytesMax);
  for (const auto& entry : entries_) record.insert(record.end(), entry.begin(), entry.end());
  return record;
}

// Commits that come during one write share the next.
void CommitRecord::poll(Instant now) {
  if (now < next_deadline()) return;
  is_storing_ = true;
  storing_ = std::exchange(raised_, {});
  encode(storing_);
  store_at_ = now + context_.periods.between_commit_records();
  context_.run(
      Executor::kCommits,
      [&archive = context_.archive, record = encoded()] {
        return archive.put(CommitsRecord::kName, record, Store::kReplicas, store::Haste::kQuick);
      },
      [this, version = latest_, in_all = heights_in_all_](const absl::Status& status, Instant then) {
        is_storing_ = false;
        if (status.ok()) {
          stored_ = version;
          stored_in_all_ = std::min(in_all, heights_in_all_);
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
        if (status.ok()) stored_in_all_ = std::max(stored_in_all_, heights_in_all({storing_beside_log_}));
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
