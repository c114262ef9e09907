// What members say to each other only now and then. Any letter may be lost, so the asker repeats.
#pragma once

#include <variant>

#include "custody/checking/fork.h"
#include "custody/talking/note.h"

namespace tallyrun::custody {

// "This is where I am in that origin's stream. What do you hold?"
struct Inquiry {
  MemberId origin{};
  Landmark landmark;

  bool operator==(const Inquiry&) const = default;
};

struct Testimony {
  Inquiry inquiry;
  bool agrees = false;
  std::optional<ledger::Seal> instead;  // its block there if that is another or, if trimmed, its checkpoint's
  Offset synced = 0;
  std::uint64_t checkpoint = 0;  // the height of the latest that it holds
  ledger::Incarnation promised = 0;

  bool operator==(const Testimony&) const = default;
};

// Names a document that may be too large for one letter: a member's checkpoint, or else the roster.
using Subject = std::optional<MemberId>;

struct Want {
  Subject subject;
  std::uint64_t from = 0;

  bool operator==(const Want&) const = default;
};

struct Piece {
  Subject subject;
  std::uint64_t version = 0, size = 0, from = 0;
  Bytes bytes;

  bool operator==(const Piece&) const = default;
};

using Letter = std::variant<Inquiry, Testimony, Fork, Want, Piece>;

Bytes encode(const Letter& letter);
std::optional<Letter> parse_letter(ByteView bytes);

}  // namespace tallyrun::custody
