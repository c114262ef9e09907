#include "custody/keeping/migration.h"

#include "custody/keeping/records.h"
#include "custody/keeping/untagged.h"

namespace tallyrun::custody {
namespace {

template <typename... Records>
bool parses_if_one_of(std::string_view name, ByteView value) {
  return ((name != Records::kName || parse_record<Records>(value).has_value()) && ...);
}

// The rosters are checked where they are read, and a record of a later release is left alone.
bool parses(std::string_view name, ByteView value) {
  if (value.empty()) return name != Memory::kName;
  if (name.starts_with("certificates-")) return parse_struct<std::vector<Certificate>>(value).has_value();
  return parses_if_one_of<Memory, AttemptsRecord, FloorsRecord, GivenUpRecord, ProducersRecord,
                          ReservationsRecord, StatesRecord>(name, value);
}

}  // namespace

absl::StatusOr<Bytes> migrate_record(std::string_view name, std::uint32_t disk_format, ByteView value) {
  std::optional<Bytes> migrated = disk_format <= untagged::kFormat5
                                      ? untagged::migrate(name, disk_format, value)
                                      : Bytes(value.begin(), value.end());
  if (migrated && parses(name, *migrated)) return *std::move(migrated);
  return absl::FailedPreconditionError(
      "its checksum is right, but it does not parse, so another program or a faulty one wrote it. It is left "
      "as it is: run the release that wrote it, or move the directory away and let the node recover from its "
      "peers");
}

}  // namespace tallyrun::custody
