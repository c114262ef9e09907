#include "store/indexer.h"

#include <algorithm>

#include "store/room.h"
#include "store/unfolding.h"

namespace tallyrun::store {
namespace {

using Root = Catalog::Root;

constexpr std::size_t kRunsPerRoot = 256;
// During compaction. It may fall behind, or the disk may be too full both to compact and to fold again.
constexpr double kLoadMax = 8;

// So trimmed segments take at most this part of the disk. With less, the rest would be folded anew more
// often.
bool is_trimmed(const Root& root) {
  return root.index && root.live_bytes <= root.index->live_bytes - root.index->live_bytes / 16;
}

// The longest row of neighbours of one level, with any lower ones between them. Folding like with like keeps
// the trees shallow, and folding neighbours keeps their runs consecutive.
std::span<const Root> longest_row(std::span<const Root> roots, std::size_t length_max) {
  std::span<const Root> longest;
  std::size_t longest_count = 1;
  for (std::size_t first = 0; first < roots.size() && longest_count < length_max; ++first) {
    const unsigned level = roots[first].level();
    std::size_t count = 0;
    for (std::size_t last = first; last < roots.size() && count < length_max; ++last) {
      if (roots[last].level() > level || is_trimmed(roots[last])) break;
      if (roots[last].level() < level || ++count <= longest_count) continue;
      longest = roots.subspan(first, last - first + 1);
      longest_count = count;
    }
  }
  return longest;
}

EncodedIndex encode(const Excerpt& excerpt, std::uint64_t number, std::uint32_t salt) {
  IndexFile index{.number = number, .indexes = excerpt.indexes};
  index.segments.reserve(excerpt.segments.size());
  for (const auto& segment : excerpt.segments) index.segments.push_back({segment->number, segment->size});
  for (const auto& below : excerpt.indexes) index.live_bytes += below->live_bytes;
  std::vector<Link> links;
  for (const auto& [origin, stream] : excerpt.streams) {
    for (const Run& run : stream.runs()) {
      links.push_back(run.link(origin));
      if (run.segment) index.live_bytes += stream.live_bytes(run);
    }
  }
  return encode_index(std::move(index), links, salt);
}

}  // namespace

double Indexer::load(std::size_t files) const {
  const double by_runs = static_cast<double>(catalog_.size().runs) / kRunsPerRoot;
  return std::max(static_cast<double>(files), by_runs) / static_cast<double>(directory_.options.roots_max);
}

absl::StatusOr<bool> Indexer::fold(Sync sync) {
  const std::lock_guard indexing{mutex_};
  if (const Catalog::Size size = catalog_.size(); load(size.segments + size.indexes) <= 1) return false;
  const std::vector<Root> roots = catalog_.roots();
  if (load(roots.size()) <= (is_compacting_ ? kLoadMax : 1)) return false;
  const Excerpt old =
      catalog_.excerpt(longest_row(roots, std::max<std::size_t>(directory_.options.roots_max / 2, 2)));
  if (old.segments.size() + old.indexes.size() < 2) return false;

  TALLYRUN_TRY(sync());
  const std::uint64_t number = next_number_++;
  const EncodedIndex encoded = encode(old, number, directory_.salt);
  const absl::Status written = write(number, encoded.bytes);
  if (!written.ok() || !catalog_.replace(old, Excerpt::of(encoded.summary))) remove(number);
  TALLYRUN_TRY(written);
  return true;
}

absl::StatusOr<bool> Indexer::unfold_trimmed() {
  if (catalog_.size().indexes == 0) return false;
  const std::vector<Root> roots = catalog_.roots();
  const auto oldest = std::ranges::find_if(roots, is_trimmed);
  if (oldest == roots.end()) return false;
  TALLYRUN_TRY(unfold(oldest->index));
  return true;
}

absl::StatusOr<bool> Indexer::unfold_sparsest() {
  if (catalog_.size().indexes == 0) return false;
  std::vector<Root> roots = catalog_.roots();
  if (load(roots.size()) > kLoadMax) return false;
  const auto share = [](const Root& root) {
    return static_cast<double>(root.live_bytes) / static_cast<double>(root.index->bytes_below);
  };
  std::erase_if(roots, [&](const Root& root) {
    return !root.index || (root.live_bytes >= root.index->live_bytes && share(root) >= 0.5);
  });
  if (roots.empty()) return false;
  TALLYRUN_TRY(unfold(std::ranges::min(roots, {}, share).index));
  return true;
}

absl::Status Indexer::unfold(const std::shared_ptr<const IndexFile>& index) {
  const std::lock_guard indexing{mutex_};
  const Excerpt old = catalog_.excerpt(std::array{Root{.index = index}});
  if (old.indexes.empty()) return absl::OkStatus();
  absl::StatusOr<Excerpt> below = read_below(directory_, old, catalog_.manifest().cuts);
  TALLYRUN_TRY(below);
  if (catalog_.replace(old, *std::move(below))) remove(index->number);
  return absl::OkStatus();
}

absl::StatusOr<Run> Indexer::descend(MemberId origin, const Run& run, Scale scale,
                                     std::uint64_t value) const {
  Link link = run.link(origin);
  while (link.is_to_page) {
    const absl::StatusOr<std::vector<Link>> page = read_index_page(directory_, link);
    TALLYRUN_TRY(page);
    const auto found = std::ranges::find_if(*page, [&](const Link& it) { return it.end.*scale > value; });
    if (found == page->end()) return absl::DataLossError("a page of the index ends too early");
    // A page may have been cut short since it was written.
    const Link above = std::exchange(link, *found);
    link.begin = std::ranges::max(link.begin, above.begin, {}, &Place::offset);
    link.end = std::ranges::min(link.end, above.end, {}, &Place::offset);
  }
  return Run::of(link, std::make_shared<Segment>(Segment{.number = link.file}), run.index);
}

// A failure says nothing of the segments, so it does not stop the store. Nor need the name be durable.
absl::Status Indexer::write(std::uint64_t number, ByteView bytes) const {
  const Room room{.segment_bytes = directory_.options.segment_bytes, .free_bytes = directory_.free_bytes()};
  if (bytes.size() > room.for_copies())
    return absl::ResourceExhaustedError("no space left for an index file");
  const auto file = directory_.files.open(directory_.path_of(index_name(number)), Access::kWrite);
  TALLYRUN_TRY(file);
  TALLYRUN_TRY((*file)->write(0, bytes));
  return (*file)->sync();
}

// One that stays behind is either still true, or the next start removes it.
void Indexer::remove(std::uint64_t number) const {
  if (directory_.options.access == Access::kWrite)
    directory_.files.remove(directory_.path_of(index_name(number))).IgnoreError();
}

}  // namespace tallyrun::store
