#pragma once

#include <absl/status/statusor.h>

#include "base/bytes.h"

namespace tallyrun::custody {

// A store::Migration for custody's records. It also refuses one of today's format that does not parse, which
// would otherwise pass for a record that was never written.
absl::StatusOr<Bytes> migrate_record(std::string_view name, std::uint32_t disk_format, ByteView value);

}  // namespace tallyrun::custody
