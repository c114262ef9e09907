#include "custody/orphans/holder.h"

#include "base/try.h"

namespace tallyrun::custody {
namespace {

// Of parcels in memory. One of any size may come on top.
constexpr std::size_t kHeldBytesMax = 4 * OrphanFiles::kParcelBytesMax;

}  // namespace

void OrphanHolder::tick(Instant now) {
  for (const auto& [origin, blocks] : files_.take_dropped()) {
    outbox_.alarm(
        kOrphans, origin,
        fmt::format("{} blocks that {} has gone on without were damaged or too many to keep: their batches "
                    "come back only from a client or another member",
                    blocks, context_.name_of(origin)));
  }
  if (files_.take_news()) unlisted_ = {store::Store::kOrigin, store::Store::kReplicas};
  for (const store::Store store : std::exchange(unlisted_, {})) list(store);
  if (!is_counting_ && (files_.has_set_aside() || now >= count_at_)) count_set_aside();
  std::erase_if(queues_, [](const auto& it) { return it.second.files.empty(); });
  for (auto& [origin, queue] : queues_) {
    // So that no origin can keep the others' parcels out of memory.
    if (now - queue.read_at > context_.periods.lease()) queue.bytes = {};
    if (now >= queue.offer_at) offer(origin, queue, now);
  }
}

std::size_t OrphanHolder::files_waiting_for(MemberId origin) const {
  const auto found = queues_.find(origin);
  return found != queues_.end() ? found->second.files.size() : 0;
}

bool OrphanHolder::may_hold_any_of(MemberId origin) const {
  return files_.has_news() || !unlisted_.empty() || listings_ > 0 || files_waiting_for(origin) > 0;
}

bool OrphanHolder::may_hold_own() const {
  return may_hold_any_of(context_.self) || files_.has_set_aside() || may_have_uncounted_ ||
         set_aside_.own > 0;
}

void OrphanHolder::list(store::Store store) {
  ++listings_;
  const auto on_listed = [this, store](const absl::StatusOr<std::vector<File>>& files, Instant) {
    --listings_;
    if (!files.ok()) return void(unlisted_.insert(store));
    const bool is_first_look = listed_.insert(store).second;
    for (const File& file : *files) {
      if (file.is_set_aside && is_first_look) recall_set_aside(file);
      std::deque<File>& known = queues_[file.origin].files;
      if (!file.is_set_aside && std::ranges::count(known, file.path, &File::path) == 0) known.push_back(file);
    }
  };
  context_.run(
      upkeep_of(store), [&files = files_, store] { return files.list(store); }, on_listed);
}

// An earlier run has left it, with at least one batch.
void OrphanHolder::recall_set_aside(const File& file) {
  if (file.origin == context_.self) ++outbox_.counters.orphans_set_aside;
  outbox_.alarm(
      kOrphans, file.origin,
      fmt::format("batches of {} are still set aside in {}", context_.name_of(file.origin), file.path));
}

// Again and again, since the operator deletes them.
void OrphanHolder::count_set_aside() {
  is_counting_ = true;
  may_have_uncounted_ |= files_.take_set_aside();
  const auto on_counted = [this](const absl::StatusOr<OrphanFiles::SetAside>& found, Instant now) {
    is_counting_ = false;
    may_have_uncounted_ &= !found.ok();
    set_aside_ = found.value_or(set_aside_);
    const bool has_none = found.ok() && found->parcels + found->own == 0;
    count_at_ = has_none ? kNever : now + context_.periods.lease();
  };
  context_.run(
      Executor::kReplicaUpkeep, [&files = files_] { return files.count_set_aside(); }, on_counted);
}

void OrphanHolder::offer(MemberId origin, Queue& queue, Instant now) {
  if (queue.is_busy || queue.files.empty()) return;
  if (context_.end_of(origin) != nullptr) return retire(origin, queue, "its stream is closed");
  if (origin == context_.self) {
    const OrphanVerdict* verdict = queue.digest ? rescuer_.verdict_on(*queue.digest) : nullptr;
    if (verdict != nullptr) return on_verdict(origin, *verdict);
    if (rescuer_.would_take_from(origin)) read(origin, queue, std::nullopt);
  } else if (context_.is_peer(origin) && context_.carrier.is_live(origin, now)) {
    if (!queue.digest) return read(origin, queue, std::nullopt);
    outbox_.send(origin, OrphanOffer{*queue.digest});
  }
  queue.offer_at = now + context_.periods.exchange();
}

void OrphanHolder::on_request(MemberId origin, const FragmentRequest& request) {
  const auto found = queues_.find(origin);
  if (found == queues_.end() || found->second.is_busy || !found->second.digest) return;
  Queue& queue = found->second;
  if (queue.bytes.empty()) return read(origin, queue, request);
  downloads_.serve(origin, request, ledger::mark_of(*queue.digest), queue.bytes.view());
}

void OrphanHolder::read(MemberId origin, Queue& queue, std::optional<FragmentRequest> request) {
  std::size_t held = 0;
  for (const auto& [other, its] : queues_) held += its.is_busy ? kHeldBytesMax / 2 : its.bytes.size();
  if (held >= kHeldBytesMax) return;
  queue.is_busy = true;
  const auto hash = [&files = files_, file = queue.files.front()] {
    absl::StatusOr<Slice> bytes = files.read(file);
    const ledger::Digest digest = ledger::sha256(bytes.value_or(Slice{}).view());
    return std::pair{std::move(bytes), digest};
  };
  context_.run(context_.reads_of(origin), hash,
               [this, origin, &queue, request](const auto& result, Instant now) {
                 const auto& [bytes, digest] = result;
                 queue.is_busy = false;
                 if (bytes.ok() ? bytes->empty() : absl::IsNotFound(bytes.status()))
                   return retire(origin, queue, std::nullopt);
                 if (!bytes.ok()) return;
                 const bool is_new = std::exchange(queue.digest, digest) != digest;
                 if (origin == context_.self) return rescuer_.on_fetched(origin, *bytes, now);
                 queue.bytes = *bytes;
                 queue.read_at = now;
                 if (is_new) offer(origin, queue, now);
                 if (request) on_request(origin, *request);
               });
}

void OrphanHolder::on_verdict(MemberId origin, const OrphanVerdict& verdict) {
  const auto found = queues_.find(origin);
  if (found == queues_.end() || found->second.is_busy || found->second.digest != verdict.parcel) return;
  retire(origin, found->second,
         verdict.is_set_aside ? std::optional{"it cannot save them all again"} : std::nullopt);
}

void OrphanHolder::retire(MemberId origin, Queue& queue, std::optional<std::string_view> why_set_aside) {
  queue.is_busy = true;
  const auto change = [&files = files_, file = queue.files.front(), why_set_aside]() -> absl::StatusOr<File> {
    if (why_set_aside) return files.set_aside(file);
    TALLYRUN_TRY(files.remove(file));
    return file;
  };
  const auto on_changed = [this, origin, &queue, why_set_aside](const absl::StatusOr<File>& file,
                                                                Instant now) {
    queue.is_busy = false;
    if (!file.ok() && !absl::IsNotFound(file.status())) return;
    if (file.ok() && why_set_aside) {
      outbox_.alarm(kOrphans, origin,
                    fmt::format("batches that {} has gone on without are set aside in {}, since {}",
                                context_.name_of(origin), file->path, *why_set_aside));
    }
    queue.files.pop_front();
    queue = {.files = std::move(queue.files)};
    offer(origin, queue, now);
  };
  context_.run(upkeep_of(context_.archive.store_of(origin)), change, on_changed);
}

}  // namespace tallyrun::custody
