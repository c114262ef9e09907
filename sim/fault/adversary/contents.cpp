#include "sim/fault/adversary/contents.h"

#include "multicast/members/control_router.h"

namespace tallyrun::sim::fault {

using namespace multicast;

Contents contents_of(const ControlMessage& envelope) {
  if (envelope.kind == ControlMessage::Kind::kVotes || envelope.kind == ControlMessage::Kind::kRepair)
    return {};
  if (envelope.kind == ControlMessage::Kind::kOneOff) {
    const absl::StatusOr<custody::Message> message = custody::parse_message(envelope.body);
    return message.ok() ? Contents{.message = *message} : Contents{};
  }
  Contents contents{decode_heartbeat(envelope.body)};
  if (contents.heartbeat) contents.note = custody::parse_note(contents.heartbeat->note);
  return contents;
}

void write_with(Writer& out, ControlMessage envelope, Contents contents, MemberId author,
                const Registry& registry) {
  const Bytes note = contents.note ? encode(*contents.note) : Bytes{};
  if (contents.note && contents.heartbeat) contents.heartbeat->note = note;
  const Bytes body = contents.heartbeat ? encode(*contents.heartbeat)
                     : contents.message ? encode(*contents.message)
                                        : Bytes(envelope.body.begin(), envelope.body.end());
  envelope.body = body;
  const ledger::Member* addressee = registry.roster()->find(envelope.far_end);
  if (envelope.route == ControlMessage::Route::kToForwarder && addressee != nullptr) {
    const auto key = registry.keys_of(author).front().pair_secret(addressee->key(), registry.network());
    envelope.tag = tag_of(author, envelope, *key);
  }
  write_frame(out, envelope);
}

}  // namespace tallyrun::sim::fault
