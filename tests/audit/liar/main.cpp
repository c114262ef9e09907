// A member that lies on the wire, with nothing but its own keys. It is a real node, and honest until the file
// `vices` in its folder says otherwise. The linker puts the functions below between its parts.
#include <iostream>
#include <mutex>

#include "net/transport.h"
#include "node/run.h"
#include "tests/audit/liar/false_frames.h"

namespace tallyrun::liar {
namespace {

constexpr const char* kConfig = "node.toml";

node::Identity load_identity() { return node::load_identity(node::load_config(kConfig).value()).value(); }

struct Liar {
  std::mutex mutex;
  Vices vices;
  node::Identity identity = load_identity();
  FalseBlocks blocks{vices, identity};
  FalseFrames frames{vices, identity, blocks};
  Instant refresh_at = kLongAgo;
};

Liar& liar() {
  static Liar liar;
  return liar;
}

}  // namespace

using Send = void(net::Transport*, std::span<const Train>, Instant);
using SealBlock = decltype(ledger::seal_block);
using HashBlocks = std::vector<ledger::HashedBlock>(const ledger::NetworkId&, std::vector<ledger::Block>);

Send real_send asm("__real_" SEND), send asm("__wrap_" SEND);
SealBlock real_seal_block asm("__real_" SEAL_BLOCK), seal_block asm("__wrap_" SEAL_BLOCK);
HashBlocks real_hash_blocks asm("__real_" HASH_BLOCKS), hash_blocks asm("__wrap_" HASH_BLOCKS);

void send(net::Transport* transport, std::span<const Train> trains, Instant now) {
  Liar& it = liar();
  const std::scoped_lock lock{it.mutex};
  if (now >= it.refresh_at) {
    it.refresh_at = now + 200ms;
    if (it.vices.refresh()) it.identity = load_identity();
  }
  if (!it.vices.has_any()) return real_send(transport, trains, now);
  real_send(transport, it.frames.rewrite(trains, now), now);
}

ledger::HashedBlock seal_block(const ledger::Author& author, const ledger::Tip& tip,
                               std::span<const ledger::HashedBatch> batches, const ledger::SigningKey& key,
                               const ledger::Terms& terms, ByteView proof, ByteView entry,
                               std::uint8_t runs_kept) {
  const std::scoped_lock lock{liar().mutex};
  const Draft truth{author, tip, {batches.begin(), batches.end()}, terms, {entry.begin(), entry.end()}};
  return liar().blocks.seal(truth, [&](const Draft& it) {
    return real_seal_block(it.author, it.tip, it.batches, key, it.terms, proof, it.entry, runs_kept);
  });
}

std::vector<ledger::HashedBlock> hash_blocks(const ledger::NetworkId& network,
                                             std::vector<ledger::Block> blocks) {
  std::vector<ledger::HashedBlock> hashed = real_hash_blocks(network, std::move(blocks));
  const std::scoped_lock lock{liar().mutex};
  for (const ledger::HashedBlock& block : hashed) {
    liar().blocks.on_block(block);
    liar().frames.on_block(block);
  }
  return hashed;
}

}  // namespace tallyrun::liar

int main() {
  const absl::Status outcome = tallyrun::node::run(tallyrun::liar::kConfig);
  if (!outcome.ok()) std::cerr << outcome << '\n';
  return outcome.ok() ? 0 : 1;
}
