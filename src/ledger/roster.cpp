#include "ledger/roster.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "ledger/checkpoint.h"
#include "ledger/roster_codec.h"

namespace tallyrun::ledger {
namespace {

template <typename Entry, typename Id>
const Entry* find_by_id(const VersionedList<Entry>& entries, Id id) {
  // Until somebody leaves, an id is its entry's place.
  if (const auto place = static_cast<std::size_t>(id); place < entries.size() && entries[place].id == id)
    return &entries[place];
  const auto found =
      std::partition_point(entries.begin(), entries.end(), [&](const Entry& entry) { return entry.id < id; });
  return found != entries.end() && found->id == id ? &*found : nullptr;
}

template <typename Entry>
void sort_by_id(VersionedList<Entry>& entries) {
  std::stable_sort(entries.begin(), entries.end(),
                   [](const Entry& a, const Entry& b) { return a.id < b.id; });
}

template <typename Entry>
bool ids_rise(const VersionedList<Entry>& entries) {
  const auto out_of_order = [](const Entry& a, const Entry& b) { return a.id >= b.id; };
  return std::adjacent_find(entries.begin(), entries.end(), out_of_order) == entries.end();
}

// Names end up in logs, metrics, web pages and file names.
bool is_plain(std::string_view text, std::string_view punctuation, std::size_t size_max) {
  return text.size() <= size_max && std::all_of(text.begin(), text.end(), [&](unsigned char letter) {
           return (letter < 0x80 && std::isalnum(letter)) || punctuation.find(letter) != punctuation.npos;
         });
}

bool is_plausible(const Tip& tip) { return tip == Tip{} || (tip.may_follow({}) && tip.hash != Digest{}); }

std::optional<std::string> flaw_of(const Member& member) {
  if (member.name.empty() || !is_plain(member.name, "-_.", 64)) {
    return "needs a name of 1 to 64 letters, digits, '-', '_' or '.'";
  }
  const std::vector<std::string> addresses = member.addresses();
  if (addresses.size() > Member::kAddressesMax)
    return fmt::format("can have at most {} addresses", Member::kAddressesMax);
  for (const std::string& address : addresses) {
    if (!is_plain(address, "-_.:[]%", 260) || (address.empty() && addresses.size() > 1))
      return "needs an address such as \"example.com:7400\"";
    if (std::ranges::count(addresses, address) > 1) return fmt::format("lists the address {} twice", address);
  }
  if (!(member.weight >= 1e-6 && member.weight <= 1e6)) return "needs a weight from 0.000001 to 1000000";
  if (index_of(member.id) == UINT16_MAX) return "needs an id below 65535";  // or there would be no next
  if (member.keys.empty()) return "needs a key";
  if (!member.floor.empty()) {
    const absl::StatusOr<Checkpoint> floor = parse_checkpoint(member.floor);
    if (!floor.ok() || floor->origin != member.id)
      return "needs a floor that is a checkpoint of its own stream";
  }
  if (!std::ranges::all_of(member.retired_keys, is_plausible, &RetiredKey::last) ||
      !std::ranges::all_of(member.producers, is_plausible, &Producer::ratified))
    return "needs keys that are retired, and producers that are ratified, at a point of its stream";
  if (!ids_rise(member.producers)) return "needs a different id for each producer, in rising order";
  for (const Producer& producer : member.producers) {
    if (!producer.may_sign_under(producer.added_in) || producer.added_in == 0)
      return "needs producers that are added in version 1 or later, and revoked only after that";
    if (producer.ratified != Tip{} && !producer.revoked_in) return "can have only revoked producers ratified";
    if (!producer.rival_keys.empty() && !producer.revoked_in)
      return "can have rival keys only for revoked producers";
    if (!is_plain(producer.name, "-_.", 64)) {
      return "needs producers' names of at most 64 letters, digits, '-', '_' or '.'";
    }
  }
  return std::nullopt;
}

std::optional<std::string> flaw_of(const Governance& governance) {
  std::set<std::string_view> names;
  std::set<PublicKey> keys;
  for (const auto& [name, key] : governance.governors) {
    if (name.empty() || !is_plain(name, "-_.", 64))
      return "a governor needs a name of 1 to 64 letters, digits, '-', '_' or '.'";
    if (!names.insert(name).second || !keys.insert(key).second)
      return fmt::format("governor \"{}\" needs a name and a key of its own", name);
  }
  const std::size_t count = governance.governors.size();
  if (count == 0) return "the roster needs at least one governor";
  if (governance.quorum <= count / 2 || governance.quorum > count)
    return fmt::format("the quorum must be over half of the governors: from {} to {}", count / 2 + 1, count);
  const std::size_t least = std::min<std::size_t>(governance.quorum + 1, count);
  if (governance.recovery_quorum < least || governance.recovery_quorum > count)
    return fmt::format("the recovery quorum must be from {} to {}", least, count);
  return std::nullopt;
}

// Format 4 has no place for these, so its signatures would not cover them.
std::optional<RosterFlaw> flaw_of_level(const Roster& roster) {
  const auto needs_level = [](std::string_view what, FeatureLevel level = kLevelOfTaggedRosters) {
    return fmt::format(
        "{0} needs feature level {1}; once every member has upgraded, begin with `tallyrun roster "
        "set-feature-level {1}`",
        what, level);
  };
  if (roster.has_longest_lag() && roster.feature_level < kLevelOfLongestLag)
    return RosterFlaw{nullptr, needs_level("a longest lag", kLevelOfLongestLag)};
  if (roster.order_from && roster.feature_level < kLevelOfOrder)
    return RosterFlaw{nullptr, needs_level("the order", kLevelOfOrder)};
  if (roster.gaps_max > 0 && roster.feature_level < kLevelOfGapBudget)
    return RosterFlaw{nullptr, needs_level("a bound on gaps", kLevelOfGapBudget)};
  if (roster.feature_level >= kLevelOfTaggedRosters) return std::nullopt;
  if (roster.quorum_share != QuorumShare{}) return RosterFlaw{nullptr, needs_level("another quorum share")};
  if (roster.keepers != kKeepersMin) return RosterFlaw{nullptr, needs_level("another number of keepers")};
  for (const Member* member : roster.everybody()) {
    if (member->suspended) return RosterFlaw{member, needs_level("a suspension")};
    if (!member->other_addresses.empty()) return RosterFlaw{member, needs_level("a second address")};
  }
  return std::nullopt;
}

}  // namespace

std::vector<std::string> Member::addresses() const {
  std::vector<std::string> all{address};
  all.insert(all.end(), other_addresses.begin(), other_addresses.end());
  return all;
}

void Member::set_addresses(std::span<const std::string> all) {
  TALLYRUN_CHECK(!all.empty());
  address = all.front();
  other_addresses.assign(all.begin() + 1, all.end());
}

const Producer* Member::find(ProducerId producer) const { return find_by_id(producers, producer); }

ProducerId producer_id_of(const PublicKey& key) {
  constexpr std::uint32_t kIds = 1 << 21;
  const Digest digest = sha256(key);
  return ProducerId{Reader{digest}.fixed<std::uint32_t>() % kIds};
}

std::vector<PublicKey> Member::keys_at(std::uint64_t height) const {
  std::vector<PublicKey> good = keys;
  for (const RetiredKey& retired : retired_keys) {
    if (height <= retired.last.height) good.push_back(retired.key);
  }
  return good;
}

const Governor* Governance::find(const PublicKey& key) const {
  const auto found = std::ranges::find(governors, key, &Governor::key);
  return found == governors.end() ? nullptr : &*found;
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

const Member* Roster::find_present_or_former(std::string_view name) const {
  if (const Member* present = find(name)) return present;
  const Member* last = nullptr;
  for (const Member& former : former_members) {
    if (former.name == name) last = &former;
  }
  return last;
}

std::vector<const Member*> Roster::everybody() const {
  std::vector<const Member*> all;
  all.reserve(members.size() + former_members.size());
  for (const auto* list : {&members, &former_members}) {
    for (const Member& member : *list) all.push_back(&member);
  }
  return all;
}

std::span<const PublicKey> Roster::keys_of(MemberId id) const {
  const Member* member = find_present_or_former(id);
  if (!member) return {};
  return member->keys;
}

std::string Roster::name_of(MemberId id) const {
  const Member* member = find_present_or_former(id);
  if (member == nullptr) return fmt::format("member {}", index_of(id));
  return find(id) || find_present_or_former(member->name) == member ? member->name
                                                                    : numbered(member->name, id);
}

std::string numbered(std::string_view name, MemberId id) { return fmt::format("{}#{}", name, index_of(id)); }

MemberId Roster::next_member_id() const {
  std::size_t next = 0;
  for (const auto* list : {&members, &former_members}) {
    for (const Member& member : *list) next = std::max(next, index_of(member.id) + 1);
  }
  return member_at(next);
}

std::vector<MemberId> Roster::voters() const {
  std::vector<MemberId> ids;
  for (const Member& member : members) {
    if (member.voter) ids.push_back(member.id);
  }
  return ids;
}

std::size_t Roster::weak_quorum() const {
  const std::size_t count = std::ranges::count(members, true, &Member::voter);
  return count <= 2 ? count : std::max<std::size_t>(2, (count - 1) / 3 + 1);
}

void Roster::fit_voters() {
  std::size_t count = voters().size();
  for (auto member = members.begin(); member != members.end() && count < kVotersMin; ++member)
    count += std::exchange(member->voter, true) ? 0 : 1;
  for (std::reverse_iterator member{members.end()}; count > kVotersMax; ++member)
    count -= std::exchange(member->voter, false) ? 1 : 0;
}

std::vector<const Roster*> Roster::chain() const {
  std::vector<const Roster*> steps;
  for (const Roster* step = this; step != nullptr; step = step->parent.roster.get()) steps.push_back(step);
  std::ranges::reverse(steps);
  return steps;
}

bool Roster::descends_from(const Digest& ancestor) const {
  return std::ranges::any_of(chain(), [&](const Roster* step) { return step->parent.digest == ancestor; });
}

Digest Roster::digest() const {
  return digest_of_contents(format_of(*this), network, encode_contents(*this));
}

void Roster::sort() {
  for (auto* list : {&members, &former_members}) {
    sort_by_id(*list);
    for (Member& member : *list) sort_by_id(member.producers);
  }
}

void Roster::sign(const SigningKey& key) {
  sort();
  signatures[key.public_key()] = key.sign(digest());
}

std::shared_ptr<const Roster> share(Roster roster) {
  const auto share_producers = [](Member& member, const Member& before) {
    member.producers.share_with(before.producers, [](Producer&, const Producer&) {});
  };
  if (const Roster* const parent = roster.parent.roster.get()) {
    roster.members.share_with(parent->members, share_producers);
    roster.former_members.share_with(parent->former_members, share_producers);
  }
  return std::make_shared<const Roster>(std::move(roster));
}

std::optional<RosterFlaw> find_flaw(const Roster& roster) {
  if (std::optional<std::string> flaw = flaw_of(roster.governance)) return RosterFlaw{nullptr, *flaw};
  if (!(roster.receiver_floor >= Rate{} && roster.receiver_floor <= kUnlimited)) {
    return RosterFlaw{nullptr, "the receiver floor must be a rate, or zero for the default"};
  }
  if (roster.retention < 0s || roster.retention > kRetentionMax || roster.retention % 1ms != 0s)
    return RosterFlaw{nullptr, "the retention must be whole milliseconds, up to ten years"};
  if (!roster.quorum_share.is_valid())
    return RosterFlaw{nullptr, fmt::format("the quorum share must be {}", kQuorumShareForms)};
  if (roster.longest_lag < 0s || roster.longest_lag > kRetentionMax || roster.longest_lag % 1ms != 0s ||
      roster.longest_lag_bytes > INT64_MAX)
    return RosterFlaw{nullptr,
                      "the longest lag must be whole milliseconds, up to ten years, and under 2^63 bytes"};
  if (roster.keepers < kKeepersMin || roster.keepers > kKeepersMax)
    return RosterFlaw{nullptr, fmt::format("a stream needs from {} to {} keepers", kKeepersMin, kKeepersMax)};
  if (std::optional<RosterFlaw> flaw = flaw_of_level(roster)) return flaw;
  for (const MemberId id : roster.lost_keys) {
    if (!roster.find_present_or_former(id)) return RosterFlaw{nullptr, "lost_keys must hold members' ids"};
  }
  const std::size_t voters = roster.voters().size(), least = std::min(roster.members.size(), kVotersMin);
  if (voters < least || voters > kVotersMax) {
    return RosterFlaw{nullptr, fmt::format("the roster needs from {} to {} voters, not {}", least,
                                           std::min(roster.members.size(), kVotersMax), voters)};
  }
  return find_flaw_in_members(roster);
}

std::optional<RosterFlaw> find_flaw_in_members(const Roster& roster) {
  if (roster.members.empty()) return RosterFlaw{nullptr, "the roster needs at least one member"};
  std::set<MemberId> ids;
  std::set<std::string_view> names;
  std::set<PublicKey> keys;
  for (const auto* list : {&roster.members, &roster.former_members}) {
    for (const Member& member : *list) {
      std::optional<std::string> flaw = flaw_of(member);
      if (!ids.insert(member.id).second) flaw = "has another member's id; give it one that was never used";
      if (list == &roster.members && !names.insert(member.name).second) flaw = "needs a name of its own";
      if (list == &roster.members && member.end) flaw = "cannot have an end before it is removed";
      std::set<PublicKey> own;
      for (const PublicKey& key : member.keys_at(0)) {
        const bool is_retired = std::ranges::count(member.keys, key) == 0;
        if (!own.insert(key).second || (!is_retired && !keys.insert(key).second))
          flaw = "has a key that is listed already; each member makes its own";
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
  TALLYRUN_TRY(check_feature_level(roster.feature_level));
  const std::optional<RosterFlaw> flaw = find_flaw(roster);
  return flaw ? absl::InvalidArgumentError(flaw->text) : absl::OkStatus();
}

}  // namespace tallyrun::ledger
