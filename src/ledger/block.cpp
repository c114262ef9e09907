//     block = length:u32 origin incarnation height first_sequence batch_count previous:32 terms stamp?
//             runs_kept:u8? epoch? entry? batch* signature:64
//     terms = roster_version numbers:32
//     stamp = time (latest - time)
//     epoch = proof_length proof
//     entry = length bytes
//     batch = producer producer_sequence signature:64 payload_length payload
//
// Fields without a size are varints. `length` counts the whole block. Above its sixteen bits, `origin` has a
// flag for each optional part.
#include "ledger/block.h"

#include "ledger/leaves.h"
#include "ledger/outline.h"

namespace tallyrun::ledger {
namespace {

constexpr std::size_t kBatchBytesMin = 3 + sizeof(Signature);
constexpr std::string_view kContentDomain = "tallyrun block v1";
constexpr std::uint32_t kHasStamp = 1 << 16, kOpensEpoch = 1 << 17, kHasEntry = 1 << 18, kForgets = 1 << 19;
constexpr std::uint64_t kMillisecondsMax = (std::uint64_t{1} << 49) - 1;  // seven bytes

void write_header(Writer& writer, const BlockHeader& header) {
  const bool has_stamp = header.stamp != Stamp{};
  writer.varint(index_of(header.origin) | (has_stamp ? kHasStamp : 0) |
                (header.opens_epoch ? kOpensEpoch : 0) | (header.has_entry ? kHasEntry : 0) |
                (header.runs_kept > 0 ? kForgets : 0));
  writer.varint(header.incarnation);
  writer.varint(header.height);
  writer.varint(header.first_sequence);
  writer.varint(header.batch_count);
  writer.bytes(header.previous);
  writer.varint(header.terms.roster_version);
  writer.bytes(header.terms.numbers);
  if (has_stamp) {
    writer.varint(milliseconds_of(header.stamp.time));
    writer.varint((header.stamp.latest - header.stamp.time).count());
  }
  if (header.runs_kept > 0) writer.fixed(header.runs_kept);
}

Stamp read_stamp(Reader& reader) {
  const std::uint64_t time = reader.varint(kMillisecondsMax);
  return {wall_time(time), wall_time(time + reader.varint(kMillisecondsMax - time))};
}

// An earlier release cannot read the flag, so it must never stand for nothing.
std::uint8_t read_runs_kept(Reader& reader) {
  const auto count = reader.fixed<std::uint8_t>();
  if (count == 0) reader.fail();
  return count;
}

BlockHeader read_header(Reader& reader) {
  const std::uint64_t flagged_origin =
      reader.varint(UINT16_MAX | kHasStamp | kOpensEpoch | kHasEntry | kForgets);
  return {.origin = member_at(flagged_origin & UINT16_MAX),
          .incarnation = reader.varint(),
          .height = reader.varint(INT64_MAX),
          .first_sequence = reader.varint(INT64_MAX),
          .batch_count = reader.varint(kBlockBatchesMax),
          .previous = reader.array<sizeof(Digest)>(),
          .terms = {reader.varint(INT64_MAX), reader.array<sizeof(Digest)>()},
          .stamp = (flagged_origin & kHasStamp) != 0 ? read_stamp(reader) : Stamp{},
          .opens_epoch = (flagged_origin & kOpensEpoch) != 0,
          .has_entry = (flagged_origin & kHasEntry) != 0,
          .runs_kept = (flagged_origin & kForgets) != 0 ? read_runs_kept(reader) : std::uint8_t{0}};
}

void write_batch(Writer& writer, const Batch& batch) {
  writer.varint(static_cast<std::uint32_t>(batch.producer));
  writer.varint(batch.producer_sequence);
  writer.bytes(batch.signature);
  writer.sized_bytes(batch.payload.view());
}

Batch read_up_to_payload(Reader& reader) {
  return {.producer = static_cast<ProducerId>(reader.varint(UINT32_MAX)),
          .producer_sequence = reader.varint(),
          .signature = reader.array<sizeof(Signature)>()};
}

Slice read_part(Reader& reader, const Slice& block) {
  const ByteView part = reader.sized_bytes();
  return reader.ok() ? block.part(part.data() - block.data(), part.size()) : Slice{};
}

Batch read_batch(Reader& reader, const Slice& block) {
  Batch batch = read_up_to_payload(reader);
  batch.payload = read_part(reader, block);
  return batch;
}

// To a Hasher or a Writer.
void write_outline(auto&& sink, const HashedBlock& block) {
  const std::uint8_t* hashed = block.bytes.data();
  for (std::size_t index = 0; index < block.batches.size(); ++index) {
    const Slice& payload = block.batches[index].payload;
    sink.bytes({hashed, payload.data()});
    sink.bytes(block.digests[index]);
    hashed = payload.data() + payload.size();
  }
  sink.bytes({hashed, block.bytes.data() + block.bytes.size() - sizeof(Signature)});
}

Digest content_digest(const HashedBlock& block) {
  Hasher hasher{kContentDomain, block.network};
  write_outline(hasher, block);
  return hasher.finish();
}

// With zeros for the signature.
Bytes encode(const BlockHeader& header, ByteView epoch_proof, ByteView entry,
             std::span<const HashedBatch> batches) {
  std::size_t size_max = kBlockOverheadMax + epoch_proof.size() + entry.size();
  for (const HashedBatch& hashed : batches) size_max += encoded_size(hashed.batch);
  TALLYRUN_CHECK(size_max <= UINT32_MAX);
  Bytes bytes;
  bytes.reserve(size_max);
  Writer writer{bytes};
  writer.fixed(std::uint32_t{0});
  write_header(writer, header);
  if (header.opens_epoch) writer.sized_bytes(epoch_proof);
  if (header.has_entry) writer.sized_bytes(entry);
  for (const HashedBatch& hashed : batches) write_batch(writer, hashed.batch);
  writer.bytes(Signature{});
  const auto length = static_cast<std::uint32_t>(bytes.size());
  std::memcpy(bytes.data(), &length, sizeof length);
  return bytes;
}

}  // namespace

Stamp Stamp::next(WallTime now) const {
  now = std::clamp(now, WallTime{}, wall_time(kMillisecondsMax));
  return {now, std::max(now, latest)};
}

std::size_t encoded_size(const Batch& batch) {
  return varint_size(static_cast<std::uint32_t>(batch.producer)) + varint_size(batch.producer_sequence) +
         sizeof(Signature) + varint_size(batch.payload.size()) + batch.payload.size();
}

std::optional<BlockHeader> parse_block_header(ByteView bytes) {
  Reader reader{bytes};
  reader.fixed<std::uint32_t>();
  const BlockHeader header = read_header(reader);
  if (!reader.ok()) return std::nullopt;
  return header;
}

absl::StatusOr<Block> parse_block(Slice bytes) {
  Block block{.bytes = std::move(bytes)};
  Reader reader{block.bytes.view()};
  if (reader.fixed<std::uint32_t>() != block.bytes.size()) reader.fail();
  block.header = read_header(reader);
  if (block.header.opens_epoch) block.epoch_proof = read_part(reader, block.bytes);
  if (block.header.has_entry) block.entry = read_part(reader, block.bytes);
  if (block.header.batch_count > reader.left() / kBatchBytesMin) reader.fail();
  if (reader.ok()) block.batches.reserve(block.header.batch_count);
  while (reader.ok() && block.batches.size() < block.header.batch_count) {
    block.batches.push_back(read_batch(reader, block.bytes));
  }
  block.signature = reader.array<sizeof(Signature)>();
  if (!reader.done()) return absl::InvalidArgumentError("malformed block");
  return block;
}

std::vector<HashedBlock> hash_blocks(const NetworkId& network, std::vector<Block> blocks) {
  std::vector<std::span<const Batch>> batches;
  batches.reserve(blocks.size());
  for (const Block& block : blocks) batches.emplace_back(block.batches);
  const std::vector<Digest> leaves = hash_leaves(batches);
  std::span<const Digest> leaves_left = leaves;
  std::vector<HashedBlock> hashed;
  hashed.reserve(blocks.size());
  for (Block& parsed : blocks) {
    HashedBlock& block = hashed.emplace_back(HashedBlock{std::move(parsed), network});
    block.digests = batch_digests(network, block.header.origin, block.batches, leaves_left);
    block.content = content_digest(block);
    block.hash = block.seal().hash(network);
  }
  return hashed;
}

HashedBlock hash_block(const NetworkId& network, Block block) {
  std::vector<Block> one;
  one.push_back(std::move(block));
  return std::move(hash_blocks(network, std::move(one)).front());
}

HashedBlock seal_block(const Author& author, const Tip& tip, std::span<const HashedBatch> batches,
                       const SigningKey& key, const Terms& terms, ByteView epoch_proof, ByteView entry,
                       std::uint8_t runs_kept) {
  const auto bytes = std::make_shared<Bytes>(encode({.origin = author.origin,
                                                     .incarnation = author.incarnation,
                                                     .height = tip.height + 1,
                                                     .first_sequence = tip.next_sequence,
                                                     .batch_count = batches.size(),
                                                     .previous = tip.hash,
                                                     .terms = terms,
                                                     .stamp = author.stamp,
                                                     .opens_epoch = !epoch_proof.empty(),
                                                     .has_entry = !entry.empty(),
                                                     .runs_kept = runs_kept},
                                                    epoch_proof, entry, batches));
  absl::StatusOr<Block> parsed = parse_block({bytes, *bytes});
  TALLYRUN_CHECK(parsed.ok());
  HashedBlock block{*std::move(parsed), author.network};
  for (const HashedBatch& hashed : batches) block.digests.push_back(hashed.digest);
  block.content = content_digest(block);
  block.signature = key.sign(block.seal().digest(author.network));
  std::copy(block.signature.begin(), block.signature.end(), bytes->end() - sizeof(Signature));
  block.hash = block.seal().hash(author.network);
  return block;
}

bool HashedBlock::signed_by(std::span<const PublicKey> origin_keys) const {
  return seal().signed_by(network, origin_keys);
}

Tip HashedBlock::tip_after(const Tip& before) const {
  return {.offset = before.offset + bytes.size(),
          .height = header.height,
          .next_sequence = header.next_sequence(),
          .hash = hash,
          .mark = batches.empty() ? before.mark : mark_of(hash)};
}

Receipt HashedBlock::receipt(std::size_t index) const {
  return {header.origin, header.incarnation, header.first_sequence + index, digests[index]};
}

Outline outline_of(const HashedBlock& block) {
  Outline outline{.signature = block.signature};
  write_outline(Writer{outline.bytes}, block);
  return outline;
}

std::optional<OutlinedBlock> parse_outline(const NetworkId& network, const Outline& outline) {
  Reader reader{outline.bytes};
  reader.fixed<std::uint32_t>();
  const BlockHeader header = read_header(reader);
  if (header.opens_epoch) reader.sized_bytes();
  if (header.has_entry) reader.sized_bytes();
  std::vector<HashedBatch> batches;
  while (reader.ok() && batches.size() < header.batch_count) {
    Batch batch = read_up_to_payload(reader);
    reader.varint();
    batches.push_back({std::move(batch), reader.array<sizeof(Digest)>()});
  }
  if (!reader.done()) return std::nullopt;
  const Digest content = Hasher{kContentDomain, network}.bytes(outline.bytes).finish();
  const Seal seal{header.origin, header.incarnation, header.height, content, outline.signature, header.terms};
  return OutlinedBlock{header, std::move(batches), seal.hash(network)};
}

}  // namespace tallyrun::ledger
