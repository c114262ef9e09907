#include "sim/flow/votes.h"

#include "custody/state/periods.h"
#include "scenario/voters.h"
#include "base/experiment.h"

namespace tallyrun::sim::flow {
namespace {

constexpr Duration kSyncTime = 2ms;

quorum::Link link_of(std::size_t origin, quorum::Height height) {
  return {
      {.height = height, .hash = std::bit_cast<ledger::Digest>(std::array<std::uint64_t, 4>{origin, height})},
      1};
}

}  // namespace

quorum::Configuration configuration_of(const scenario::Scenario& scenario) {
  ledger::Roster roster;
  for (std::size_t site = 0; site < scenario.sites.size(); ++site)
    roster.members.push_back({.id = member_at(site), .keys = {{}}, .voter = false});
  for (const std::size_t site : scenario::voters_of(scenario)) roster.members[site].voter = true;
  return quorum::Configuration::of(roster);
}

void Votes::start(Node& node, const quorum::Voting::PairSecrets& secrets, std::span<const std::size_t> held) {
  voting_.emplace(member_at(site_));
  voting_->add_streams(held.size());
  voting_->reconfigure(quorum::JointConfiguration::of(configuration_), secrets);
  voting_->set_epoch(++starts_);
  unsynced_ = syncing_ = {};
  synced_.assign(held.size(), 0);
  for (std::size_t origin = 0; origin < held.size(); ++origin) {
    voting_->set_current(member_at(origin), true);
    if (held[origin] == 0) continue;
    voting_->reset(member_at(origin), link_of(origin, held[origin]));
    voting_->commit(member_at(origin), link_of(origin, std::min(held[origin], committed_at_[origin].size())));
    on_synced(origin, held[origin]);
  }
  node.multicast.write_votes_with([this](const multicast::VoteOccasion& occasion, Bytes& text) {
    if (occasion.follows_heartbeat) voting_->on_heartbeat_sent(occasion.peer);
    return voting_->write(occasion.peer, occasion.room, text);
  });
}

void Votes::on_stored(std::size_t origin, quorum::Height height) {
  voting_->on_block(member_at(origin), link_of(origin, height));
  origin == site_ ? on_synced(origin, height) : void(unsynced_.emplace_back(origin, height));
}

void Votes::on_synced(std::size_t origin, quorum::Height height) {
  synced_[origin] = height;
  voting_->on_synced(member_at(origin), link_of(origin, height).tip);
}

void Votes::on_votes(const Node& node, std::span<const multicast::PeerMessage> votes, Duration now) {
  for (const auto& [peer, text] : votes) TALLYRUN_CHECK(voting_->on_votes(peer, text, node.at(now)));
}

// As custody's Syncer does.
void Votes::sync(const Node& node, Duration now) {
  if (now < synced_at_) return;
  for (const auto& [origin, height] : std::exchange(syncing_, {})) {
    on_synced(origin, height);
    deliver(origin, now);
  }
  if (unsynced_.empty() || now < sync_due_) return;
  syncing_ = std::exchange(unsynced_, {});
  synced_at_ = now + kSyncTime;
  sync_due_ = now + custody::Periods{.round_trip = node.multicast.round_trip_max()}.between_replica_syncs();
}

void Votes::run(Node& node, Duration now) {
  multicast::Multicast& carrier = node.multicast;
  xp::on = now > 6s && now < 12s;
  if (!syncing_.empty() && now >= synced_at_) carrier.on_sync_ended(node.at(now));
  sync(node, now);
  const quorum::Voting::Ready ready =
      voting_->poll(quorum::patience(carrier.round_trip_max(), carrier.heartbeat_period()), node.at(now));
  for (const MemberId origin : ready.committed) deliver(index_of(origin), now);
  if (ready.has_news_for_all) carrier.hurry_votes();
  for (const MemberId peer : ready.has_news_for) carrier.hurry_votes(peer);
  for (const auto& [client, origin, height] : ready.lookups)
    voting_->on_found(client, origin, link_of(index_of(origin), height));

  deadline_ = ready.lookups.empty() ? node.time_of(voting_->next_deadline()) : now;
  if (!syncing_.empty() || !unsynced_.empty())
    deadline_ = std::min(deadline_, syncing_.empty() ? sync_due_ : synced_at_);
}

void Votes::deliver(std::size_t origin, Duration now) {
  std::vector<Duration>& times = committed_at_[origin];
  const std::size_t readable = std::min(synced_[origin], voting_->committed(member_at(origin)).height);
  if (readable <= times.size()) return;
  blocks_committed_ += readable - times.size();
  times.resize(readable, now);
}

}  // namespace tallyrun::sim::flow
