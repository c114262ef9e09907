#include "multicast/assembly/parity_decoder.h"

namespace tallyrun::multicast {
namespace {

// What a row costs besides its bytes: in memory, and in work for each shard that it is multiplied with.
constexpr std::size_t kRowBytes = 256, kTableWork = 1000;

Offset next_missing(const Gaps& gaps, Offset from) {
  const Gap* gap = gaps.after(from);
  return std::max(from, gap != nullptr ? gap->range.begin : gaps.known_end());
}

// Those that lack any byte, up to so many.
std::vector<std::size_t> lost_shards(const Gaps& gaps, Range block, std::size_t each, std::size_t count_max) {
  std::vector<std::size_t> lost;
  for (Offset at = next_missing(gaps, block.begin); at < block.end && lost.size() < count_max;) {
    lost.push_back((at - block.begin) / each);
    at = next_missing(gaps, block.begin + (lost.back() + 1) * each);
  }
  return lost;
}

}  // namespace

// Not of our own stream, where what this node sends would count as the origin's word.
void ParityDecoder::on_parity(const ChunkRun& run, Instant now) {
  if (!context_.knows(run.origin) || run.origin == context_.self()) return;
  const std::vector<ParityShard> shards = shards_in(run);
  for (const ParityShard& shard : shards) keep(run.origin, shard, now);
  if (!shards.empty()) complete(run.origin, shards.back().block.begin, now);
}

void ParityDecoder::on_stream_bytes(const ChunkRun& run, Instant now) {
  for (const Offset inside : {run.offset, run.range().end - 1}) complete(run.origin, inside, now);
}

void ParityDecoder::keep(MemberId origin, const ParityShard& shard, Instant now) {
  const auto [begin, end] = shard.block;
  const std::size_t cost = shard.bytes.size() + kRowBytes;
  if (next_missing(reassembler_.gaps(origin), begin) >= end || !make_room(cost, now)) return;
  Block& block = blocks_.try_emplace({origin, end}, Block{begin, now}).first->second;
  const bool fits = block.rows.empty() || block.rows.begin()->second.size() == shard.bytes.size();
  if (block.begin != begin || !fits) return;
  if (block.rows.try_emplace(shard.row, shard.bytes.begin(), shard.bytes.end()).second) memory_ += cost;
}

// After a round trip, repair has taken over.
bool ParityDecoder::make_room(std::size_t bytes, Instant now) {
  if (now - swept_ > context_.timing.round_trip_max) {
    for (auto block = blocks_.begin(); block != blocks_.end();)
      block = block->second.since <= swept_ ? forget(block) : std::next(block);
    swept_ = now;
  }
  return memory_ + bytes <= std::min(context_.memory_to_spare(), reassembler_.room_for_live());
}

ParityDecoder::Blocks::iterator ParityDecoder::forget(Blocks::iterator block) {
  for (const auto& [row, bytes] : block->second.rows) memory_ -= bytes.size() + kRowBytes;
  return blocks_.erase(block);
}

void ParityDecoder::complete(MemberId origin, Offset inside, Instant now) {
  const auto block = blocks_.upper_bound({origin, inside});
  if (block == blocks_.end() || block->first.first != origin || block->second.begin > inside) return;
  const ParityRows& rows = block->second.rows;
  const Range range{block->second.begin, block->first.second};
  const std::vector<std::size_t> lost =
      lost_shards(reassembler_.gaps(origin), range, rows.begin()->second.size(), rows.size() + 1);
  if (lost.size() > rows.size()) return;
  if (!lost.empty() && work_.debt(now) <= 0) rebuild(origin, range, lost, rows, now);
  forget(block);
}

void ParityDecoder::rebuild(MemberId origin, Range block, std::span<const std::size_t> lost,
                            const ParityRows& rows, Instant now) {
  const std::size_t each = rows.begin()->second.size(), count = (block.size() + each - 1) / each;
  work_.set_rate(kCodingMax, context_.timing.block_span(), now);
  work_.charge(static_cast<double>(lost.size() * count * (each + kTableWork)), now);

  Bytes bytes(count * each);
  reassembler_.stream(origin).inflow.for_each_held(block, [&](Offset offset, const Slice& held) {
    std::ranges::copy(held.view(), &bytes[offset - block.begin]);
    return true;
  });
  for (const std::size_t shard : lost) std::fill_n(&bytes[shard * each], each, 0);
  decode_parity(bytes, lost, rows);
  bytes.resize(block.size());
  // The padding of a tiny block would stay alive, uncounted.
  if (count == lost.size()) bytes.shrink_to_fit();
  reassembler_.on_chunk(context_.self(), {Leg::kFanOut, origin, block.begin, Slice::adopt(std::move(bytes))},
                        now);
}

}  // namespace tallyrun::multicast
