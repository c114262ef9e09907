#include "custody/committing/commits.h"

namespace tallyrun::custody {
namespace {

// Of all streams together, and at least a few of each.
constexpr std::size_t kSealsMax = 4096, kSealsOfEachMin = 8;

}  // namespace

void Commits::follow_roster() {
  const std::size_t known = voting_.id_limit();
  configuration_ = quorum::Configuration::of(*context_.roster);
  voting_.add_streams(context_.id_limit);
  for (std::size_t index = known; index < voting_.id_limit(); ++index) take_up(member_at(index));
}

void Commits::take_up(MemberId origin) {
  const store::Extent extent = context_.archive.extent(origin);
  const ledger::Tip recorded = record_.of(origin);
  if (recorded.height > extent.durable.height) record_.forget(origin);
  if (extent.end.height == 0) return;
  const auto read = [&](const ledger::Tip& tip) -> absl::StatusOr<quorum::Link> {
    if (extent.end == recorded) return quorum::Link{recorded};
    return read_link(context_.archive, origin, tip.height);
  };
  voting_.reset(origin, {extent.end, read(extent.end).value_or(quorum::Link{}).epoch});
  if (extent.end.hash == ledger::Digest{}) unhashed_.insert(origin);
  if (record_.of(origin).height > 0) {
    if (const absl::StatusOr<quorum::Link> link = read(recorded); link.ok())
      link->tip == recorded ? voting_.commit(origin, *link) : record_.forget(origin);
  }
  on_synced(origin, extent.durable);
}

void Commits::on_stored(std::span<const SealedTip> blocks) {
  const MemberId origin = blocks.front().seal.origin;
  std::vector<SealedTip>& seals = seals_[origin];
  seals.insert(seals.end(), blocks.begin(), blocks.end());
  const auto most = static_cast<std::ptrdiff_t>(std::max(kSealsOfEachMin, kSealsMax / voting_.id_limit()));
  seals.erase(seals.begin(), seals.end() - std::min(std::ssize(seals), most));
  for (const auto& [tip, seal] : blocks) voting_.on_block(origin, {tip, seal.incarnation});
}

void Commits::on_saved(std::span<const SealedTip> blocks) {
  on_stored(blocks);
  on_synced(context_.self, blocks.back().tip);
}

void Commits::on_growth(MemberId origin, const ledger::Tip& end) {
  if (!knows(origin)) return;
  const ledger::Tip known = voting_.chain(origin).end().tip;
  const store::Extent extent = context_.archive.extent(origin);
  // A sync may have been reported before the write that it covers.
  if (end.height == known.height && end.hash == known.hash) return on_synced(origin, extent.durable);
  if (end.height > known.height && extent.begin.height <= known.height) {
    voting_.on_block(origin, {end});  // part of a write that failed, or one that has yet to be reported
  } else {
    finder_.distrust_read();
    seals_[origin].clear();
    voting_.reset(origin, {end});
    if (end.height <= record_.of(origin).height && end != record_.of(origin)) record_.forget(origin);
  }
  on_synced(origin, extent.durable);
}

void Commits::on_synced(MemberId origin, const ledger::Tip& tip) {
  if (!knows(origin) || is_halted(origin)) return;
  voting_.on_synced(origin, tip);
  find_epoch(origin);
}

// Of the tip, after a start or a jump. Until then the node neither votes for it, nor does its promise count.
void Commits::find_epoch(MemberId origin) {
  const quorum::Link tip = voting_.synced(origin);
  if (tip.epoch > 0 || tip.height() == 0) return;
  const ledger::Checkpoint& base = floors_.known_base(origin);
  const std::optional<ledger::Checkpoint> known =
      base.tip == tip.tip ? base : states_.checkpoint_at(origin, tip.tip);
  if (base.tip == tip.tip && floors_.is_ordered(origin) && context_.is_peer(origin) &&
      context_.archive.extent(origin).bytes() == 0)
    voting_.abstain(origin);
  if (known) return voting_.on_block(origin, {tip.tip, known->seal.incarnation});
  if (context_.archive.extent(origin).bytes() > 0) finder_.add({context_.self, origin, tip.height()});
}

bool Commits::truncate(MemberId origin, const quorum::Link& end, Instant now) {
  const ledger::Sequence next = voting_.chain(origin).end().tip.next_sequence;
  if (end.height() < record_.of(origin).height || !voting_.truncate(origin, end)) return false;
  if (next > end.tip.next_sequence) {
    outbox_.warn("orphans", origin,
                 fmt::format("the stream of {} has gone on without the batches {} to {} that this node held. "
                             "They were never committed",
                             context_.name_of(origin), end.tip.next_sequence, next - 1));
    feed_.take_back(origin, end.tip.next_sequence);
  }
  finder_.distrust_read();
  std::erase_if(seals_[origin], [&](const SealedTip& it) { return it.tip.height > end.height(); });
  truncated_.insert(origin);
  replicator_.truncate(origin, end.tip, now);
  return true;
}

void Commits::halt(MemberId origin, Instant now) {
  if (!halted_.insert(origin).second) return;
  const std::string text = fmt::format(
      "the batches of {} before {} were committed, but the stream has gone on without some of them: it is "
      "halted at this node, and members may have delivered different batches of it",
      context_.name_of(origin), record_.of(origin).next_sequence);
  outbox_.alarm(kFork, text);
  feed_.set(origin, &Feed::Stream::halted, text);
  replicator_.set_open(origin, false, now);
}

void Commits::halt(const Fork& fork, Instant now) {
  const MemberId origin = fork.one.origin;
  outbox_.alarm(
      kFork,
      fmt::format("{} has signed two histories, with block {} of epoch {} and block {} of epoch {}: its "
                  "stream is halted, and members may have delivered different batches of it",
                  context_.name_of(origin), fork.one.height, fork.one.incarnation, fork.other.height,
                  fork.other.incarnation));
  feed_.set(origin, &Feed::Stream::forked, true);
  if (context_.roster->find_present_or_former(origin) != nullptr) replicator_.set_open(origin, false, now);
}

void Commits::on_votes(MemberId peer, ByteView text, Instant now) {
  if (context_.is_peer(peer) && !voting_.on_votes(peer, text, now)) ++outbox_.counters.malformed_messages;
}

bool Commits::write_votes(MemberId peer, std::size_t room, bool follows_heartbeat, Bytes& text) {
  if (follows_heartbeat) voting_.on_heartbeat_sent(peer);
  return voting_.write(peer, room, text);
}

void Commits::poll(Instant now) {
  const quorum::Voting::Ready ready =
      voting_.poll(quorum::patience(context_.periods.round_trip, context_.periods.heartbeat), now);
  for (const MemberId origin : ready.committed) on_commit(origin);
  if (ready.has_news_for_all) context_.carrier.hurry_votes();
  for (const MemberId peer : ready.has_news_for) context_.carrier.hurry_votes(peer);
  for (const quorum::Lookup& lookup : ready.lookups) {
    const ledger::Tip* earlier =
        lookup.client != context_.self ? milestones_.stand_in_for(lookup.origin, lookup.height) : nullptr;
    earlier != nullptr ? voting_.on_found(lookup.client, lookup.origin, {*earlier}) : finder_.add(lookup);
  }
  finder_.poll(now);
}

void Commits::on_commit(MemberId origin) {
  if (is_halted(origin)) return;
  const ledger::Tip& tip = points_[origin] = voting_.committed(origin);
  std::erase_if(seals_[origin], [&](const SealedTip& it) { return it.tip.height < tip.height; });
  record_.raise(origin, tip);
  feed_.commit(origin, tip);
}

void Commits::tick(Instant now) {
  record_.tick(now);
  milestones_.tick(now);
  for (std::size_t index = 0; index < voting_.id_limit(); ++index) find_epoch(member_at(index));
  std::erase_if(unhashed_, [&](MemberId origin) {
    const ledger::Tip end = context_.archive.extent(origin).end;
    if (end.height == voting_.chain(origin).end().height()) on_growth(origin, end);
    return end.hash != ledger::Digest{};
  });
}

const ledger::Seal* Commits::seal_at(MemberId origin, const ledger::Tip& tip) const {
  const std::vector<SealedTip>& seals = seals_.of(origin);
  const auto found =
      std::ranges::find_if(seals, [&](const SealedTip& it) { return it.tip.hash == tip.hash; });
  return found != seals.end() ? &found->seal : nullptr;
}

}  // namespace tallyrun::custody
