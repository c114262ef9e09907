#include "custody/delivering/omissions.h"

#include "base/try.h"
#include "custody/keeping/records.h"

namespace tallyrun::custody {
namespace {

absl::Status put_on_record(store::Archive& archive, MemberId origin, const store::Omission& omission) {
  const Bytes stored = archive.get(OmissionsRecord::kName, store::Store::kReplicas).value_or(Bytes{});
  OmissionsRecord record = parse_record<OmissionsRecord>(stored).value_or(OmissionsRecord{});
  record.streams[origin] = {omission.begin, omission.end};
  return archive.put(OmissionsRecord::kName, encode_record(record), store::Store::kReplicas);
}

}  // namespace

absl::Status omit(store::Archive& archive, MemberId origin, const store::Omission& omission) {
  if (!archive.extent(origin).omitted) TALLYRUN_TRY(archive.cut(origin, omission.begin));
  // The node can do without the record, so a full disk need not hold up the stream.
  put_on_record(archive, origin, omission).IgnoreError();
  archive.omit(origin, omission);
  return archive.sync(store::Store::kReplicas);
}

std::map<MemberId, store::Omission> parse_omissions(ByteView record) {
  const OmissionsRecord parsed = parse_record<OmissionsRecord>(record).value_or(OmissionsRecord{});
  std::map<MemberId, store::Omission> omissions;
  for (const auto& [origin, it] : parsed.streams) omissions[origin] = {it.begin, it.end};
  return omissions;
}

}  // namespace tallyrun::custody
