#include "ledger/batch.h"

#include "ledger/leaves.h"

namespace tallyrun::ledger {
namespace {

Digest digest_of(const NetworkId& network, MemberId origin, const Batch& batch, const Digest* leaves) {
  return Hasher{"tallyrun batch v2", network}
      .fixed(static_cast<std::uint32_t>(origin))
      .fixed(static_cast<std::uint32_t>(batch.producer))
      .fixed(batch.producer_sequence)
      .bytes({reinterpret_cast<const std::uint8_t*>(leaves), leaf_count(batch) * sizeof(Digest)})
      .finish();
}

}  // namespace

Digest batch_digest(const NetworkId& network, MemberId origin, const Batch& batch) {
  return digest_of(network, origin, batch, hash_leaves({&batch, 1}).data());
}

std::vector<Digest> batch_digests(const NetworkId& network, MemberId origin, std::span<const Batch> batches) {
  const std::vector<Digest> leaves = hash_leaves(batches);
  std::span<const Digest> all = leaves;
  return batch_digests(network, origin, batches, all);
}

std::vector<Digest> batch_digests(const NetworkId& network, MemberId origin, std::span<const Batch> batches,
                                  std::span<const Digest>& leaves) {
  std::vector<Digest> digests;
  digests.reserve(batches.size());
  for (const Batch& batch : batches) {
    digests.push_back(digest_of(network, origin, batch, leaves.data()));
    leaves = leaves.subspan(leaf_count(batch));
  }
  return digests;
}

HashedBatch sign_batch(const NetworkId& network, MemberId origin, Batch batch, const SigningKey& key) {
  const Digest digest = batch_digest(network, origin, batch);
  batch.signature = key.sign(digest);
  return {std::move(batch), digest};
}

}  // namespace tallyrun::ledger
