#pragma once

#include "base/ids.h"
#include "ledger/keys.h"

namespace tallyrun::ledger {

// A producer's number among its member's producers in the roster.
enum class ProducerId : std::uint32_t {};

// A batch's place in its origin's stream.
using Sequence = std::uint64_t;
inline constexpr Sequence kFirstSequence = 1;

// Names one run of an origin.
using Incarnation = std::uint64_t;

struct Batch {
  ProducerId producer{};
  std::uint64_t producer_sequence = 0;
  Signature signature{};  // the producer's, of batch_digest
  Slice payload;
};

// SHA-256 of: the 17 characters "tallyrun batch v2", the network id (16 bytes), origin (4), producer (4),
// the producer's sequence (8), and the SHA-256 of each 4,096 bytes of the payload. Integers are
// little-endian.
Digest batch_digest(const NetworkId& network, MemberId origin, const Batch& batch);
// The same for each, and faster.
std::vector<Digest> batch_digests(const NetworkId& network, MemberId origin, std::span<const Batch> batches);

// Hashing is most of a node's work, so a digest travels with its batch.
struct HashedBatch {
  Batch batch;
  Digest digest{};
};

// What a producer does: fills in the signature.
HashedBatch sign_batch(const NetworkId& network, MemberId origin, Batch batch, const SigningKey& key);

struct Receipt {
  MemberId origin{};
  Incarnation incarnation = 0;
  Sequence sequence = 0;
  Digest digest{};

  bool operator==(const Receipt&) const = default;
};

}  // namespace tallyrun::ledger
