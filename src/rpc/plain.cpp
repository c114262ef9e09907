#include "rpc/plain.h"

#include <google/protobuf/wire_format.h>

#include <map>

#include "base/codec.h"

namespace tallyrun::rpc {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;

// No schema contains itself, so the input cannot choose the depth.
bool is_plain(const Descriptor& schema, ByteView bytes) {
  using Wire = google::protobuf::internal::WireFormatLite;
  std::map<const FieldDescriptor*, std::ptrdiff_t> counts;
  Reader reader{bytes};
  while (reader.left() > 0) {
    const std::uint64_t key = reader.varint(UINT32_MAX), type = key & 7;
    const FieldDescriptor* const field = schema.FindFieldByNumber(static_cast<int>(key >> 3));
    if (field == nullptr || key != google::protobuf::internal::WireFormat::MakeTag(field) ||
        ++counts[field] > (field->is_repeated() ? entries_max(bytes.size()) : 1))
      return false;
    if (type == Wire::WIRETYPE_VARINT) {
      reader.varint();
    } else if (type != Wire::WIRETYPE_LENGTH_DELIMITED) {
      reader.bytes(type == Wire::WIRETYPE_FIXED64 ? 8 : 4);
    } else if (const ByteView value = reader.sized_bytes();
               field->message_type() && !is_plain(*field->message_type(), value)) {
      return false;
    }
  }
  return reader.ok();
}

}  // namespace tallyrun::rpc
