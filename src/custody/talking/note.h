#pragma once

#include <optional>

#include "base/member_map.h"
#include "custody/talking/attestation.h"
#include "ledger/cursor.h"

namespace tallyrun::custody {

// Names one block, and with it the whole history before it.
struct Landmark {
  std::uint64_t height = 0;
  ledger::Digest hash{};

  static Landmark at(const ledger::Tip& tip) { return {tip.height, tip.hash}; }
  auto operator<=>(const Landmark&) const = default;
};

// An origin's word that it has started anew. It is repeated until the peer has settled on it.
struct Claim {
  ledger::Incarnation incarnation = 0;
  // How much of the earlier incarnations' blocks is adopted: so far or, once settled, for good.
  Offset adopted = 0;
  bool settled = false;
  // By its disk: the last incarnation that had settled before this one, and some that were claimed since.
  ledger::Incarnation run = 0;
  std::vector<ledger::Incarnation> attempts;

  static constexpr std::size_t kAttemptsMax = 6;  // all that the largest note has room for

  bool operator==(const Claim&) const = default;
};

// How much of the claimant's stream a peer has, once it has synced a fence. A floor counts as had.
struct Answer {
  Offset end = 0;
  Landmark landmark;     // at `end`
  bool intact = false;   // it has not lost its memory of the claimant
  bool vouches = false;  // it knew the claim's run, and has known no start since but that disk's

  bool operator==(const Answer&) const = default;
};

// All that one member says to another with every heartbeat. It states, and never asks, so that losing or
// repeating one is harmless. About 25 bytes without its optional parts.
struct Note {
  // Of the sender.
  std::uint64_t roster_version = 0;
  std::uint64_t floor = 0, proposal = 0;  // their heights, or zero
  // The first sequence that it has not saved. Only in service, and in reply to a claim or with `final`.
  std::optional<ledger::Sequence> saved;
  bool final = false;  // it is leaving, and will save no more
  std::optional<Claim> claim;
  ledger::Incarnation previous = 0;  // which wrote the last block that the present one adopted
  bool hurry = false;                // somebody waits: sync and reply at once
  bool prompt = false;               // say at once when more of its stream has been synced
  // With a claim or in a hurry, and otherwise once for each rise of the counter.
  std::optional<Attestation> attestation;

  // Of the recipient and its stream. All that it names is synced.
  ledger::Incarnation promised = 0;
  std::uint64_t counter_synced = 0;  // as attested by that incarnation
  ledger::Reach held{.next = 0};
  ledger::Sequence consumed = 0;  // the first that is not, and at most `held`
  bool underway = false;          // the block after `held` is on its way to the disk, however slowly
  // Its height, if that is more than the recipient has named. More than both while it takes a floor back.
  std::uint64_t floor_held = 0;
  std::optional<Answer> answer;     // until the fence is settled
  std::optional<Attestation> kept;  // while the recipient starts, or has gone back

  bool tells_previous() const { return saved || (claim && claim->settled); }
  bool operator==(const Note&) const = default;
};

// From each peer.
using LastNotes = MemberMap<Note>;

Bytes encode(const Note& note);
std::optional<Note> parse_note(ByteView bytes);

}  // namespace tallyrun::custody
