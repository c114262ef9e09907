// What members say to each other only now and then. Any message may be lost, so the asker repeats.
// Each has a twin in schema/messages.proto, with the same fields in the same order.
#pragma once

#include <map>
#include <variant>

#include "custody/talking/cutoff.h"
#include "custody/talking/fork.h"
#include "custody/talking/note.h"
#include "quorum/answer.h"
#include "quorum/signing.h"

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
  std::optional<ledger::Seal> instead;  // its block there if that is another or, if trimmed, its floor's
  Offset synced = 0;
  std::uint64_t floor = 0;  // its height
  ledger::Incarnation promised = 0;
  std::uint64_t trimmed = 0;  // the height up to which it has
  // The roster under which it took that block, unless that was surely the latest.
  std::uint64_t reservation = 0;

  bool operator==(const ChainReply&) const = default;
};

// Names a document that may be too large for one message.
struct Subject {
  enum class Kind { kRoster, kFloor, kProposal, kCertificates };
  Kind kind = Kind::kRoster;
  MemberId origin{};  // of the stream

  auto operator<=>(const Subject&) const = default;
};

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

// "What have you released of these streams, and what do you keep?"
struct KeepingQuery {
  static constexpr std::size_t kStreamsMax = 16;

  std::vector<MemberId> origins;

  bool operator==(const KeepingQuery&) const = default;
};

// What a member says of one stream.
struct KeepingWord {
  ledger::Sequence released = 0;  // nobody need keep the batches before this one for the sender
  // Those before this one are committed and synced there. It erases none that a member has not released,
  // unless enough members above it keep that.
  ledger::Sequence kept = 0;
  std::uint64_t floor = 0;         // the height of the one that it has taken
  bool is_willing = false;         // it has released all that the origin has asked of it
  ledger::Sequence kept_from = 0;  // zero if its copy is whole from its floor on

  bool operator==(const KeepingWord&) const = default;
};

struct Keeping {
  using Word = KeepingWord;
  // A voter's signature on a checkpoint.
  struct Signed {
    ledger::Mark mark = 0;
    ledger::Signature signature{};

    bool operator==(const Signed&) const = default;
  };

  ledger::Incarnation incarnation = 0;  // the sender's
  std::map<MemberId, Word> words;       // by origin
  std::optional<Signed> proposal;       // the asker's

  bool operator==(const Keeping&) const = default;
};

// "This is the roster that I follow." It is also how a former member learns of its removal.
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

// From a member that is leaving: "How much have you synced of these streams?"
struct HoldingsQuery {
  MemberId first{};

  bool operator==(const HoldingsQuery&) const = default;
};

struct Holdings {
  static constexpr std::size_t kStreamsMax = 96;

  MemberId first{};
  std::vector<Offset>
      synced;  // of that origin, and of those with the next ids; each ends before its first damage

  bool operator==(const Holdings&) const = default;
};

// To a removed member: "Send me your blocks, from the one that holds byte `begin`, up to `end`."
struct TailQuery {
  Offset begin = 0, end = 0;
  std::uint64_t received = 0;  // so many bytes of them need not be sent again

  bool operator==(const TailQuery&) const = default;
};

struct TailPart {
  static constexpr std::size_t kBytesMax = 960;

  TailQuery place;  // with the beginning of the first block, and the bytes that come before these
  Bytes bytes;

  bool operator==(const TailPart&) const = default;
};

// "This is what I know of that origin's cutoffs."
struct CutoffNews {
  MemberId origin{};
  Cutoffs cutoffs;
  bool wants_reply = false;
  ledger::Incarnation proposed = 0;  // from the origin: whose cutoff it wants countersigned

  bool operator==(const CutoffNews&) const = default;
};

// From a member to an origin that recovers.
struct Countersignature {
  ledger::Signature signature{};

  bool operator==(const Countersignature&) const = default;
};

using quorum::SignatureReply;
using quorum::SignatureRequest;

using Message =
    std::variant<ChainQuery, ChainReply, Fork, FragmentRequest, Fragment, KeepingQuery, Keeping, RosterDigest,
                 IncarnationQuery, IncarnationEnd, HoldingsQuery, Holdings, TailQuery, TailPart, CutoffNews,
                 Countersignature, SignatureRequest, SignatureReply, quorum::Question, quorum::Answer,
                 quorum::PreparesQuery, quorum::Prepares>;

Bytes encode(const Message& message);
// UNIMPLEMENTED for a kind that only a later release knows, which is no fault of the sender.
absl::StatusOr<Message> parse_message(ByteView bytes);

}  // namespace tallyrun::custody
