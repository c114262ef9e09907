#include "custody/state/context.h"

namespace tallyrun::custody {

void Context::use(std::shared_ptr<const ledger::Roster> next) {
  roster = std::move(next);
  id_limit = index_of(roster->next_member_id());
  peers.clear();
  for (const ledger::Member& member : roster->members) {
    if (member.id != self) peers.push_back(member.id);
  }
  other_voters = roster->voters();
  quorum_peers = roster->commit_quorum() - std::erase(other_voters, self);
  origins = stayers = awaited = peers;
  std::erase_if(awaited, [&](MemberId peer) { return roster->find(peer)->suspended; });
  std::erase_if(stayers, std::bind_front(&Context::is_leaving, this));
  for (const ledger::Member& member : roster->former_members) {
    if (member.id != self) origins.push_back(member.id);
  }
  withdrawals = {};
  for (const ledger::Member* member : roster->everybody()) {
    if (auto withdrawn = ledger::Withdrawals::of(*roster, member->id); withdrawn != ledger::Withdrawals{})
      withdrawals[member->id] = std::move(withdrawn);
  }
}

const ledger::StreamEnd* Context::end_of(MemberId origin) const {
  const std::optional<ledger::StreamEnd>& end = withdrawals.of(origin).end;
  return end ? &*end : nullptr;
}

std::size_t Context::majority_stayers() const {
  if (roster->find(self) != nullptr && !is_leaving(self)) return (stayers.size() + 1) / 2;
  return std::min(stayers.size() / 2 + 1, stayers.size());
}

Bytes Context::recall(std::string_view record, store::Store store) const {
  const absl::StatusOr<Bytes> found = archive.get(record, store);
  if (absl::IsDataLoss(found.status())) archive.put(record, {}, store).IgnoreError();
  return found.value_or(Bytes{});
}

bool Context::is_leaving(MemberId member) const {
  const ledger::Member* entry = roster->find(member);
  return entry != nullptr && entry->leaving;
}

const ledger::Roster& Context::roster_before_admission() const {
  const ledger::Roster* before = roster.get();
  while (before->parent.roster && before->find_present_or_former(self)) before = before->parent.roster.get();
  return *before;
}

bool Context::is_voter(MemberId member) const {
  const ledger::Member* entry = roster->find(member);
  return entry != nullptr && entry->voter;
}

const ledger::SigningKey* Context::signing_key() const {
  const ledger::Member* member = roster->find(self);
  if (member == nullptr) return nullptr;
  for (const ledger::PublicKey& listed : member->keys) {
    for (const ledger::SigningKey& key : keys) {
      if (key.public_key() == listed) return &key;
    }
  }
  return nullptr;
}

ledger::PairSecret Context::pair_secret(MemberId peer) const {
  const ledger::SigningKey* key = signing_key();
  const ledger::Member* member = roster->find(peer);
  const auto secret = key && member ? key->pair_secret(member->key(), network) : std::nullopt;
  // Without a shared secret nothing that passes between the two under it is believed.
  return secret ? *secret : *keys.front().pair_secret(keys.front().public_key(), network);
}

std::optional<MemberId> Context::random_live_peer(Random& random, Instant now) const {
  for (int draw = 0; draw < 8 && !peers.empty(); ++draw) {
    const MemberId peer = peers[random.below(peers.size())];
    if (carrier.is_live(peer, now)) return peer;
  }
  return std::nullopt;
}

std::string Context::names_of(std::span<const MemberId> members) const {
  constexpr std::size_t kNamesMax = 8;
  std::string text;
  for (const MemberId member : members.first(std::min(members.size(), kNamesMax))) {
    text += (text.empty() ? "" : ", ") + name_of(member);
  }
  if (members.size() > kNamesMax) text += fmt::format(" and {} more", members.size() - kNamesMax);
  return text;
}

}  // namespace tallyrun::custody
