// What members say to each other only now and then. Any message may be lost, so the asker repeats.
#pragma once

#include <map>
#include <variant>

#include "custody/talking/fork.h"
#include "custody/talking/note.h"

namespace tallyrun::custody {

// "This is where I am in that origin's stream. What do you hold?"
struct ChainQuery {
  MemberId origin{};
  Landmark landmark;

  bool operator==(const ChainQuery&) const = default;
};

struct ChainReply {
  ChainQuery query;
  bool agrees = false;
  std::optional<ledger::Seal> instead;  // its block there if that is another or, if trimmed, its checkpoint's
  Offset synced = 0;
  std::uint64_t checkpoint = 0;  // the height of the latest that it holds
  ledger::Incarnation promised = 0;

  bool operator==(const ChainReply&) const = default;
};

// Names a document that may be too large for one message: a member's checkpoint, or else the roster.
using Subject = std::optional<MemberId>;

struct FragmentRequest {
  Subject subject;
  std::uint64_t from = 0;
  std::uint64_t since = 0;  // of the chain of rosters, only the versions above this

  bool operator==(const FragmentRequest&) const = default;
};

struct Fragment {
  Subject subject;
  std::uint64_t version = 0, size = 0, from = 0;
  Bytes bytes;

  bool operator==(const Fragment&) const = default;
};

// "As far as I am concerned, these streams may be trimmed up to these heights."
struct Confirmations {
  static constexpr std::size_t kStreamsMax = 40;

  struct Heights {
    std::uint64_t confirmed = 0;
    std::uint64_t trimmed = 0;  // by the sender itself

    bool operator==(const Heights&) const = default;
  };
  std::map<MemberId, Heights> heights;
  bool wants_reply = false;  // with the recipient's heights of the same streams

  bool operator==(const Confirmations&) const = default;
};

// "I lack these streams from these offsets on. Have you trimmed that?"
struct GapQuery {
  static constexpr std::size_t kStreamsMax = 64;

  std::map<MemberId, Offset> gaps;

  bool operator==(const GapQuery&) const = default;
};

struct GapReply {
  static constexpr std::size_t kStreamsMax = 20;

  enum class Finding {
    kNotTrimmed,  // the sender holds the gap, or would have had to confirm its trimming and has not
    kCannotSay,   // the sender is new, or has lost data of that stream too
    kTrimmed,
    kCouldTrim,  // the sender holds the gap, and lacks only others' confirmations to trim it
  };
  struct Answer {
    Offset from = 0;  // as it was asked
    Finding finding{};
    ledger::Digest checkpoint{};  // at which it was trimmed, or could be

    bool operator==(const Answer&) const = default;
  };
  std::map<MemberId, Answer> answers;

  bool operator==(const GapReply&) const = default;
};

// To a former member: "You are no longer in the roster, which now has this version."
struct Removal {
  std::uint64_t roster_version = 0;

  bool operator==(const Removal&) const = default;
};

// "This is the roster that I follow."
struct RosterDigest {
  std::uint64_t version = 0;
  ledger::Digest digest{};

  bool operator==(const RosterDigest&) const = default;
};

// To an origin: "Where on your chain do the blocks of this incarnation of yours end?"
struct IncarnationQuery {
  ledger::Incarnation incarnation = 0;

  bool operator==(const IncarnationQuery&) const = default;
};

struct IncarnationEnd {
  ledger::Incarnation incarnation = 0;
  Offset end = 0;

  bool operator==(const IncarnationEnd&) const = default;
};

using Message = std::variant<ChainQuery, ChainReply, Fork, FragmentRequest, Fragment, Confirmations, GapQuery,
                             GapReply, Removal, RosterDigest, IncarnationQuery, IncarnationEnd>;

Bytes encode(const Message& message);
std::optional<Message> parse_message(ByteView bytes);

}  // namespace tallyrun::custody
