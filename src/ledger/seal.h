#pragma once

#include "base/codec.h"
#include "ledger/batch.h"

namespace tallyrun::ledger {

// What a block says of its stream, up to and with its own batches. See validity.h.
struct Terms {
  std::uint64_t roster_version = 0;  // under which its producers are judged
  Digest numbers{};                  // of the SavedNumbers

  bool operator==(const Terms&) const = default;
};

// An origin's signature on one block, which can be checked without that block. Two different seals of
// one height prove that the origin signed two histories.
struct Seal {
  MemberId origin{};
  Incarnation incarnation = 0;
  std::uint64_t height = 0;
  Digest content{};
  Signature signature{};
  Terms terms;  // so that the block's hash also proves the numbers in a checkpoint

  // What the origin signs.
  Digest digest(const NetworkId& network) const;
  // The block's hash, which the next block names.
  Digest hash(const NetworkId& network) const;
  [[nodiscard]] bool signed_by(const NetworkId& network, std::span<const PublicKey> origin_keys) const;
  bool operator==(const Seal&) const = default;
};

// About 140 bytes.
void write_seal(Writer& writer, const Seal& seal);
Seal read_seal(Reader& reader);

}  // namespace tallyrun::ledger
