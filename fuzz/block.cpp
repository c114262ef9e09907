#include "ledger/block.h"
#include "fuzz/key_tables.h"
#include "fuzz/samples.h"
#include "fuzz/target.h"

namespace tallyrun::fuzz {

std::vector<Bytes> examples() {
  allow_for_key_tables(1);
  std::vector<Bytes> blocks;
  for (const ledger::HashedBlock& block : sample_blocks(3))
    blocks.push_back(bytes_of(as_text(block.bytes.view())));
  return blocks;
}

void check(ByteView input) {
  static const std::vector<Bytes> genuine = examples();
  static const ledger::PublicKey key = key_of(0).public_key();
  const std::optional<ledger::BlockHeader> header = ledger::parse_block_header(input);
  absl::StatusOr<ledger::Block> block = ledger::parse_block(Slice::copy_of(input));
  if (!block.ok()) return;
  TALLYRUN_CHECK(header && header->batch_count == block->batches.size());
  // No change to a block, however harmless, keeps its signature good.
  const bool is_genuine =
      std::find(genuine.begin(), genuine.end(), bytes_of(as_text(input))) != genuine.end();
  TALLYRUN_CHECK(ledger::hash_block(kNetwork, *std::move(block)).signed_by({&key, 1}) == is_genuine);
}

}  // namespace tallyrun::fuzz
