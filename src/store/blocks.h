// Reading and mending a Log in terms of blocks. The calls are Archive's, and archive.h says what they do.
#pragma once

#include "store/log.h"

namespace tallyrun::store {

// Of the whole blocks at the beginning of `bytes`, by their length prefixes alone.
std::vector<std::size_t> sizes_of_blocks(ByteView bytes);

absl::StatusOr<Slice> read_bytes(Log& log, MemberId origin, Range range);
absl::StatusOr<std::vector<StoredBlock>> read_blocks(Log& log, MemberId origin, Scale scale,
                                                     std::uint64_t from, std::size_t bytes_max);
// NOT_FOUND past the end.
absl::StatusOr<StoredBlock> read_block(Log& log, MemberId origin, Scale scale, std::uint64_t value);
absl::StatusOr<ledger::Tip> tip_at(Log& log, MemberId origin, Offset offset);
absl::Status mend(Log& log, MemberId origin, Offset offset, const Slice& bytes, const ledger::Tip& known);

}  // namespace tallyrun::store
