#include "ledger/seal.h"

namespace tallyrun::ledger {

Digest Seal::digest(const NetworkId& network) const {
  return Hasher{"tallyrun seal v1", network}
      .fixed(static_cast<std::uint32_t>(origin))
      .fixed(incarnation)
      .fixed(height)
      .bytes(content)
      .fixed(terms.roster_version)
      .bytes(terms.numbers)
      .finish();
}

Digest Seal::hash(const NetworkId& network) const {
  return Hasher{"tallyrun chain v1", network}.bytes(digest(network)).bytes(signature).finish();
}

bool Seal::signed_by(const NetworkId& network, std::span<const PublicKey> origin_keys) const {
  return verify(origin_keys, digest(network), signature);
}

void write_seal(Writer& writer, const Seal& seal) {
  writer.varint(index_of(seal.origin));
  writer.varint(seal.incarnation);
  writer.varint(seal.height);
  writer.bytes(seal.content);
  writer.bytes(seal.signature);
  writer.varint(seal.terms.roster_version);
  writer.bytes(seal.terms.numbers);
}

Seal read_seal(Reader& reader) {
  return {.origin = member_at(reader.varint(UINT16_MAX)),
          .incarnation = reader.varint(),
          .height = reader.varint(),
          .content = reader.array<sizeof(Digest)>(),
          .signature = reader.array<sizeof(Signature)>(),
          .terms = {reader.varint(), reader.array<sizeof(Digest)>()}};
}

}  // namespace tallyrun::ledger
