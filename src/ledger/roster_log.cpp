#include "ledger/roster_log.h"

#include <fmt/core.h>

#include <algorithm>

#include "ledger/roster_chain.h"

namespace tallyrun::ledger {
namespace {

using Shared = std::shared_ptr<const Roster>;

bool is_commit_sound(const Roster& roster) {
  const Roster* const parent = roster.parent.roster.get();
  return endorses(roster, *roster.commit, Phase::kConfirm, roster.digest()) ||
         (parent != nullptr && endorses(*parent, *roster.commit, Phase::kPrecommit, roster.digest()));
}

// Each names its place, so none can be left out or repeated.
bool are_decisions_sound(const Roster& roster) {
  std::uint64_t least = 0, most = position_of(roster).decisions - roster.decisions.size();
  return std::ranges::all_of(roster.decisions, [&](const Decision& it) {
    const std::uint64_t place = it.commit.decisions;
    return std::exchange(least, place + 1) <= place && place <= most++ &&
           endorses(roster, it.commit, Phase::kPrecommit, digest_of_decision(roster.network, it.text));
  });
}

}  // namespace

LogPosition position_of(const Roster& roster) {
  LogPosition position{roster.version};
  for (const Roster* step = &roster; step != nullptr; step = step->parent.roster.get())
    position.decisions += step->decisions.size();
  return position;
}

Slot slot_after(const Roster& roster) {
  return {roster.network, roster.digest(), position_of(roster).decisions};
}

Digest statement(const Slot& slot, Phase phase, std::uint64_t round, const Digest& entry) {
  Hasher hasher{"tallyrun roster vote v1", slot.network};
  hasher.bytes(slot.roster).fixed(slot.decisions).fixed(static_cast<std::uint8_t>(phase)).fixed(round);
  return hasher.bytes(entry).finish();
}

Digest digest_of_decision(const NetworkId& network, ByteView text) {
  return Hasher{"tallyrun decision v1", network}.bytes(text).finish();
}

// One honest voter's word shows that a roster is in force. A last resort must not spread on so little.
std::size_t endorsers_needed(const Roster& roster, Phase phase) {
  return phase == Phase::kConfirm && !roster.is_last_resort() ? roster.weak_quorum() : roster.commit_quorum();
}

bool endorses(const Roster& roster, const Endorsement& endorsement, Phase phase, const Digest& entry) {
  if (endorsement.phase != phase || endorsement.signatures.size() < endorsers_needed(roster, phase))
    return false;
  Slot slot = slot_after(roster);
  if (std::exchange(slot.decisions, endorsement.decisions) < endorsement.decisions) return false;
  const Digest signed_digest = statement(slot, phase, endorsement.round, entry);
  return std::ranges::all_of(endorsement.signatures, [&](const auto& it) {
    const Member* const signer = roster.find(it.first);
    return signer != nullptr && signer->voter && verify(signer->keys, signed_digest, it.second);
  });
}

absl::Status check_votes(const Roster& roster) {
  if ((!roster.commit || is_commit_sound(roster)) &&
      (roster.decisions.empty() || are_decisions_sound(roster)))
    return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("the voters' signatures do not match roster {}", roster.version));
}

VotesOfChain votes_of(const Roster& roster) {
  VotesOfChain votes;
  Digest digest = roster.digest();
  for (const Roster* step = &roster; step != nullptr; step = step->parent.roster.get()) {
    if (step->commit || !step->decisions.empty()) votes[digest] = {step->commit, step->decisions};
    digest = step->parent.digest;
  }
  return votes;
}

absl::StatusOr<Shared> with_votes(const Shared& roster, const VotesOfChain& votes) {
  if (!roster || votes.empty()) return roster;
  std::vector<Roster::Parent> steps{{roster->digest(), roster}};
  while (steps.back().roster->parent.roster) steps.push_back(steps.back().roster->parent);
  std::ranges::reverse(steps);
  Shared last;
  for (const auto& [digest, step] : steps) {
    const auto found = votes.find(digest);
    const bool gains_commit = found != votes.end() && found->second.commit && !step->commit;
    const bool gains_decisions =
        found != votes.end() && found->second.decisions.size() > step->decisions.size();
    if (!gains_commit && !gains_decisions && last == step->parent.roster) {
      last = step;
      continue;
    }
    Roster next = *step;
    next.parent.roster = last;
    if (gains_commit) next.commit = found->second.commit;
    if (gains_decisions) next.decisions = found->second.decisions;
    if (gains_commit || gains_decisions) TALLYRUN_TRY(check_votes(next));
    last = share(std::move(next));
  }
  return last;
}

// Voters sign only under a roster in force, so a proof also stands for the rosters before it.
Shared enacted_part(Shared roster, Source source) {
  while (roster->parent.roster && !roster->commit &&
         !(source == Source::kOperator && roster->is_last_resort()))
    roster = roster->parent.roster;
  return roster;
}

absl::StatusOr<Shared> join(const Shared& ours, const Shared& theirs) {
  const Standing standing = standing_of(*theirs, *ours);
  if (standing == Standing::kKnown) return with_votes(ours, votes_of(*theirs));
  if (standing == Standing::kNewer) return with_votes(theirs, votes_of(*ours));
  return absl::AbortedError("the two chains of rosters part ways");
}

}  // namespace tallyrun::ledger
