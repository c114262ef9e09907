#include "custody/talking/message.h"

#include "schema/binding.h"
#include "schema/messages.pb.h"

namespace tallyrun::custody {

Bytes encode(const Message& message) { return schema::encode<schema::OneOff>(message); }

absl::StatusOr<Message> parse_message(ByteView bytes) {
  const auto malformed = [] { return absl::InvalidArgumentError("malformed message"); };
  schema::Scratch<schema::OneOff> tagged;
  if (bytes.empty() || !tagged.parse(bytes)) return malformed();
  if (tagged->kind_case() == schema::OneOff::KIND_NOT_SET) return absl::UnimplementedError("unknown message");
  Message message;
  if (!schema::read_message(*tagged, message)) return malformed();
  const auto* confirmations = std::get_if<Confirmations>(&message);
  if (confirmations && confirmations->proposals.size() > Confirmations::kStreamsMax) return malformed();
  return message;
}

}  // namespace tallyrun::custody
