#include "multicast/wire/parity.h"

#include <isa-l/erasure_code.h>

namespace tallyrun::multicast {
namespace {

// GF(256) has a point for each shard of either kind.
constexpr std::size_t kDataShardsMax = 192, kRowsMax = 64;
// A record has 256 bytes, doubled as often as these bits of its offset say.
constexpr std::size_t kRecordBytesMin = 256, kDoublingsMax = 7;
constexpr int kDoublingsShift = 56;
constexpr std::size_t kHeadBytes = 13;  // the block's offset and size, and the row

std::size_t shards_for(std::size_t bytes, std::size_t each) { return (bytes + each - 1) / each; }

// Every square part of a Cauchy matrix has an inverse.
std::uint8_t coefficient(std::size_t row, std::size_t shard) {
  return gf_inv(static_cast<std::uint8_t>((kDataShardsMax + row) ^ shard));
}

using Shards = std::vector<std::uint8_t*>;

Shards every(std::size_t step, MutableByteView bytes) {
  Shards shards;
  for (std::size_t at = 0; at < bytes.size(); at += step) shards.push_back(&bytes[at]);
  return shards;
}

void multiply(Bytes matrix, Shards from, Shards to, std::size_t bytes) {
  constexpr std::size_t kTableBytes = 32;
  Bytes tables(matrix.size() * kTableBytes);
  const auto columns = static_cast<int>(from.size()), rows = static_cast<int>(to.size());
  ec_init_tables(columns, rows, matrix.data(), tables.data());
  ec_encode_data(static_cast<int>(bytes), columns, rows, tables.data(), from.data(), to.data());
}

std::size_t doublings_for(std::size_t block_bytes) {
  std::size_t doublings = 0;
  while (((kRecordBytesMin << doublings) - kHeadBytes) * kDataShardsMax < block_bytes) ++doublings;
  return doublings;
}

}  // namespace

// Chunks that continue each other are joined, so two blocks' records must not lie side by side.
Range parity_range(Range block) {
  const std::size_t doublings = doublings_for(block.size()), record = kRecordBytesMin << doublings;
  if (doublings > kDoublingsMax) return {};
  const Offset place = block.begin * record % (Offset{1} << (kDoublingsShift - 1));
  const Offset begin = kParityOffset + (doublings << kDoublingsShift) + place;
  return {begin, begin + kRowsMax * record};
}

std::pair<Offset, Slice> encode_parity(Offset offset, ByteView block, std::size_t bytes,
                                       std::size_t rows_max) {
  const Range room = parity_range({offset, offset + block.size()});
  if (room.empty() || bytes == 0 || rows_max == 0) return {};
  const std::size_t record = room.size() / kRowsMax, each = record - kHeadBytes;
  const std::size_t count = shards_for(block.size(), each),
                    rows = std::min({shards_for(bytes, each), rows_max, kRowsMax});
  Bytes padded(block.begin(), block.end()), matrix, records;
  padded.resize(count * each);
  for (std::size_t row = 0; row < rows; ++row) {
    for (std::size_t shard = 0; shard < count; ++shard) matrix.push_back(coefficient(row, shard));
    Writer out{records};
    out.fixed(offset);
    out.fixed(static_cast<std::uint32_t>(block.size()));
    out.fixed(static_cast<std::uint8_t>(row));
    records.resize(records.size() + each);
  }
  multiply(matrix, every(each, padded), every(record, std::span{records}.subspan(kHeadBytes)), each);
  return {room.begin, Slice::adopt(std::move(records))};
}

std::vector<ParityShard> shards_in(const ChunkRun& run) {
  const std::size_t record = kRecordBytesMin << (run.offset >> kDoublingsShift & kDoublingsMax);
  std::vector<ParityShard> shards;
  for (std::size_t at = -run.offset % record; at + record <= run.bytes.size(); at += record) {
    Reader in{run.bytes.view().subspan(at)};
    const auto offset = in.fixed<Offset>();
    const auto size = in.fixed<std::uint32_t>();
    const auto row = in.fixed<std::uint8_t>();
    if (!is_parity(offset) && row < kRowsMax && size <= (record - kHeadBytes) * kDataShardsMax)
      shards.push_back({{offset, offset + size}, row, in.bytes(record - kHeadBytes)});
  }
  return shards;
}

// The parity of what is here, added to the parity that came, is the parity of the lost shards alone.
void decode_parity(MutableByteView block, std::span<const std::size_t> lost, const ParityRows& rows) {
  const std::size_t each = rows.begin()->second.size();
  const Shards data = every(each, block);
  Bytes of_all, of_lost, came;
  Shards missing;
  auto next = rows.begin();
  for (const std::size_t index : lost) {
    const auto& [row, bytes] = *next++;
    for (std::size_t shard = 0; shard < data.size(); ++shard) of_all.push_back(coefficient(row, shard));
    for (const std::size_t shard : lost) of_lost.push_back(coefficient(row, shard));
    Writer{came}.bytes(bytes);
    missing.push_back(data[index]);
  }
  Bytes sums(came.size()), inverse(of_lost.size());
  multiply(of_all, data, every(each, sums), each);
  std::ranges::transform(sums, came, sums.begin(), std::bit_xor{});
  TALLYRUN_CHECK(gf_invert_matrix(of_lost.data(), inverse.data(), static_cast<int>(lost.size())) == 0);
  multiply(inverse, every(each, sums), missing, each);
}

}  // namespace tallyrun::multicast
