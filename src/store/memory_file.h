#pragma once

#include <array>
#include <set>

#include "base/bytes.h"
#include "base/random.h"

namespace tallyrun::store {

// One file of a MemoryFileSystem: what readers see, and what the disk holds. Copies share their pages.
class MemoryFile {
 public:
  std::uint64_t size() const { return seen_.size; }
  void read(std::uint64_t position, MutableByteView to) const { seen_.read(position, to); }
  void write(std::uint64_t position, ByteView bytes);
  void truncate(std::uint64_t size);

  void sync();
  void fail_sync() { dirty_.clear(); }
  void drop_unsynced();
  void tear_unsynced(Random& random);
  // As if it had been copied to another disk.
  void settle();

  void flip_bit(std::uint64_t bit);
  void truncate_durably(std::uint64_t size);
  void spoil_sector(std::uint64_t position) { bad_sectors_.insert(position / kSectorBytes); }
  bool has_bad_sector(std::uint64_t position, std::uint64_t size) const;

  bool is_kept_in_place = false;

 private:
  static constexpr std::size_t kSectorBytes = 512;
  static constexpr std::size_t kPageBytes = 2048;
  using Page = std::array<std::uint8_t, kPageBytes>;

  // Missing pages, and all bytes past the size, are zeros.
  struct Contents {
    std::vector<std::shared_ptr<Page>> pages;
    std::uint64_t size = 0;

    void read(std::uint64_t position, MutableByteView to) const;
    void resize(std::uint64_t new_size);
    Page& own_page(std::size_t index);
  };

  Contents seen_;
  Contents held_;
  std::set<std::size_t> dirty_;  // pages
  std::set<std::size_t> bad_sectors_;
};

}  // namespace tallyrun::store
