#include "sim/fault/registry.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "ledger/governance.h"
#include "ledger/roster_chain.h"

namespace tallyrun::sim::fault {

Registry::Registry(Dice dice, std::size_t founders, Duration retention, bool is_ordered)
    : dice_{dice}, governor_key_{draw_key()} {
  for (std::size_t index = 0; index < kProducersOfMember; ++index) producer_keys_.push_back(draw_key());
  ledger::Roster roster{.network = Reader{dice_.bytes(16)}.array<16>(), .retention = retention};
  if (is_ordered) roster.order_from.emplace();
  roster.governance = ledger::with_default_quorums({{"governor", governor_key_.public_key()}});
  for (std::size_t index = 0; index < founders; ++index) roster.members.push_back(enrol(member_at(index)));
  // No run is long enough to use up the default.
  if (roster.network[0] % 8 == 0) roster.gaps_max = 1 + roster.network[1] % 3;
  issue(std::move(roster));
  enacted_ = roster_;
}

const ledger::SigningKey& Registry::producer_key(ledger::ProducerId producer) const {
  return producer_keys_.at(static_cast<std::size_t>(producer));
}

const ledger::SigningKey* Registry::retired_key_of(MemberId member) const {
  return retired_keys_.contains(member) ? &retired_keys_.at(member) : nullptr;
}

std::optional<std::uint64_t> Registry::revocation_of(MemberId member) const {
  return roster_->find_present_or_former(member)->find(kSecondProducer)->revoked_in;
}

bool Registry::on_enacted(const std::shared_ptr<const ledger::Roster>& roster) {
  if (rival_ && standing_of(*rival_, *roster) == ledger::Standing::kKnown) {
    const std::shared_ptr<const ledger::Roster> lost = std::exchange(roster_, rival_);
    for (const ledger::Roster* step : lost->chain()) {
      if (step->version <= rival_->version) continue;
      ledger::Roster again = *step;
      again.parent = {roster_->digest(), roster_};
      again.signatures.clear();
      for (const auto& [member, keys] : keys_) {
        for (const ledger::SigningKey& key : keys) {
          if (step->is_signed_by(key.public_key())) again.sign(key);
        }
      }
      issue(std::move(again));
    }
  }
  if (standing_of(*roster, *roster_) != ledger::Standing::kKnown || !check_votes(*roster).ok()) return false;
  const auto same_text = [](const auto& one, const auto& other) { return one.text == other.text; };
  ledger::VotesOfChain known = votes_of(*enacted_);
  for (const auto& [digest, votes] : votes_of(*roster)) {
    const std::vector<ledger::Decision>& before = known[digest].decisions;
    const auto [one, other] = std::ranges::mismatch(before, votes.decisions, same_text);
    if (one != before.end() && other != votes.decisions.end()) return false;
  }
  enacted_ = join(enacted_, roster).value();
  if (rival_ && enacted_->version >= rival_->version) rival_ = nullptr;
  return true;
}

std::shared_ptr<const ledger::Roster> Registry::contest(MemberId member) {
  const std::shared_ptr<const ledger::Roster> parent = roster_;
  amend(member, [](ledger::Member& entry) { entry.producers[0].name = "rival"; });
  rival_ = std::exchange(roster_, parent);
  amend(member, [](ledger::Member& entry) { entry.producers[0].name = "p0"; });
  return rival_;
}

void Registry::take_last_resort() {
  ledger::Roster roster = ledger::child_of(roster_);
  ++roster.version;
  issue(std::move(roster));
}

void Registry::admit(MemberId member) {
  ledger::Roster roster = ledger::child_of(roster_);
  roster.members.push_back(enrol(member));
  issue(std::move(roster));
}

void Registry::mark_leaving(MemberId member, bool leaving) {
  amend(member, [&](ledger::Member& entry) { entry.leaving = leaving; });
}

void Registry::suspend(MemberId member, bool suspended) {
  amend(member, [&](ledger::Member& entry) { entry.suspended = suspended; });
}

void Registry::dismiss(MemberId member, std::optional<ledger::StreamEnd> end) { issue(without(member, end)); }

void Registry::close(MemberId former, const ledger::StreamEnd& end) {
  amend(former, [&](ledger::Member& entry) { entry.end = end; });
}

std::shared_ptr<const ledger::Roster> Registry::withdraw_dismissal(MemberId member,
                                                                   std::optional<ledger::StreamEnd> end) {
  std::shared_ptr<const ledger::Roster> withdrawn = complete(without(member, end));
  issue(ledger::child_of(roster_));
  return withdrawn;
}

ledger::Roster Registry::without(MemberId member, std::optional<ledger::StreamEnd> end) const {
  ledger::Roster roster = ledger::child_of(roster_);
  roster.former_members.push_back(*roster.find(member));
  roster.members.erase(std::ranges::find(roster.members, roster.former_members.back()));
  roster.former_members.back().leaving = false;
  roster.former_members.back().end = end;
  return roster;
}

void Registry::rotate_key(MemberId member) {
  std::vector<ledger::SigningKey>& keys = keys_.at(member);
  keys.insert(keys.begin(), draw_key());
  ledger::Roster roster = ledger::child_of(roster_);
  for (ledger::Member& entry : roster.members) {
    if (entry.id == member) entry.keys.insert(entry.keys.begin(), keys.front().public_key());
  }
  roster.sign(keys[1]);
  issue(std::move(roster));
}

void Registry::retire_key(MemberId member) {
  retired_keys_.insert_or_assign(member, keys_.at(member).back());
  keys_.at(member).pop_back();
  amend(member, [&](ledger::Member& entry) {
    entry.retired_keys.push_back({entry.keys.back()});
    entry.keys.pop_back();
  });
}

void Registry::revoke(MemberId member) {
  amend(member, [&](ledger::Member& entry) { entry.producers.back().revoked_in = roster_->version + 1; });
}

void Registry::decree(const ledger::Checkpoint& floor) {
  amend(floor.origin, [&](ledger::Member& entry) { entry.floor = encode(floor); });
}

void Registry::begin_order(const quorum::Tips& from) {
  ledger::Roster roster = ledger::child_of(roster_);
  std::vector<ledger::OrderStart>& starts = roster.order_from.emplace();
  for (const auto& [origin, tip] : from) {
    starts.resize(index_of(origin));
    starts.push_back({tip.height, tip.next_sequence});
  }
  issue(std::move(roster));
}

void Registry::resume_order(const Bytes& page) {
  ledger::Roster roster = ledger::child_of(roster_);
  roster.order_resumed = page;
  issue(std::move(roster));
}

void Registry::set_retention(Duration retention) {
  ledger::Roster roster = ledger::child_of(roster_);
  roster.retention = retention;
  issue(std::move(roster));
}

void Registry::set_longest_lag(Duration time, std::uint64_t bytes) {
  ledger::Roster roster = ledger::child_of(roster_);
  roster.longest_lag = std::chrono::ceil<std::chrono::milliseconds>(time);
  roster.longest_lag_bytes = bytes;
  issue(std::move(roster));
}

void Registry::set_voters(const std::set<MemberId>& voters) {
  ledger::Roster roster = ledger::child_of(roster_);
  for (ledger::Member& member : roster.members) member.voter = voters.contains(member.id);
  issue(std::move(roster));
}

void Registry::amend(MemberId member, const std::function<void(ledger::Member&)>& change) {
  ledger::Roster roster = ledger::child_of(roster_);
  change(*std::ranges::find(is_member(member) ? roster.members : roster.former_members, member,
                            &ledger::Member::id));
  issue(std::move(roster));
}

ledger::SigningKey Registry::draw_key() { return ledger::SigningKey{Reader{dice_.bytes(32)}.array<32>()}; }

ledger::Member Registry::enrol(MemberId member) {
  ledger::Member entry{.id = member,
                       .name = fmt::format("m{}", index_of(member)),
                       .address = fmt::format("m{}.invalid:7400", index_of(member)),
                       .keys = {keys_[member].emplace_back(draw_key()).public_key()}};
  for (std::size_t index = 0; index < kProducersOfMember; ++index) {
    entry.producers.push_back({.id = static_cast<ledger::ProducerId>(index),
                               .name = fmt::format("p{}", index),
                               .key = producer_keys_[index].public_key()});
  }
  return entry;
}

std::shared_ptr<const ledger::Roster> Registry::complete(ledger::Roster roster) const {
  roster.fit_voters();
  roster.sign(governor_key_);
  TALLYRUN_CHECK(ledger::check_step(roster).ok());
  return std::make_shared<const ledger::Roster>(std::move(roster));
}

}  // namespace tallyrun::sim::fault
