// Every one-off message, and every tagged record on the disks, has one more field.
#include "schema/binding.h"

namespace tallyrun::schema::next {

using namespace schema;

template <typename Message>
Bytes encode(const auto& value) {
  constexpr std::uint64_t kTag = 9999, kLengthFollows = 2;
  Bytes bytes = schema::encode<Message>(value);
  if (bytes.empty()) return bytes;  // which stands for no record
  Writer out{bytes};
  out.varint(kTag << 3 | kLengthFollows);
  out.sized_bytes(as_bytes("next"));
  return bytes;
}

}  // namespace tallyrun::schema::next

namespace tallyrun::custody {
namespace schema = tallyrun::schema::next;
}

#include "custody/keeping/records.cpp"  // NOLINT(bugprone-suspicious-include)
#include "custody/talking/message.cpp"  // NOLINT(bugprone-suspicious-include)
