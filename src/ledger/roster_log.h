// The roster log: the rosters that the voters have committed, and between them the voters' own decisions.
// Each entry carries the signatures that committed it, so it proves itself to whoever has the entries before.
//
// Two kinds of roster take effect without a vote: those of earlier releases, and a last resort, which
// operators install by hand. Their own voters then confirm them, and that is their proof.
#pragma once

#include "ledger/roster.h"

namespace tallyrun::ledger {

// Rises with each entry.
struct LogPosition {
  std::uint64_t version = 0;
  std::uint64_t decisions = 0;

  auto operator<=>(const LogPosition&) const = default;
};

LogPosition position_of(const Roster& roster);
Slot slot_after(const Roster& roster);

// The entry is a roster's digest, or that of a decision.
Digest statement(const Slot& slot, Phase phase, std::uint64_t round, const Digest& entry);
Digest digest_of_decision(const NetworkId& network, ByteView text);

// So many of that roster's voters must sign.
std::size_t endorsers_needed(const Roster& roster, Phase phase);
// Whether they have, in a slot of that roster.
[[nodiscard]] bool endorses(const Roster& roster, const Endorsement& endorsement, Phase phase,
                            const Digest& entry);
// Of the roster's own commit, if it has one, and of its decisions.
absl::Status check_votes(const Roster& roster);

// What the voters have added to one roster.
struct Votes {
  std::optional<Endorsement> commit;
  std::vector<Decision> decisions;
};
// By the roster's digest.
using VotesOfChain = std::map<Digest, Votes>;

VotesOfChain votes_of(const Roster& roster);
// The same chain, with those of these votes that it lacks. They are checked.
absl::StatusOr<std::shared_ptr<const Roster>> with_votes(const std::shared_ptr<const Roster>& roster,
                                                         const VotesOfChain& votes);

// Who has brought a chain.
enum class Source { kPeer, kOperator };
// Its last roster that may take effect as it is. Those after it are proposals.
std::shared_ptr<const Roster> enacted_part(std::shared_ptr<const Roster> roster, Source source);
// The longer of two chains in force, with the votes of both. ABORTED: they part ways.
absl::StatusOr<std::shared_ptr<const Roster>> join(const std::shared_ptr<const Roster>& ours,
                                                   const std::shared_ptr<const Roster>& theirs);

}  // namespace tallyrun::ledger
