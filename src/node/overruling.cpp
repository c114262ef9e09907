#include "node/overruling.h"

#include <algorithm>

#include "ledger/checkpoint.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_changes.h"

namespace tallyrun::node {
namespace {

using ledger::Member;

void carry_keys(Member& ours, const Member& theirs, const ledger::Roster& rival) {
  const bool they_rotated = theirs.key() != ours.key() && ledger::has_ever_had(rival, ours.id, ours.key());
  for (const ledger::PublicKey& key : theirs.keys) {
    if (!ours.has_had(key))
      ours.keys.insert(they_rotated && key == theirs.key() ? ours.keys.begin() : ours.keys.end(), key);
  }
  for (const ledger::RetiredKey& retired : theirs.retired_keys) {
    if (std::erase(ours.keys, retired.key) > 0 || !ours.has_had(retired.key))
      ours.retired_keys.push_back(retired);
  }
}

// Their blocks then pass only once the governors name them, with `roster retire-keys`.
void carry_keys_as_retired(Member& ours, const Member& theirs) {
  for (const ledger::PublicKey& key : theirs.keys) {
    if (!ours.has_had(key)) ours.retired_keys.push_back({.key = key});
  }
}

// A key stands for one member, and a member needs a key. So it is left with one that nobody has.
void disown_keys(Member& member, const ledger::NetworkId& network) {
  const Member was = member;
  ledger::Hasher hasher{"tallyrun no key v1", network};
  member.keys = {{hasher.fixed(static_cast<std::uint32_t>(member.id)).finish()}};
  carry_keys_as_retired(member, was);
}

bool has_key_of_another(const Member& member, const ledger::Roster& draft) {
  return std::ranges::any_of(
      draft.everybody(), [&](const Member* it) { return it->id != member.id && it->has_had(member.key()); });
}

// It cannot be undone, and those who ordered it knew only their own side.
std::optional<ledger::StreamEnd> without_erasure(std::optional<ledger::StreamEnd> end) {
  if (end) end->trimmed = false;
  return end;
}

Member without_erasure(Member member) {
  member.end = without_erasure(member.end);
  return member;
}

// The other side may have delivered all that it has named since they parted.
void carry_later_blocks(Member& ours, const Member& theirs, const Member& shared) {
  if (theirs.end && theirs.end != shared.end && ours.end && theirs.end->tip.offset > ours.end->tip.offset)
    ours.end = without_erasure(theirs.end);
  for (const ledger::RetiredKey& their : theirs.retired_keys) {
    const auto our = std::ranges::find(ours.retired_keys, their.key, &ledger::RetiredKey::key);
    if (their.last.height > our->last.height && std::ranges::count(shared.retired_keys, their) == 0)
      our->last = their.last;
  }
}

// A side that had the member since they parted, and has named no end, may have let it save beyond the
// other's.
void carry_end(Member& ours, const Member& theirs, bool was_member_of_both) {
  if (was_member_of_both && !(ours.end && theirs.end)) return ours.end.reset();
  if (!ours.end) ours.end = without_erasure(theirs.end);
}

// The other side went by the highest of its chain, and what lies below that may be gone. No node goes by a
// floor beyond the end.
void carry_floor(Member& ours, const ledger::Roster& rival) {
  const auto floor_of = [](const Member& it) {
    return ledger::parse_checkpoint(it.floor).value_or(ledger::Checkpoint{}).tip;
  };
  for (const ledger::Roster* step : rival.chain()) {
    const Member* const theirs = step->find_present_or_former(ours.id);
    if (theirs == nullptr) continue;
    const ledger::Tip floor = floor_of(*theirs);
    const auto ends_before = [&](const Member& it) { return it.end && it.end->tip.offset < floor.offset; };
    if (floor.height > floor_of(ours).height && !ends_before(ours) && !ends_before(*theirs))
      ours.floor = theirs->floor;
  }
}

// What either side took for valid stays so. What either side revoked signs nothing from `version` on, and nor
// does an id that they gave to different keys.
void carry_producers(Member& ours, std::span<const ledger::Producer> theirs, std::uint64_t version) {
  for (const ledger::Producer& their : theirs) {
    const auto our = std::ranges::find(ours.producers, their.id, &ledger::Producer::id);
    if (our == ours.producers.end()) {
      ours.producers.push_back(their);
      continue;
    }
    if (!our->has_key(their.key)) our->rival_keys.push_back(their.key);
    for (const ledger::PublicKey& key : their.rival_keys) {
      if (!our->has_key(key)) our->rival_keys.push_back(key);
    }
    our->added_in = std::min(our->added_in, their.added_in);
    if (their.ratified.height > our->ratified.height) our->ratified = their.ratified;
    if (our->revoked_in || their.revoked_in || !our->rival_keys.empty())
      our->revoked_in = std::max(our->revoked_in.value_or(version), their.revoked_in.value_or(version));
  }
  std::ranges::sort(ours.producers, {}, &ledger::Producer::id);
}

// Readers know a stream by its member's name, and nobody can tell which of two newcomers has saved under an
// id.
void give_up_shared_ids(ledger::Roster& draft, const ledger::Roster& void_rival) {
  for (const Member& theirs : void_rival.members) {
    const Member* const found = draft.find_present_or_former(theirs.id);
    if (void_rival.parent.roster->find_present_or_former(theirs.id) != nullptr || found == nullptr ||
        found->name == theirs.name || found->has_had(theirs.key()))
      continue;
    Member ours = *found;
    for (auto* list : {&draft.members, &draft.former_members}) std::erase(*list, ours);
    ours.name = ledger::name_for_both(ours.name, theirs.name);
    ours.leaving = false;
    draft.former_members.push_back(std::move(ours));
    draft.sort();
  }
}

absl::Status fit_members(ledger::Roster& draft) {
  if (draft.members.empty()) {
    return absl::FailedPreconditionError(
        "between them the rivals have removed every member, for good; propose a newcomer with `tallyrun "
        "roster add`, and overrule with --amend");
  }
  draft.sort();
  draft.fit_voters();
  return absl::OkStatus();
}

// The member may have saved batches under the void roster, and those must stay valid. No more than that.
void carry_void_signers(Member& ours, const ledger::Roster& rival, std::uint64_t version) {
  const Member* const theirs = rival.find(ours.id);
  if (theirs == nullptr) return;
  const bool is_newcomer = rival.parent.roster->find_present_or_former(ours.id) == nullptr;
  if (is_newcomer) carry_keys_as_retired(ours, *theirs);
  for (ledger::Producer their : theirs->producers) {
    if (!is_newcomer && their.added_in != rival.version) continue;
    const ledger::Producer* our = ours.find(their.id);
    // Its blocks can only now begin to spread, and the time for that runs from the version that revokes it.
    their.revoked_in = our == nullptr            ? version
                       : our->has_key(their.key) ? our->revoked_in
                                                 : rival.version + 1;
    carry_producers(ours, {&their, 1}, version);
  }
}

}  // namespace

void replace(ledger::Roster& draft, const ledger::Roster& proposal) {
  draft.replaces.insert(proposal.digest());
  draft.replaces.insert(proposal.replaces.begin(), proposal.replaces.end());
  skip_past(draft, proposal);
}

void replace(ledger::Roster& draft, const ledger::Digest& proposal) {
  draft.replaces.insert(proposal);
  ++draft.version;
}

void skip_past(ledger::Roster& draft, const ledger::Roster& rival) {
  draft.version = std::max({draft.version, draft.parent.roster->version + 2, rival.version + 1});
}

absl::Status carry_over(ledger::Roster& draft, const ledger::Roster& rival) {
  // A node that has followed the rival may have stored what only that level allows.
  draft.feature_level = std::max(draft.feature_level, rival.feature_level);
  if (ledger::is_void(rival, draft)) {
    TALLYRUN_TRY(carry_over(draft, *rival.parent.roster));
    give_up_shared_ids(draft, rival);
    for (const Member* theirs : rival.everybody()) {
      if (draft.find_present_or_former(theirs->id)) continue;
      Member& ours = draft.former_members.emplace_back(without_erasure(*theirs));
      if (has_key_of_another(ours, draft)) disown_keys(ours, draft.network);
    }
    TALLYRUN_TRY(fit_members(draft));
    for (auto* list : {&draft.members, &draft.former_members}) {
      for (Member& ours : *list) carry_void_signers(ours, rival, draft.version);
    }
    return absl::OkStatus();
  }
  std::map<MemberId, Member> all;
  std::set<MemberId> former;
  for (const Member* member : draft.everybody()) all[member->id] = *member;
  for (const Member& member : draft.former_members) former.insert(member.id);
  const ledger::Roster& shared = *ledger::common_ancestor(rival, draft);
  for (const Member* theirs : rival.everybody()) {
    Member& ours = all.try_emplace(theirs->id, without_erasure(*theirs)).first->second;
    // If each branch gave the id to another newcomer, nobody can go on with it. What either has saved stays
    // valid.
    const bool is_another = ours.name != theirs->name;
    const auto is_ours = [&](const ledger::PublicKey& key) { return ours.has_had(key); };
    if (is_another && !std::ranges::all_of(theirs->keys_at(0), is_ours))
      ours.name = ledger::name_for_both(ours.name, theirs->name);
    if (is_another || !rival.find(theirs->id)) former.insert(theirs->id);
    if (has_key_of_another(*theirs, draft)) {
      if (!draft.find_present_or_former(ours.id)) {
        former.insert(ours.id);
        disown_keys(ours, draft.network);
      }
      carry_keys_as_retired(ours, *theirs);
    }
    carry_keys(ours, *theirs, rival);
    carry_producers(ours, theirs->producers, draft.version);
    const Member* const before = shared.find_present_or_former(ours.id);
    carry_later_blocks(ours, *theirs, before != nullptr ? *before : Member{});
    const bool was_member_of_both =
        draft.find_present_or_former(ours.id) && (!before || shared.find(ours.id));
    if (shared.version != rival.version) carry_end(ours, *theirs, was_member_of_both);
    carry_floor(ours, rival);
  }
  draft.members.clear();
  draft.former_members.clear();
  for (const auto& [id, member] : all)
    (former.contains(id) ? draft.former_members : draft.members).push_back(member);
  TALLYRUN_TRY(fit_members(draft));
  return ledger::check_keeps_revocations(rival, draft);
}

std::vector<std::string> changes_dropped(const ledger::Roster& draft, const ledger::Roster& rival) {
  const ledger::Roster& shared = *ledger::common_ancestor(rival, draft);
  std::vector<std::string> theirs = ledger::describe_changes(shared, rival);
  for (const std::string& ours : ledger::describe_changes(shared, draft)) std::erase(theirs, ours);
  std::erase_if(theirs, [](const std::string& line) { return line.starts_with("WARNING"); });
  return theirs;
}

}  // namespace tallyrun::node
