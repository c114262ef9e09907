// copy = "TALY" version:u32 generation:u64 length:u32 value checksum:u32, and then anything.
// This envelope stays the same in all versions, so that another format is never taken for damage.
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
// No release wrote 4.
constexpr std::array<std::uint32_t, 6> kFormatsRead{kFormatVersionMin, 5, 6, 7, 8, kFormatVersion};
constexpr const char* kNewSuffix = ".new";
constexpr std::size_t kEnvelopeBytes = 24;
constexpr std::size_t kFileBytesMin = 512;
constexpr std::uint64_t kFileBytesMax = std::uint64_t{2} << 30;

struct Copy {
  std::uint32_t version = 0;
  std::uint64_t generation = 0;
  ByteView value;
};

Bytes encode_header(std::uint64_t generation, std::size_t value_bytes) {
  Bytes bytes;
  bytes.reserve(kEnvelopeBytes);
  Writer writer{bytes};
  writer.bytes(as_bytes(kMagic));
  writer.fixed(kFormatVersion);
  writer.fixed(generation);
  writer.fixed(static_cast<std::uint32_t>(value_bytes));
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

std::size_t file_bytes_for(std::size_t value_bytes) {
  return std::max(kFileBytesMin, std::bit_ceil(kEnvelopeBytes + value_bytes));
}

absl::Status other_format(const std::string& path, std::uint32_t version) {
  const char* advice =
      version > kFormatVersion
          ? "run a newer tallyrun"
          : "it is left as it is: run the older tallyrun that wrote it, or use another directory";
  return absl::FailedPreconditionError(
      fmt::format("{} has disk format {}, but this program reads only formats {}; {}", path, version,
                  fmt::join(kFormatsRead, ", "), advice));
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
  bool has_bytes = false, is_unfinished = false;
  absl::Status refusal;
  for (unsigned index = 0; index < copies_; ++index) {
    const absl::StatusOr<Bytes> bytes = read_file(files_, path(index));
    if (is_refusal(bytes.status())) {
      refusal = bytes.status();
      to_replace_.insert(index);
      found.unread.push_back(path(index));
      continue;
    }
    if (!bytes.ok() && !is_damage(bytes.status())) return bytes.status();
    used_[index] = bytes.ok() ? as_text(*bytes).find_last_not_of('\0') + 1 : 0;
    const bool is_blank = bytes.ok() && used_[index] == 0;
    has_bytes |= !is_blank;
    is_unfinished = is_blank && !(bytes->empty() && has_bytes);
    const std::optional<Copy> copy = bytes.ok() ? parse_copy(*bytes) : std::nullopt;
    if (!copy) {
      found.spoiled.push_back(path(index));
      continue;
    }
    if (std::ranges::count(kFormatsRead, copy->version) == 0) return other_format(path(index), copy->version);
    generations[index] = copy->generation;
    if (copy->generation <= generation_) continue;
    found.value.assign(copy->value.begin(), copy->value.end());
    found.format = copy->version;
    generation_ = copy->generation;
  }
  if (generation_ == 0 && !refusal.ok()) {
    return absl::UnavailableError(
        fmt::format("{}, and no other copy is whole; nothing was changed, so start again once the disk works",
                    std::string{refusal.message()}));
  }
  // The first write fills every file with zeros, and reaches the last copy only when the others are whole.
  if (generation_ == 0 && is_unfinished) return absl::NotFoundError(path(0) + " was never written");
  if (generation_ == 0)
    return absl::DataLossError(fmt::format("{} are all damaged", fmt::join(found.spoiled, ", ")));
  found.has_older =
      std::ranges::any_of(generations, [&](std::uint64_t it) { return it != 0 && it != generation_; });
  oldest_ = std::min_element(generations.begin(), generations.end()) - generations.begin();
  return found;
}

bool Mirror::can_be_read() const {
  for (unsigned copy = 0; copy < copies_; ++copy) {
    if (read_file(files_, path(copy)).ok()) return true;
  }
  return false;
}

absl::Status Mirror::reserve(std::size_t value_bytes) {
  if (file_bytes_for(value_bytes) <= reserved_bytes_) return absl::OkStatus();
  TALLYRUN_TRY(prepare(value_bytes));
  prepared_.clear();
  return absl::OkStatus();
}

absl::Status Mirror::prepare(std::size_t value_bytes) {
  if (!prepared_.empty() && file_bytes_for(value_bytes) <= reserved_bytes_) return absl::OkStatus();
  const std::size_t size = std::max(reserved_bytes_, file_bytes_for(value_bytes));
  TALLYRUN_CHECK(size <= kFileBytesMax);
  open_.clear();
  std::vector<std::unique_ptr<File>> files;
  for (unsigned copy = 0; copy < copies_; ++copy) {
    absl::StatusOr<std::unique_ptr<File>> file = open(copy, size);
    TALLYRUN_TRY(file);
    files.push_back(*std::move(file));
  }
  TALLYRUN_TRY(sync_names());
  prepared_ = std::move(files);
  reserved_bytes_ = size;
  return absl::OkStatus();
}

absl::StatusOr<std::unique_ptr<File>> Mirror::open(unsigned copy, std::size_t size) {
  const std::string name = to_replace_.contains(copy) ? path(copy) + kNewSuffix : path(copy);
  if (to_replace_.contains(copy)) files_.remove(name).IgnoreError();  // an earlier attempt's
  absl::StatusOr<std::unique_ptr<File>> file = files_.open(name, Access::kWrite);
  TALLYRUN_TRY(file);
  const absl::StatusOr<std::uint64_t> found = (*file)->size();
  TALLYRUN_TRY(found);
  names_changed_ |= *found == 0;
  const bool is_first = reserved_bytes_ == 0;
  const absl::Status kept = is_first || *found == 0 ? (*file)->keep_in_place() : absl::OkStatus();
  if (!absl::IsFailedPrecondition(kept)) TALLYRUN_TRY(kept);
  if (*found < size) {
    held_[copy] = 0;
    used_[copy] = std::min<std::size_t>(used_[copy], *found);
    TALLYRUN_TRY((*file)->write(*found, Bytes(size - *found)));
  }
  // The last run may have died before it synced this copy, and the other is about to be overwritten.
  if (is_first) TALLYRUN_TRY((*file)->sync());
  if (!kept.ok() && to_replace_.insert(copy).second) return open(copy, size);
  return file;
}

absl::Status Mirror::write(ByteView value, Copies copies) {
  if (open_.empty() || file_bytes_for(value.size()) > reserved_bytes_) TALLYRUN_TRY(prepare(value.size()));
  const bool stays_open = copies.and_one_unsynced && to_replace_.empty();
  value_bytes_ = value_checksum_ = 0;
  std::ranges::fill(held_, 0);
  absl::Status written = extend(value, copies);
  if (!written.ok() || !stays_open) open_.clear();
  return written;
}

absl::Status Mirror::open_all(std::size_t value_bytes) {
  if (!open_.empty()) return absl::OkStatus();
  TALLYRUN_TRY(prepare(value_bytes));
  open_.swap(prepared_);
  return absl::OkStatus();
}

absl::Status Mirror::extend(ByteView value, Copies copies, ByteView rider) {
  const std::size_t size = value.size() + rider.size();
  TALLYRUN_CHECK(size - value_bytes_ <= room());
  TALLYRUN_TRY(open_all(size));
  value_checksum_ = checksum(value.subspan(std::exchange(value_bytes_, value.size())), value_checksum_);
  const Bytes header = encode_header(++generation_, size);
  Bytes trailer;
  Writer{trailer}.fixed(combine_checksums(checksum(header), checksum(rider, value_checksum_), size));
  const bool wipes = copies.synced == copies_;
  for (; copies.synced > 0; --copies.synced) {
    TALLYRUN_TRY(write_oldest(header, value, rider, trailer, wipes));
    TALLYRUN_TRY(sync_oldest());
  }
  if (!copies.and_one_unsynced) return absl::OkStatus();
  TALLYRUN_TRY(write_oldest(header, value, rider, trailer, wipes));
  return to_replace_.contains(oldest_) ? sync_oldest() : absl::OkStatus();
}

absl::Status Mirror::settle() {
  if (oldest_is_ != Oldest::kUnsynced) {
    if (oldest_is_ == Oldest::kJustWritten) oldest_is_ = Oldest::kUnsynced;
    return absl::OkStatus();
  }
  absl::Status synced = catch_up();
  open_.clear();
  return synced;
}

absl::Status Mirror::catch_up() {
  if (oldest_is_ == Oldest::kSynced) return absl::OkStatus();
  TALLYRUN_TRY(open_all(value_bytes_));
  return sync_oldest();
}

std::size_t Mirror::room() const {
  return reserved_bytes_ - std::min(reserved_bytes_, kEnvelopeBytes + value_bytes_);
}

// The checksum covers the header, so a copy that gets only one of the two writes is torn like any other.
absl::Status Mirror::write_oldest(ByteView header, ByteView value, ByteView rider, ByteView trailer,
                                  bool wipes) {
  File& file = *open_[oldest_];
  oldest_is_ = Oldest::kSynced;  // should this fail, there is nothing to settle
  const std::size_t size = kEnvelopeBytes + value.size() + rider.size();
  std::size_t& used = used_[oldest_] = std::max(used_[oldest_], size);
  const Bytes zeros(wipes ? used - size : 0);
  if (const std::size_t held = std::exchange(held_[oldest_], value.size()); held < kPageBytes) {
    TALLYRUN_TRY(file.write(0, std::array{header, value, rider, trailer, ByteView{zeros}}));
  } else {
    TALLYRUN_TRY(
        file.write(header.size() + held, std::array{value.subspan(held), rider, trailer, ByteView{zeros}}));
    TALLYRUN_TRY(file.write(0, header));
  }
  used -= zeros.size();
  oldest_is_ = Oldest::kJustWritten;
  return absl::OkStatus();
}

absl::Status Mirror::sync_oldest() {
  File& file = *open_[oldest_];
  oldest_is_ = Oldest::kSynced;
  if (absl::Status synced = file.sync(); !synced.ok()) {
    // No later sync would write it, so the next run must not take it for a good copy.
    file.write(0, Bytes(kMagic.size())).IgnoreError();
    return synced;
  }
  if (to_replace_.contains(oldest_)) {
    TALLYRUN_TRY(files_.rename(path(oldest_) + kNewSuffix, path(oldest_)));
    to_replace_.erase(oldest_);
    names_changed_ = true;
    TALLYRUN_TRY(sync_names());
  }
  oldest_ = (oldest_ + 1) % copies_;
  return absl::OkStatus();
}

absl::Status Mirror::sync_names() {
  if (names_changed_) TALLYRUN_TRY(files_.sync_directory(directory_));
  names_changed_ = false;
  return absl::OkStatus();
}

}  // namespace tallyrun::store
