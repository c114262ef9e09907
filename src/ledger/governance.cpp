#include "ledger/governance.h"

#include <fmt/format.h>

#include <algorithm>

#include "ledger/boundary.h"
#include "ledger/roster_log.h"

namespace tallyrun::ledger {
namespace {

// Whether a key could sign a block that it could not sign before, or takes the present key's place.
bool widens_keys(const Member& before, const Member& after) {
  const auto was_listed = [&](const PublicKey& key) { return std::ranges::count(before.keys, key) > 0; };
  const auto is_no_wider = [&](const RetiredKey& it) {
    return was_listed(it.key) || std::ranges::count(before.retired_keys, it) > 0;
  };
  return after.key() != before.key() || !std::ranges::all_of(after.keys, was_listed) ||
         !std::ranges::all_of(after.retired_keys, is_no_wider);
}

bool adds_producer(const Member& before, const Member& after) {
  return std::ranges::any_of(after.producers, [&](const Producer& it) {
    const Producer* was = before.find(it.id);
    return !was || !was->has_keys_of(it);
  });
}

// The members of `parent` in whose name `roster` lets somebody new sign. A newcomer that takes a name does
// that too, since people know members by their names.
std::vector<const Member*> members_concerned(const Roster& parent, const Roster& roster) {
  std::vector<const Member*> concerned;
  for (const Member* after : roster.everybody()) {
    const Member* before = parent.find_present_or_former(after->id);
    if (before && !widens_keys(*before, *after) && !adds_producer(*before, *after)) continue;
    if (!before) before = parent.find_present_or_former(after->name);
    if (before) concerned.push_back(before);
  }
  return concerned;
}

// The voters have judged a roster that they have committed, and earlier releases had no such rule.
bool ends_stream_in_voters_place(const Roster& parent, const Roster& roster, const Member& after) {
  const Member* const before = parent.find_present_or_former(after.id);
  if (!after.end || roster.commit || (before && before->end == after.end)) return false;
  constexpr std::uint32_t kFirstLevelWithVotes = 2;
  if (parent.feature_level < kFirstLevelWithVotes && votes_of(parent).empty()) return false;
  const std::optional<StreamEnd> end = Withdrawals::of(parent, after.id).end;
  return !end || end->tip != after.end->tip || end->last_read != after.end->last_read;
}

std::string reason_for_recovery(const Roster& parent, const Roster& roster) {
  if (!roster.lost_keys.empty()) return "it declares a member's key lost";
  for (const Member* after : roster.everybody()) {
    const Member* const before = parent.find_present_or_former(after->id);
    if (before ? after->floor != before->floor : !after->floor.empty()) return "it sets a stream's floor";
    if (ends_stream_in_voters_place(parent, roster, *after)) return "it ends a stream in the voters' place";
  }
  // Otherwise an ordinary quorum could appoint a recovery quorum of its own.
  if (roster.governance != parent.governance) return "it changes the governors or their quorums";
  return roster.is_last_resort() ? "it takes effect without the voters" : "";
}

std::vector<std::string> governors_who_signed(const Governance& governance, const Signatures& signatures) {
  std::vector<std::string> names;
  for (const Governor& governor : governance.governors) {
    if (signatures.contains(governor.key)) names.push_back(governor.name);
  }
  return names;
}

bool all_have_signed(const VersionedList<Member>& members, const Signatures& signatures) {
  return std::ranges::all_of(members, [&](const Member& it) { return signatures.contains(it.key()); });
}

}  // namespace

Governance with_default_quorums(std::vector<Governor> governors) {
  const auto count = static_cast<std::uint32_t>(governors.size());
  const std::uint32_t quorum = count / 2 + 1;
  return {std::move(governors), quorum, std::min(count, std::max(quorum + 1, 2 * count / 3 + 1))};
}

std::string Approval::shortfall() const {
  std::vector<std::string> parts;
  if (!unanimous && governors_signed.size() < quorum) {
    const std::size_t missing = quorum - governors_signed.size();
    parts.push_back(fmt::format("{} more governor{}", missing, missing == 1 ? "" : "s"));
  }
  for (const std::string& member : members_missing) parts.push_back("member " + member);
  return fmt::format("{}", fmt::join(parts, " and "));
}

Approval approval_of(const Roster& roster) {
  const Roster* const parent = roster.parent.roster.get();
  const Governance& governance = parent ? parent->governance : roster.governance;
  Approval approval{.quorum = governance.quorum,
                    .governors_signed = governors_who_signed(governance, roster.signatures)};
  if (!parent) return approval;

  approval.reason = reason_for_recovery(*parent, roster);
  if (!approval.reason.empty()) approval.quorum = governance.recovery_quorum;
  approval.unanimous = all_have_signed(parent->members, roster.signatures);
  for (const Member* member : members_concerned(*parent, roster)) {
    if (!roster.is_signed_by(member->key()) && !roster.lost_keys.contains(member->id))
      approval.members_missing.push_back(member->name);
  }
  return approval;
}

bool lists_quorum_of(const Roster& roster, const Signatures& signatures) {
  return governors_who_signed(roster.governance, signatures).size() >= roster.governance.quorum ||
         all_have_signed(roster.members, signatures);
}

bool is_signed_by_quorum_of(const Roster& roster, const Digest& digest, const Signatures& signatures) {
  const auto holds_if_listed = [&](const PublicKey& key) {
    return !signatures.contains(key) || verify(key, digest, signatures.at(key));
  };
  return lists_quorum_of(roster, signatures) &&
         std::ranges::all_of(roster.governance.governors, holds_if_listed, &Governor::key) &&
         std::ranges::all_of(roster.members, holds_if_listed, &Member::key);
}

bool may_sign(const Roster& roster, const PublicKey& key) {
  if (roster.governance.find(key)) return true;
  const Roster* const parent = roster.parent.roster.get();
  return parent &&
         (parent->governance.find(key) ||
          std::ranges::any_of(parent->everybody(), [&](const Member* it) { return it->key() == key; }));
}

}  // namespace tallyrun::ledger
