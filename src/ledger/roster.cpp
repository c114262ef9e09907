#include "ledger/roster.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

namespace tallyrun::ledger {
namespace {

template <typename Entry, typename Id>
const Entry* find_by_id(const std::vector<Entry>& entries, Id id) {
  // Until somebody leaves, an id is its entry's place.
  if (const auto place = static_cast<std::size_t>(id); place < entries.size() && entries[place].id == id)
    return &entries[place];
  const auto found =
      std::partition_point(entries.begin(), entries.end(), [&](const Entry& entry) { return entry.id < id; });
  return found != entries.end() && found->id == id ? &*found : nullptr;
}

template <typename Entry>
void sort_by_id(std::vector<Entry>& entries) {
  std::stable_sort(entries.begin(), entries.end(),
                   [](const Entry& a, const Entry& b) { return a.id < b.id; });
}

template <typename Entry>
bool ids_rise(const std::vector<Entry>& entries) {
  const auto out_of_order = [](const Entry& a, const Entry& b) { return a.id >= b.id; };
  return std::adjacent_find(entries.begin(), entries.end(), out_of_order) == entries.end();
}

// Names end up in logs, metrics, web pages and file names.
bool is_plain(std::string_view text, std::string_view punctuation, std::size_t size_max) {
  return text.size() <= size_max && std::all_of(text.begin(), text.end(), [&](unsigned char letter) {
           return (letter < 0x80 && std::isalnum(letter)) || punctuation.find(letter) != punctuation.npos;
         });
}

std::optional<std::string> flaw_of(const Member& member) {
  if (member.name.empty() || !is_plain(member.name, "-_.", 64)) {
    return "needs a name of 1 to 64 letters, digits, '-', '_' or '.'";
  }
  if (!is_plain(member.address, "-_.:[]%", 260)) return "needs an address such as \"example.com:7400\"";
  if (!(member.weight >= 1e-6 && member.weight <= 1e6)) return "needs a weight from 0.000001 to 1000000";
  if (index_of(member.id) == UINT16_MAX) return "needs an id below 65535";  // or there would be no next
  if (member.keys.empty()) return "needs a key";
  if (!ids_rise(member.producers)) return "needs a different id for each producer, in rising order";
  for (const Producer& producer : member.producers) {
    if (!producer.may_sign_under(producer.added_in) || producer.added_in == 0)
      return "needs producers that are added in version 1 or later, and revoked only after that";
    if (!is_plain(producer.name, "-_.", 64)) {
      return "needs producers' names of at most 64 letters, digits, '-', '_' or '.'";
    }
  }
  return std::nullopt;
}

// An id names a stream, so one that was forgotten could be given to another.
absl::Status check_history(const Roster& present, const Roster& next) {
  for (const auto* list : {&present.members, &present.former_members}) {
    for (const Member& member : *list) {
      const bool has_left = list == &present.former_members;
      if (next.find_present_or_former(member.id) && !(has_left && next.find(member.id))) continue;
      return absl::InvalidArgumentError(
          fmt::format("\"{}\" must stay listed under id {}, as a former member once it has left; to come "
                      "back it needs a new id",
                      member.name, index_of(member.id)));
    }
  }
  return absl::OkStatus();
}

// What an entry says about the versions up to `version`.
auto past_of(const Producer* producer, std::uint64_t version) {
  using Past = std::tuple<PublicKey, std::uint64_t, std::uint64_t>;
  if (producer == nullptr || producer->added_in > version) return Past{};
  return Past{producer->key, producer->added_in,
              std::min(producer->revoked_in.value_or(UINT64_MAX), version + 1)};
}

// Otherwise members would judge one block differently, depending on which roster they have.
absl::Status check_producers(const Member& present, const Member& next, std::uint64_t version) {
  for (const Member* listing : {&present, &next}) {
    for (const Producer& producer : listing->producers) {
      if (past_of(present.find(producer.id), version) == past_of(next.find(producer.id), version)) continue;
      return absl::InvalidArgumentError(
          fmt::format("producer {} of \"{}\" must keep its key and its past; add or revoke one only in a "
                      "version above {}",
                      static_cast<std::uint32_t>(producer.id), present.name, version));
    }
  }
  return absl::OkStatus();
}

absl::Status check_producers(const Roster& present, const Roster& next) {
  for (const auto* list : {&present.members, &present.former_members}) {
    for (const Member& member : *list)
      TALLYRUN_TRY(check_producers(member, *next.find_present_or_former(member.id), present.version));
  }
  return absl::OkStatus();
}

}  // namespace

const Producer* Member::find(ProducerId producer) const { return find_by_id(producers, producer); }

std::vector<PublicKey> Member::keys_at(std::uint64_t height) const {
  std::vector<PublicKey> good = keys;
  for (const RetiredKey& retired : retired_keys) {
    if (height <= retired.last_height) good.push_back(retired.key);
  }
  return good;
}

const Member* Roster::find(MemberId id) const { return find_by_id(members, id); }

const Member* Roster::find(std::string_view name) const {
  for (const Member& member : members) {
    if (member.name == name) return &member;
  }
  return nullptr;
}

const Member* Roster::find(const PublicKey& key) const {
  for (const Member& member : members) {
    if (std::find(member.keys.begin(), member.keys.end(), key) != member.keys.end()) return &member;
  }
  return nullptr;
}

const Member* Roster::find_present_or_former(MemberId id) const {
  const Member* present = find(id);
  return present ? present : find_by_id(former_members, id);
}

std::span<const PublicKey> Roster::keys_of(MemberId id) const {
  const Member* member = find_present_or_former(id);
  if (!member) return {};
  return member->keys;
}

std::string Roster::name_of(MemberId id) const {
  const Member* member = find_present_or_former(id);
  return member ? member->name : fmt::format("member {}", index_of(id));
}

MemberId Roster::next_member_id() const {
  std::size_t next = 0;
  for (const auto* list : {&members, &former_members}) {
    for (const Member& member : *list) next = std::max(next, index_of(member.id) + 1);
  }
  return member_at(next);
}

void Roster::sort() {
  for (auto* list : {&members, &former_members}) {
    sort_by_id(*list);
    for (Member& member : *list) sort_by_id(member.producers);
  }
}

void Roster::sign(const SigningKey& operator_signing_key) {
  sort();
  operator_key = operator_signing_key.public_key();
  signature = operator_signing_key.sign(digest());
}

std::optional<RosterFlaw> find_flaw(const Roster& roster) {
  if (roster.members.empty()) return RosterFlaw{nullptr, "the roster needs at least one member"};
  if (!(roster.receiver_floor >= Rate{} && roster.receiver_floor <= kUnlimited)) {
    return RosterFlaw{nullptr, "the receiver floor must be a rate, or zero for the default"};
  }
  if (roster.retention < 0s || roster.retention > kRetentionMax || roster.retention % 1ms != 0s)
    return RosterFlaw{nullptr, "the retention must be whole milliseconds, up to ten years"};
  std::set<MemberId> ids;
  std::set<std::string_view> names;
  std::set<PublicKey> keys;
  for (const auto* list : {&roster.members, &roster.former_members}) {
    for (const Member& member : *list) {
      std::optional<std::string> flaw = flaw_of(member);
      if (!ids.insert(member.id).second) flaw = "has another member's id; give it one that was never used";
      if (list == &roster.members && !names.insert(member.name).second) flaw = "needs a name of its own";
      if (list == &roster.members && member.end) flaw = "cannot have an end before it is removed";
      for (const PublicKey& key : member.keys_at(0)) {
        if (!keys.insert(key).second) flaw = "has a key that is listed already; each member makes its own";
      }
      if (flaw) return RosterFlaw{&member, fmt::format("member \"{}\" {}", member.name, *flaw)};
    }
  }
  if (!ids_rise(roster.members) || !ids_rise(roster.former_members)) {
    return RosterFlaw{nullptr, "members must be listed by rising id"};
  }
  return std::nullopt;
}

absl::Status check_contents(const Roster& roster) {
  const std::optional<RosterFlaw> flaw = find_flaw(roster);
  return flaw ? absl::InvalidArgumentError(flaw->text) : absl::OkStatus();
}

absl::Status check(const Roster& roster) {
  TALLYRUN_TRY(check_contents(roster));
  if (verify(roster.operator_key, roster.digest(), roster.signature)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      "the operator's signature does not match the roster; after an edit, the operator must sign it again");
}

absl::Status check_successor(const Roster& present, const Roster& next) {
  if (next.network != present.network) return absl::InvalidArgumentError("the roster is another network's");
  if (next.operator_key != present.operator_key) {
    return absl::InvalidArgumentError("the roster is not signed with this network's operator key");
  }
  if (next.version <= present.version) {
    return absl::FailedPreconditionError(
        fmt::format("the roster has version {}; it needs one above {}", next.version, present.version));
  }
  TALLYRUN_TRY(check(next));
  TALLYRUN_TRY(check_history(present, next));
  return check_producers(present, next);
}

}  // namespace tallyrun::ledger
