// What members say to each other only now and then. Any message may be lost, so the asker repeats.
// Each has a twin in schema/messages.proto, with the same fields in the same order.
#pragma once

#include <map>
#include <variant>

#include "custody/talking/fork.h"
#include "custody/talking/note.h"
#include "order/entry.h"
#include "quorum/attestation.h"
#include "quorum/epoch_proof.h"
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
  std::uint64_t floor = 0;     // its height
  bool has_truncated = false;  // so what it has passed on may have been orphans
  bool ends_below = false;     // the landmark; on another branch, it may still have more bytes

  bool operator==(const ChainReply&) const = default;
};

// Names a document that may be too large for one message.
struct Subject {
  enum class Kind { kRoster, kCheckpoint, kWatermarks, kOrphans, kMotion, kFloors, kCuts };
  Kind kind = Kind::kRoster;
  MemberId origin{};  // of the stream, or the signer of a list

  auto operator<=>(const Subject&) const = default;
};

struct FragmentRequest {
  Subject subject;
  std::uint64_t from = 0;
  std::uint64_t since =
      0;  // of rosters, only the versions above this; of checkpoints, the last up to this height

  bool operator==(const FragmentRequest&) const = default;
};

struct Fragment {
  Subject subject;
  std::uint64_t version = 0, size = 0, from = 0;
  Bytes bytes;

  bool operator==(const Fragment&) const = default;
};

// "What do you have of these streams?"
struct KeepingQuery {
  static constexpr std::size_t kStreamsMax = 16;

  std::vector<MemberId> origins;

  bool operator==(const KeepingQuery&) const = default;
};

// What a member says of one stream.
struct KeepingWord {
  ledger::Sequence kept = 0;       // the batches before this one are committed and synced there
  std::uint64_t floor = 0;         // the height of the one that it has taken
  ledger::Sequence kept_from = 0;  // where its copy begins, if that is sound
  // Where the floor is the governors': the first sound stretch of its copy, which may begin below that.
  Offset offered_from = 0, offered_until = 0;

  bool operator==(const KeepingWord&) const = default;
};

struct Keeping {
  using Word = KeepingWord;

  ledger::Incarnation incarnation = 0;  // the sender's
  std::map<MemberId, Word> words;       // by origin

  bool operator==(const Keeping&) const = default;
};

// "This is the roster that I follow." It is also how a former member learns of its removal.
struct RosterDigest {
  std::uint64_t version = 0;
  ledger::Digest digest{};
  std::uint64_t decisions = 0;
  bool is_proven = false;
  std::optional<ledger::Signature> confirmation;  // a voter's, until it is

  bool operator==(const RosterDigest&) const = default;
};

// "This block does not commit. Has its stream gone on without it?"
struct BranchQuery {
  MemberId origin{};
  Landmark landmark;
  quorum::Epoch epoch = 0;  // of that block; zero if no proof is wanted

  bool operator==(const BranchQuery&) const = default;
};

// A long proof takes several, each with some of its promises.
struct BranchReply {
  static constexpr std::size_t kPromisesMax = 7;

  BranchQuery query;
  Offset committed = 0;
  bool is_refuted = false;  // another block is committed in its place
  std::optional<quorum::EpochProof> proof;
  std::uint32_t promises = 0;           // in the whole proof
  std::optional<ledger::Seal> instead;  // if there is no proof; it may show a fork
  std::uint64_t roster_version = 0;     // under which it was given. Releases up to 0.6.0 do not say

  bool operator==(const BranchReply&) const = default;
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

// To an origin: "I hold these blocks of yours, which you have gone on without."
struct OrphanOffer {
  ledger::Digest parcel{};

  bool operator==(const OrphanOffer&) const = default;
};

// "Each of their batches is committed" or else "will not be saved again".
struct OrphanVerdict {
  ledger::Digest parcel{};
  bool is_set_aside = false;

  bool operator==(const OrphanVerdict&) const = default;
};

// "How far had you seen these streams committed, so long ago or at that time, whichever is earlier?"
struct RecallQuery {
  std::uint64_t ticket = 0;
  MemberId first{};
  Duration age{};
  std::uint64_t time_ms = 0;  // by the wall clock; release 0.6.0 neither sends nor echoes it

  bool operator==(const RecallQuery&) const = default;
};

struct RecallReply {
  static constexpr std::size_t kStreamsMax = 96;

  RecallQuery query;
  // Of that origin, and of those with the next ids: the first batch that was not. Zero if it cannot say.
  std::vector<ledger::Sequence> committed;

  bool operator==(const RecallReply&) const = default;
};

// "This is the last slot of the order that I find valid."
struct Echo {
  order::Slot slot;

  bool operator==(const Echo&) const = default;
};

// "Which is your last cut of the order, and what was your page when that one was?"
struct CutQuery {
  std::uint64_t number = 0;

  bool operator==(const CutQuery&) const = default;
};

struct CutReply {
  CutQuery query;
  std::uint64_t last = 0;
  ledger::Digest page{};    // its SHA-256, or zeros
  order::Slot slot;         // of the last cut. Release 0.6.0 does not say
  bool lacks_page = false;  // none of its pages ends at that cut. Nor does 0.6.0 say this

  bool operator==(const CutReply&) const = default;
};

// From an origin with an empty log: "At which recent checkpoints of my stream could I go on?"
struct FootholdQuery {
  MemberId origin{};

  bool operator==(const FootholdQuery&) const = default;
};

struct FootholdReply {
  static constexpr std::size_t kTipsMax = 4;

  std::uint64_t begin = 0;        // the height at which the sender's copy does
  std::vector<ledger::Tip> tips;  // all are committed

  bool operator==(const FootholdReply&) const = default;
};

using quorum::SignatureReply;
using quorum::SignatureRequest;

using Message =
    std::variant<ChainQuery, ChainReply, Fork, FragmentRequest, Fragment, KeepingQuery, Keeping, RosterDigest,
                 BranchQuery, BranchReply, HoldingsQuery, Holdings, OrphanOffer, OrphanVerdict,
                 SignatureRequest, SignatureReply, quorum::Question, quorum::Answer, quorum::PreparesQuery,
                 quorum::Prepares, quorum::Attest, quorum::Attested, quorum::AttestationQuery,
                 quorum::AttestationReply, quorum::BallotWord, RecallQuery, RecallReply, Echo, CutQuery,
                 CutReply, FootholdQuery, FootholdReply>;

Bytes encode(const Message& message);
// UNIMPLEMENTED for a kind that only a later release knows, which is no fault of the sender.
absl::StatusOr<Message> parse_message(ByteView bytes);

}  // namespace tallyrun::custody
