#include "store/stream.h"

#include "store/checksum.h"

namespace tallyrun::store {

ChecksummedBlock::ChecksummedBlock(ledger::HashedBlock block)
    : HashedBlock{std::move(block)}, checksum{store::checksum(bytes.view())} {}

}  // namespace tallyrun::store
