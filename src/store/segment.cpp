// segment = (record | 0)* [entry* count:u32 table_checksum:u32]
// record  = "TREC" length:u32 offset:u64 hash:32 block_checksum:u32 header_checksum:u32 block
#include "store/segment.h"

#include <fmt/format.h>

#include <charconv>

#include "base/try.h"
#include "store/checksum.h"
#include "store/failure.h"

namespace tallyrun::store {
namespace {

constexpr std::string_view kMagic = "TREC";
constexpr std::size_t kTrailerBytes = 8;
constexpr std::size_t kTableEntriesMax = 1 << 22;
// The zeros before a block are half a page on average. Of this size, that is under 2%.
constexpr std::size_t kInPlaceBytesMin = 128 << 10;

ByteView zeros(std::size_t count) {
  static constexpr std::array<std::uint8_t, kPageBytes> kPage{};
  return ByteView{kPage}.first(count);
}

std::uint64_t next_page(std::uint64_t position) { return (position / kPageBytes + 1) * kPageBytes; }

std::array<std::uint8_t, 16> place_of(std::uint64_t segment, std::uint64_t position) {
  return std::bit_cast<std::array<std::uint8_t, 16>>(std::array{segment, position});
}

}  // namespace

struct SegmentFile::Header {
  std::uint32_t length = 0;
  Offset offset = 0;
  ledger::Digest hash{};
  std::uint32_t block_checksum = 0;
};

std::string segment_name(std::uint64_t number) { return fmt::format("{:012}.segment", number); }

std::optional<std::uint64_t> segment_number(std::string_view name) {
  std::uint64_t number = 0;
  std::from_chars(name.data(), name.data() + name.size(), number);
  if (name != segment_name(number)) return std::nullopt;
  return number;
}

std::uint32_t SegmentFile::checksum_at(std::uint64_t position, ByteView bytes) const {
  return checksum(bytes, checksum(place_of(number_, position), salt_));
}

std::vector<std::uint32_t> SegmentFile::implied_salts() const {
  constexpr std::size_t kHeadersMax = 5;
  std::vector<std::uint32_t> salts;
  std::array<std::uint8_t, kRecordHeaderBytes> header;
  for (std::uint64_t position = 0; salts.size() < kHeadersMax && file_->read(position, header).ok();) {
    Reader reader{header};
    if (as_text(reader.bytes(kMagic.size())) != kMagic) break;
    const std::uint32_t stored = Reader{ByteView{header}.last(4)}.fixed<std::uint32_t>();
    salts.push_back(checksum_before(place_of(number_, position),
                                    checksum_before(ByteView{header}.first(kRecordHeaderBytes - 4), stored)));
    position += kRecordHeaderBytes + reader.fixed<std::uint32_t>();
  }
  return salts;
}

ByteView SegmentFile::encode_header(const Outgoing& outgoing, Bytes& headers) const {
  Writer writer{headers};
  writer.bytes(as_bytes(kMagic));
  writer.fixed(static_cast<std::uint32_t>(outgoing.block->bytes.size()));
  writer.fixed(outgoing.offset);
  writer.bytes(outgoing.block->hash);
  writer.fixed(outgoing.checksum);
  writer.fixed(checksum_at(outgoing.position, ByteView{headers}.last(kRecordHeaderBytes - 4)));
  return ByteView{headers}.last(kRecordHeaderBytes);
}

absl::StatusOr<std::uint64_t> SegmentFile::write_records(std::uint64_t position, std::span<Outgoing> blocks,
                                                         std::uint64_t old_end) const {
  Bytes headers;
  headers.reserve(blocks.size() * kRecordHeaderBytes);
  std::vector<ByteView> parts;
  for (Outgoing& outgoing : blocks) {
    outgoing.position = std::exchange(position, position + outgoing.record_bytes());
    parts.insert(parts.end(), {encode_header(outgoing, headers), outgoing.block->bytes.view()});
  }
  // To change a part of an old page, the kernel would first wait for the disk to read it.
  const std::size_t rest = rest_of_page(position);
  if (rest > 0 && position + rest <= old_end) parts.push_back(zeros(rest));
  TALLYRUN_TRY(file_->write(blocks.front().position, parts));
  return position;
}

absl::StatusOr<std::uint64_t> SegmentFile::write_records_directly(File& direct, std::uint64_t position,
                                                                  std::span<Outgoing> blocks) const {
  Bytes headers;
  headers.reserve(blocks.size() * kRecordHeaderBytes);
  std::vector<ByteView> parts;
  const std::uint64_t begin = position += rest_of_page(position);
  const auto pad = [&](std::size_t count) { position += parts.emplace_back(zeros(count)).size(); };
  for (Outgoing& outgoing : blocks) {
    const ByteView block = outgoing.block->bytes.view();
    if (block.size() >= kInPlaceBytesMin)
      pad(rest_of_page(position + kRecordHeaderBytes - address_of(block.data())));
    outgoing.position = std::exchange(position, position + outgoing.record_bytes());
    parts.insert(parts.end(), {encode_header(outgoing, headers), block});
  }
  pad(rest_of_page(position));
  TALLYRUN_TRY(direct.write(begin, parts));
  return position;
}

absl::StatusOr<std::uint64_t> SegmentFile::write_table(const Table& table) const {
  const ByteView entries = bytes_of(table.entries);
  Bytes trailer;
  Writer{trailer}.fixed(static_cast<std::uint32_t>(table.entries.size()));
  Writer{trailer}.fixed(checksum_at(table.position, entries));
  TALLYRUN_TRY(file_->write(table.position, std::array{entries, ByteView{trailer}}));
  return table.position + entries.size() + trailer.size();
}

std::optional<SegmentFile::Header> SegmentFile::parse_header(std::uint64_t position, ByteView bytes) const {
  Reader reader{bytes};
  if (as_text(reader.bytes(kMagic.size())) != kMagic) return std::nullopt;
  const Header header{reader.fixed<std::uint32_t>(), reader.fixed<Offset>(),
                      reader.array<sizeof(ledger::Digest)>(), reader.fixed<std::uint32_t>()};
  if (reader.fixed<std::uint32_t>() != checksum_at(position, bytes.first(kRecordHeaderBytes - 4))) {
    return std::nullopt;
  }
  return header;
}

absl::StatusOr<Record> SegmentFile::read_record(const Entry& entry) const {
  absl::Status status;
  const Slice bytes = Slice::build(kRecordHeaderBytes + entry.length,
                                   [&](MutableByteView to) { status = file_->read(entry.position, to); });
  TALLYRUN_TRY(status);
  const std::optional<Header> header = parse_header(entry.position, bytes.view());
  Slice block = bytes.after(kRecordHeaderBytes);
  if (!header || header->offset != entry.begin.offset || header->block_checksum != checksum(block.view())) {
    return absl::DataLossError("a record fails its checksum");
  }
  return Record{std::move(block), header->hash};
}

void add_checksums(ByteView pieces, RunningChecksums& checksums) {
  for (std::size_t at = 0; at < pieces.size(); at += kPieceBytes)
    checksums.push_back(
        checksum(pieces.subspan(at, std::min(kPieceBytes, pieces.size() - at)), checksums.back()));
}

absl::StatusOr<RunningChecksums> SegmentFile::check_record(const Entry& entry) const {
  static_assert(kLargeBlockBytes % kPieceBytes == 0);
  std::optional<Header> header;
  RunningChecksums checksums{0};
  Bytes buffer;
  for (std::size_t done = 0; done < entry.length; done += kLargeBlockBytes) {
    const std::size_t skipped = done == 0 ? kRecordHeaderBytes : 0;
    buffer.resize(skipped + std::min<std::size_t>(kLargeBlockBytes, entry.length - done));
    TALLYRUN_TRY(file_->read(entry.position + kRecordHeaderBytes + done - skipped, buffer));
    if (done == 0) header = parse_header(entry.position, buffer);
    add_checksums(ByteView{buffer}.subspan(skipped), checksums);
  }
  if (!header || header->offset != entry.begin.offset || header->block_checksum != checksums.back())
    return absl::DataLossError("a record fails its checksum");
  return checksums;
}

absl::StatusOr<Slice> SegmentFile::read_part(const Entry& entry, const RunningChecksums& checksums,
                                             Range part) const {
  const std::size_t first = part.begin / kPieceBytes, beyond = (part.end + kPieceBytes - 1) / kPieceBytes;
  const Range pieces = Range{first * kPieceBytes, beyond * kPieceBytes}.within({0, entry.length});
  absl::Status status;
  const Slice bytes = Slice::build(pieces.size(), [&](MutableByteView to) {
    status = file_->read(entry.position + kRecordHeaderBytes + pieces.begin, to);
  });
  TALLYRUN_TRY(status);
  if (checksum(bytes.view(), checksums.at(first)) != checksums.at(beyond))
    return absl::DataLossError("a record fails its checksum");
  return bytes.part(part.begin - pieces.begin, part.size());
}

absl::StatusOr<std::vector<Entry>> SegmentFile::read_entries(std::uint64_t position,
                                                             std::size_t count) const {
  std::vector<Entry> entries(count);
  TALLYRUN_TRY(
      file_->read(position, {reinterpret_cast<std::uint8_t*>(entries.data()), count * sizeof(Entry)}));
  return entries;
}

absl::StatusOr<Table> SegmentFile::read_table(std::uint64_t file_size) const {
  const absl::Status no_table = absl::DataLossError("a segment has no table");
  if (file_size < kTrailerBytes) return no_table;
  std::array<std::uint8_t, kTrailerBytes> trailer;
  TALLYRUN_TRY(file_->read(file_size - kTrailerBytes, trailer));
  Reader reader{trailer};
  const std::size_t count = reader.fixed<std::uint32_t>();
  if (count > kTableEntriesMax || count * sizeof(Entry) > file_size - kTrailerBytes) return no_table;

  const std::uint64_t position = file_size - kTrailerBytes - count * sizeof(Entry);
  absl::StatusOr<std::vector<Entry>> entries = read_entries(position, count);
  TALLYRUN_TRY(entries);
  if (reader.fixed<std::uint32_t>() != checksum_at(position, bytes_of(*entries))) return no_table;
  return Table{position, *std::move(entries)};
}

// The record at the first of these positions.
absl::StatusOr<Scanned> SegmentFile::scan_record(Range positions, Bytes& buffer) const {
  const std::uint64_t position = positions.begin;
  std::array<std::uint8_t, kRecordHeaderBytes> header_bytes;
  TALLYRUN_TRY(file_->read(position, header_bytes));
  const std::optional<Header> header = parse_header(position, header_bytes);
  if (!header || kRecordHeaderBytes + header->length > std::min<std::uint64_t>(positions.size(), INT_MAX)) {
    return absl::DataLossError("no record");
  }
  buffer.resize(std::max<std::size_t>(buffer.size(), header->length));
  const MutableByteView block{buffer.data(), header->length};
  TALLYRUN_TRY(file_->read(position + kRecordHeaderBytes, block));
  const std::optional<ledger::BlockHeader> parsed = ledger::parse_block_header(block);
  if (!parsed || header->block_checksum != checksum(block)) return absl::DataLossError("damaged record");
  return Scanned{Entry::of(*parsed, {header->offset, header->offset + header->length}, position),
                 parsed->previous, header->hash};
}

// Searches the rest of one page, with one read whatever a payload has put there. Returns where a header
// begins, or else the next page.
absl::StatusOr<std::uint64_t> SegmentFile::find_header(Range positions) const {
  const std::uint64_t end = next_page(positions.begin);
  std::array<std::uint8_t, kPageBytes + kRecordHeaderBytes> buffer;
  const MutableByteView window{buffer.data(), positions.within({0, end + kRecordHeaderBytes - 1}).size()};
  TALLYRUN_TRY(file_->read(positions.begin, window));
  const std::string_view text = as_text(window);
  for (std::size_t at = text.find(kMagic); at != text.npos; at = text.find(kMagic, at + 1)) {
    if (at + kRecordHeaderBytes > window.size()) break;
    if (parse_header(positions.begin + at, window.subspan(at))) return positions.begin + at;
  }
  return end;
}

absl::StatusOr<Scan> SegmentFile::scan(Range positions) const {
  Scan scan;
  Bytes buffer;
  std::uint64_t intact_until = positions.begin;
  bool was_refused = false;  // since then
  const auto note = [&](const absl::Status& read) {
    was_refused |= is_refusal(read);
    return is_refusal(read) || is_damage(read) ? absl::OkStatus() : read;
  };
  while (!positions.empty()) {
    const absl::StatusOr<Scanned> record = scan_record(positions, buffer);
    TALLYRUN_TRY(note(record.status()));
    if (record.ok()) {
      if (std::exchange(was_refused, false)) scan.unread.push_back({intact_until, positions.begin});
      scan.records.push_back(*record);
      intact_until = positions.begin += kRecordHeaderBytes + record->entry.length;
    } else {
      const absl::StatusOr<std::uint64_t> next = find_header({positions.begin + 1, positions.end});
      TALLYRUN_TRY(note(next.status()));
      positions.begin = next.value_or(next_page(positions.begin + 1));
    }
  }
  if (was_refused) scan.unread.push_back({intact_until, positions.end});
  return scan;
}

}  // namespace tallyrun::store
