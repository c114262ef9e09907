// An index file stands for many finished segments, so that memory and a start need not know each of them.
//
// It holds the runs that lay in those segments, in pages. A page is consecutive runs of one stream, and so is
// a run itself, which a later index file can hold in turn. Each stream thus has a B-tree that is built from
// below, and whose leaves are the segments' tables.
//
// It never changes, and says nothing that the tables do not. Losing one costs only time.
#pragma once

#include "store/directory.h"
#include "store/manifest.h"

namespace tallyrun::store {

std::string index_name(std::uint64_t number);
std::optional<std::uint64_t> index_number(std::string_view name);

// A run as an index file holds it: where its entries are in a segment, or its page in an index file.
struct Link {
  Place begin;
  Place end;
  std::uint64_t file = 0;
  std::uint32_t position = 0;
  std::uint32_t checksum = 0;
  std::uint32_t origin_index = 0;
  std::uint16_t count = 0;
  std::uint16_t is_to_page = 0;

  MemberId origin() const { return member_at(origin_index); }
};

static_assert(sizeof(Link) == 72 && std::has_unique_object_representations_v<Link>);

// The files that one index file stands for. None of them is removed while it does.
struct IndexFile {
  static constexpr std::size_t kPageLinksMax = 128;

  std::uint64_t number = 0;
  std::uint64_t size = 0;
  // What was not trimmed of each segment below it, when that was first indexed.
  std::uint64_t live_bytes = 0;
  std::vector<SizedSegment> segments;
  std::vector<std::shared_ptr<const IndexFile>> indexes;

  // Of all that is below it, at any depth. `sum_up` derives these from the above.
  unsigned level = 1;
  std::uint64_t first_segment = UINT64_MAX, last_segment = 0;
  std::size_t segment_count = 0;
  std::uint64_t bytes_below = 0;

  void sum_up();
  bool is_like(const IndexFile& other) const {
    return size == other.size && last_segment == other.last_segment && bytes_below == other.bytes_below;
  }
  // Itself too.
  void for_each_index(absl::FunctionRef<void(const IndexFile&)> visit) const;
};

// What ends an index file, and is all that a start reads of it.
struct IndexSummary {
  std::shared_ptr<const IndexFile> index;
  std::vector<Link> pages;
};

struct EncodedIndex {
  Bytes bytes;
  IndexSummary summary;
};

// `links`: by origin and offset.
EncodedIndex encode_index(IndexFile index, std::span<const Link> links, std::uint32_t salt);
absl::StatusOr<IndexSummary> read_index_summary(const Directory& directory, std::uint64_t number);
absl::StatusOr<std::vector<Link>> read_index_page(const Directory& directory, const Link& page);
// Drops the pages that are void. False if that will not do, and only the files below can tell what is left.
bool apply_cuts(IndexSummary& summary, std::span<const Cut> cuts);

}  // namespace tallyrun::store
