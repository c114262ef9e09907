// note   = flags:1 roster_version counter consumers checkpoint
//          promised counter_synced held (held - consumed) (received - held) [saved] [claim] [answer]
//          [previous]
// claim  = incarnation adopted
// answer = end height mark:8 checkpoint consumers
// Fields without a size are varints. Later versions may append fields.
#include "custody/talking/note.h"

namespace tallyrun::custody {
namespace {

enum Flag : std::uint8_t {
  kClaim = 1,
  kSettled = 2,
  kAnswer = 4,
  kIntact = 8,
  kHurry = 16,
  kPrompt = 32,
  kFinal = 64,
  kSaved = 128
};

std::uint8_t flags_of(const Note& note) {
  const auto flag = [](bool set, Flag value) { return set ? int{value} : 0; };
  return flag(note.claim.has_value(), kClaim) | flag(note.claim && note.claim->settled, kSettled) |
         flag(note.answer.has_value(), kAnswer) | flag(note.answer && note.answer->intact, kIntact) |
         flag(note.hurry, kHurry) | flag(note.prompt, kPrompt) | flag(note.final, kFinal) |
         flag(note.saved.has_value(), kSaved);
}

}  // namespace

Bytes encode(const Note& note) {
  TALLYRUN_CHECK(note.consumed <= note.held && note.held <= note.received);
  Bytes bytes;
  bytes.reserve(32);
  Writer writer{bytes};
  writer.fixed(flags_of(note));
  for (const std::uint64_t field :
       {note.roster_version, note.counter, std::uint64_t{note.consumers}, note.checkpoint, note.promised,
        note.counter_synced, note.held, note.held - note.consumed, note.received - note.held}) {
    writer.varint(field);
  }
  if (note.saved) writer.varint(*note.saved);
  if (note.claim) {
    writer.varint(note.claim->incarnation);
    writer.varint(note.claim->adopted);
  }
  if (note.answer) {
    writer.varint(note.answer->end);
    writer.varint(note.answer->landmark.height);
    writer.fixed(note.answer->landmark.mark);
    writer.varint(note.answer->checkpoint);
    writer.varint(note.answer->consumers);
  }
  if (note.tells_previous()) writer.varint(note.previous);
  return bytes;
}

std::optional<Note> parse_note(ByteView bytes) {
  Reader reader{bytes};
  const auto flags = reader.fixed<std::uint8_t>();
  Note note{.roster_version = reader.varint(),
            .counter = reader.varint(),
            .consumers = static_cast<std::uint32_t>(reader.varint(UINT16_MAX)),
            .checkpoint = reader.varint(),
            .final = (flags & kFinal) != 0,
            .hurry = (flags & kHurry) != 0,
            .prompt = (flags & kPrompt) != 0,
            .promised = reader.varint(),
            .counter_synced = reader.varint(),
            .held = reader.varint()};
  note.consumed = note.held - reader.varint(note.held);
  note.received = note.held + reader.varint(UINT64_MAX - note.held);
  if ((flags & kSaved) != 0) note.saved = reader.varint();
  if ((flags & kClaim) != 0) note.claim = Claim{reader.varint(), reader.varint(), (flags & kSettled) != 0};
  if ((flags & kAnswer) != 0) {
    note.answer = Answer{.end = reader.varint(),
                         .landmark = {reader.varint(), reader.fixed<ledger::Mark>()},
                         .checkpoint = reader.varint(),
                         .intact = (flags & kIntact) != 0,
                         .consumers = static_cast<std::uint32_t>(reader.varint(UINT16_MAX))};
  }
  if (note.tells_previous()) note.previous = reader.varint();
  if (!reader.ok()) return std::nullopt;
  return note;
}

}  // namespace tallyrun::custody
