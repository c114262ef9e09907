#include "node/roster_edits.h"

#include <fmt/core.h>

#include "base/try.h"
#include "ledger/roster_changes.h"
#include "net/address.h"

namespace tallyrun::node {
namespace {

template <typename List>
absl::StatusOr<typename List::value_type*> find_named(List& all, std::string_view kind,
                                                      std::string_view name) {
  const auto found =
      std::find_if(all.begin(), all.end(), [&](const auto& each) { return each.name == name; });
  if (found == all.end()) return absl::NotFoundError(fmt::format(R"(the roster has no {} "{}")", kind, name));
  return &*found;
}

// The draft is not constant, so neither is what was found in it.
ledger::Member* to_edit(const ledger::Member* member) { return const_cast<ledger::Member*>(member); }

// The first roster has no rival, so its ids can be short.
ledger::ProducerId id_for_producer(const ledger::Roster& draft, const ledger::Member& member,
                                   const ledger::PublicKey& key) {
  if (draft.parent.roster) return ledger::producer_id_of(key);
  std::uint32_t number = 0;
  while (member.find(ledger::ProducerId{number}) != nullptr) ++number;
  return ledger::ProducerId{number};
}

// No member could take what lies beyond the end in force, so nobody can have waited for its readers. Of a
// stream that is erased already, the rest can only be given up too.
absl::Status check_erases_nothing_new(const ledger::Roster& draft, MemberId former,
                                      const ledger::StreamEnd& end, bool may_shorten) {
  const ledger::Member* const before =
      draft.parent.roster ? draft.parent.roster->find_present_or_former(former) : nullptr;
  if (!end.trimmed || before == nullptr || !before->end || end.tip.offset <= before->end->tip.offset ||
      (before->end->trimmed && may_shorten))
    return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "--trim would erase what lies beyond the stream's end, which the other members could not take; {}",
      before->end->trimmed ? "give that up with --shorten"
                           : "close the stream without it, and trim in a later roster"));
}

absl::Status check_addresses(const ledger::Member& member) {
  for (const std::string& address : member.addresses()) TALLYRUN_TRY(net::parse_address(address));
  return absl::OkStatus();
}

}  // namespace

absl::Status add_member(ledger::Roster& roster, ledger::Member entry) {
  TALLYRUN_TRY(check_addresses(entry));
  if (entry.weight != 1) {
    return absl::InvalidArgumentError(fmt::format(
        "the entry of {} claims a weight; take that out, and grant any with `roster set --weight`",
        entry.name));
  }
  entry.id = roster.next_member_id();
  if (roster.parent.roster) {
    for (ledger::Producer& producer : entry.producers) producer.id = ledger::producer_id_of(producer.key);
    std::ranges::sort(entry.producers, {}, &ledger::Producer::id);
  }
  roster.members.push_back(std::move(entry));
  roster.fit_voters();
  return absl::OkStatus();
}

absl::Status mark_leaving(ledger::Roster& roster, std::string_view name, bool leaving) {
  const auto member = find_named(roster.members, "member", name);
  TALLYRUN_TRY(member);
  (*member)->leaving = leaving;
  return absl::OkStatus();
}

absl::Status set_suspended(ledger::Roster& roster, std::string_view name, bool suspended) {
  const auto member = find_named(roster.members, "member", name);
  TALLYRUN_TRY(member);
  if (std::exchange((*member)->suspended, suspended) != suspended) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} is {} suspended", name, suspended ? "already" : "not"));
}

absl::Status remove_member(ledger::Roster& roster, std::string_view name) {
  const auto member = find_named(roster.members, "member", name);
  TALLYRUN_TRY(member);
  (*member)->leaving = (*member)->suspended = false;
  roster.former_members.push_back(**member);
  roster.members.erase(std::ranges::find(roster.members, roster.former_members.back()));
  roster.fit_voters();
  return absl::OkStatus();
}

