#include "ledger/batch.h"

#include "ledger/leaves.h"

namespace tallyrun::ledger {

Digest batch_digest(const NetworkId& network, MemberId origin, const Batch& batch) {
  const std::vector<Digest> leaves = hash_leaves(batch.payload.view());
  return Hasher{"tallyrun batch v2", network}
      .fixed(static_cast<std::uint32_t>(origin))
      .fixed(static_cast<std::uint32_t>(batch.producer))
      .fixed(batch.producer_sequence)
      .bytes({reinterpret_cast<const std::uint8_t*>(leaves.data()), leaves.size() * sizeof(Digest)})
      .finish();
}

HashedBatch sign_batch(const NetworkId& network, MemberId origin, Batch batch, const SigningKey& key) {
  const Digest digest = batch_digest(network, origin, batch);
  batch.signature = key.sign(digest);
  return {std::move(batch), digest};
}

}  // namespace tallyrun::ledger
