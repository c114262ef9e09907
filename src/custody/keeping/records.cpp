#include "custody/keeping/records.h"

#include <boost/mp11/algorithm.hpp>

#include "schema/binding.h"
#include "schema/records.pb.h"

namespace tallyrun::custody {

// Only their types are used.
schema::Memory schema_of(const Memory&);
schema::FloorsRecord schema_of(const FloorsRecord&);
schema::GivenUpRecord schema_of(const GivenUpRecord&);
schema::ProducersRecord schema_of(const ProducersRecord&);
schema::StatesRecord schema_of(const StatesRecord&);
schema::CommitsRecord schema_of(const CommitsRecord&);
schema::HaltsRecord schema_of(const HaltsRecord&);
schema::OmissionsRecord schema_of(const OmissionsRecord&);
schema::AbsencesRecord schema_of(const AbsencesRecord&);
schema::LeapRecord schema_of(const LeapRecord&);
schema::ListsRecord schema_of(const ListsRecord&);
schema::VolumeLabel schema_of(const VolumeLabel&);

template <typename Record>
using SchemaOf = decltype(schema_of(std::declval<Record>()));

template <typename Record>
Bytes encode_record(const Record& record) {
  static_assert(boost::mp11::mp_contains<TaggedRecords, Record>::value, "or no start would check it");
  return schema::encode<SchemaOf<Record>>(record);
}

template <typename Record>
std::optional<Record> parse_record(ByteView bytes) {
  return bytes.empty() ? std::nullopt : schema::parse<SchemaOf<Record>, Record>(bytes);
}

template Bytes encode_record(const Memory&);
template std::optional<Memory> parse_record(ByteView);
template Bytes encode_record(const FloorsRecord&);
template std::optional<FloorsRecord> parse_record(ByteView);
template Bytes encode_record(const GivenUpRecord&);
template std::optional<GivenUpRecord> parse_record(ByteView);
template Bytes encode_record(const ProducersRecord&);
template std::optional<ProducersRecord> parse_record(ByteView);
template Bytes encode_record(const StatesRecord&);
template std::optional<StatesRecord> parse_record(ByteView);
template Bytes encode_record(const CommitsRecord&);
template std::optional<CommitsRecord> parse_record(ByteView);
template Bytes encode_record(const HaltsRecord&);
template std::optional<HaltsRecord> parse_record(ByteView);
template Bytes encode_record(const OmissionsRecord&);
template std::optional<OmissionsRecord> parse_record(ByteView);
template Bytes encode_record(const AbsencesRecord&);
template std::optional<AbsencesRecord> parse_record(ByteView);
template Bytes encode_record(const LeapRecord&);
template std::optional<LeapRecord> parse_record(ByteView);
template Bytes encode_record(const ListsRecord&);
template std::optional<ListsRecord> parse_record(ByteView);
template Bytes encode_record(const VolumeLabel&);
template std::optional<VolumeLabel> parse_record(ByteView);

}  // namespace tallyrun::custody