absl::Status close_stream(ledger::Roster& roster, MemberId former, const ledger::StreamEnd& end,
                          bool may_shorten) {
  for (ledger::Member& member : roster.former_members) {
    if (member.id != former) continue;
    if (member.end && end.tip.offset < member.end->tip.offset && !may_shorten) {
      return absl::FailedPreconditionError(
          "the stream is closed at a later point already; ask another node or, if nobody can supply the "
          "rest, give it up with --shorten");
    }
    // A node that began at the trimmed end lacks the state against which later blocks are judged.
    if (member.end && member.end->trimmed && !end.trimmed)
      return absl::FailedPreconditionError("the stream is trimmed already; close it again only with --trim");
    TALLYRUN_TRY(check_erases_nothing_new(roster, former, end, may_shorten));
    member.end = end;
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError("only a former member's stream can be closed; remove it first");
}

absl::Status retire_keys(ledger::Roster& roster, MemberId member) {
  ledger::Member* const found = to_edit(roster.find_present_or_former(member));
  if (!found) return absl::NotFoundError(fmt::format("the roster has no member {}", index_of(member)));
  std::vector<ledger::PublicKey>& keys = found->keys;
  // A former member needs no key any more, but the roster must list one.
  const auto is_voided = [&](const ledger::RetiredKey& it) {
    return ledger::void_key_after(it.key) == keys.front();
  };
  if (roster.find(member) == nullptr && std::ranges::none_of(found->retired_keys, is_voided)) {
    keys.insert(keys.begin(), ledger::void_key_after(keys.front()));
    roster.lost_keys.insert(member);
  }
  if (keys.size() == 1) return absl::FailedPreconditionError(fmt::format("{} has no other key", found->name));
  for (; keys.size() > 1; keys.pop_back()) found->retired_keys.push_back({keys.back()});
  return absl::OkStatus();
}

absl::Status change_member(ledger::Roster& roster, std::string_view name, const MemberChange& change) {
  const auto found = find_named(roster.members, "member", name);
  TALLYRUN_TRY(found);
  ledger::Member& member = **found;
  if (!change.addresses.empty()) member.set_addresses(change.addresses);
  member.weight = change.weight.value_or(member.weight);
  member.voter = change.voter.value_or(member.voter);
  if (change.key) member.keys.insert(member.keys.begin(), *change.key);
  return check_addresses(member);
}

absl::Status add_producer(ledger::Roster& roster, std::string_view member, std::string name,
                          const ledger::PublicKey& key) {
  const auto found = find_named(roster.members, "member", member);
  TALLYRUN_TRY(found);
  auto& producers = (*found)->producers;
  if (find_named(producers, "producer", name).ok()) {
    return absl::AlreadyExistsError(
        fmt::format(R"({} has a producer "{}" already; choose another name)", member, name));
  }
  if (const auto revoked = ledger::revoked_keys_of(**found); revoked.contains(key)) {
    return absl::FailedPreconditionError(
        fmt::format(R"(that key was revoked as producer "{}"; make another key)", revoked.at(key)->name));
  }
  const ledger::ProducerId id = id_for_producer(roster, **found, key);
  if (const ledger::Producer* const other = (*found)->find(id)) {
    return absl::AlreadyExistsError(fmt::format(
        R"(producer "{}" has that key, or the id that follows from it; make another key)", other->name));
  }
  producers.insert(std::ranges::upper_bound(producers, id, {}, &ledger::Producer::id),
                   {id, std::move(name), key, roster.version});
  return absl::OkStatus();
}

absl::Status revoke_producer(ledger::Roster& roster, std::string_view member, std::string_view name) {
  const auto found = find_named(roster.members, "member", member);
  TALLYRUN_TRY(found);
  const auto producer = find_named((*found)->producers, "producer", name);
  TALLYRUN_TRY(producer);
  if (!(*producer)->revoked_in) (*producer)->revoked_in = roster.version;
  return absl::OkStatus();
}

absl::Status set_floor(ledger::Roster& roster, const ledger::Checkpoint& floor) {
  ledger::Member* const member = to_edit(roster.find_present_or_former(floor.origin));
  if (!member) return absl::NotFoundError("the checkpoint is of a stream that the roster lacks");
  if (member->end && floor.tip.offset > member->end->tip.offset) {
    return absl::FailedPreconditionError(
        "the floor would lie beyond the stream's end, where no node goes by it; ask another node, or move "
        "the end "
        "there first with `roster close`");
  }
  member->floor = encode(floor);
  return absl::OkStatus();
}

}  // namespace tallyrun::node
