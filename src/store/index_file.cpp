// index   = link* summary summary_length:u32 summary_checksum:u32
// summary = tree link*
// tree    = number size live_bytes count (segment size)* count tree*
// Fields without a size are varints.
#include "store/index_file.h"

#include <fmt/format.h>

#include <charconv>

#include "store/checksum.h"

namespace tallyrun::store {
namespace {

constexpr std::size_t kTrailerBytes = 8;
// Each level at least doubles what has ever been below it.
constexpr int kLevelsMax = 64;

ByteView bytes_of(std::span<const Link> links) {
  return {reinterpret_cast<const std::uint8_t*>(links.data()), links.size_bytes()};
}

// Valid only in this file of this store.
std::uint32_t summary_checksum(ByteView summary, std::uint64_t number, std::uint32_t salt) {
  return checksum(summary, checksum(std::bit_cast<std::array<std::uint8_t, 8>>(number), salt));
}

std::vector<Link> pages_of(std::span<const Link> links, std::uint64_t number) {
  std::vector<Link> pages;
  for (std::uint32_t position = 0; const Link& link : links) {
    const bool continues = !pages.empty() && pages.back().origin() == link.origin() &&
                           pages.back().end == link.begin && pages.back().count < IndexFile::kPageLinksMax;
    if (!continues) {
      pages.push_back({.begin = link.begin,
                       .file = number,
                       .position = position,
                       .origin_index = link.origin_index,
                       .is_to_page = 1});
    }
    Link& page = pages.back();
    page.end = link.end;
    page.checksum = checksum(bytes_of({&link, 1}), page.checksum);
    ++page.count;
    position += sizeof link;
  }
  return pages;
}

void write_tree(Writer& writer, const IndexFile& index) {
  writer.varints({index.number, index.size, index.live_bytes, index.segments.size()});
  for (const auto& [number, size] : index.segments) writer.varints({number, size});
  writer.varint(index.indexes.size());
  for (const auto& below : index.indexes) write_tree(writer, *below);
}

std::shared_ptr<IndexFile> read_tree(Reader& reader, int levels_left) {
  if (levels_left == 0) reader.fail();
  auto index = std::make_shared<IndexFile>(IndexFile{reader.varint(), reader.varint(), reader.varint()});
  index->segments.resize(reader.varint(reader.left() / 2));
  for (SizedSegment& segment : index->segments) segment = {reader.varint(), reader.varint()};
  for (std::uint64_t left = reader.varint(); left > 0 && reader.ok(); --left)
    index->indexes.push_back(read_tree(reader, levels_left - 1));
  index->sum_up();
  return index;
}

absl::Status spoiled(std::uint64_t number) {
  return absl::DataLossError(index_name(number) + " fails its checksum");
}

absl::StatusOr<Bytes> read_summary_bytes(File& file, std::uint64_t size, std::uint64_t number,
                                         std::uint32_t salt) {
  if (size < kTrailerBytes) return spoiled(number);
  std::array<std::uint8_t, kTrailerBytes> trailer;
  TALLYRUN_TRY(file.read(size - kTrailerBytes, trailer));
  Reader reader{trailer};
  const std::uint64_t length = reader.fixed<std::uint32_t>();
  if (length > std::min<std::uint64_t>(size - kTrailerBytes, INT_MAX)) return spoiled(number);
  Bytes summary(length);
  TALLYRUN_TRY(file.read(size - kTrailerBytes - length, summary));
  if (reader.fixed<std::uint32_t>() != summary_checksum(summary, number, salt)) return spoiled(number);
  return summary;
}

}  // namespace

std::string index_name(std::uint64_t number) { return fmt::format("{:012}.index", number); }

std::optional<std::uint64_t> index_number(std::string_view name) {
  std::uint64_t number = 0;
  std::from_chars(name.data(), name.data() + name.size(), number);
  return name == index_name(number) ? std::optional{number} : std::nullopt;
}

void IndexFile::sum_up() {
  for (const SizedSegment& segment : segments) {
    first_segment = std::min(first_segment, segment.number);
    last_segment = std::max(last_segment, segment.number);
    segment_count += 1;
    bytes_below += segment.size;
  }
  for (const auto& below : indexes) {
    level = std::max(level, below->level + 1);
    first_segment = std::min(first_segment, below->first_segment);
    last_segment = std::max(last_segment, below->last_segment);
    segment_count += below->segment_count;
    bytes_below += below->size + below->bytes_below;
  }
}

void IndexFile::for_each_index(absl::FunctionRef<void(const IndexFile&)> visit) const {
  visit(*this);
  for (const auto& below : indexes) below->for_each_index(visit);
}

EncodedIndex encode_index(IndexFile index, std::span<const Link> links, std::uint32_t salt) {
  TALLYRUN_CHECK(links.size_bytes() <= UINT32_MAX);
  std::vector<Link> pages = pages_of(links, index.number);
  Bytes bytes;
  Writer writer{bytes};
  writer.bytes(bytes_of(links));
  write_tree(writer, index);
  writer.bytes(bytes_of(pages));
  const ByteView summary = ByteView{bytes}.subspan(links.size_bytes());
  const std::uint32_t sum = summary_checksum(summary, index.number, salt);
  writer.fixed(static_cast<std::uint32_t>(summary.size()));
  writer.fixed(sum);
  index.size = bytes.size();
  index.sum_up();
  return {std::move(bytes), {std::make_shared<const IndexFile>(std::move(index)), std::move(pages)}};
}

absl::StatusOr<IndexSummary> read_index_summary(const Directory& directory, std::uint64_t number) {
  const auto file = directory.files.open(directory.path_of(index_name(number)), Access::kRead);
  const absl::StatusOr<std::uint64_t> size = file.ok() ? (*file)->size() : file.status();
  TALLYRUN_TRY(size);
  const absl::StatusOr<Bytes> summary = read_summary_bytes(**file, *size, number, directory.salt);
  TALLYRUN_TRY(summary);
  Reader reader{*summary};
  const std::shared_ptr<IndexFile> index = read_tree(reader, kLevelsMax);
  index->size = *size;
  std::vector<Link> pages(reader.left() / sizeof(Link));
  for (Link& page : pages) page = std::bit_cast<Link>(reader.array<sizeof(Link)>());
  if (!reader.done() || index->number != number) return spoiled(number);
  return IndexSummary{index, std::move(pages)};
}

absl::StatusOr<std::vector<Link>> read_index_page(const Directory& directory, const Link& page) {
  const auto file = directory.files.open(directory.path_of(index_name(page.file)), Access::kRead);
  TALLYRUN_TRY(file);
  std::vector<Link> links(page.count);
  TALLYRUN_TRY(
      (*file)->read(page.position, {reinterpret_cast<std::uint8_t*>(links.data()), bytes_of(links).size()}));
  if (checksum(bytes_of(links)) != page.checksum) return spoiled(page.file);
  return links;
}

// One that has a later segment than a cut concerns was written after that cut, and leaves out what it voids.
bool apply_cuts(IndexSummary& summary, std::span<const Cut> cuts) {
  for (const Cut& cut : cuts) {
    if (cut.sets_aside(summary.index->first_segment)) return false;
    if (summary.index->last_segment >= cut.next_segment) continue;
    const auto is_cut = [&](const Link& page) {
      return page.origin() == cut.origin && page.end.offset > cut.offset;
    };
    std::erase_if(summary.pages,
                  [&](const Link& page) { return is_cut(page) && page.begin.offset >= cut.offset; });
    if (std::ranges::any_of(summary.pages, is_cut)) return false;
  }
  return true;
}

}  // namespace tallyrun::store
