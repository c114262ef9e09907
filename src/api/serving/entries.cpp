#include "api/serving/entries.h"

#include <google/protobuf/wire_format.h>

namespace tallyrun::api {
namespace {

using google::protobuf::internal::WireFormat;
using Wire = google::protobuf::internal::WireFormatLite;

// No schema contains itself, so the request cannot choose the depth. None has groups, which could hide
// fields.
bool fits(const google::protobuf::Descriptor& schema, ByteView bytes, std::size_t& entries) {
  google::protobuf::io::CodedInputStream input{bytes.data(), static_cast<int>(bytes.size())};
  while (!input.ExpectAtEnd()) {
    const std::uint32_t tag = input.ReadTag();
    const auto* const field = schema.FindFieldByNumber(Wire::GetTagFieldNumber(tag));
    const bool is_known = field != nullptr && tag == WireFormat::MakeTag(field);
    const Wire::WireType type = Wire::GetTagWireType(tag);
    if ((!is_known || type == Wire::WIRETYPE_LENGTH_DELIMITED) && ++entries > kEntriesMax) return false;
    if (!is_known || field->message_type() == nullptr) {
      if (type == Wire::WIRETYPE_START_GROUP || !Wire::SkipField(&input, tag)) return false;
      continue;
    }
    int size = 0;
    if (!input.ReadVarintSizeAsInt(&size) || !input.Skip(size) ||
        !fits(*field->message_type(), bytes.first(input.CurrentPosition()).last(size), entries))
      return false;
  }
  return true;
}

}  // namespace

bool has_too_many_entries(const google::protobuf::Descriptor& schema, ByteView request) {
  std::size_t entries = 0;
  return request.size() > 2 * kEntriesMax && !fits(schema, request, entries);
}

}  // namespace tallyrun::api
