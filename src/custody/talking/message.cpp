#include "custody/talking/message.h"

#include "base/struct_codec.h"

namespace tallyrun::custody {

Bytes encode(const Message& message) { return encode_struct(message); }
std::optional<Message> parse_message(ByteView bytes) {
  std::optional<Message> message = parse_struct<Message>(bytes);
  const auto* confirmations = message ? std::get_if<Confirmations>(&*message) : nullptr;
  return confirmations && confirmations->proposals.size() > Confirmations::kStreamsMax ? std::nullopt
                                                                                       : message;
}

}  // namespace tallyrun::custody
