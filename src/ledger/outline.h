// A block's outline is what its content digest covers: its encoding up to the origin's signature, with each
// payload replaced by its batch's digest. It shows which batches a block has, and none of their contents.
#pragma once

#include "ledger/block.h"

namespace tallyrun::ledger {

struct Outline {
  Bytes bytes;
  Signature signature{};  // the origin's

  bool operator==(const Outline&) const = default;
};

struct OutlinedBlock {
  BlockHeader header;
  std::vector<HashedBatch> batches;  // without their payloads
  Digest hash{};
};

Outline outline_of(const HashedBlock& block);
std::optional<OutlinedBlock> parse_outline(const NetworkId& network, const Outline& outline);

}  // namespace tallyrun::ledger
