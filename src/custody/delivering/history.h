// Reads the past of one stream, before batch `until`. Delivery says what these two give.
#pragma once

#include "custody/interface/delivery.h"
#include "store/archive.h"

namespace tallyrun::custody {

absl::StatusOr<std::optional<ledger::Position>> seek(store::Archive& archive, MemberId origin,
                                                     ledger::Sequence until, ledger::WallTime time);
absl::StatusOr<Blocks> fetch_blocks(store::Archive& archive, MemberId origin, ledger::Sequence until,
                                    std::uint64_t height_max, Offset offset, Start start, std::size_t bytes);

}  // namespace tallyrun::custody
