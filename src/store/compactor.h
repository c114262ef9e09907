// Streams share segments, and a segment goes only when all its blocks are trimmed. So one stream that is kept
// for longer, or for ever because its origin has left, would keep the others' bytes on the disk too.
#pragma once

#include "store/log.h"

namespace tallyrun::store {

// If the disk is getting full, writes about `bytes` of the sparsest segment's blocks anew.
absl::Status compact(Log& log, std::size_t bytes);

}  // namespace tallyrun::store
