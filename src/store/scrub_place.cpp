// scrub = origin:u16 begin:u64 end:u64 checksum:u32
#include "store/scrub_place.h"

#include "base/codec.h"
#include "store/checksum.h"

namespace tallyrun::store {
namespace {

constexpr const char* kName = "scrub";
constexpr std::size_t kFieldBytes = 18;

}  // namespace

ScrubPlace ScrubPlace::load(const Directory& directory) {
  Bytes bytes(kFieldBytes + sizeof(std::uint32_t));
  const auto file = directory.files.open(directory.path_of(kName), Access::kRead);
  if (!file.ok() || !(*file)->read(0, bytes).ok()) return {};
  Reader reader{bytes};
  const ScrubPlace place{member_at(reader.fixed<std::uint16_t>()),
                         Range{reader.fixed<std::uint64_t>(), reader.fixed<std::uint64_t>()}};
  const bool is_whole =
      reader.fixed<std::uint32_t>() == checksum(ByteView{bytes}.first(kFieldBytes), directory.salt);
  return is_whole && place.left->end > 0 ? place : ScrubPlace{};
}

void ScrubPlace::store(const Directory& directory) const {
  Bytes bytes;
  Writer writer{bytes};
  writer.fixed(static_cast<std::uint16_t>(index_of(origin)));
  writer.fixed(left.value_or(Range{}).begin);
  writer.fixed(left.value_or(Range{}).end);
  writer.fixed(checksum(bytes, directory.salt));
  if (const auto file = directory.files.open(directory.path_of(kName), Access::kWrite); file.ok())
    (*file)->write(0, bytes).IgnoreError();
}

}  // namespace tallyrun::store
