// Each struct is taken apart by a structured binding, so that a new field cannot be overlooked here.
#include "ledger/roster_changes.h"

#include <fmt/format.h>

#include "absl/time/time.h"
#include "ledger/checkpoint.h"
#include "ledger/governance.h"
#include "ledger/hex.h"

namespace tallyrun::ledger {
namespace {

using Lines = std::vector<std::string>;

template <typename... Values>
void say(Lines& lines, fmt::format_string<Values...> form, Values&&... values) {
  lines.push_back(fmt::format(form, std::forward<Values>(values)...));
}

template <typename Value>
void compare(Lines& lines, const std::string& what, const Value& before, const Value& after) {
  if (before == after) return;
  before == Value{} ? say(lines, "{} is {}", what, after)
                    : say(lines, "{} changes from {} to {}", what, before, after);
}

std::string text_of(Duration span) {
  return span == 0s ? "0s" : absl::FormatDuration(absl::FromChrono(span));
}

std::string text_of(Rate floor) {
  return floor > Rate{} ? fmt::format("{} Mbit/s", floor / Rate::megabits(1)) : "the default";
}

std::string addresses_of(const Member& member) {
  return fmt::format("{}", fmt::join(member.addresses(), " and "));
}

std::string text_of(const Tip& tip) {
  const auto& [offset, height, next_sequence, hash, mark] = tip;
  return fmt::format("after batch {} (block {}, {} bytes, hash {}{})", next_sequence - 1, height, offset,
                     to_hex(hash), mark == mark_of(hash) ? "" : fmt::format(", mark {:016x}", mark));
}

void compare(Lines& lines, const Governance& before, const Governance& after) {
  const auto& [governors, quorum, recovery_quorum] = after;
  for (const Governor& governor : before.governors) {
    if (std::ranges::count(governors, governor) == 0) say(lines, "governor {} is dismissed", governor.name);
  }
  for (const Governor& governor : governors) {
    if (std::ranges::count(before.governors, governor) == 0)
      say(lines, "{} becomes a governor, with key {}", governor.name, to_hex(governor.key));
  }
  compare(lines, "the quorum", before.quorum, quorum);
  compare(lines, "the recovery quorum", before.recovery_quorum, recovery_quorum);
}

std::string name_of(const std::string& member, const Producer& producer) {
  return producer.name.empty()
             ? fmt::format("{}'s producer number {}", member, static_cast<std::uint32_t>(producer.id))
             : fmt::format("{}'s producer '{}'", member, producer.name);
}

// A producer's past never changes, but for a roster that overrules.
void compare(Lines& lines, const std::string& member, const Producer* before, const Producer& after,
             std::uint64_t version) {
  const auto& [id, name, key, added_in, revoked_in, ratified, rival_keys] = after;
  const std::string who = name_of(member, after);
  if (!before)
    say(lines, "{} is added as number {}, with key {}", who, static_cast<std::uint32_t>(id), to_hex(key));
  const Producer was = before ? *before : Producer{id, name, key, added_in};
  if (!before && added_in > version) say(lines, "{} may sign only from version {} on", who, added_in);
  if (was.name != name) say(lines, "{} was {}", who, name_of(member, was));
  compare(lines, "the key of " + who, to_hex(was.key), to_hex(key));
  compare(lines, "the first roster of " + who, was.added_in, added_in);
  if (was.revoked_in && revoked_in) {
    compare(lines, "the roster that revokes " + who, *was.revoked_in, *revoked_in);
  } else if (was.revoked_in != revoked_in) {
    // Its version is told only if it is not at once, so that two branches' revocations read alike.
    say(lines, "{} is {}revoked{}", who, revoked_in ? "" : "no longer ",
        revoked_in > version ? fmt::format(", but only from version {} on", *revoked_in) : "");
  }
  for (const PublicKey& rival : rival_keys) {
    if (!was.has_key(rival))
      say(lines, "WARNING: until its revocation, key {} stands for {} too", to_hex(rival), who);
  }
  if (was.ratified != ratified)
    say(lines, "WARNING: although it is revoked, the batches of {} stand until {}", who, text_of(ratified));
}

void compare_keys(Lines& lines, const Member& before, const Member& after) {
  if (after.key() == void_key_after(before.key())) {
    say(lines, "{} gets a key that nobody can sign with", after.name);
  } else {
    compare(lines, after.name + "'s key", to_hex(before.key()), to_hex(after.key()));
  }
  for (const PublicKey& key : after.keys) {
    if (key != after.key() && std::ranges::count(before.keys, key) == 0)
      say(lines, "{}'s blocks may also be signed by key {}", after.name, to_hex(key));
  }
  for (const RetiredKey& retired : after.retired_keys) {
    if (std::ranges::count(before.retired_keys, retired) == 0)
      say(lines, "{}'s former key {} signs nothing {}", after.name, to_hex(retired.key),
          retired.last == Tip{} ? "more" : text_of(retired.last));
  }
  for (const PublicKey& key : before.keys_at(0)) {
    if (std::ranges::count(after.keys_at(0), key) == 0)
      say(lines, "WARNING: {}'s key {} is forgotten, so it stands for none of its blocks", after.name,
          to_hex(key));
  }
}

void compare_end(Lines& lines, const std::string& name, const std::optional<StreamEnd>& end) {
  if (!end) return say(lines, "{}'s stream no longer has an end", name);
  const auto& [tip, trimmed, last_read] = *end;
  say(lines, "{}'s stream ends {}", name, text_of(tip));
  if (last_read) say(lines, "{}'s last batch is in the block with hash {}", name, to_hex(*last_read));
  if (trimmed)
    say(lines, "WARNING: every node erases all of {}'s stream, once its consumers and the retention allow",
        name);
}

void compare_floor(Lines& lines, const std::string& name, const Bytes& floor) {
  const absl::StatusOr<Checkpoint> checkpoint = parse_checkpoint(floor);
  if (!checkpoint.ok()) return say(lines, "{}'s stream no longer has a floor by the governors", name);
  say(lines, "{}'s stream gets a floor {}", name, text_of(checkpoint->tip));
  say(lines,
      "WARNING: a node that lacks {}'s batches below that floor gives them up, and the others may erase them",
      name);
}

void compare(Lines& lines, const Member& before, const Member& after, std::uint64_t version) {
  const auto& [id, name, address, weight, keys, producers, retired_keys, leaving, end, voter, floor,
               other_addresses, suspended] = after;
  compare(lines, before.name + "'s name", before.name, name);
  compare(lines, name + "'s address", addresses_of(before), addresses_of(after));
  compare(lines, name + "'s weight", before.weight, weight);
  if (before.keys != keys || before.retired_keys != retired_keys) compare_keys(lines, before, after);
  for (const Producer& producer : before.producers) {
    if (!after.find(producer.id)) say(lines, "{} is forgotten", name_of(name, producer));
  }
  const std::map<PublicKey, const Producer*> revoked = revoked_keys_of(after);
  for (const Producer& producer : producers) {
    compare(lines, name, before.find(producer.id), producer, version);
    if (!before.find(producer.id) && !producer.revoked_in && revoked.contains(producer.key))
      say(lines, "WARNING: that key was revoked as {}, and may sign again",
          name_of(name, *revoked.at(producer.key)));
  }
  if (before.leaving != leaving)
    say(lines, "{} {}", name, leaving ? "is leaving, and saves no more" : "is no longer leaving");
  if (before.suspended != suspended) say(lines, "{} is {}suspended", name, suspended ? "" : "no longer ");
  if (suspended && !before.suspended)
    say(lines, "WARNING: the others erase what {} has not read, once its retention is over", name);
  if (before.voter != voter) say(lines, "{} {}", name, voter ? "becomes a voter" : "does not vote");
  if (before.end != end) compare_end(lines, name, end);
  if (before.floor != floor) compare_floor(lines, name, floor);
}

void compare_members(Lines& lines, const Roster& before, const Roster& after) {
  for (const Member* member : after.everybody()) {
    const Member* const old = before.find_present_or_former(member->id);
    Member was = old ? *old : Member{member->id, member->name, member->address, 1, {member->key()}};
    if (!old) was.other_addresses = member->other_addresses;
    if (!old)
      say(lines, "{} joins at {}, with key {}", member->name, addresses_of(*member), to_hex(member->key()));
    if (!after.find(member->id) && (!old || before.find(member->id))) {
      say(lines, "{} is removed", member->name);
      was.leaving = member->leaving;
      was.suspended = member->suspended;
    }
    compare(lines, was, *member, after.version);
  }
}

}  // namespace

std::vector<std::string> describe_changes(const Roster& before, const Roster& after) {
  const auto& [network, version, parent, governance, receiver_floor, retention, members, former_members,
               lost_keys, replaces, feature_level, quorum_share, keepers, longest_lag, longest_lag_bytes,
               gaps_max, order_from, order_resumed, is_in_format3, signatures, commit, decisions,
               predates_votes] = after;
  Lines lines;
  compare(lines, before.governance, governance);
  if (!before.members.empty() && feature_level > before.feature_level) {
    say(lines, "the feature level rises from {} to {}", before.feature_level, feature_level);
    say(lines,
        "WARNING: a node whose release lacks that level can no longer take part, and the level never falls");
  }
  compare(lines, "the voters' quorum share", to_string(before.quorum_share), to_string(quorum_share));
  if (const std::size_t voters = after.voters().size();
      quorum_share.is_valid() && after.commit_quorum() < before.quorum_share.of(voters)) {
    say(lines,
        "WARNING: {} of {} voters then commit a block, so ledgers agree only while fewer than {} are faulty",
        after.commit_quorum(), voters, 2 * after.commit_quorum() - voters);
  }
  compare(lines, "the number of keepers of each stream", before.keepers, keepers);
  const auto lag_text = [](const Roster& roster) {
    std::string text = roster.longest_lag > Duration{} ? text_of(roster.longest_lag) : "";
    if (roster.longest_lag_bytes > 0)
      text += fmt::format("{}{} bytes", text.empty() ? "" : " or ", roster.longest_lag_bytes);
    return text.empty() ? "unlimited" : text;
  };
  compare(lines, "the longest lag", lag_text(before), lag_text(after));
  if (after.has_longest_lag() && lag_text(before) != lag_text(after))
    say(lines, "WARNING: the others erase what a member has not read, once it lags by more than that");
  const auto gaps_text = [](std::uint32_t gaps) { return gaps > 0 ? std::to_string(gaps) : "the default"; };
  compare(lines, "the bound on the gaps in each member's numbers", gaps_text(before.gaps_max),
          gaps_text(gaps_max));
  if (gaps_max > before.gaps_max)
    say(lines, "WARNING: each member's gaps can then take about {} kB at every node", gaps_max / 4 + 1);
  if (order_from && !before.order_from) say(lines, "all streams are put into one order, for good");
  if (order_resumed != before.order_resumed) {
    say(lines, "WARNING: the order goes on after cut {}, and any later cut that a ledger has read is void",
        Reader{order_resumed}.varint());
  }
  compare(lines, "the receiver floor", text_of(before.receiver_floor), text_of(receiver_floor));
  compare(lines, "the retention", before.members.empty() ? "" : text_of(before.retention),
          text_of(retention));
  if (std::optional<std::string> warning = warning_of_retention(before.retention, retention))
    lines.push_back(*warning);
  for (const MemberId id : lost_keys)
    say(lines, "{} is declared to have LOST ITS KEY, and is not asked", after.name_of(id));
  compare_members(lines, before, after);
  return lines;
}

std::optional<std::string> warning_of_retention(Duration before, Duration after) {
  if (after >= before) return std::nullopt;
  return fmt::format(
      "WARNING: a batch that every member holds may be erased {}, also one that is stored already. A "
      "subscriber that is no named consumer can then miss it",
      after == 0s ? "AT ONCE" : "after only " + text_of(after));
}

std::vector<std::string> describe_changes(const Roster& roster) {
  Lines lines = describe_changes(roster.parent.roster ? *roster.parent.roster : Roster{}, roster);
  if (lines.empty()) lines.emplace_back("no change");
  if (roster.is_last_resort()) {
    lines.emplace_back(
        "WARNING: this is a last resort, which takes effect without the voters. If a quorum of them "
        "still runs anywhere, the network splits, and ledgers may differ");
  }
  for (const Digest& digest : roster.replaces) say(lines, "it voids proposal {:.16}", to_hex(digest));
  return lines;
}

std::map<PublicKey, const Producer*> revoked_keys_of(const Member& member) {
  std::map<PublicKey, const Producer*> keys;
  for (const Producer& producer : member.producers) {
    if (producer.revoked_in) keys.emplace(producer.key, &producer);
  }
  return keys;
}

std::string describe_step(const Roster& roster) {
  const Approval approval = approval_of(roster);
  Lines signers = approval.governors_signed;
  if (approval.unanimous) signers.emplace_back("all members");
  const Lines changes = roster.parent.roster
                            ? describe_changes(roster)
                            : Lines{fmt::format("founded with {} members", roster.members.size())};
  return fmt::format("version {} ({:.16}), signed by {}: {}", roster.version, to_hex(roster.digest()),
                     fmt::join(signers, ", "), fmt::join(changes, "; "));
}

}  // namespace tallyrun::ledger
