// A file is called FIRST-LAST.cuts, by the numbers of its cuts.
#include "custody/ordering/cut_log.h"

#include <fmt/format.h>

#include <cinttypes>

#include "custody/keeping/orphan_files.h"

namespace tallyrun::custody {
namespace {

constexpr std::string_view kRecord = "order";
constexpr std::size_t kRecordBytesUsual = 16 << 10;
// Those of some seconds, so that voters can name the same one to a node that asks.
constexpr std::size_t kLatestMax = 64;

std::uint64_t first_of(const order::Page& page) { return page.milestones.front().number; }

std::vector<order::Milestone> from(const order::Page& page, std::uint64_t number) {
  return {page.milestones.begin() + static_cast<std::ptrdiff_t>(number - first_of(page)),
          page.milestones.end()};
}

}  // namespace

CutLog::CutLog(store::FileSystem& files, store::Archive& archive, const store::Settings& settings,
               const ledger::NetworkId& network)
    : files_{files},
      archive_{archive},
      directory_{settings.replica_directory + "/order"},
      network_{network} {}

order::Cut CutLog::open(const order::Cut& start) {
  const std::optional<order::Page> page =
      order::parse_page(network_, archive_.get(kRecord, store::Store::kReplicas).value_or(Bytes{}));
  const std::lock_guard lock{mutex_};
  const order::Page& open = unfiled_.emplace_back(page.value_or(order::Page::first(network_, start)));
  for (const std::string& name : files_.list(directory_).value_or(std::vector<std::string>{})) {
    std::uint64_t first = 0, last = 0;
    // One that is newer than the record may be torn, and will be written again.
    if (std::sscanf(name.c_str(), "%" SCNu64 "-%" SCNu64, &first, &last) == 2 && last <= first_of(open))
      filed_[first] = last;
  }
  return stored_ = latest_.emplace_back(open.last);
}

void CutLog::append(const order::Cut& cut) {
  const std::lock_guard lock{mutex_};
  if (unfiled_.back().is_full()) unfiled_.push_back(unfiled_.back().next());
  unfiled_.back().append(network_, cut);
  latest_.push_back(cut);
  reason_.clear();
  if (latest_.size() > kLatestMax) latest_.pop_front();
}

void CutLog::skip_to(order::Page page) {
  const std::lock_guard lock{mutex_};
  if (first_of(page) <= first_of(unfiled_.back()) || unfiled_.back().milestones.size() == 1)
    unfiled_.pop_back();
  latest_ = {page.last};
  reason_.clear();
  unfiled_.push_back(std::move(page));
}

void CutLog::disown_after(std::uint64_t number, std::string why) {
  const std::lock_guard lock{mutex_};
  disowned_ = {number, std::move(why)};
}

void CutLog::own_again() {
  const std::lock_guard lock{mutex_};
  disowned_.reset();
}

absl::Status CutLog::check(std::uint64_t number) const {
  const std::lock_guard lock{mutex_};
  return disowned_ && number > disowned_->after ? absl::FailedPreconditionError(disowned_->why)
                                                : absl::OkStatus();
}

std::uint64_t CutLog::last() const {
  const std::lock_guard lock{mutex_};
  return latest_.empty() ? 0 : latest_.back().number;
}

order::Slot CutLog::last_slot() const {
  const std::lock_guard lock{mutex_};
  return latest_.empty() ? order::Slot{} : latest_.back().slot;
}

order::Counts CutLog::batches() const {
  const std::lock_guard lock{mutex_};
  return latest_.back().batches;
}

order::Page CutLog::last_as_page() const {
  const std::lock_guard lock{mutex_};
  return unfiled_.back().next();
}

std::optional<order::Page> CutLog::page_at(std::uint64_t number) const {
  const std::lock_guard lock{mutex_};
  const auto cut = std::ranges::find(latest_, number, &order::Cut::number);
  if (cut == latest_.end() || number <= first_of(unfiled_.back())) return std::nullopt;
  return unfiled_.back().up_to(*cut);
}

bool CutLog::has_page(std::uint64_t last) const {
  const std::lock_guard lock{mutex_};
  const std::optional<Span> span = file_with(last);
  return (span && span->second == last) ||
         std::ranges::any_of(unfiled_, [&](const order::Page& page) { return page.last.number == last; });
}

// Among many members, a page is full before the voters have all been asked about one of its cuts.
std::optional<ledger::Digest> CutLog::digest_at(std::uint64_t number) const {
  if (const std::optional<order::Page> page = page_at(number)) return checkpoint_of(*page).page;
  const std::lock_guard lock{mutex_};
  const std::optional<Span> span = file_with(number);
  return span && digests_.contains(span->first) ? std::optional{digests_.at(span->first)} : std::nullopt;
}

order::Height CutLog::stored(MemberId origin) const {
  const std::lock_guard lock{mutex_};
  return stored_.heights.of(origin);
}

std::uint64_t CutLog::last_stored() const {
  const std::lock_guard lock{mutex_};
  return stored_.number;
}

bool CutLog::has_unstored() const {
  const std::lock_guard lock{mutex_};
  return unfiled_.size() > 1 || unfiled_.back().last != stored_;
}

absl::Status CutLog::store() {
  std::unique_lock lock{mutex_};
  while (unfiled_.size() > 1) {
    const order::Page closed = unfiled_.front();
    lock.unlock();
    if (const absl::Status filed = file(closed); !filed.ok()) {
      TALLYRUN_TRY(put(closed));  // room may come only once its cuts are trimmed
      return filed;
    }
    lock.lock();
    unfiled_.pop_front();
  }
  const std::optional<order::Page> open =
      unfiled_.back().last != stored_ ? std::optional{unfiled_.back()} : std::nullopt;
  lock.unlock();
  return open ? put(*open) : absl::OkStatus();
}

absl::StatusOr<std::optional<order::Milestone>> CutLog::tidy() {
  TALLYRUN_TRY(remove_trimmed());
  scrub();
  const std::optional<std::uint64_t> gap = last_gap();
  const absl::StatusOr<order::Milestone> end = gap ? first_after(*gap) : absl::NotFoundError("no gap");
  return end.ok() && !is_out_of_reach(end->batches) ? std::optional{*end} : std::nullopt;
}

// Each digest covers those before, so it is enough to compare where this node's own pages end.
absl::Status CutLog::fill_gap(const order::Page& page) {
  std::unique_lock lock{mutex_};
  std::map<std::uint64_t, std::uint64_t> within;
  std::ranges::copy_if(filed_, std::inserter(within, within.end()), [&](const Span& span) {
    return first_of(page) <= span.second && span.second <= page.last.number;
  });
  lock.unlock();
  for (const Span& span : within) {
    const absl::StatusOr<order::Page> own = read_page(span);
    if (own.ok() && page.contradicts(own->milestones.back()))
      return absl::FailedPreconditionError("the page is of another history");
  }
  return file(page);
}

absl::StatusOr<std::vector<order::Milestone>> CutLog::read(std::uint64_t number) {
  TALLYRUN_TRY(check(number));
  std::unique_lock lock{mutex_};
  const std::uint64_t last = std::min(stored_.number, disowned_ ? disowned_->after : UINT64_MAX);
  if (unfiled_.empty() || number > last) return std::vector<order::Milestone>{};
  lock.unlock();
  absl::StatusOr<std::vector<order::Milestone>> cuts = look_up(number);
  if (cuts.ok()) std::erase_if(*cuts, [&](const order::Milestone& cut) { return cut.number > last; });
  return cuts;
}

absl::StatusOr<std::vector<order::Milestone>> CutLog::look_up(std::uint64_t number) {
  std::unique_lock lock{mutex_};
  for (const order::Page& page : unfiled_) {
    if (first_of(page) <= number && (number < page.last.number || &page == &unfiled_.back()))
      return from(page, number);
  }
  const auto later = filed_.upper_bound(number);
  if (later != filed_.begin() && number < std::prev(later)->second) {
    const Span span = *std::prev(later);
    lock.unlock();
    const absl::StatusOr<order::Page> page = read_page(span);
    TALLYRUN_TRY(page);
    return from(*page, number);
  }
  lock.unlock();
  const absl::StatusOr<order::Milestone> next = first_after(number);
  TALLYRUN_TRY(next);
  if (is_out_of_reach(next->batches))
    return absl::OutOfRangeError(fmt::format("the cuts before {} are trimmed", next->number));
  return absl::UnavailableError(fmt::format("this node is fetching cut {}", number));
}

Slice CutLog::encoded_page(std::uint64_t number) const {
  if (const std::optional<order::Page> page = page_at(number)) return Slice::adopt(encode(*page));
  std::unique_lock lock{mutex_};
  const std::optional<Span> span = file_with(number);
  lock.unlock();
  return span ? read_parcel(files_, path_of(*span)).value_or(Slice{}) : Slice{};
}

void CutLog::wait(const Wake& wake, std::uint64_t after) {
  const std::lock_guard lock{mutex_};
  !disowned_&& stored_.number > after ? wake() : void(waiting_.insert(&wake));
}

void CutLog::cancel(const Wake& wake) {
  const std::lock_guard lock{mutex_};
  waiting_.erase(&wake);
}

void CutLog::wake_all() {
  const std::lock_guard lock{mutex_};
  for (const Wake* wake : std::exchange(waiting_, {})) (*wake)();
}

void CutLog::say_why_it_waits(std::string reason) {
  const std::lock_guard lock{mutex_};
  reason_ = std::move(reason);
}

std::string CutLog::why_it_waits() const {
  const std::lock_guard lock{mutex_};
  return disowned_ ? disowned_->why : reason_;
}

std::optional<CutLog::Span> CutLog::file_with(std::uint64_t number) const {
  const auto later = filed_.lower_bound(number);
  if (later == filed_.begin() || std::prev(later)->second < number) return std::nullopt;
  return *std::prev(later);
}

std::string CutLog::path_of(const Span& span) const {
  return fmt::format("{}/{:020}-{:020}.cuts", directory_, span.first, span.second);
}

absl::StatusOr<order::Page> CutLog::read_page(const Span& span) {
  const absl::StatusOr<Slice> bytes = read_parcel(files_, path_of(span));
  if (!bytes.ok() && !absl::IsNotFound(bytes.status()))
    return absl::UnavailableError(bytes.status().message());
  std::optional<order::Page> page = order::parse_page(network_, bytes.value_or(Slice{}).view());
  if (page && Span{first_of(*page), page->last.number} == span) return *std::move(page);
  store::remove_if_there(files_, path_of(span)).IgnoreError();
  const std::lock_guard lock{mutex_};
  filed_.erase(span.first);
  return absl::UnavailableError(path_of(span) + " is damaged");
}

// It takes the place of those that begin within it, as one that was open when the log skipped.
absl::Status CutLog::file(const order::Page& page) {
  const Span span{first_of(page), page.last.number};
  TALLYRUN_TRY(files_.make_directory(directory_));
  const Bytes bytes = encode(page);
  TALLYRUN_TRY(write_synced(files_, path_of(span), bytes));
  TALLYRUN_TRY(files_.sync_directory(directory_));
  const ledger::Digest digest = ledger::sha256(bytes);
  std::unique_lock lock{mutex_};
  digests_[span.first] = digest;
  if (digests_.size() > kLatestMax) digests_.erase(digests_.begin());
  const auto begin = filed_.lower_bound(span.first), end = filed_.lower_bound(span.second);
  const std::map replaced(begin, end);
  filed_.erase(begin, end);
  filed_.insert(span);
  lock.unlock();
  oldest_end_.reset();
  for (const Span& other : replaced) {
    if (other != span) TALLYRUN_TRY(store::remove_if_there(files_, path_of(other)));
  }
  return absl::OkStatus();
}

// Room for it is set aside while there is some, since nothing is trimmed without it.
absl::Status CutLog::put(const order::Page& page) {
  const Bytes record = encode(page);
  TALLYRUN_TRY(archive_.put(kRecord, record, store::Store::kReplicas, store::Haste::kQuick));
  archive_.reserve(kRecord, std::max(2 * record.size(), kRecordBytesUsual), store::Store::kReplicas)
      .IgnoreError();
  const std::lock_guard lock{mutex_};
  stored_ = page.last;
  return absl::OkStatus();
}

absl::Status CutLog::remove_trimmed() {
  while (!oldest_end_ || is_trimmed(*oldest_end_)) {
    std::unique_lock lock{mutex_};
    if (filed_.size() < 2) break;
    const Span oldest = *filed_.begin(), second = *std::next(filed_.begin());
    lock.unlock();
    const absl::StatusOr<order::Page> next = read_page(second);
    if (!next.ok() || !is_trimmed(oldest_end_.emplace(next->milestones.front().batches))) break;
    lock.lock();
    filed_.erase(oldest.first);
    lock.unlock();
    TALLYRUN_TRY(store::remove_if_there(files_, path_of(oldest)));
  }
  return absl::OkStatus();
}

// A damaged page becomes a gap, while peers still have it. The first pass comes right after a start.
void CutLog::scrub() {
  constexpr int kCallsBetweenPasses = 3600;
  if (scrub_pause_ > 0 && --scrub_pause_ > 0) return;
  std::unique_lock lock{mutex_};
  const auto next = filed_.lower_bound(std::exchange(scrub_from_, 0));
  if (next == filed_.end()) return void(scrub_pause_ = kCallsBetweenPasses);
  const Span span = *next;
  lock.unlock();
  scrub_from_ = span.second;
  read_page(span).IgnoreError();
}

// Where the first page after that cut begins.
absl::StatusOr<order::Milestone> CutLog::first_after(std::uint64_t number) {
  std::unique_lock lock{mutex_};
  const auto later = filed_.upper_bound(number);
  if (later == filed_.end()) {
    const auto page = std::ranges::upper_bound(unfiled_, number, {}, first_of);
    return (page != unfiled_.end() ? *page : unfiled_.back()).milestones.front();
  }
  const Span span = *later;
  lock.unlock();
  const absl::StatusOr<order::Page> page = read_page(span);
  TALLYRUN_TRY(page);
  return page->milestones.front();
}

// The last cut after which a reader could not go on.
std::optional<std::uint64_t> CutLog::last_gap() const {
  const std::lock_guard lock{mutex_};
  std::uint64_t first = first_of(unfiled_.front());
  for (auto span = filed_.rbegin(); span != filed_.rend() && span->second == first; ++span)
    first = span->first;
  return first > 0 ? std::optional{first - 1} : std::nullopt;
}

// Nobody can go on from such a cut.
bool CutLog::is_trimmed(const order::Counts& batches) const {
  return std::ranges::any_of(archive_.origins(), [&](MemberId origin) {
    return archive_.extent(origin).begin.next_sequence > ledger::kFirstSequence + batches.of(origin);
  });
}

// A consumer may keep a copy's beginning, though what leads from there to such a cut is gone everywhere.
bool CutLog::is_out_of_reach(const order::Counts& batches) const {
  return std::ranges::any_of(archive_.origins(), [&](MemberId origin) {
    return archive_.extent(origin).whole_from().next_sequence > ledger::kFirstSequence + batches.of(origin);
  });
}

}  // namespace tallyrun::custody
