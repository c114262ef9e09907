#include "sim/fault/oracle/chronicle.h"

#include "ledger/saved_numbers.h"
#include "multicast/wire/parity.h"

namespace tallyrun::sim::fault {

const Entry* Entry::ancestor(std::uint64_t wanted) const {
  const Entry* entry = this;
  while (entry != nullptr && entry->height() > wanted) entry = entry->parent;
  return wanted <= height() ? entry : nullptr;
}

bool is_astray(const ledger::Position& position, const Entry* end) {
  if (position.next == ledger::kFirstSequence) return false;
  if (end == nullptr || end->tip.next_sequence < position.next) return true;
  while (end->block.header.first_sequence >= position.next) end = end->parent;
  return !position.may_be_after(end->tip.hash);
}

Entry* Stream::block_of(ledger::Sequence sequence) const {
  const auto found = std::partition_point(
      chain.begin(), chain.end(), [&](const Entry* entry) { return entry->tip.next_sequence <= sequence; });
  return found == chain.end() ? nullptr : *found;
}

const Entry* Stream::block_of(ledger::ProducerId producer, std::uint64_t number) const {
  for (const Entry* entry : chain) {
    for (const ledger::Batch& batch : entry->block.batches) {
      if (batch.producer == producer && batch.producer_sequence == number) return entry;
    }
  }
  return nullptr;
}

const Entry* Stream::block_of(const ledger::Receipt& receipt) const {
  const auto has_it = [&](const Entry& entry) {
    const std::uint64_t index = receipt.sequence - entry.block.header.first_sequence;
    return index < entry.block.batches.size() && entry.block.receipt(index) == receipt;
  };
  if (const Entry* entry = block_of(receipt.sequence); entry != nullptr && has_it(*entry)) return entry;
  const auto found = std::ranges::find_if(
      entries, [&](const Entry& it) { return (it.may_be_held || has_lost_commit) && has_it(it); });
  return found == entries.end() ? nullptr : &*found;
}

ledger::Sequence Stream::first_untrimmed() const {
  ledger::Sequence first = ledger::kFirstSequence;
  for (const Entry& entry : entries) {
    if (entry.trimmed) first = std::max(first, entry.tip.next_sequence);
  }
  return first;
}

bool Stream::had_synced(Offset offset, ByteView bytes) const {
  if (bytes.empty()) return true;
  return std::any_of(entries.rbegin(), entries.rend(), [&](const Entry& entry) {
    const Range common = entry.range().within({offset, offset + bytes.size()});
    if (common.empty() || common.begin != offset || entry.synced_by.empty()) return false;
    return std::memcmp(bytes.data(), entry.block.bytes.data() + (offset - entry.range().begin),
                       common.size()) == 0 &&
           had_synced(common.end, bytes.subspan(common.size()));
  });
}

Entry* Stream::synced_with_parity(Offset offset, ByteView bytes) {
  const auto found = std::find_if(entries.rbegin(), entries.rend(), [&](Entry& entry) {
    const Range room = multicast::parity_range(entry.range());
    if (offset < room.begin || offset + bytes.size() > room.end || entry.synced_by.empty()) return false;
    const std::size_t needed = offset + bytes.size() - room.begin;
    if (entry.parity.size() < needed)
      entry.parity =
          multicast::encode_parity(entry.range().begin, entry.block.bytes.view(), needed, SIZE_MAX).second;
    return as_text(entry.parity.view().subspan(offset - room.begin, bytes.size())) == as_text(bytes);
  });
  return found == entries.rend() ? nullptr : &*found;
}

bool Stream::has_branches() const {
  return std::any_of(entries.begin(), entries.end(), [&](const Entry& entry) { return !has(entry); });
}

bool Stream::may_have_forgotten_numbers() const {
  return block_of(ledger::Sequence{ledger::SavedNumbers::kRunsMax}) != nullptr ||
         std::ranges::any_of(chain, [](const Entry* entry) { return entry->block.header.runs_kept > 0; });
}

bool Stream::may_fork() const {
  return has_stray_seal || has_lost_commit ||
         std::ranges::any_of(entries, [&](const Entry& entry) { return entry.may_be_shown && !has(entry); });
}

Submission& Chronicle::add(ledger::HashedBatch hashed) {
  const ledger::Digest digest = hashed.digest;
  return submissions_.try_emplace(digest, Submission{std::move(hashed)}).first->second;
}

Submission* Chronicle::find(const ledger::Digest& batch_digest) {
  const auto found = submissions_.find(batch_digest);
  return found == submissions_.end() ? nullptr : &found->second;
}

Entry* Chronicle::add(ledger::HashedBlock block) {
  const auto found = by_hash_.find(block.header.previous);
  Entry* parent = found == by_hash_.end() ? nullptr : found->second;
  const ledger::Tip before = parent ? parent->tip : ledger::Tip{};
  if (!block.header.follows(before)) return nullptr;

  auto& entries = stream(block.header.origin).entries;
  Entry& entry = entries.emplace_back(Entry{std::move(block), parent});
  entry.tip = entry.block.tip_after(before);
  for (const ledger::Digest& digest : entry.block.digests) entry.submissions.push_back(find(digest));
  return by_hash_[entry.block.hash] = by_signature_[entry.block.signature] = &entry;
}

Entry* Chronicle::find_block(ByteView bytes) {
  if (bytes.size() < sizeof(ledger::Signature)) return nullptr;
  const auto found = by_signature_.find(Reader{bytes.last(sizeof(ledger::Signature))}.array<64>());
  if (found == by_signature_.end()) return nullptr;
  return as_text(found->second->block.bytes.view()) == as_text(bytes) ? found->second : nullptr;
}

Entry* Chronicle::find_block(const ledger::Tip& tip) {
  const auto found = by_hash_.find(tip.hash);
  return found == by_hash_.end() ? nullptr : found->second;
}

}  // namespace tallyrun::sim::fault
