// carried = generation:u64 length:u32 checksum:u32 block*, and then anything.
// The checksum begins from the salt, so that a store which has begun anew takes nothing from before.
#include "store/carried_files.h"

#include <map>

#include "base/codec.h"
#include "store/checksum.h"

namespace tallyrun::store {
namespace {

constexpr std::size_t kHeaderBytes = 16, kCheckedHeaderBytes = 12;

// Nothing is known of a file that is torn, damaged or unread, just as if it had never been written.
std::optional<std::pair<std::uint64_t, Bytes>> read_file(const Directory& directory,
                                                         const std::string& path) {
  const absl::StatusOr<std::unique_ptr<File>> file = directory.files.open(path, Access::kRead);
  Bytes header(kHeaderBytes);
  if (!file.ok() || !(*file)->read(0, header).ok()) return std::nullopt;
  Reader reader{header};
  const auto generation = reader.fixed<std::uint64_t>();
  const auto length = reader.fixed<std::uint32_t>();
  if (kHeaderBytes + length > (*file)->size().value_or(0)) return std::nullopt;
  Bytes blocks(length);
  if (!(*file)->read(kHeaderBytes, blocks).ok()) return std::nullopt;
  const std::uint32_t of_header = checksum(ByteView{header}.first(kCheckedHeaderBytes), directory.salt);
  if (reader.fixed<std::uint32_t>() != checksum(blocks, of_header)) return std::nullopt;
  return std::pair{generation, std::move(blocks)};
}

}  // namespace

Bytes CarriedFiles::read_after(std::uint64_t generation) const {
  std::map<std::uint64_t, Bytes> rounds;
  for (std::size_t index = 0; index < files_.size(); ++index) {
    if (auto round = read_file(directory_, path(index)); round && round->first >= generation)
      rounds.insert(*std::move(round));
  }
  Bytes all;
  for (const auto& [its_generation, blocks] : rounds) Writer{all}.bytes(blocks);
  return all;
}

absl::StatusOr<bool> CarriedFiles::prepare() {
  if (files_[next_].file) return false;
  absl::StatusOr<std::unique_ptr<File>> file = directory_.files.open(path(next_), Access::kWrite);
  TALLYRUN_TRY(file);
  files_[next_].file = *std::move(file);
  return true;
}

absl::Status CarriedFiles::write(std::uint64_t generation, std::span<const Slice> blocks) {
  std::size_t length = 0;
  for (const Slice& block : blocks) length += block.size();
  Bytes header;
  Writer writer{header};
  writer.fixed(generation);
  writer.fixed(static_cast<std::uint32_t>(length));
  std::uint32_t sum = checksum(header, directory_.salt);
  for (const Slice& block : blocks) sum = checksum(block.view(), sum);
  writer.fixed(sum);
  std::vector<ByteView> parts{header};
  for (const Slice& block : blocks) parts.push_back(block.view());

  // A file that has failed is opened anew.
  Open open = std::exchange(files_[next_], {});
  TALLYRUN_TRY(open.file->write(0, parts));
  TALLYRUN_TRY(open.file->sync());
  files_[next_] = {std::move(open.file), std::max(open.size, kHeaderBytes + length)};
  next_ = (next_ + 1) % files_.size();
  return absl::OkStatus();
}

// An earlier run's must stay away, since this one may have gone on from an older manifest.
absl::Status CarriedFiles::remove() {
  bool was_left = false;
  for (std::size_t index = 0; index < files_.size(); ++index) {
    const bool is_own = std::exchange(files_[index], {}).file != nullptr;
    const absl::Status removed = directory_.files.remove(path(index));
    if (!absl::IsNotFound(removed)) TALLYRUN_TRY(removed);
    was_left |= removed.ok() && !is_own;
  }
  return was_left ? directory_.files.sync_directory(directory_.options.directory) : absl::OkStatus();
}

}  // namespace tallyrun::store
