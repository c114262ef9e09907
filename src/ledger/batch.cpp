#include "ledger/batch.h"

namespace tallyrun::ledger {

Digest batch_digest(const NetworkId& network, MemberId origin, const Batch& batch) {
  return Hasher{"tallyrun batch v1", network}
      .fixed(static_cast<std::uint32_t>(origin))
      .fixed(static_cast<std::uint32_t>(batch.producer))
      .fixed(batch.producer_sequence)
      .bytes(batch.payload.view())
      .finish();
}

HashedBatch sign_batch(const NetworkId& network, MemberId origin, Batch batch, const SigningKey& key) {
  const Digest digest = batch_digest(network, origin, batch);
  batch.signature = key.sign(digest);
  return {std::move(batch), digest};
}

}  // namespace tallyrun::ledger
