// note   = flags roster_version floor proposal promised counter_synced
//          held mark:8 (held - consumed) floor_held
//          [saved] [claim] [previous] [answer] [kept] [extensions] [attestation]
// claim  = incarnation adopted run count attempt*
// Fields without a size are varints, and `answer`, `kept` and `attestation` are as declared.
// An older peer ignores unknown flags, so a new one may announce no bytes. New fields are extensions.
#include "custody/talking/note.h"

#include "base/extensions.h"
#include "base/struct_codec.h"

namespace tallyrun::custody {
namespace {

// Those of a quiet network come first, and so take one byte.
enum Flag : std::uint16_t {
  kHurry = 1,
  kPrompt = 2,
  kFinal = 4,
  kSaved = 8,
  kClaim = 16,
  kSettled = 32,
  kAnswer = 64,
  kKept = 128,
  kUnderway = 256,
  kExtensions = 512
};

std::uint64_t flags_of(const Note& note) {
  const auto flag = [](bool set, Flag value) { return set ? std::uint64_t{value} : 0; };
  return flag(note.claim.has_value(), kClaim) | flag(note.claim && note.claim->settled, kSettled) |
         flag(note.answer.has_value(), kAnswer) | flag(note.hurry, kHurry) | flag(note.prompt, kPrompt) |
         flag(note.final, kFinal) | flag(note.saved.has_value(), kSaved) |
         flag(note.kept.has_value(), kKept) | flag(note.underway, kUnderway);
}

}  // namespace

Bytes encode(const Note& note) {
  const ledger::Sequence held = note.held.next;
  TALLYRUN_CHECK(note.consumed <= held);
  Bytes bytes;
  bytes.reserve(40);
  Writer writer{bytes};
  writer.varints({flags_of(note), note.roster_version, note.floor, note.proposal, note.promised,
                  note.counter_synced, held});
  writer.fixed(note.held.mark);
  writer.varints({held - note.consumed, note.floor_held});
  if (note.saved) writer.varint(*note.saved);
  if (note.claim) {
    writer.varints({note.claim->incarnation, note.claim->adopted, note.claim->run});
    write_struct(writer, note.claim->attempts);
  }
  if (note.tells_previous()) writer.varint(note.previous);
  if (note.answer) write_struct(writer, *note.answer);
  if (note.kept) write_struct(writer, *note.kept);
  if (note.attestation) write_struct(writer, *note.attestation);
  return bytes;
}

std::optional<Note> parse_note(ByteView bytes) {
  Reader reader{bytes};
  const auto has = [flags = reader.varint()](Flag flag) { return (flags & flag) != 0; };
  Note note{.roster_version = reader.varint(),
            .floor = reader.varint(),
            .proposal = reader.varint(),
            .final = has(kFinal),
            .hurry = has(kHurry),
            .prompt = has(kPrompt),
            .promised = reader.varint(),
            .counter_synced = reader.varint(),
            .held = {reader.varint(), reader.fixed<ledger::Mark>()}};
  note.consumed = note.held.next - reader.varint(note.held.next);
  note.underway = has(kUnderway);
  note.floor_held = reader.varint();
  if (has(kSaved)) note.saved = reader.varint();
  if (has(kClaim)) {
    note.claim = Claim{reader.varint(), reader.varint(), has(kSettled), reader.varint()};
    note.claim->attempts.resize(reader.varint(Claim::kAttemptsMax));
    for (ledger::Incarnation& attempt : note.claim->attempts) attempt = reader.varint();
  }
  if (note.tells_previous()) note.previous = reader.varint();
  if (has(kAnswer)) note.answer = read_struct<Answer>(reader);
  if (has(kKept)) note.kept = read_struct<Attestation>(reader);
  if (has(kExtensions)) skip_extensions(reader);
  if (reader.left() > 0) note.attestation = read_struct<Attestation>(reader);
  if (note.attestation && note.attestation->consumers.size() > kConsumersMax) reader.fail();
  if (note.kept && note.kept->consumers.size() > kConsumersMax) reader.fail();
  if (!reader.ok()) return std::nullopt;
  return note;
}

}  // namespace tallyrun::custody
