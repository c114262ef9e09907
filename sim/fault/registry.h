// The network's one governor: everybody's keys, and the newest roster.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "ledger/checkpoint.h"
#include "ledger/roster_log.h"
#include "quorum/certificate.h"
#include "sim/fault/dice.h"

namespace tallyrun::sim::fault {

class Registry {
 public:
  static constexpr std::size_t kProducersOfMember = 2;
  // The one that may be revoked.
  static constexpr ledger::ProducerId kSecondProducer{1};

  Registry(Dice dice, std::size_t founders, Duration retention, bool is_ordered = false);

  const std::shared_ptr<const ledger::Roster>& roster() const { return roster_; }
  const ledger::NetworkId& network() const { return roster_->network; }
  bool is_member(MemberId member) const { return roster_->find(member) != nullptr; }
  std::vector<const ledger::Roster*> issued() const { return roster_->chain(); }
  // The newest that any node has put in force.
  const std::shared_ptr<const ledger::Roster>& enacted() const { return enacted_; }
  // As an operator has it: the newest, with all that the voters have signed.
  std::shared_ptr<const ledger::Roster> file() const { return join(enacted_, roster_).value(); }
  // If it is the rival, what was issued after the loser is issued again. False if it contradicts another.
  [[nodiscard]] bool on_enacted(const std::shared_ptr<const ledger::Roster>& roster);
  // The newest first.
  const std::vector<ledger::SigningKey>& keys_of(MemberId member) const { return keys_.at(member); }
  // Null unless it has retired one.
  const ledger::SigningKey* retired_key_of(MemberId member) const;
  // The version that revoked the member's second producer.
  std::optional<std::uint64_t> revocation_of(MemberId member) const;
  const ledger::SigningKey& producer_key(ledger::ProducerId producer) const;

  // Each signs a new roster, which somebody must then give to a node.
  void admit(MemberId member);
  void set_voters(const std::set<MemberId>& voters);
  void suspend(MemberId member, bool suspended);
  void mark_leaving(MemberId member, bool leaving);
  // With an end, its stream is closed there.
  void dismiss(MemberId member, std::optional<ledger::StreamEnd> end = {});
  void close(MemberId former, const ledger::StreamEnd& end);
  // It changes nothing of weight, and nor does the rival that is returned. Either may win.
  std::shared_ptr<const ledger::Roster> contest(MemberId member);
  bool is_contested() const { return rival_ != nullptr; }
  void take_last_resort();
  // The new roster changes nothing, but replaces the one that is returned, which is fully signed too.
  std::shared_ptr<const ledger::Roster> withdraw_dismissal(MemberId member,
                                                           std::optional<ledger::StreamEnd> end);
  void rotate_key(MemberId member);
  // The oldest, of a member that has several.
  void retire_key(MemberId member);
  void revoke(MemberId member);
  void decree(const ledger::Checkpoint& floor);
  void begin_order(const quorum::Tips& from);
  void resume_order(const Bytes& page);
  void set_retention(Duration retention);
  void set_longest_lag(Duration time, std::uint64_t bytes);

 private:
  ledger::SigningKey draw_key();
  ledger::Member enrol(MemberId member);
  void amend(MemberId member, const std::function<void(ledger::Member&)>& change);
  ledger::Roster without(MemberId member, std::optional<ledger::StreamEnd> end) const;
  std::shared_ptr<const ledger::Roster> complete(ledger::Roster roster) const;
  void issue(ledger::Roster roster) { roster_ = complete(std::move(roster)); }

  Dice dice_;
  ledger::SigningKey governor_key_;
  std::vector<ledger::SigningKey> producer_keys_;  // the same at every member, since keys are slow to make
  std::map<MemberId, std::vector<ledger::SigningKey>> keys_;
  std::map<MemberId, ledger::SigningKey> retired_keys_;  // the last of each
  std::shared_ptr<const ledger::Roster> roster_, enacted_, rival_;
};

}  // namespace tallyrun::sim::fault
