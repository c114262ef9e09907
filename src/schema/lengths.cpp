#include "schema/lengths.h"

#include "base/codec.h"

namespace tallyrun::schema {

// No schema contains itself, so the input cannot choose the depth.
bool lengths_fit(const google::protobuf::Descriptor& schema, ByteView bytes) {
  enum WireType { kVarint = 0, kFixed64 = 1, kSized = 2, kFixed32 = 5 };
  Reader reader{bytes};
  while (reader.left() > 0) {
    const std::uint64_t key = reader.varint(UINT32_MAX), type = key & 7;
    if (type == kVarint) {
      reader.varint();
    } else if (type == kFixed64 || type == kFixed32) {
      reader.bytes(type == kFixed64 ? 8 : 4);
    } else if (type == kSized) {
      const ByteView value = reader.sized_bytes();
      const auto* const field = schema.FindFieldByNumber(static_cast<int>(key >> 3));
      if (field && field->message_type() && !lengths_fit(*field->message_type(), value)) return false;
    } else {
      return false;
    }
  }
  return reader.ok();
}

}  // namespace tallyrun::schema
