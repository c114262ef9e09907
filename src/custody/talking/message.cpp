#include "custody/talking/message.h"

#include "base/struct_codec.h"

namespace tallyrun::custody {

Bytes encode(const Message& message) { return encode_struct(message); }
std::optional<Message> parse_message(ByteView bytes) { return parse_struct<Message>(bytes); }

}  // namespace tallyrun::custody
