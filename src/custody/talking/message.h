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
  ledger::Sequence spared = 0;  // the first that it has not synced, or that its consumers have not passed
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

// "I have synced these streams up to these proposals, and my named consumers have passed them."
struct Confirmations {
  static constexpr std::size_t kStreamsMax = 64;
  // Eight bytes of a digest that the sender has salted, so that no origin can make two proposals agree in
  // them.
  using Tag = std::uint64_t;

  std::uint64_t salt = 0;
  std::map<MemberId, Tag> proposals;  // by origin
  bool wants_reply = false;           // about the same streams

  Tag tag_of(const ledger::Digest& proposal) const {
    return ledger::mark_of(ledger::Hasher{}.fixed(salt).bytes(proposal).finish());
  }
  bool operator==(const Confirmations&) const = default;
};

// From a voter to an origin: its signature on that origin's proposal.
struct Endorsement {
  ledger::Signature signature{};

  bool operator==(const Endorsement&) const = default;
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

// To a voter, from a member that is new or has lost its disk: "How far may these streams be trimmed?"
struct ReleasesQuery {
  MemberId first{};

  bool operator==(const ReleasesQuery&) const = default;
};

struct ReleasesReply {
  static constexpr std::size_t kStreamsMax = 96;

  MemberId first{};
  bool is_known = false;
  std::vector<ledger::Sequence> safe_from;  // of that origin, and of those with the next ids

  bool operator==(const ReleasesReply&) const = default;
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
    std::variant<ChainQuery, ChainReply, Fork, FragmentRequest, Fragment, Confirmations, Endorsement,
                 RosterDigest, IncarnationQuery, IncarnationEnd, HoldingsQuery, Holdings, ReleasesQuery,
                 ReleasesReply, TailQuery, TailPart, CutoffNews, Countersignature, SignatureRequest,
                 SignatureReply, quorum::Question, quorum::Answer, quorum::PreparesQuery, quorum::Prepares>;

Bytes encode(const Message& message);
// UNIMPLEMENTED for a kind that only a later release knows, which is no fault of the sender.
absl::StatusOr<Message> parse_message(ByteView bytes);

}  // namespace tallyrun::custody
