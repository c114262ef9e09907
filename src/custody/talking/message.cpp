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
  const auto* query = std::get_if<KeepingQuery>(&message);
  if (query && query->origins.size() > KeepingQuery::kStreamsMax) return malformed();
  const auto* keeping = std::get_if<Keeping>(&message);
  if (keeping && keeping->words.size() > KeepingQuery::kStreamsMax) return malformed();
  const auto* footholds = std::get_if<FootholdReply>(&message);
  if (footholds && footholds->tips.size() > FootholdReply::kTipsMax) return malformed();
  return message;
}

}  // namespace tallyrun::custody
