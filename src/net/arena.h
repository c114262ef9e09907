// Room for opened datagrams, back to back. So a datagram that came alone takes no more than its size,
// although it was read into room for a whole train.
#pragma once

#include <atomic>
#include <memory>

#include "base/bytes.h"

namespace tallyrun::net {

// One thread fills it. Any may keep its blocks, and drop them.
class Arena {
 public:
  static constexpr std::size_t kBlockBytes = 1 << 20;

  // Whoever keeps a datagram keeps its whole block, so only `lent_bytes_max` may be out at once.
  explicit Arena(std::size_t lent_bytes_max) : lent_blocks_max_{lent_bytes_max / kBlockBytes} {}

  // Where so many bytes may be written. It begins a new block if need be.
  std::uint8_t* reserve(std::size_t bytes) {
    if (used_ + bytes >= block_.size()) renew();
    return bytes_ + used_;
  }
  void commit(std::size_t bytes) { used_ += bytes; }

  const Slice& block() const { return block_; }
  bool may_be_kept() const { return may_be_kept_; }

 private:
  using Count = std::shared_ptr<std::atomic<std::size_t>>;

  void renew() {
    block_ = {};
    may_be_kept_ = *lent_blocks_ < lent_blocks_max_;
    *lent_blocks_ += may_be_kept_ ? 1 : 0;
    const auto give_back = [lent = may_be_kept_ ? lent_blocks_ : nullptr](const std::uint8_t* bytes) {
      delete[] bytes;
      if (lent) --*lent;
    };
    bytes_ = new std::uint8_t[kBlockBytes];
    block_ = {std::shared_ptr<const std::uint8_t>{bytes_, give_back}, {bytes_, kBlockBytes}};
    used_ = 0;
  }

  const std::size_t lent_blocks_max_;
  const Count lent_blocks_ = std::make_shared<Count::element_type>(0);
  Slice block_;
  std::uint8_t* bytes_ = nullptr;
  std::size_t used_ = 0;
  bool may_be_kept_ = false;
};

}  // namespace tallyrun::net
