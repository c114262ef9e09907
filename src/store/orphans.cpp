#include "store/orphans.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/try.h"
#include "store/segment.h"

namespace tallyrun::store {
namespace {

struct Salt {
  std::uint32_t value = 0;
  bool is_sure = false;  // or else there may be intact records that it does not fit
};

// The salt was in the manifest. Every header implies it, and a damaged one implies another.
absl::StatusOr<Salt> find_salt(FileSystem& files, const Orphans& orphans) {
  std::map<std::uint32_t, int> votes;
  for (const auto& [number, path] : orphans) {
    absl::StatusOr<std::unique_ptr<File>> file = files.open(path, Access::kRead);
    TALLYRUN_TRY(file);
    for (const std::uint32_t salt : SegmentFile{*std::move(file), 0, number}.implied_salts()) ++votes[salt];
  }
  const auto most = std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; });
  if (most == votes.end()) return Salt{};
  return Salt{most->first, most->second > 1};
}

// With or without its table.
bool is_one_record(const Scan& scan, std::uint64_t size) {
  return scan.records.size() == 1 && size < 2 * kRecordHeaderBytes + scan.records.front().entry.length;
}

// Zero for any other file.
std::uint64_t loss_number(std::string_view name) {
  const std::size_t infix = name.find(kOrphanInfix);
  if (infix == std::string_view::npos) return 0;
  std::uint64_t number = 0;
  std::from_chars(name.data() + infix + kOrphanInfix.size(), name.data() + name.size(), number, 16);
  return number;
}

}  // namespace

absl::Status make_orphans(FileSystem& files, const std::string& directory,
                          std::span<const std::uint64_t> segments, std::string_view suffix) {
  if (segments.empty()) return absl::OkStatus();
  const absl::StatusOr<std::vector<std::string>> names = files.list(directory);
  TALLYRUN_TRY(names);
  std::uint64_t last_loss = 0;
  for (const std::string& name : *names) last_loss = std::max(last_loss, loss_number(name));
  for (const std::uint64_t number : segments) {
    const std::string path = directory + '/' + segment_name(number);
    const absl::Status renamed =
        files.rename(path, fmt::format("{}{}{:08x}{}", path, kOrphanInfix, last_loss + 1, suffix));
    if (!absl::IsNotFound(renamed)) TALLYRUN_TRY(renamed);
  }
  return absl::OkStatus();
}

absl::Status salvage_orphans(FileSystem& files, const Orphans& orphans, const Salvager& salvager,
                             Salvage& found) {
  const absl::StatusOr<Salt> salt = find_salt(files, orphans);
  TALLYRUN_TRY(salt);
  ledger::Digest last_hash{};
  std::optional<Offset> reached;
  std::uint64_t passed_bytes = 0;  // in earlier files, since the last intact block
  for (const auto& [number, path] : orphans) {
    absl::StatusOr<std::unique_ptr<File>> opened = files.open(path, Access::kRead);
    const absl::StatusOr<std::uint64_t> size = opened.ok() ? (*opened)->size() : opened.status();
    TALLYRUN_TRY(size);
    const SegmentFile file{*std::move(opened), salt->value, number};
    const absl::StatusOr<Scan> scan = file.scan({0, *size});
    TALLYRUN_TRY(scan);
    for (const Range unread : scan->unread) found.unread_bytes += unread.size();
    if (scan->unread.empty() && !salt->is_sure && !is_one_record(*scan, *size)) found.unread_bytes += *size;
    std::uint64_t position = 0;
    for (const auto& [entry, previous, hash] : scan->records) {
      const absl::StatusOr<Record> record = file.read_record(entry);
      absl::StatusOr<ledger::Block> block =
          record.ok() ? ledger::parse_block(record->block) : record.status();
      TALLYRUN_TRY(block);
      if (std::exchange(last_hash, hash) != previous) salvager.on_break();
      if (!reached) found.stray_bytes += passed_bytes + entry.position;
      passed_bytes = 0;
      position = entry.position + kRecordHeaderBytes + entry.length;
      found.damaged_bytes += entry.begin.offset - std::min(entry.begin.offset, reached.value_or(UINT64_MAX));
      reached = std::max(reached.value_or(0), entry.end().offset);
      TALLYRUN_TRY(salvager.on_block({*std::move(block), entry.begin.offset, hash}));
    }
    passed_bytes += file.read_table(*size).value_or(Table{*size}).position - position;
  }
  found.stray_bytes += passed_bytes;
  salvager.on_break();
  return absl::OkStatus();
}

}  // namespace tallyrun::store
