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

Digest digest_of(const NetworkId& network, const Checkpoint& checkpoint) {
  return Hasher{"tallyrun checkpoint v1", network}.bytes(encode_contents(checkpoint)).finish();
}

}  // namespace

void Checkpoint::sign(const NetworkId& network, const SigningKey& key) {
  signature = key.sign(digest_of(network, *this));
}

bool Checkpoint::signed_by(const NetworkId& network, std::span<const PublicKey> origin_keys) const {
  return verify(origin_keys, digest_of(network, *this), signature);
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
