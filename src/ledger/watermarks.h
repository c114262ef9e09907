// The two signed lists by which streams are trimmed. What either says stays true, so an old one still counts,
// and anybody may pass it on. docs/custody.md has the rules.
#pragma once

#include "ledger/roster.h"
#include "ledger/tip.h"

namespace tallyrun::ledger {

// What a member needs no more of one stream.
struct Watermark {
  std::uint64_t height = 0;  // of the last such block, which has batches
  Mark mark = 0;             // of that block
  Sequence announced = 0;    // it grants no hold before this batch, and may sign up to there

  bool operator==(const Watermark&) const = default;
};

struct ListVersion {
  std::uint64_t keys_retired = 0;  // so a thief's lists rank below those of the next key
  Incarnation epoch = 0;
  std::uint64_t counter = 0;

  auto operator<=>(const ListVersion&) const = default;
};

// What a voter says of one stream.
struct VoterFloor {
  Tip tip;                        // nobody who is awaited needs what lies before
  std::uint64_t ripe = 0;         // the height up to which the retention is over, by its clock
  Sequence announced = 0;         // by the voter itself; zero while it does not know
  std::vector<MemberId> held_by;  // the first few whose watermarks keep the floor from rising
  Tip taken;                      // where its own copy is to begin, which is a floor too
  Incarnation epoch = 0;          // of the block before `tip`; zero if that is the end of a closed stream

  bool operator==(const VoterFloor&) const = default;
};

template <typename Entry>
struct SignedList {
  MemberId signer{};
  std::uint64_t roster_version = 0;
  ListVersion version;
  std::vector<Entry> streams;  // by origin
  Signature signature{};

  // Blank, if it has none.
  const Entry& of(MemberId origin) const {
    static const Entry kBlank;
    return index_of(origin) < streams.size() ? streams[index_of(origin)] : kBlank;
  }
  Digest digest(const NetworkId& network) const;
  // By a key of a present member that was not retired at its version.
  [[nodiscard]] bool is_signed(const Roster& roster) const;
  // No key of its signer has been retired since, so no thief can have made it.
  bool counts(const Roster& roster) const;
  bool operator==(const SignedList&) const = default;
};

using Watermarks = SignedList<Watermark>;
using FloorList = SignedList<VoterFloor>;

inline constexpr std::size_t kHoldersNamedMax = 4;
// Of either list, encoded.
constexpr std::size_t list_bytes_max(std::size_t streams) { return 128 + streams * 192; }

template <typename Entry>
Bytes encode(const SignedList<Entry>& list);
template <typename List>
std::optional<List> parse_list(ByteView bytes);

}  // namespace tallyrun::ledger
