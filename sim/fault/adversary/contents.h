// What a control message says, with each layer decoded, so that its author can change it and send it on.
#pragma once

#include "custody/talking/message.h"
#include "multicast/wire/frames.h"
#include "multicast/wire/report.h"
#include "sim/fault/registry.h"

namespace tallyrun::sim::fault {

// A heartbeat, which may have a note, or else a message.
struct Contents {
  std::optional<multicast::Heartbeat> heartbeat;
  std::optional<custody::Note> note;
  std::optional<custody::Message> message;
};

Contents contents_of(const multicast::ControlMessage& envelope);

// Writes `envelope` as a frame with these contents. If a third member is to carry it, it gets its author's
// tag.
void write_with(Writer& out, multicast::ControlMessage envelope, Contents contents, MemberId author,
                const Registry& registry);

}  // namespace tallyrun::sim::fault
