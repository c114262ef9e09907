// A file is called ORIGIN-EPOCH-HEIGHT-HASH.blocks, or .set-aside, by its first block and the beginning of
// its own SHA-256. The numbers have leading zeros, so that the names sort.
#include "custody/keeping/orphan_files.h"

#include <fmt/format.h>

#include <charconv>

#include "base/try.h"
#include "store/orphans.h"

namespace tallyrun::custody {
namespace {

constexpr std::string_view kFolder = "/orphans", kWaiting = ".blocks", kSetAside = ".set-aside";
constexpr std::uint64_t kOriginsAtOnce = 4;

absl::StatusOr<std::uint64_t> size_of(store::FileSystem& files, const std::string& path) {
  const auto file = files.open(path, store::Access::kRead);
  return file.ok() ? (*file)->size() : file.status();
}

std::string checksum_of(ByteView parcel) {
  return fmt::format("{:016x}", ledger::mark_of(ledger::sha256(parcel)));
}

}  // namespace

absl::Status write_synced(store::FileSystem& files, const std::string& path, ByteView bytes) {
  const auto file = files.open(path, store::Access::kWrite);
  TALLYRUN_TRY(file);
  TALLYRUN_TRY((*file)->truncate(0));
  TALLYRUN_TRY((*file)->write(0, bytes));
  return (*file)->sync();
}

bool matches_its_name(std::string_view path, ByteView parcel) {
  return path.find(checksum_of(parcel)) != std::string_view::npos;
}

std::vector<ledger::Block> blocks_of(const Slice& parcel) {
  std::vector<ledger::Block> blocks;
  for (std::size_t at = 0; at < parcel.size(); at += blocks.back().bytes.size()) {
    const std::size_t length = Reader{parcel.view().subspan(at)}.fixed<std::uint32_t>();
    if (at > 0 && at + length > OrphanFiles::kParcelBytesMax) break;
    absl::StatusOr<ledger::Block> block =
        ledger::parse_block(parcel.part(at, std::min(length, parcel.size() - at)));
    if (!block.ok()) break;
    blocks.push_back(*std::move(block));
  }
  return blocks;
}

OrphanFiles::OrphanFiles(store::FileSystem& files, store::Archive& archive, const store::Settings& settings,
                         std::uint64_t bytes_granted)
    : files_{files},
      archive_{archive},
      origin_directory_{settings.origin_directory},
      replica_directory_{settings.replica_directory},
      bytes_granted_{bytes_granted} {}

const std::string& OrphanFiles::directory_of(store::Store store) const {
  return store == store::Store::kOrigin ? origin_directory_ : replica_directory_;
}

absl::Status OrphanFiles::keep(MemberId origin, std::uint64_t height) {
  const store::Extent extent = archive_.extent(origin);
  absl::StatusOr<std::uint64_t> room = room_for(origin, /*may_take_spare=*/true);
  TALLYRUN_TRY(room);
  Bytes parcel;
  std::uint64_t in_parcel = 0, dropped = 0;
  const auto close_parcel = [&] {
    if (parcel.empty()) return absl::OkStatus();
    const auto written = write(origin, std::exchange(parcel, {}), /*is_set_aside=*/false, *room);
    TALLYRUN_TRY(written);
    dropped += *written ? 0 : in_parcel;
    in_parcel = 0;
    return absl::OkStatus();
  };
  for (std::uint64_t next = std::max(height, extent.whole_from().height) + 1; next <= extent.end.height;
       ++next) {
    const absl::StatusOr<store::StoredBlock> block = archive_.read_block(origin, next);
    if (absl::IsDataLoss(block.status())) ++dropped;
    if (absl::IsUnavailable(block.status()) || absl::IsResourceExhausted(block.status()))
      return block.status();
    if (!block.ok() || block->batches.empty()) continue;
    if (parcel.size() + block->bytes.size() > kParcelBytesMax) TALLYRUN_TRY(close_parcel());
    Writer{parcel}.bytes(block->bytes.view());
    ++in_parcel;
  }
  TALLYRUN_TRY(close_parcel());
  has_news_ = true;
  const std::lock_guard guard{dropped_mutex_};
  if (dropped > 0) dropped_[origin] += dropped;
  return absl::OkStatus();
}

absl::StatusOr<OrphanFiles::File> OrphanFiles::keep_aside(MemberId origin, ByteView parcel) {
  absl::StatusOr<std::uint64_t> room = room_for(origin, /*may_take_spare=*/false);
  TALLYRUN_TRY(room);
  // The other half is for the blocks that this node leaves itself, which no peer may crowd out.
  *room -= std::min(*room, bytes_granted_ / 2);
  const auto written = write(origin, parcel, /*is_set_aside=*/true, *room);
  TALLYRUN_TRY(written);
  if (!*written) return absl::ResourceExhaustedError("too much is set aside already");
  has_set_aside_ = true;
  return **written;
}

absl::Status OrphanFiles::set_log_aside(const ledger::Tip& tip) {
  const absl::Status status = archive_.set_aside(tip);
  has_set_aside_ = true;
  return status;
}

// A lost disk leaves about a lease of its stream, and disks are sized for a retention of it. So the bound
// grows with the disk. There must be one, since a hostile origin can leave orphans for ever: all together get
// at most half of what would be free without them.
absl::StatusOr<std::uint64_t> OrphanFiles::room_for(MemberId origin, bool may_take_spare) {
  const store::Store store = archive_.store_of(origin);
  const absl::StatusOr<std::vector<File>> kept = list(store);
  TALLYRUN_TRY(kept);
  std::uint64_t of_origin = 0, of_all = 0;
  for (const File& file : *kept) {
    const std::uint64_t bytes =
        std::max<std::uint64_t>(store::kPageBytes, size_of(files_, file.path).value_or(0));
    of_all += bytes;
    if (file.origin == origin) of_origin += bytes;
  }
  const absl::StatusOr<std::uint64_t> free = may_take_spare ? files_.free_bytes(directory_of(store)) : 0;
  TALLYRUN_TRY(free);
  constexpr std::uint64_t kShares = 2 * kOriginsAtOnce;
  const std::uint64_t for_origin = std::max(bytes_granted_, *free / kShares + of_all / kShares);
  const std::uint64_t for_all = kOriginsAtOnce * for_origin;
  return std::min(for_origin - std::min(for_origin, of_origin), for_all - std::min(for_all, of_all));
}

// Nothing, if it is beyond `room`.
absl::StatusOr<std::optional<OrphanFiles::File>> OrphanFiles::write(MemberId origin, ByteView parcel,
                                                                    bool is_set_aside, std::uint64_t& room) {
  const std::string directory = directory_of(archive_.store_of(origin)) + std::string{kFolder};
  const ledger::BlockHeader first = ledger::parse_block_header(parcel).value_or(ledger::BlockHeader{});
  const std::string path =
      fmt::format("{}/{}-{:020}-{:020}-{}{}", directory, index_of(origin), first.incarnation, first.height,
                  checksum_of(parcel), is_set_aside ? kSetAside : kWaiting);
  if (!size_of(files_, path).ok()) {
    if (parcel.size() > room) return std::nullopt;
    room -= parcel.size();
    const std::string draft = path + ".new";
    TALLYRUN_TRY(files_.make_directory(directory));
    const absl::Status written = write_synced(files_, draft, parcel);
    if (!written.ok()) files_.remove(draft).IgnoreError();
    TALLYRUN_TRY(written);
    TALLYRUN_TRY(files_.rename(draft, path));
  }
  TALLYRUN_TRY(files_.sync_directory(directory));
  return File{origin, path, is_set_aside};
}

absl::StatusOr<std::vector<OrphanFiles::File>> OrphanFiles::list(store::Store store) {
  return list(files_, directory_of(store));
}

absl::StatusOr<std::vector<OrphanFiles::File>> OrphanFiles::list(store::FileSystem& files,
                                                                 const std::string& store_directory) {
  const std::string folder = store_directory + std::string{kFolder};
  const absl::StatusOr<std::vector<std::string>> names = files.list(folder);
  std::vector<File> found;
  if (absl::IsNotFound(names.status())) return found;
  TALLYRUN_TRY(names);
  for (const std::string& name : *names) {
    std::uint16_t origin = 0;
    if (std::from_chars(name.data(), name.data() + name.size(), origin).ec == std::errc{} &&
        (name.ends_with(kWaiting) || name.ends_with(kSetAside)))
      found.push_back({member_at(origin), fmt::format("{}/{}", folder, name), name.ends_with(kSetAside)});
  }
  return found;
}

absl::StatusOr<OrphanFiles::SetAside> OrphanFiles::count_set_aside() {
  SetAside found;
  for (const store::Store store : {store::Store::kOrigin, store::Store::kReplicas}) {
    const absl::StatusOr<std::vector<File>> listed = list(store);
    TALLYRUN_TRY(listed);
    const std::size_t parcels = std::ranges::count_if(*listed, &File::is_set_aside);
    found.parcels += parcels;
    if (store == store::Store::kOrigin) found.own = parcels;
  }
  TALLYRUN_TRY(files_.for_each_name(origin_directory_, [&](std::string_view name) {
    if (name.find(store::kOrphanInfix) != std::string_view::npos) ++found.own;
  }));
  return found;
}

absl::StatusOr<Slice> read_parcel(store::FileSystem& files, const std::string& path) {
  const auto opened = files.open(path, store::Access::kRead);
  const absl::StatusOr<std::uint64_t> size = opened.ok() ? (*opened)->size() : opened.status();
  TALLYRUN_TRY(size);
  Bytes parcel(*size);
  TALLYRUN_TRY((*opened)->read(0, parcel));
  return Slice::adopt(std::move(parcel));
}

absl::Status OrphanFiles::remove(const File& file) { return store::remove_if_there(files_, file.path); }

absl::StatusOr<OrphanFiles::File> OrphanFiles::set_aside(const File& file) {
  const std::string path = file.path.substr(0, file.path.size() - kWaiting.size()) + std::string{kSetAside};
  TALLYRUN_TRY(files_.rename(file.path, path));
  has_set_aside_ = true;
  return File{file.origin, path, true};
}

std::map<MemberId, std::uint64_t> OrphanFiles::take_dropped() {
  const std::lock_guard guard{dropped_mutex_};
  return std::exchange(dropped_, {});
}

}  // namespace tallyrun::custody
