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
  if (known < voting_.id_limit()) record_.reserve();
  for (const ledger::Member& former : context_.roster->former_members) {
    if (former.end) voting_.set_end(former.id, former.end->tip.hash);
  }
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
  // Its start names the epoch of its own last block.
  const auto last =
      origin == context_.self ? read_link(context_.archive, origin, extent.end.height) : read(extent.end);
  voting_.reset(origin, {extent.end, last.value_or(quorum::Link{}).epoch});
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
  if (end.height <= known.height) cuts_written_ += truncating_.erase(origin);
  // A sync may have been reported before the write that it covers.
  if (end.height == known.height && end.hash == known.hash) return on_synced(origin, extent.durable);
  if (end.height > known.height && extent.whole_from().height <= known.height) {
    voting_.on_block(origin, {end});  // part of a write that failed, or one that has yet to be reported
  } else {
    finder_.distrust_read();
    seals_[origin].clear();
    voting_.reset(origin, {end});
    if (extent.omitted) voting_.commit(origin, {extent.omitted->begin});
    if (end.height < known.height && giving_up_.erase(origin) > 0) ruined_.insert(origin);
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
  const ledger::Checkpoint& base = floors_.known(origin);
  const std::optional<ledger::Checkpoint> known =
      base.tip == tip.tip ? base : states_.checkpoint_at(origin, tip.tip);
  const store::Extent extent = context_.archive.extent(origin);
  const bool has_last_block = extent.whole_from().offset < extent.end.offset;
  if (base.tip == tip.tip && floors_.is_ordered(origin) && context_.is_peer(origin) && !has_last_block)
    voting_.abstain(origin);
  if (known) return voting_.on_block(origin, {tip.tip, known->seal.incarnation});
  if (has_last_block) finder_.add({context_.self, origin, tip.height()});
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
  truncating_.insert(origin);
  replicator_.truncate(origin, end.tip, now);
  return true;
}

void Commits::give_up_damage(MemberId origin, const ledger::Tip& intact, Instant now) {
  giving_up_.insert(origin);
  replicator_.cut(origin, intact, now);
}

void Commits::halt(MemberId origin, Instant now) {
  if (is_halted(origin)) return;
  halted_.add(origin, record_.of(origin));
  const std::string text = fmt::format(
      "the batches of {} before {} were committed, but the stream has gone on without some of them: it is "
      "halted at this node, and members may have delivered different batches of it",
      context_.name_of(origin), record_.of(origin).next_sequence);
  outbox_.alarm(kFork, text);
  feed_.set(origin, &Feed::Stream::halted, text);
  replicator_.set_open(origin, false, now);
}

void Commits::resume_halts(Instant now) {
  for (const auto& [origin, committed] : halted_.recall()) {
    if (knows(origin) && committed.height > 0 && committed == record_.of(origin) &&
        context_.archive.extent(origin).begin.height <= committed.height)
      halt(origin, now);
  }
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
  if (knows(origin)) voting_.on_forked(origin);
  if (context_.roster->find_present_or_former(origin) != nullptr) replicator_.set_open(origin, false, now);
}

void Commits::on_votes(MemberId peer, ByteView text, Instant now) {
  if (context_.is_peer(peer) && !voting_.on_votes(peer, text, now)) ++outbox_.counters.malformed_messages;
}

bool Commits::write_votes(MemberId peer, std::size_t room, bool follows_heartbeat, bool may_bundle,
                          Bytes& text) {
  if (follows_heartbeat) voting_.on_heartbeat_sent(peer);
  return voting_.write(peer, room, text, may_bundle);
}

void Commits::poll(Instant now) {
  const quorum::Voting::Ready ready =
      voting_.poll(quorum::patience(context_.periods.round_trip, context_.periods.heartbeat), now);
  for (const MemberId origin : ready.committed) on_commit(origin);
  record_.poll(now);
  if (ready.has_news_for_all) context_.carrier.hurry_votes();
  for (const MemberId peer : ready.has_news_for) context_.carrier.hurry_votes(peer);
  for (const quorum::Lookup& lookup : ready.lookups) find_for_voting(lookup);
  finder_.poll(now);
}

// To tell a peer that a block is committed takes only its hash.
void Commits::find_for_voting(const quorum::Lookup& lookup) {
  const auto& [client, origin, height] = lookup;
  const std::optional<ledger::Digest> hash = absences_.hash_of(origin, height);
  if (!hash || client == context_.self || height > voting_.committed(origin).height)
    return finder_.add(lookup);
  voting_.on_found(client, origin, {{.height = height, .hash = *hash}});
}

void Commits::on_commit(MemberId origin) {
  if (is_halted(origin) && voting_.committed(origin) != record_.of(origin)) return;
  const ledger::Tip& tip = decided_[origin] = voting_.committed(origin);
  std::erase_if(seals_[origin], [&](const SealedTip& it) { return it.tip.height < tip.height; });
  record_.raise(origin, tip);
  if (record_.is_written(origin, tip) || tip.height < point(origin).height) publish(origin, tip);
}

// The copy may have been cut meanwhile.
void Commits::on_written(MemberId origin, const ledger::Tip& tip) {
  publish(origin, std::ranges::min(decided(origin), tip, {}, &ledger::Tip::height));
}

void Commits::publish(MemberId origin, const ledger::Tip& tip) {
  points_[origin] = tip;
  moved_.push_back(origin);
  feed_.commit(origin, tip);
}

// A removed member hears no votes. But a quorum has agreed to the block at which its stream ends.
void Commits::commit_own_end() {
  const std::optional<ledger::Boundary>& removal = context_.withdrawals.of(context_.self).removal;
  if (!removal || removal->tip != context_.last_tip_of(context_.self) ||
      removal->tip.height <= decided(context_.self).height ||
      removal->tip.height > voting_.synced(context_.self).height() || is_halted(context_.self))
    return;
  const quorum::Link* link = voting_.chain(context_.self).find(removal->tip.height);
  if (link == nullptr) return finder_.add({context_.self, context_.self, removal->tip.height});
  if (link->tip == removal->tip) voting_.commit(context_.self, {removal->tip, link->epoch});
}

void Commits::tick() {
  commit_own_end();
  record_.tick();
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
