// checkpoint = origin tip producers_length producers seal. Fields without a size are varints.
#include "ledger/checkpoint.h"

namespace tallyrun::ledger {

Bytes encode(const Checkpoint& checkpoint) {
  Bytes bytes;
  Writer writer{bytes};
  writer.varint(index_of(checkpoint.origin));
  write_tip(writer, checkpoint.tip);
  writer.sized_bytes(checkpoint.producers);
  write_seal(writer, checkpoint.seal);
  return bytes;
}

Digest Checkpoint::digest(const NetworkId& network) const {
  return Hasher{"tallyrun checkpoint v1", network}.bytes(encode(*this)).finish();
}

bool Checkpoint::is_sound(const NetworkId& network) const {
  return tip.height > 0 && seal.origin == origin && seal.height == tip.height &&
         tip.mark == mark_of(tip.hash) && state(network).has_value();
}

std::optional<StreamState> Checkpoint::state(const NetworkId& network) const {
  if (tip == Tip{}) return StreamState{};
  std::optional<SavedNumbers> numbers = SavedNumbers::parse(producers);
  if (!numbers || !std::ranges::equal(numbers->encode(), producers) || seal.hash(network) != tip.hash ||
      numbers->digest() != seal.terms.numbers)
    return std::nullopt;
  return StreamState{seal.terms.roster_version, *std::move(numbers)};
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
  if (!reader.done()) return absl::InvalidArgumentError("malformed checkpoint");
  return checkpoint;
}

}  // namespace tallyrun::ledger
