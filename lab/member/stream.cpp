#include "lab/member/stream.h"

#include "multicast/state/timing.h"

namespace tallyrun::lab::member {

Stream::Stream(const scenario::Scenario& scenario, const ledger::Roster& roster, MemberId origin, Keys keys,
               std::size_t block_batches)
    : author_{roster.network, origin, kIncarnation},
      keys_{std::move(keys)},
      roster_version_{ledger::version_to_name(roster, origin)},
      payloads_{scenario.seed},
      block_batches_{block_batches},
      deadline_{scenario.deadline},
      load_{scenario, index_of(origin)} {
  draw_block();
}

void Stream::draw_block() {
  upcoming_.clear();
  while (upcoming_.size() < block_batches_) {
    const std::optional<scenario::Offer> offer = load_.next();
    if (!offer) return;
    upcoming_.push_back(*offer);
  }
}

ledger::HashedBatch Stream::make_batch(Serial serial, std::size_t payload_bytes) {
  const auto fill = [&](MutableByteView payload) {
    payloads_.fill(index_of(author_.origin), serial, payload);
  };
  ledger::Batch batch{.producer_sequence = serial + 1, .payload = Slice::build(payload_bytes, fill)};
  numbers_.add(ledger::number_of(batch));
  const ledger::Digest digest = ledger::batch_digest(author_.network, author_.origin, batch);
  batch.signature = producer_(digest);
  return {std::move(batch), digest};
}

std::optional<Piece> Stream::next_block(Instant zero, Instant now, Rate allowed) {
  while (!upcoming_.empty() && zero + upcoming_.back().due + deadline_ < now) draw_block();
  pacer_.set_rate(allowed, multicast::Timing{}.stream_burst(), now);
  if (upcoming_.empty() || zero + upcoming_.back().due > now || pacer_.debt(now) > 0) return std::nullopt;

  std::vector<ledger::HashedBatch> made;
  for (const scenario::Offer& offer : upcoming_)
    made.push_back(make_batch(static_cast<Serial>(batches() + made.size()), offer.payload_bytes));
  const ledger::HashedBlock block =
      ledger::seal_block(author_, end_, made, keys_.member, {roster_version_, numbers_.digest()});

  const Offset offset = std::exchange(end_, block.tip_after(end_)).offset;
  seal_ = block.seal();
  underway_[sent_at_.size()] = {end_, block.bytes.size()};
  sent_at_.push_back(kNever);
  pacer_.charge(static_cast<double>(block.bytes.size()), now);
  draw_block();
  const std::lock_guard lock{mutex_};
  blocks_[end_.offset] = block.bytes;
  return Piece{author_.origin, offset, block.bytes, sent_at_.size() - 1};
}

void Stream::on_sent(const Piece& piece, Instant now) {
  sent_at_[piece.block] = now;
  underway_[piece.block].bytes_unsent -= piece.bytes.size();
  const std::lock_guard lock{mutex_};
  while (!underway_.empty() && underway_.begin()->second.bytes_unsent == 0)
    sent_ = underway_.extract(underway_.begin()).mapped().end;
}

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

ledger::Tip Stream::sent() const {
  const std::lock_guard lock{mutex_};
  return sent_;
}

std::optional<Instant> Stream::first_hop_of(Offset offset) const {
  const std::lock_guard lock{mutex_};
  const auto found = first_hops_.upper_bound(offset);
  return found == first_hops_.end() ? std::nullopt : std::optional{found->second};
}

}  // namespace tallyrun::lab::member
