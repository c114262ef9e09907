#include "ledger/roster_chain.h"

#include <fmt/format.h>

#include <algorithm>

#include "ledger/governance.h"
#include "ledger/roster_log.h"
#include "ledger/validity.h"

namespace tallyrun::ledger {
namespace {

// So that no roster can take a version that leaves no room for others.
constexpr std::uint64_t kSkipMax = 1 << 16;

// What an entry says about the versions up to `version`.
auto past_of(const Producer* producer, std::uint64_t version) {
  using Past = std::tuple<PublicKey, std::vector<PublicKey>, std::uint64_t, std::uint64_t>;
  if (producer == nullptr || producer->added_in > version) return Past{};
  return Past{producer->key, producer->rival_keys, producer->added_in,
              std::min(producer->revoked_in.value_or(UINT64_MAX), version + 1)};
}

// Whether all that was valid under `before` up to `version` is valid under `after`.
bool covers(const Producer* after, const Producer* before, std::uint64_t version) {
  if (before == nullptr || before->added_in > version) return true;
  return after != nullptr && after->has_keys_of(*before) && after->added_in <= before->added_in &&
         after->revoked_in.value_or(UINT64_MAX) >=
             std::min(before->revoked_in.value_or(UINT64_MAX), version + 1);
}

// Otherwise members would judge one block differently, depending on which roster they have. Earlier
// releases settled rival rosters with a last resort that allowed whatever either side had.
absl::Status check_producers(const Member& before, const Member& after, const Roster& roster) {
  const std::uint64_t version = roster.parent.roster->version;
  for (const Member* listing : {&before, &after}) {
    for (const Producer& producer : listing->producers) {
      const Producer *was = before.find(producer.id), *is = after.find(producer.id);
      // It may move either way, since the block that it names may turn out to be lost.
      if (was && is && was->ratified != Tip{} && is->ratified == Tip{}) {
        return absl::InvalidArgumentError(
            fmt::format(R"(producer "{}" of "{}" must stay ratified)", was->name, before.name));
      }
      const bool keeps_key = !was || (is && is->key == was->key);
      if (keeps_key && (roster.is_last_resort() ? covers(is, was, version)
                                                : past_of(was, version) == past_of(is, version)))
        continue;
      return absl::InvalidArgumentError(
          fmt::format("producer {} of \"{}\" must keep its key and its past; add or revoke one only in a "
                      "version above {}",
                      static_cast<std::uint32_t>(producer.id), before.name, version));
    }
  }
  return absl::OkStatus();
}

// Those also gave both names to an id that the rivals had given to two newcomers.
bool keeps_name(const Member& before, const Member& after, const Roster& roster) {
  constexpr std::size_t kLettersOfEach = 30;
  const bool is_shared =
      roster.is_last_resort() && !roster.find(after.id) && after.keys_at(0).size() > before.keys_at(0).size();
  return after.name == before.name ||
         (is_shared && after.name.starts_with(before.name.substr(0, kLettersOfEach) + "-or-"));
}

absl::Status check_link(const Roster& roster) {
  const Roster* const parent = roster.parent.roster.get();
  if (roster.parent.digest != (parent ? parent->digest() : Digest{}))
    return absl::InvalidArgumentError("the roster's parent is not the last one of its history");
  if (parent && roster.network != parent->network)
    return absl::InvalidArgumentError("the roster is another network's than its parent");
  if (parent && roster.feature_level < parent->feature_level)
    return absl::InvalidArgumentError(
        fmt::format("the feature level cannot fall below {}", parent->feature_level));
  if (parent && parent->order_from && roster.order_from != parent->order_from)
    return absl::InvalidArgumentError("the order has begun, and cannot end or begin again");
  if (roster.order_resumed.empty() ? parent && !parent->order_resumed.empty()
                                   : !(parent && parent->order_from))
    return absl::InvalidArgumentError(
        "only an order that has begun can be resumed, and that cannot be undone");
  if (parent && roster.is_in_format3 && !parent->is_in_format3)
    return absl::InvalidArgumentError("the roster must name its \"format\", as its parent does");
  if (!roster.replaces.empty() && !roster.skips_versions())
    return absl::InvalidArgumentError("a roster that replaces others must skip past their versions");
  if (std::ranges::any_of(roster.replaces, [&](const Digest& it) { return roster.descends_from(it); }))
    return absl::InvalidArgumentError("a roster cannot replace one of its own history");
  const std::uint64_t least = parent ? parent->version + 1 : 1;
  if (roster.version >= least && roster.version <= least + (parent ? kSkipMax : 0)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("the roster has version {}; it needs {}", roster.version, least));
}

// A key that is retired under one id may go on under another, if rival rosters gave its owner both.
absl::Status check_new_keys(const Roster& roster) {
  std::set<PublicKey> retired;
  for (const Member* member : roster.everybody()) {
    for (const RetiredKey& it : member->retired_keys) retired.insert(it.key);
  }
  for (const Member* member : roster.everybody()) {
    const Member* before =
        roster.parent.roster ? roster.parent.roster->find_present_or_former(member->id) : nullptr;
    for (const PublicKey& key : member->keys) {
      if (!retired.contains(key) || (before && std::ranges::count(before->keys, key) > 0)) continue;
      return absl::InvalidArgumentError(fmt::format(
          "member \"{}\" has a key that is listed already; each member makes its own", member->name));
    }
  }
  return absl::OkStatus();
}

// Even if a later version has forgotten the key.
bool has_ever_had(const Roster& roster, MemberId member, const PublicKey& key) {
  return std::ranges::any_of(roster.chain(), [&](const Roster* step) {
    const Member* const then = step->find_present_or_former(member);
    return then != nullptr && then->has_had(key);
  });
}

absl::Status check_keeps_revocations(const Roster& parent, const Roster& next) {
  for (const Member* before : parent.everybody()) {
    const Member* const after = next.find_present_or_former(before->id);
    // An id names a stream, so one that was forgotten could be given to another.
    if (!after || (!parent.find(before->id) && next.find(before->id))) {
      return absl::InvalidArgumentError(
          fmt::format("\"{}\" must stay listed under id {}, as a former member once it has left; to come "
                      "back it needs a new id",
                      before->name, index_of(before->id)));
    }
    if (after->key() != before->key() && has_ever_had(parent, before->id, after->key()))
      return absl::InvalidArgumentError(fmt::format("\"{}\" cannot go back to an older key", before->name));
    for (const Producer& was : before->producers) {
      const Producer* const is = after->find(was.id);
      if (was.revoked_in <= parent.version && was.revoked_in && is && is->has_key(was.key) &&
          is->may_sign_under(next.version)) {
        return absl::InvalidArgumentError(
            fmt::format(R"(producer "{}" of "{}" must stay revoked)", was.name, before->name));
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace

Roster child_of(std::shared_ptr<const Roster> parent) {
  Roster child = *parent;
  ++child.version;
  child.lost_keys.clear();
  child.replaces.clear();
  child.signatures.clear();
  child.commit.reset();
  child.decisions.clear();
  child.is_in_format3 = child.predates_votes = false;
  child.parent = {parent->digest(), std::move(parent)};
  return child;
}

absl::Status check_proposal(const Roster& roster) {
  TALLYRUN_TRY(check_contents(roster));
  TALLYRUN_TRY(check_link(roster));
  TALLYRUN_TRY(check_new_keys(roster));
  const Roster* const parent = roster.parent.roster.get();
  if (!parent) return absl::OkStatus();
  TALLYRUN_TRY(check_keeps_revocations(*parent, roster));
  for (const Member* before : parent->everybody()) {
    const Member& after = *roster.find_present_or_former(before->id);
    if (!keeps_name(*before, after, roster))
      return absl::InvalidArgumentError(fmt::format("\"{}\" must keep its name", before->name));
    TALLYRUN_TRY(check_producers(*before, after, roster));
  }
  return absl::OkStatus();
}

absl::Status check_step(const Roster& roster) {
  TALLYRUN_TRY(check_proposal(roster));
  const Digest digest = roster.digest();
  for (const auto& [key, signature] : roster.signatures) {
    if (may_sign(roster, key) && verify(key, digest, signature)) continue;
    return absl::InvalidArgumentError(fmt::format(
        "a signature does not match roster {}; after an edit, everybody must sign again", roster.version));
  }
  const Approval approval = approval_of(roster);
  if (approval.is_complete()) return check_votes(roster);
  return absl::InvalidArgumentError(
      fmt::format("roster {} still needs the signature of {}", roster.version, approval.shortfall()));
}

absl::Status check_chain(const Roster& roster, const Roster& trusted) {
  const Roster* const shared = common_ancestor(roster, trusted);
  for (const Roster* step : roster.chain()) {
    if (!shared || step == &roster || step->version > shared->version) TALLYRUN_TRY(check_step(*step));
  }
  return absl::OkStatus();
}

bool may_have_split_off(const Roster& roster, const Member& former) {
  const auto is_last_key = [&](const RetiredKey& it) { return void_key_after(it.key) == former.key(); };
  const auto has_removed_it = [&](const Roster* step) {
    return step->is_last_resort() && !step->find(former.id) && step->parent.roster->find(former.id);
  };
  return std::ranges::any_of(roster.chain(), has_removed_it) &&
         std::ranges::none_of(former.retired_keys, is_last_key);
}

const Roster* common_ancestor(const Roster& one, const Roster& other) {
  using Link = std::pair<const Roster*, Digest>;
  Link a{&one, one.digest()}, b{&other, other.digest()};
  while (a.first && b.first && a.second != b.second) {
    Link& higher = a.first->version >= b.first->version ? a : b;
    higher = {higher.first->parent.roster.get(), higher.first->parent.digest};
  }
  return b.first ? a.first : nullptr;
}

Standing standing_of(const Roster& offered, const Roster& present) {
  const Roster* const shared = common_ancestor(offered, present);
  if (!shared) return Standing::kForeign;
  if (shared->version == offered.version) return Standing::kKnown;
  return shared->version == present.version ? Standing::kNewer : Standing::kConflict;
}

}  // namespace tallyrun::ledger
