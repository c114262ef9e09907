#include "lab/member/stream.h"

namespace tallyrun::lab::member {

Stream::Stream(const scenario::Scenario& scenario, const ledger::Roster& roster, MemberId origin, Keys keys)
    : author_{roster.network, origin, kIncarnation},
      keys_{std::move(keys)},
      roster_version_{ledger::version_to_name(roster, origin)},
      payloads_{scenario.seed},
      load_{scenario, index_of(origin)},
      upcoming_{load_.next()} {}

std::optional<Piece> Stream::next_block(Duration now) {
  if (!upcoming_ || upcoming_->due > now) return std::nullopt;
  const auto serial = static_cast<Serial>(sent_at_.size());
  const auto fill = [&](MutableByteView payload) {
    payloads_.fill(index_of(author_.origin), serial, payload);
  };
  const ledger::Batch batch{.producer_sequence = serial + 1,
                            .payload = Slice::build(upcoming_->payload_bytes, fill)};
  numbers_.add(ledger::number_of(batch));
  const std::array batches{ledger::sign_batch(author_.network, author_.origin, batch, keys_.producer)};
  const ledger::HashedBlock block =
      ledger::seal_block(author_, end_, batches, keys_.member, {roster_version_, numbers_.digest()});

  const Offset offset = std::exchange(end_, block.tip_after(end_)).offset;
  seal_ = block.seal();
  sent_at_.push_back(kNever);
  upcoming_ = load_.next();
  const std::lock_guard lock{mutex_};
  blocks_[end_.offset] = block.bytes;
  return Piece{author_.origin, offset, block.bytes, serial};
}

void Stream::on_sent(const Piece& piece, Instant now) { sent_at_[piece.block] = now; }

void Stream::on_first_hop(const Piece& piece, Instant now) {
  constexpr std::size_t kRemembered = 1000;  // a minute or more
  const std::lock_guard lock{mutex_};
  first_hops_[piece.offset + piece.bytes.size()] = now;
  if (first_hops_.size() > kRemembered) first_hops_.erase(first_hops_.begin());
}

void Stream::forget(Offset end) {
  const std::lock_guard lock{mutex_};
  blocks_.erase(blocks_.begin(), blocks_.upper_bound(end));
}

Slice Stream::read(Range range) const {
  const std::lock_guard lock{mutex_};
  const auto found = blocks_.upper_bound(range.begin);
  if (found == blocks_.end()) return {};
  const auto& [end, bytes] = *found;
  const Offset begin = end - bytes.size();
  return range.begin < begin ? Slice{}
                             : bytes.part(range.begin - begin, std::min(range.end, end) - range.begin);
}

std::optional<Instant> Stream::first_hop_of(Offset offset) const {
  const std::lock_guard lock{mutex_};
  const auto found = first_hops_.upper_bound(offset);
  return found == first_hops_.end() ? std::nullopt : std::optional{found->second};
}

}  // namespace tallyrun::lab::member
