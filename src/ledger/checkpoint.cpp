// checkpoint = origin tip producers_length producers seal signature:64. Fields without a size are varints.
#include "ledger/checkpoint.h"

namespace tallyrun::ledger {
namespace {

Bytes encode_contents(const Checkpoint& checkpoint) {
  Bytes bytes;
  Writer writer{bytes};
  writer.varint(index_of(checkpoint.origin));
  write_tip(writer, checkpoint.tip);
  writer.sized_bytes(checkpoint.producers);
  write_seal(writer, checkpoint.seal);
  return bytes;
}

}  // namespace

Digest Checkpoint::digest(const NetworkId& network) const {
  return Hasher{"tallyrun checkpoint v1", network}.bytes(encode_contents(*this)).finish();
}

bool Checkpoint::is_consistent(const NetworkId& network) const {
  return seal.origin == origin && seal.height == tip.height && seal.hash(network) == tip.hash &&
         tip.mark == mark_of(tip.hash);
}

std::optional<StreamState> Checkpoint::state(const NetworkId& network) const {
  std::optional<SavedNumbers> numbers = SavedNumbers::parse(producers);
  if (!numbers || seal.hash(network) != tip.hash || numbers->digest() != seal.terms.numbers)
    return std::nullopt;
  return StreamState{seal.terms.roster_version, *std::move(numbers)};
}

void Checkpoint::sign(const NetworkId& network, const SigningKey& key) {
  signature = key.sign(digest(network));
}

bool Checkpoint::signed_by(const NetworkId& network, std::span<const PublicKey> origin_keys) const {
  return verify(origin_keys, digest(network), signature);
}

Bytes encode(const Checkpoint& checkpoint) {
  Bytes bytes = encode_contents(checkpoint);
  Writer{bytes}.bytes(checkpoint.signature);
  return bytes;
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
  checkpoint.signature = reader.array<sizeof(Signature)>();
  if (!reader.done()) return absl::InvalidArgumentError("malformed checkpoint");
  return checkpoint;
}

}  // namespace tallyrun::ledger
