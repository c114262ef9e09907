#pragma once

#include <optional>

#include "ledger/tip.h"

namespace tallyrun::custody {

// A point of a stream, with enough of the hash before it to tell one history from another.
struct Landmark {
  std::uint64_t height = 0;
  ledger::Mark mark = 0;

  static Landmark at(const ledger::Tip& tip) { return {tip.height, ledger::mark_of(tip.hash)}; }
  auto operator<=>(const Landmark&) const = default;
};

// An origin's word that it has started anew. It is repeated until the peer has settled on it.
struct Claim {
  ledger::Incarnation incarnation = 0;
  // How much of the earlier incarnations' blocks is adopted: so far or, once settled, for good.
  Offset adopted = 0;
  bool settled = false;

  bool operator==(const Claim&) const = default;
};

// What a peer that has synced a fence knows of the claimant.
struct Answer {
  Offset end = 0;
  Landmark landmark;             // at `end`
  std::uint64_t checkpoint = 0;  // the height of the claimant's latest
  bool intact = false;           // it has not lost its memory of the claimant
  std::uint32_t consumers = 0;   // how many named consumers the claimant had

  bool operator==(const Answer&) const = default;
};

// All that one member says to another with every heartbeat. It states, and never asks, so that losing or
// repeating one is harmless. About 16 bytes when it has neither claim nor answer.
struct Note {
  // Of the sender.
  std::uint64_t roster_version = 0;
  std::uint64_t counter = 0;
  std::uint32_t consumers = 0;
  std::uint64_t checkpoint = 0;  // the height of its latest
  // The first sequence that it has not saved. Only in service, and in reply to a claim or with `final`.
  std::optional<ledger::Sequence> saved;
  bool final = false;  // it is leaving, and will save no more
  std::optional<Claim> claim;
  bool hurry = false;   // somebody waits: sync and reply at once
  bool prompt = false;  // say at once when more of its stream has been received

  // Of the recipient and its stream. All but `received` is synced.
  ledger::Incarnation promised = 0;
  std::uint64_t counter_synced = 0;
  // The first sequences that are not: consumed <= held <= received.
  ledger::Sequence consumed = 0, held = 0, received = 0;
  std::optional<Answer> answer;  // until the fence is settled

  // The sender's incarnation that wrote the last block which its present one adopted.
  ledger::Incarnation previous = 0;

  bool tells_previous() const { return saved || (claim && claim->settled); }
  bool operator==(const Note&) const = default;
};

Bytes encode(const Note& note);
std::optional<Note> parse_note(ByteView bytes);

}  // namespace tallyrun::custody
