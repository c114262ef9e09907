// checkpoint = origin tip producers_length producers seal last_read:32?. Fields without a size are varints.
#include "ledger/checkpoint.h"

namespace tallyrun::ledger {

Bytes encode(const Checkpoint& checkpoint) {
  Bytes bytes;
  Writer writer{bytes};
  writer.varint(index_of(checkpoint.origin));
  write_tip(writer, checkpoint.tip);
  writer.sized_bytes(checkpoint.producers);
  write_seal(writer, checkpoint.seal);
  if (checkpoint.last_read) writer.bytes(*checkpoint.last_read);
  return bytes;
}

Digest Checkpoint::digest(const NetworkId& network) const {
  return Hasher{"tallyrun checkpoint v1", network}.bytes(encode(*this)).finish();
}

bool Checkpoint::is_sound(const NetworkId& network) const {
  if (tip.height == 0 || seal.origin != origin || seal.height != tip.height ||
      tip.mark != mark_of(hash_read()))
    return false;
  const std::optional<StreamState> found = state(network);
  return found && (!last_read || found->numbers.digest() != seal.terms.numbers);
}

void Checkpoint::pass(const HashedBlock& block, Offset end) {
  if (block.batches.empty() && !block.header.has_entry) return;
  last_read = block.batches.empty() ? std::optional{hash_read()} : std::nullopt;
  tip = {end, block.header.height, block.header.next_sequence(), block.hash,
         mark_of(last_read.value_or(block.hash))};
  seal = block.seal();
}

std::optional<StreamState> Checkpoint::state(const NetworkId& network) const {
  if (tip == Tip{}) return StreamState{};
  std::optional<SavedNumbers> numbers = SavedNumbers::parse(producers);
  if (!numbers || !std::ranges::equal(numbers->encode(), producers) || seal.hash(network) != tip.hash ||
      tip.mark != mark_of(hash_read()))
    return std::nullopt;
  const Digest digest = numbers->digest();
  if (seal.terms.numbers != digest &&
      !(last_read && seal.terms.numbers == with_last_read(digest, *last_read)))
    return std::nullopt;
  return StreamState{seal.terms.roster_version, *std::move(numbers), hash_read()};
}

Checkpoint checkpoint_of(MemberId origin, const Tip& tip, const StreamState& state, const Seal& seal) {
  return {origin, tip, state.numbers.encode(), seal,
          state.last_read != tip.hash ? std::optional{state.last_read} : std::nullopt};
}

absl::StatusOr<Checkpoint> parse_checkpoint(ByteView bytes) {
  Reader reader{bytes};
  Checkpoint checkpoint{.origin = member_at(reader.varint(UINT16_MAX)), .tip = read_tip(reader)};
  const Tip& tip = checkpoint.tip;
  // A node that jumped further could not tell its peers what it holds.
  if (std::max({tip.offset, tip.height, tip.next_sequence}) > kOffsetMax) reader.fail();
  const ByteView producers = reader.sized_bytes();
  checkpoint.producers.assign(producers.begin(), producers.end());
  checkpoint.seal = read_seal(reader);
  if (reader.left() > 0) checkpoint.last_read = Digest{reader.array<sizeof(Digest)>()};
  if (!reader.done()) return absl::InvalidArgumentError("malformed checkpoint");
  return checkpoint;
}

}  // namespace tallyrun::ledger
