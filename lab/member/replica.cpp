#include "lab/member/replica.h"

#include "ledger/block.h"

namespace tallyrun::lab::member {

void Replica::add(Offset offset, ByteView bytes) {
  if (offset + bytes.size() <= joined_end_) return;
  const std::lock_guard lock{mutex_};
  if (Bytes& kept = early_[offset]; kept.size() < bytes.size()) kept.assign(bytes.begin(), bytes.end());
  join();
  while (take_block()) continue;
}

ledger::Tip Replica::tip() const {
  const std::lock_guard lock{mutex_};
  return tip_;
}

void Replica::join() {
  for (; !early_.empty() && early_.begin()->first <= joined_end_; early_.erase(early_.begin())) {
    const auto& [offset, bytes] = *early_.begin();
    Writer{joined_}.bytes(ByteView{bytes}.subspan(std::min(joined_end_ - offset, bytes.size())));
    joined_end_ = tip_.offset + joined_.size();
  }
}

bool Replica::take_block() {
  Reader reader{joined_};
  const std::uint32_t length = reader.fixed<std::uint32_t>();
  if (!reader.ok() || length > joined_.size()) return false;
  const auto end = joined_.begin() + length;
  absl::StatusOr<ledger::Block> block = ledger::parse_block(Slice::adopt(Bytes{joined_.begin(), end}));
  if (!block.ok() || !block->header.follows(tip_)) return false;
  tip_ = ledger::hash_block(network_, *std::move(block)).tip_after(tip_);
  joined_.erase(joined_.begin(), end);
  return true;
}

}  // namespace tallyrun::lab::member
