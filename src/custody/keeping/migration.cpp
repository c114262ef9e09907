#include "custody/keeping/migration.h"

#include "custody/keeping/records.h"
#include "custody/keeping/untagged.h"

namespace tallyrun::custody {
namespace {

// The rosters are checked where they are read, and a record of a later release is left alone.
bool parses(std::string_view name, ByteView value) {
  if (value.empty()) return name != Memory::kName;
  const auto passes = [&]<typename Record>(const Record&) {
    return name != Record::kName || parse_record<Record>(value).has_value();
  };
  return std::apply([&](const auto&... kinds) { return (passes(kinds) && ...); }, TaggedRecords{});
}

}  // namespace

absl::StatusOr<Bytes> migrate_record(std::string_view name, std::uint32_t disk_format, ByteView value) {
  if (name == "milestones") return Bytes{};  // of the keepers, which are no more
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
