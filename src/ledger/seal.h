#pragma once

#include "base/codec.h"
#include "ledger/batch.h"

namespace tallyrun::ledger {

// An origin's signature on one block, which can be checked without that block. Two seals of one height
// with different contents prove that the origin signed two histories.
struct Seal {
  MemberId origin{};
  Incarnation incarnation = 0;
  std::uint64_t height = 0;
  Digest content{};
  Signature signature{};

  // What the origin signs.
  Digest digest(const NetworkId& network) const;
  // The block's hash, which the next block names.
  Digest hash(const NetworkId& network) const;
  [[nodiscard]] bool signed_by(const NetworkId& network, std::span<const PublicKey> origin_keys) const;
  bool operator==(const Seal&) const = default;
};

// About 110 bytes.
void write_seal(Writer& writer, const Seal& seal);
Seal read_seal(Reader& reader);

}  // namespace tallyrun::ledger
