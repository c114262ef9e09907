#include "tests/audit/liar/false_blocks.h"

#include "ledger/validity.h"

namespace tallyrun::liar {

void FalseBlocks::on_block(const ledger::HashedBlock& block) {
  const std::optional<order::Entry> entry = order::parse_entry(block.entry.view());
  if (entry && entry->word && block.header.origin != identity_.self)
    honest_word_ = std::max(honest_word_, *entry->word);
}

ledger::HashedBlock FalseBlocks::seal(Draft draft, const Seal& seal_draft) {
  const bool opens_epoch = draft.batches.empty() && draft.entry.empty();
  if (!opens_epoch && vices_.indulges("order", 0.5)) draft.entry = false_entry(draft.entry);
  ledger::HashedBlock block = seal_draft(draft);
  tip_ = block.tip_after(draft.tip);
  if (has_forked() ||
      (!draft.batches.empty() && (vices_.indulges("histories") || vices_.indulges("forgeries"))))
    extend_second_history(std::move(draft), seal_draft);
  return block;
}

Bytes FalseBlocks::false_entry(ByteView truth) {
  Dice& dice = vices_.dice;
  order::Entry entry = order::parse_entry(truth).value_or(order::Entry{});
  order::Word& word = entry.word.emplace(honest_word_);
  const order::Slot last{word.term, std::max(word.slots, 1U) - 1};
  // Once it has left a term, its later words of that one do not count. So that is rare.
  switch (dice.chance(0.01) ? 0 : dice.between(1, 5)) {
    case 0:  // opens a term for itself alone, which drops what was decided
      word = {{word.term.generation, word.term.number + 1}, 1};
      entry.proposal = {{word.term}, {}, {last.term, last.index / 2}, {identity_.self}};
      break;
    case 1:  // takes an acceptance back
      word.slots = dice.below(word.slots + 1);
      break;
    case 2:  // accepts what nobody has proposed
      word.slots = std::min<std::uint32_t>(word.slots + dice.size(1, 100), order::kSlotsMax - 1);
      break;
    case 3:  // proposes out of turn
      entry.proposal = {
          {last.term, std::min<std::uint32_t>(last.index + dice.size(1, 8), order::kSlotsMax - 1)}};
      break;
    case 4:
      entry.asks_for_cut = true;
      break;
    default:
      return dice.bytes(dice.size(1, 100));
  }
  if (entry.proposal) {  // blocks that will never be
    const MemberId origin = member_at(dice.below(identity_.roster->members.size() + 1));
    entry.proposal->heights.raise(origin, entry.proposal->heights.of(origin) + dice.size(1, 1 << 20));
  }
  return encode(entry);
}

// Each of its blocks has the size of the true one, since it travels in that one's chunks.
void FalseBlocks::extend_second_history(Draft draft, const Seal& seal_draft) {
  if (has_forked()) draft.tip = second_tip_;
  for (ledger::HashedBatch& hashed : draft.batches) hashed = spend_again(hashed.batch);
  if (draft.batches.empty() && !draft.entry.empty())
    draft.terms.numbers = ledger::with_last_read(numbers_, last_read_);
  const ledger::HashedBlock block = seal_draft(draft);
  if (!draft.batches.empty()) numbers_ = draft.terms.numbers, last_read_ = block.hash;
  second_[draft.tip.offset] = block.bytes;
  second_tip_ = block.tip_after(draft.tip);
}

ledger::HashedBatch FalseBlocks::spend_again(ledger::Batch batch) const {
  Bytes payload(batch.payload.view().begin(), batch.payload.view().end());
  payload.back() ^= 1;
  batch.payload = Slice::adopt(std::move(payload));
  const ledger::NetworkId& network = identity_.roster->network;
  if (vices_.has("forgeries")) return {batch, ledger::batch_digest(network, identity_.self, batch)};
  const auto& producers = identity_.roster->find(identity_.self)->producers;
  const auto producer = std::ranges::find(producers, batch.producer, &ledger::Producer::id);
  const ledger::SigningKey key = ledger::read_key_file(producer->name + ".key").value();
  return ledger::sign_batch(network, identity_.self, batch, key);
}

void FalseBlocks::substitute(MemberId victim, Offset offset, MutableByteView bytes) const {
  if (!is_deceived(victim)) return;
  const Range wanted{offset, offset + bytes.size()};
  for (auto it = second_.lower_bound(wanted.end); it != second_.begin();) {
    const auto& [begin, block] = *--it;
    const Range common = Range{begin, begin + block.size()}.within(wanted);
    if (common.empty()) return;
    std::memcpy(&bytes[common.begin - offset], block.data() + (common.begin - begin), common.size());
  }
}

}  // namespace tallyrun::liar
