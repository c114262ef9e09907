// How a node asks a voter how far the streams go: after a start, and from then on once in a lease. An answer
// has as many streams as fit a message, and the asker then asks for the next.
#pragma once

#include <variant>

#include "quorum/ballot_state.h"
#include "quorum/handover.h"
#include "quorum/hard_state.h"
#include "quorum/vote.h"

namespace tallyrun::quorum {

struct Question {
  Prepare prepare;  // the asker's, which the voter promises before it answers
  ledger::Digest configuration{};
  std::uint32_t streams = 0;  // in the asker's roster
  std::uint64_t round = 0;    // so that no older answer counts
  MemberId first{};           // it is about this origin, and those with the next ids
  bool wants_promise = false;
  bool wants_hashes = false;  // only a voter that is catching up needs more than heights

  bool operator==(const Question&) const = default;
};

struct Answer {
  static constexpr std::size_t kStreamBytesMax = 720;

  std::uint64_t round = 0;
  Epoch epoch = 0;                   // the voter's
  ChangeLog::Serial last_start = 0;  // in its crash vector
  Handover::Word handover;
  // If that is wanted, in the part that has the asker's own stream; and with it, that stream's tip.
  std::optional<Promise> promise;
  std::optional<ledger::Tip> tip;
  MemberId first{};
  // Of that origin, and of those with the next ids.
  std::vector<Height> heights;
  std::vector<Standing> standings;
  std::vector<Mac> hashes;
  std::vector<Epoch> promised;  // with the hashes
  BallotProgress ballot;
  bool has_locked_roster = false;  // see CatchUp::Host

  bool operator==(const Answer&) const = default;
};

// "You have promised these members more than I have. Show me."
struct PreparesQuery {
  std::vector<MemberId> members;

  bool operator==(const PreparesQuery&) const = default;
};

// It is also how a node learns that a Prepare of its own stands in the way of its present one.
struct Prepares {
  static constexpr std::size_t kCountMax = 8;

  std::vector<Prepare> prepares;

  bool operator==(const Prepares&) const = default;
};

struct Letter {
  MemberId to{};
  std::variant<Question, Answer, PreparesQuery, Prepares> message;
};

}  // namespace tallyrun::quorum
