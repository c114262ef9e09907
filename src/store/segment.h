// One file of a store: a record for each block, of any origins, and once it is full a table of them.
#pragma once

#include <optional>

#include "store/entry.h"
#include "store/file_system.h"

namespace tallyrun::store {

inline constexpr std::size_t kRecordHeaderBytes = 56;
// A node has memory for many blocks of up to this size, but only for a few that are larger.
inline constexpr std::size_t kLargeBlockBytes = 1 << 20;

std::string segment_name(std::uint64_t number);
std::optional<std::uint64_t> segment_number(std::string_view name);

struct SizedSegment {
  std::uint64_t number = 0;
  std::uint64_t size = 0;
};

// A block that has passed its checksums.
struct Record {
  Slice block;
  ledger::Digest hash{};
};

// Of a block, before each piece of this size and after the last.
inline constexpr std::size_t kPieceBytes = 64 << 10;
using RunningChecksums = std::vector<std::uint32_t>;
void add_checksums(ByteView pieces, RunningChecksums& checksums);

// A block on its way to a segment. The checksum is taken beforehand, while no lock is held.
struct Outgoing {
  const ledger::HashedBlock* block = nullptr;
  std::uint32_t checksum = 0;
  Offset offset = 0;
  std::optional<ledger::Tip> end;  // of its stream, unless it is a copy
  std::uint64_t position = 0;      // once it is written

  std::uint64_t record_bytes() const { return kRecordHeaderBytes + block->bytes.size(); }
  Entry entry() const { return Entry::of(block->header, {offset, offset + block->bytes.size()}, position); }
};

struct Table {
  std::uint64_t position = 0;
  std::vector<Entry> entries;  // by origin and offset
};

struct Scanned {
  Entry entry;
  ledger::Digest previous{};
  ledger::Digest hash{};
};

struct Scan {
  std::vector<Scanned> records;
  std::vector<Range> unread;  // positions where more may lie, but the disk refused to read
};

// It has no state but the file's, so any number of threads may use it.
class SegmentFile {
 public:
  SegmentFile(std::unique_ptr<File> file, std::uint32_t salt, std::uint64_t number)
      : file_{std::move(file)}, salt_{salt}, number_{number} {}

  File& file() const { return *file_; }

  // These return the position after what they wrote, and give each block its own.
  // `old_end`: of the former contents of a spare.
  absl::StatusOr<std::uint64_t> write_records(std::uint64_t position, std::span<Outgoing> blocks,
                                              std::uint64_t old_end) const;
  // Through `direct`, which is this file again. Zeros fill up the last page, and put each large block where
  // its pages in the file are its pages in memory, so that the disk takes it from where it lies.
  absl::StatusOr<std::uint64_t> write_records_directly(File& direct, std::uint64_t position,
                                                       std::span<Outgoing> blocks) const;
  absl::StatusOr<std::uint64_t> write_table(const Table& table) const;

  absl::StatusOr<Record> read_record(const Entry& entry) const;
  // Fails as that would, but never holds much of the block.
  absl::StatusOr<RunningChecksums> check_record(const Entry& entry) const;
  // `part` counts from the beginning of the block.
  absl::StatusOr<Slice> read_part(const Entry& entry, const RunningChecksums& checksums, Range part) const;
  absl::StatusOr<std::vector<Entry>> read_entries(std::uint64_t position, std::size_t count) const;
  absl::StatusOr<Table> read_table(std::uint64_t file_size) const;
  // Every intact record within these positions, in order, also those behind damage.
  absl::StatusOr<Scan> scan(Range positions) const;
  // The salts under which its first few headers are whole. Only their lengths lead from one to the next, so
  // no payload has a say.
  std::vector<std::uint32_t> implied_salts() const;

 private:
  struct Header;

  // Valid only at this position of this segment of this store.
  std::uint32_t checksum_at(std::uint64_t position, ByteView bytes) const;
  // Adds it to `headers`, which must have the capacity.
  ByteView encode_header(const Outgoing& outgoing, Bytes& headers) const;
  std::optional<Header> parse_header(std::uint64_t position, ByteView bytes) const;
  absl::StatusOr<Scanned> scan_record(Range positions, Bytes& buffer) const;
  absl::StatusOr<std::uint64_t> find_header(Range positions) const;

  std::unique_ptr<File> file_;
  std::uint32_t salt_;
  std::uint64_t number_;
};

}  // namespace tallyrun::store
