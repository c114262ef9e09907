#include "custody/leaving/retrieval.h"

namespace tallyrun::custody {
namespace {

// A stretch has this much, and the rest of the block that it begins in.
constexpr std::uint64_t kStretchBytes = 1 << 20;
// So that no one member can keep another waiting.
constexpr std::size_t kTurnsMax = 2;
// Until the readers are told. Bytes that are on their way prove nothing yet, so they buy only some time.
constexpr int kLeasesOfSilence = 2, kLeasesOfArrivals = 20;
// A node that keeps nothing for its consumers has gone on to the floor by then.
constexpr int kLeasesOfKeeping = 3;
constexpr std::size_t kBytesThatBuyALease = 64 << 10;

std::vector<ledger::Tip> named_blocks_of(const ledger::Member& member) {
  std::vector<ledger::Tip> named{member.end.value().tip};
  for (const ledger::RetiredKey& retired : member.retired_keys) named.push_back(retired.last);
  for (const ledger::Producer& producer : member.producers) named.push_back(producer.ratified);
  std::erase(named, ledger::Tip{});
  return named;
}

}  // namespace

void Retrieval::tick(Instant now) {
  for (const ledger::Member& former : context_.roster->former_members) {
    if (former.id != context_.self && former.end) follow(former.id, now);
  }
  std::erase_if(searches_, [&](const auto& entry) {
    const bool is_open = context_.end_of(entry.first) == nullptr;
    if (is_open) feed_.set(entry.first, &Feed::Stream::short_of_end, std::nullopt);
    return is_open;
  });
  for (auto next = turns_.begin(); next != turns_.end();) {
    auto& [origin, turn] = *next;
    const bool goes_on =
        !turn.transfer || ((!turn.goal || searches_.contains(origin)) && turn.transfer->tick(now));
    next = goes_on ? std::next(next) : turns_.erase(next);
  }
  begin_transfer(now);
  begin_mending(now);
}

void Retrieval::follow(MemberId origin, Instant now) {
  const ledger::StreamEnd& closed = *context_.end_of(origin);
  const ledger::Tip& end = closed.tip;
  const ledger::Tip held = context_.archive.extent(origin).end;
  if (held.offset >= end.offset && held.next_sequence >= end.next_sequence) {
    if (searches_.erase(origin) > 0) feed_.set(origin, &Feed::Stream::short_of_end, std::nullopt);
    return;
  }
  Search& search = searches_[origin];
  const std::vector<ledger::Tip> named = named_blocks_of(*context_.roster->find_present_or_former(origin));
  const bool is_new =
      std::exchange(search.named, named) != named || search.path.empty() || search.path.front() != end;
  if (is_new) search.path = {end};
  const bool was_trimmed = std::exchange(search.is_trimmed, closed.trimmed);
  if (std::exchange(search.held, held) != held || is_new || was_trimmed != closed.trimmed) {
    search.begun_at = now;
    search.asked_at.reset();
    search.is_astray = !end.may_follow(held);
    // Usually a member has the rest, and is quicker.
    search.ask_at = now + (search.path.size() > 1 ? 0s : context_.periods.exchange());
  }
  while (search.path.size() > 1 && search.path.back().offset <= held.offset) search.path.pop_back();
  // The node's own troubles are told elsewhere, and so are forks and invalid blocks.
  if (!replicator_.could_take(origin) || replicator_.flaw(origin) || merely_lags(origin, search, now))
    search.asked_at.reset();
  const auto is_live = [&](MemberId peer) { return context_.carrier.is_live(peer, now); };
  if (!replicator_.could_take(origin) || !merely_lags(origin, search, now) ||
      std::ranges::none_of(context_.peers, is_live))
    search.lagging_since = now;
  const std::optional<Feed::Stream::Stop> told = feed_.stream(origin).short_of_end;
  const std::size_t arrived = turns_.contains(origin) ? turns_.at(origin).bytes : 0;
  const Instant wanted_since = search.is_trimmed ? search.begun_at : search.asked_at.value_or(now);
  if ((arrived > 0 || replicator_.is_underway(origin, now)) &&
      !(told && told->kind == StreamFault::Kind::kIncomplete) && now - wanted_since < patience(arrived))
    search.arriving_at = now;

  std::optional<Feed::Stream::Stop> stop = stop_of(origin, search, now);
  if (stop == told) return;
  if (stop) outbox_.alarm("roster", stop->why);
  feed_.set(origin, &Feed::Stream::short_of_end, std::move(stop));
}

// Peers that have more may have it damaged, so a node that seems only to lag may wait for ever.
std::optional<Feed::Stream::Stop> Retrieval::stop_of(MemberId origin, const Search& search,
                                                     Instant now) const {
  if (std::optional<std::string> text = complaint(origin, search, now))
    return Feed::Stream::Stop{.kind = StreamFault::Kind::kIncomplete, .why = *std::move(text)};
  const Instant since = std::max({search.begun_at, search.arriving_at, search.lagging_since});
  if (search.is_trimmed || now - since < context_.periods.lease() * kLeasesOfSilence) return std::nullopt;
  return Feed::Stream::Stop{
      .kind = StreamFault::Kind::kStalled,
      .why = fmt::format("the stream of {} is stalled before batch {}; the roster ends it before batch {}",
                         context_.name_of(origin), search.held.next_sequence,
                         search.path.front().next_sequence)};
}

// The complaint was about another copy, and readers must not be told it until the next tick.
void Retrieval::on_growth(MemberId origin, const ledger::Tip& end) {
  const auto found = searches_.find(origin);
  if (found != searches_.end() && found->second.held != end)
    feed_.set(origin, &Feed::Stream::short_of_end, std::nullopt);
}

Duration Retrieval::patience(std::size_t bytes_arrived) const {
  return context_.periods.lease() *
         (kLeasesOfArrivals + static_cast<int>(bytes_arrived / kBytesThatBuyALease));
}

// The fork detector asks peers at random about such a stream.
void Retrieval::on_chain_reply(MemberId peer, const ChainReply& reply) {
  if (const auto found = searches_.find(reply.query.origin); found != searches_.end())
    found->second.peers_ends[peer] = reply.synced;
}

// If most peers have more, or none is in reach, the end is not known to be missing.
bool Retrieval::merely_lags(MemberId origin, const Search& search, Instant now) const {
  int heard = 0, ahead = 0;
  for (const auto& [peer, end] : search.peers_ends) {
    if (!context_.is_peer(peer) || !context_.carrier.is_live(peer, now)) continue;
    ++heard;
    if (end > search.held.offset) ++ahead;
  }
  return heard == 0 ? !context_.peers.empty() : 2 * ahead > heard && !replicator_.stuck(origin);
}

std::optional<std::string> Retrieval::complaint(MemberId origin, const Search& search, Instant now) const {
  if (search.is_trimmed) {
    const Duration silence = now - std::max(search.begun_at, search.arriving_at);
    if (silence < context_.periods.lease() * kLeasesOfKeeping) return std::nullopt;
    return fmt::format(
        "the roster has the stream of {} erased before batch {}, so this node's copy, which ends before "
        "batch {}, may never grow; it is kept until the node's start has ended and its named consumers have "
        "passed it",
        context_.name_of(origin), search.path.front().next_sequence, search.held.next_sequence);
  }
  const Duration silence = now - std::max(search.asked_at.value_or(now), search.arriving_at);
  if (!search.is_astray && silence < context_.periods.lease() * kLeasesOfSilence) return std::nullopt;
  const std::string name = context_.name_of(origin);
  std::string cause = "neither that member nor another has supplied more";
  if (search.is_astray) {
    cause = "is of another history";
  } else if (search.is_unproven && !context_.roster->find_present_or_former(origin)->retired_keys.empty()) {
    cause = fmt::format(
        "what that member supplies does not verify, perhaps because a key was retired too early, which "
        "`tallyrun roster retire-keys {}` at its node would mend",
        name);
  }
  return fmt::format(
      "the roster ends the stream of {0} before batch {1}, but this node's copy ends before batch {2}, and "
      "{3}; the governors can give up the rest with `tallyrun roster close {0} --shorten`",
      name, search.path.front().next_sequence, search.held.next_sequence, cause);
}

// A turn that has outlasted what its bytes have bought gives way, but only if another stream wants one.
bool Retrieval::begin_turn(MemberId origin, Range range, std::optional<ledger::Tip> goal, Instant now) {
  if (turns_.size() == kTurnsMax) {
    const auto overdue = std::ranges::find_if(turns_, [&](const auto& entry) {
      const Turn& turn = entry.second;
      return turn.transfer && now - turn.began_at > patience(turn.bytes);
    });
    if (overdue == turns_.end()) return false;
    if (searches_.contains(overdue->first)) searches_.at(overdue->first).ask_at = now + patience(0);
    turns_.erase(overdue);
  }
  turns_.emplace(origin, Turn{now, goal, TailTransfer{context_, outbox_, origin, range, now}});
  return true;
}

// The streams take turns, stretch by stretch.
void Retrieval::begin_transfer(Instant now) {
  const auto due_at = [&](const auto& entry) {
    const auto& [origin, search] = entry;
    // Also after a write has failed: only the next can show that the disk has room again.
    const bool is_ready = replicator_.can_judge(origin) && replicator_.taken(origin) == search.held;
    const bool is_wanted = !search.is_astray && !search.is_trimmed;
    return is_ready && is_wanted && !turns_.contains(origin) ? search.ask_at : kNever;
  };
  const auto next = std::ranges::min_element(searches_, {}, due_at);
  if (next == searches_.end() || due_at(*next) > now) return;
  auto& [origin, search] = *next;
  const ledger::Tip& goal = search.path.back();
  const std::uint64_t bytes = std::min(kStretchBytes, goal.offset - search.held.offset);
  if (!begin_turn(origin, {goal.offset - bytes, goal.offset}, goal, now)) return;
  search.ask_at = now + context_.periods.lease();  // unless it gets somewhere
  if (!search.asked_at) search.asked_at = now;
}

// Usually a member has those bytes, and is quicker.
void Retrieval::begin_mending(Instant now) {
  if (context_.roster->former_members.empty()) return;
  for (const auto& [origin, range] : context_.archive.damage()) {
    const ledger::StreamEnd* end = context_.end_of(origin);
    if (origin == context_.self || end == nullptr || end->trimmed || range.begin >= end->tip.offset) continue;
    Instant& due_at = mend_at_.try_emplace(origin, now + context_.periods.exchange()).first->second;
    if (now < due_at || turns_.contains(origin)) continue;
    const std::uint64_t bytes = std::min(kStretchBytes, range.size());
    if (begin_turn(origin, {range.end - bytes, range.end}, std::nullopt, now))
      due_at = now + 2 * context_.periods.lease();  // unless it gets somewhere
    return;
  }
}

void Retrieval::mend(streams::Extract bytes) {
  const MemberId origin = bytes.origin;
  context_.run(
      Executor::kReplicaUpkeep,
      [&archive = context_.archive, bytes = std::move(bytes)] {
        return archive.mend(bytes.origin, bytes.offset, bytes.bytes.slice());
      },
      [this, origin](const absl::Status& status, Instant now) {
        turns_.erase(origin);
        if (status.ok()) mend_at_[origin] = now;
      });
}

void Retrieval::on_part(MemberId former, const TailPart& part, Instant now) {
  const auto found = turns_.find(former);
  if (found == turns_.end() || !found->second.transfer) return;
  Turn& turn = found->second;
  std::optional<streams::Extract> bytes = turn.transfer->on_part(part, now);
  turn.bytes = bytes ? bytes->bytes.size() : turn.transfer->bytes_received();
  if (!bytes) return;
  turn.transfer.reset();
  if (!turn.goal) return mend(*std::move(bytes));
  context_.run(
      Executor::kBulk,
      [roster = context_.roster, bytes = *std::move(bytes), goal = *turn.goal] {
        return prove(*roster, bytes, goal);
      },
      std::bind_front(&Retrieval::on_proven, this, former, *turn.goal));
}

std::optional<Retrieval::Stretch> Retrieval::prove(const ledger::Roster& roster,
                                                   const streams::Extract& bytes, const ledger::Tip& goal) {
  const std::vector<Slice> parts = whole_blocks_in(bytes.bytes.slice());
  const std::vector<SignedBlock> blocks =
      verify_run(roster.network, *roster.find_present_or_former(bytes.origin), parts);
  if (blocks.empty()) return std::nullopt;
  const ledger::BlockHeader& first = blocks.front().header;
  ledger::Tip tip{bytes.offset, first.height - 1, first.first_sequence, first.previous};
  Stretch stretch{.tips = {tip}};
  for (const SignedBlock& block : blocks) {
    stretch.blocks.push_back({bytes.origin, tip.offset, block.bytes});
    stretch.tips.push_back(tip = block.tip_after(tip));
  }
  tip.mark = goal.mark;  // which may be that of an earlier block
  return tip == goal ? std::optional{std::move(stretch)} : std::nullopt;
}

void Retrieval::on_proven(MemberId origin, const ledger::Tip& goal, std::optional<Stretch> stretch,
                          Instant now) {
  turns_.erase(origin);
  if (!stretch) ++outbox_.counters.blocks_rejected;
  const auto found = searches_.find(origin);
  if (found == searches_.end() || found->second.path.back() != goal) return;
  Search& search = found->second;
  search.is_unproven = !stretch;
  if (!stretch) return;
  if (const ledger::Tip& before = stretch->tips.front(); before.offset > search.held.offset) {
    for (const ledger::Tip& named : search.named) lineages_.mark(origin, named, stretch->tips);
    search.path.push_back(before);
    search.asked_at.reset();
    search.ask_at = now;
    return begin_transfer(now);
  }
  std::vector<streams::Extract>& blocks = stretch->blocks;
  std::erase_if(blocks, [&](const streams::Extract& block) { return block.offset < search.held.offset; });
  search.is_astray = blocks.empty() || blocks.front().offset != search.held.offset ||
                     !ledger::parse_block_header(blocks.front().bytes.view()).value().follows(search.held);
  lineages_.learn(origin, search.path.front(), stretch->tips);
  if (!search.is_astray) replicator_.supply(std::move(blocks), now);
}

}  // namespace tallyrun::custody
