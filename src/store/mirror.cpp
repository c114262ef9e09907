// copy = "TALY" version:u32 generation:u64 length:u32 value checksum:u32, and then anything.
// This envelope stays the same in all versions, so that a newer format is never taken for damage.
#include "store/mirror.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "base/codec.h"
#include "base/try.h"
#include "store/checksum.h"
#include "store/failure.h"

namespace tallyrun::store {
namespace {

constexpr std::string_view kMagic = "TALY";
constexpr std::size_t kEnvelopeBytes = 24;
constexpr std::size_t kFileBytesMin = 512;
constexpr std::uint64_t kFileBytesMax = 64 << 20;

struct Copy {
  std::uint32_t version = 0;
  std::uint64_t generation = 0;
  ByteView value;
};

Bytes encode(const Copy& copy) {
  Bytes bytes;
  bytes.reserve(kEnvelopeBytes + copy.value.size());
  Writer writer{bytes};
  writer.bytes(as_bytes(kMagic));
  writer.fixed(copy.version);
  writer.fixed(copy.generation);
  writer.fixed(static_cast<std::uint32_t>(copy.value.size()));
  writer.bytes(copy.value);
  writer.fixed(checksum(bytes));
  return bytes;
}

std::optional<Copy> parse_copy(ByteView bytes) {
  Reader reader{bytes};
  if (as_text(reader.bytes(kMagic.size())) != kMagic) return std::nullopt;
  const Copy copy{reader.fixed<std::uint32_t>(), reader.fixed<std::uint64_t>(),
                  reader.bytes(reader.fixed<std::uint32_t>())};
  const std::uint32_t expected = checksum(bytes.first(bytes.size() - reader.left()));
  if (reader.fixed<std::uint32_t>() != expected || !reader.ok()) return std::nullopt;
  return copy;
}

absl::StatusOr<Bytes> read_file(FileSystem& files, const std::string& path) {
  const absl::StatusOr<std::unique_ptr<File>> file = files.open(path, Access::kRead);
  if (absl::IsNotFound(file.status())) return Bytes{};
  TALLYRUN_TRY(file);
  const absl::StatusOr<std::uint64_t> size = (*file)->size();
  TALLYRUN_TRY(size);
  Bytes bytes(std::min(*size, kFileBytesMax));
  TALLYRUN_TRY((*file)->read(0, bytes));
  return bytes;
}

}  // namespace

absl::StatusOr<Mirror::Found> Mirror::read() {
  Found found;
  std::vector<std::uint64_t> generations(copies_);
  bool last_is_blank = false;
  for (unsigned index = 0; index < copies_; ++index) {
    const absl::StatusOr<Bytes> bytes = read_file(files_, path(index));
    if (!bytes.ok() && !is_damage(bytes.status())) return bytes.status();
    last_is_blank = bytes.ok() && std::count(bytes->begin(), bytes->end(), 0) == std::ssize(*bytes);
    const std::optional<Copy> copy = bytes.ok() ? parse_copy(*bytes) : std::nullopt;
    if (!copy) {
      found.spoiled.push_back(path(index));
      continue;
    }
    if (copy->version != kFormatVersion) {
      return absl::FailedPreconditionError(
          fmt::format("{} has disk format {}, but this program knows only format {}; run a newer tallyrun",
                      path(index), copy->version, kFormatVersion));
    }
    generations[index] = copy->generation;
    if (copy->generation > generation_) found.value.assign(copy->value.begin(), copy->value.end());
    generation_ = std::max(generation_, copy->generation);
  }
  // The first write reaches the last copy only when the others are whole.
  if (generation_ == 0 && last_is_blank) return absl::NotFoundError(path(0) + " was never written");
  if (generation_ == 0)
    return absl::DataLossError(fmt::format("{} are all damaged", fmt::join(found.spoiled, ", ")));
  oldest_ = std::min_element(generations.begin(), generations.end()) - generations.begin();
  return found;
}

absl::Status Mirror::reserve(std::size_t value_bytes) {
  const std::size_t needed = std::max(kFileBytesMin, std::bit_ceil(kEnvelopeBytes + value_bytes));
  TALLYRUN_CHECK(needed <= kFileBytesMax);
  if (needed <= reserved_bytes_) return absl::OkStatus();
  for (unsigned index = 0; index < copies_; ++index) {
    const absl::StatusOr<std::unique_ptr<File>> file = files_.open(path(index), Access::kWrite);
    TALLYRUN_TRY(file);
    const absl::StatusOr<std::uint64_t> size = (*file)->size();
    TALLYRUN_TRY(size);
    if (*size < needed) TALLYRUN_TRY((*file)->write(*size, Bytes(needed - *size)));
    // The last run may have died before it synced this copy, and the other is about to be overwritten.
    if (reserved_bytes_ == 0) TALLYRUN_TRY(fatal((*file)->sync()));
  }
  if (reserved_bytes_ == 0) TALLYRUN_TRY(fatal(files_.sync_directory(directory_)));
  reserved_bytes_ = needed;
  return absl::OkStatus();
}

absl::Status Mirror::write(ByteView value, unsigned copies) {
  TALLYRUN_TRY(reserve(value.size()));
  const Bytes bytes = encode({kFormatVersion, ++generation_, value});
  for (; copies > 0; --copies) {
    const absl::StatusOr<std::unique_ptr<File>> file = files_.open(path(oldest_), Access::kWrite);
    TALLYRUN_TRY(file);
    const bool name_was_lost = (*file)->size().value_or(0) == 0;
    TALLYRUN_TRY((*file)->write(0, bytes));
    if (const absl::Status synced = (*file)->sync(); !synced.ok()) {
      // No later sync would write it, so the next run must not take it for a good copy.
      (*file)->write(0, Bytes(kMagic.size())).IgnoreError();
      return fatal(synced);
    }
    if (name_was_lost) TALLYRUN_TRY(fatal(files_.sync_directory(directory_)));
    oldest_ = (oldest_ + 1) % copies_;
  }
  return absl::OkStatus();
}

}  // namespace tallyrun::store
