#include "sim/flow/votes.h"

#include "custody/state/periods.h"
#include "scenario/voters.h"

namespace tallyrun::sim::flow {
namespace {

custody::Periods periods_of(const Node& node) { return {.round_trip = node.multicast.round_trip_max()}; }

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
  recorded_at_.assign(held.size(), {});
  for (std::size_t origin = 0; origin < held.size(); ++origin) {
    voting_->set_current(member_at(origin), true);
    if (held[origin] == 0) continue;
    voting_->reset(member_at(origin), link_of(origin, held[origin]));
    voting_->commit(member_at(origin), link_of(origin, std::min(held[origin], committed_at_[origin].size())));
    on_synced(origin, held[origin]);
  }
  node.multicast.write_votes_with([this](const multicast::VoteOccasion& occasion, Bytes& text) {
    if (occasion.follows_heartbeat) voting_->on_heartbeat_sent(occasion.peer);
    return voting_->write(occasion.peer, occasion.room, text, occasion.is_thrifty);
  });
}

void Votes::on_stored(std::size_t origin, quorum::Height height, std::size_t bytes) {
  unsynced_bytes_ += bytes;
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
  synced_at_ = now + time_to_sync(std::exchange(unsynced_bytes_, 0), sync_time_);
  sync_due_ = now + periods_of(node).between_replica_syncs();
}

void Votes::run(Node& node, Duration now) {
  multicast::Multicast& carrier = node.multicast;
  if (!syncing_.empty() && now >= synced_at_) carrier.on_sync_ended(node.at(now));
  sync(node, now);
  const quorum::Voting::Ready ready =
      voting_->poll(quorum::patience(carrier.round_trip_max(), carrier.heartbeat_period()), node.at(now));
  for (const MemberId origin : ready.committed)
    record(index_of(origin), periods_of(node).between_commit_records(), now);
  if (ready.has_news_for_all) carrier.hurry_votes();
  for (const MemberId peer : ready.has_news_for) carrier.hurry_votes(peer);
  for (const auto& [client, origin, height] : ready.lookups)
    voting_->on_found(client, origin, link_of(index_of(origin), height));

  deadline_ = ready.lookups.empty() ? node.time_of(voting_->next_deadline()) : now;
  if (!syncing_.empty() || !unsynced_.empty())
    deadline_ = std::min(deadline_, syncing_.empty() ? sync_due_ : synced_at_);
}

// As custody's CommitRecord does.
void Votes::record(std::size_t origin, Duration pause, Duration now) {
  const std::size_t committed = voting_->committed(member_at(origin)).height;
  while (committed_at_[origin].size() + recorded_at_[origin].size() < committed)
    recorded_at_[origin].push_back(record_.join(now, sync_time_, pause));
  deliver(origin, now);
}

void Votes::deliver(std::size_t origin, Duration now) {
  std::vector<Duration>& times = committed_at_[origin];
  for (auto& waiting = recorded_at_[origin]; !waiting.empty() && times.size() < synced_[origin];
       waiting.pop_front()) {
    times.push_back(std::max(now, waiting.front()));
    ++blocks_committed_;
  }
}

}  // namespace tallyrun::sim::flow
