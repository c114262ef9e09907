// note = flags roster_version epoch counter floor watermarks floors echoed_epoch echoed_counter
//        held mark:8 (held - consumed) floor_held watermarks_held [saved] [extensions]
// Fields without a size are varints.
// An older peer ignores unknown flags, so a new one may announce no bytes. New fields are extensions.
#include "custody/talking/note.h"

#include "base/extensions.h"
#include "base/struct_codec.h"

namespace tallyrun::custody {
namespace {

enum Flag : std::uint32_t {
  kHurry = 1,
  kSettled = 2,
  kFinal = 4,
  kWitness = 8,
  kUnderway = 16,
  kSaved = 32,
  kWantsSaved = 64,
  kOrphans = 128,
  kExtensions = 512,
  kRestarts = 4096,
  kStandby = 8192,
  kAwaitsFloor = 16384,
  kStandbyClear = 32768,
  kStopsClear = 65536,
  kTakenOver = 131072
};

enum Extension : std::uint8_t { kTime = 1, kEchoedTime = 2, kAllowance = 3, kPassed = 4, kStandbyLevel = 5 };

bool has_extensions(const Note& note) {
  return note.time_ms > 0 || note.echoed_time_ms > 0 || note.allowance || !note.passed.empty() ||
         note.standby_level > 0;
}

std::uint64_t flags_of(const Note& note) {
  const auto flag = [](bool set, Flag value) { return set ? std::uint64_t{value} : 0; };
  return flag(note.hurry, kHurry) | flag(note.settled, kSettled) | flag(note.final, kFinal) |
         flag(note.saved.has_value(), kSaved) | flag(note.wants_saved, kWantsSaved) |
         flag(note.is_witness, kWitness) | flag(note.underway, kUnderway) | flag(note.has_orphans, kOrphans) |
         flag(has_extensions(note), kExtensions) | flag(note.restarts, kRestarts) |
         flag(note.has_standby, kStandby) | flag(note.awaits_floor, kAwaitsFloor) |
         flag(note.is_standby_clear, kStandbyClear) | flag(note.stops_clear, kStopsClear) |
         flag(note.has_taken_over, kTakenOver);
}

}  // namespace

Bytes encode(const Note& note) {
  const ledger::Sequence held = note.held.next;
  TALLYRUN_CHECK(note.consumed <= held);
  Bytes bytes;
  bytes.reserve(40);
  Writer writer{bytes};
  writer.varints({flags_of(note), note.roster_version, note.pulse.epoch, note.pulse.counter, note.floor,
                  note.watermarks, note.floors, note.echo.epoch, note.echo.counter, held});
  writer.fixed(note.held.mark);
  writer.varints({held - note.consumed, note.floor_held, note.watermarks_held});
  if (note.saved) writer.varint(*note.saved);
  const auto extend = [&](Extension tag, std::uint64_t value) {
    if (value > 0) write_extension(writer, tag, [value](Writer& out) { out.varint(value); });
  };
  extend(kTime, note.time_ms);
  extend(kEchoedTime, note.echoed_time_ms);
  if (note.allowance) write_extension(writer, kAllowance, [&](Writer& out) { out.varint(*note.allowance); });
  if (!note.passed.empty()) {
    write_extension(writer, kPassed, [&](Writer& out) {
      out.varint(note.passed.size());
      for (const MemberId member : note.passed) out.varint(index_of(member));
    });
  }
  extend(kStandbyLevel, note.standby_level);
  if (has_extensions(note)) end_extensions(writer);
  return bytes;
}

std::optional<Note> parse_note(ByteView bytes) {
  Reader reader{bytes};
  const auto has = [flags = reader.varint()](Flag flag) { return (flags & flag) != 0; };
  Note note{.roster_version = reader.varint(),
            .pulse = {reader.varint(), reader.varint()},
            .floor = reader.varint(),
            .watermarks = reader.varint(),
            .floors = reader.varint(),
            .final = has(kFinal),
            .settled = has(kSettled),
            .hurry = has(kHurry),
            .echo = {reader.varint(), reader.varint()},
            .held = {reader.varint(), reader.fixed<ledger::Mark>()}};
  note.consumed = note.held.next - reader.varint(note.held.next);
  note.underway = has(kUnderway);
  note.has_orphans = has(kOrphans);
  note.restarts = has(kRestarts);
  note.has_standby = has(kStandby);
  note.awaits_floor = has(kAwaitsFloor);
  note.is_standby_clear = has(kStandbyClear);
  note.stops_clear = has(kStopsClear);
  note.has_taken_over = has(kTakenOver);
  note.floor_held = reader.varint();
  note.watermarks_held = reader.varint();
  note.is_witness = has(kWitness);
  note.wants_saved = has(kWantsSaved);
  if (has(kSaved)) note.saved = reader.varint();
  if (has(kExtensions)) {
    read_extensions(reader, [&](std::uint64_t tag, Reader& value) {
      if (tag == kTime) note.time_ms = value.varint(INT64_MAX);
      if (tag == kEchoedTime) note.echoed_time_ms = value.varint(INT64_MAX);
      if (tag == kAllowance) note.allowance = value.varint();
      if (tag == kStandbyLevel) note.standby_level = static_cast<std::uint32_t>(value.varint(UINT32_MAX));
      for (auto left = tag == kPassed ? value.varint(kPassedNamedMax) : 0; left > 0 && value.ok(); --left)
        note.passed.push_back(member_at(value.varint(UINT16_MAX)));
    });
  }
  if (!reader.done()) return std::nullopt;
  return note;
}

}  // namespace tallyrun::custody
