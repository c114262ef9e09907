// What members say to each other about how far the streams have got. Every voter sends every member a vote
// for most blocks, so one takes only a byte and its part of a MAC. docs/wire-format.md has the layout.
#pragma once

#include <optional>

#include "quorum/change_log.h"
#include "quorum/promise.h"

namespace tallyrun::quorum {

// Stands for a block's hash. Only its two ends know the key, so no origin can make two blocks agree in it.
using Mac = std::uint32_t;
using MacKey = std::array<std::uint8_t, 16>;

struct Entry {
  enum class Kind : std::uint8_t {
    kVote,       // "I have synced this block, and my tip is in its epoch."
    kCommitted,  // "I know this block to be committed."
    kQuery,      // "I have synced this far, and have not seen it commit. What can you tell me, up to there?"
    kUnbundle,   // "I cannot check your bundles. Give each vote its own MAC for a while."
  };
  // An abridged height is known only modulo this.
  static constexpr Height kHeightCycle = 32;
  static constexpr std::size_t kBytesMax = 18;
  static constexpr std::size_t kBundleMax = 17;

  Kind kind = Kind::kVote;
  bool is_abridged = false;  // for the writer: it may be
  MemberId origin{};
  Mac mac = 0;  // a query has none
  Height height = 0;
  // So many abridged votes from this one on share its MAC, which is the XOR of theirs. The others have zero.
  std::uint8_t bundle = 1;

  // Of the heights that it may mean, the one nearest to `guess`.
  Height height_near(Height guess) const;
  // If it is not abridged.
  std::size_t bytes() const;
  bool operator==(const Entry&) const = default;
};

// Those of a voter's crash vector that it has numbered from `after` + 1 to `through`.
struct Starts {
  static constexpr std::size_t kPreparesMax = 6;

  ChangeLog::Serial after = 0, through = 0;
  std::uint64_t tag = 0;  // of the whole vector
  std::vector<Prepare> prepares;

  bool operator==(const Starts&) const = default;
};

struct VoteFrame {
  Epoch epoch = 0;                   // the sender's
  std::vector<Entry> entries;
  ChangeLog::Serial last_start = 0;  // the votes count only where the sender's starts are known this far
  std::optional<Starts> starts;
  std::optional<ChangeLog::Serial> acknowledged;  // of the receiver's starts

  // Without the entries.
  std::size_t head_bytes() const;
  bool operator==(const VoteFrame&) const = default;
};

// Puts the entries in the order that is shortest, and bundles those of the first `ripe` that can be.
void pack(std::vector<Entry>& entries, std::size_t ripe);
void write_votes(Writer& out, const VoteFrame& frame);
std::optional<VoteFrame> parse_votes(ByteView text);

// Votes that were given under another configuration fit no block.
MacKey mac_key(const ledger::PairSecret& secret, const ledger::Digest& configuration);
Mac mac_of(const MacKey& key, MemberId voter, Epoch epoch, Entry::Kind kind, const ledger::Digest& block);

}  // namespace tallyrun::quorum
