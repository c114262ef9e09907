#include "store/direct_parts.h"

#include "store/file_system.h"

namespace tallyrun::store {
namespace {

// The whole pages of a part that is written at `position`, if they are pages of memory too.
ByteView pages_in_place(ByteView part, std::uint64_t position) {
  const std::size_t head = rest_of_page(position);
  if (head != rest_of_page(address_of(part.data())) || part.size() < head) return part.first(0);
  return part.subspan(head, (part.size() - head) / kPageBytes * kPageBytes);
}

}  // namespace

DirectParts::DirectParts(std::span<const ByteView> parts) {
  std::size_t position = 0, copied_bytes = 0;
  for (const ByteView part : parts) {
    copied_bytes += part.size() - pages_in_place(part, position).size();
    position += part.size();
  }
  TALLYRUN_CHECK(rest_of_page(position) == 0);
  copies_ = std::make_unique_for_overwrite<std::uint8_t[]>(copied_bytes + kPageBytes);
  next_copy_ = copies_.get() + rest_of_page(address_of(copies_.get()));

  position = 0;
  for (const ByteView part : parts) {
    const ByteView pages = pages_in_place(part, position);
    const auto head = static_cast<std::size_t>(pages.data() - part.data());
    add_copy(part.first(head));
    if (!pages.empty()) parts_.push_back(pages);
    add_copy(part.subspan(head + pages.size()));
    position += part.size();
  }
}

void DirectParts::add_copy(ByteView bytes) {
  if (bytes.empty()) return;
  if (parts_.empty() || std::to_address(parts_.back().end()) != next_copy_)
    parts_.emplace_back(next_copy_, 0);
  next_copy_ = std::ranges::copy(bytes, next_copy_).out;
  parts_.back() = {parts_.back().data(), next_copy_};
}

}  // namespace tallyrun::store
