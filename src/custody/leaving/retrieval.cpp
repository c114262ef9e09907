#include "custody/leaving/retrieval.h"

namespace tallyrun::custody {
namespace {

// A stretch has this much, and the rest of the block that it begins in.
constexpr std::uint64_t kStretchBytes = 1 << 20;
// Until the readers are told. Bytes that are on their way prove nothing yet, so they buy only some time.
constexpr int kLeasesOfSilence = 2, kLeasesOfArrivals = 20;

}  // namespace

void Retrieval::tick(Instant now) {
  for (const ledger::Member& former : context_.roster->former_members) {
    if (former.id != context_.self && former.end) follow(former.id, now);
  }
  std::erase_if(searches_, [&](const auto& entry) {
    const bool is_open = context_.end_of(entry.first) == nullptr;
    if (is_open) feed_.set(entry.first, &Feed::Stream::incomplete, std::nullopt);
    return is_open;
  });
  if (transfer_ && !((!goal_ || searches_.contains(transfer_->origin())) && transfer_->tick(now)))
    transfer_.reset();
  begin_transfer(now);
  begin_mending(now);
}

void Retrieval::follow(MemberId origin, Instant now) {
  const auto& [end, is_trimmed] = *context_.end_of(origin);
  const ledger::Tip held = context_.archive.extent(origin).end;
  if (is_trimmed || (held.offset >= end.offset && held.next_sequence >= end.next_sequence)) {
    if (searches_.erase(origin) > 0) feed_.set(origin, &Feed::Stream::incomplete, std::nullopt);
    return;
  }
  Search& search = searches_[origin];
  const bool is_new = search.path.empty() || search.path.front() != end;
  if (is_new) search.path = {end};
  if (std::exchange(search.held, held) != held || is_new) {
    search.progressed_at = now;
    search.is_astray = !end.may_follow(held);
    // Usually a member has the rest, and is quicker.
    search.ask_at = now + (search.path.size() > 1 ? 0s : context_.periods.exchange());
  }
  while (search.path.size() > 1 && search.path.back().offset <= held.offset) search.path.pop_back();
  // The node's own troubles are told elsewhere, and so are forks and invalid blocks.
  if (!replicator_.could_take(origin) || replicator_.flaw(origin)) search.progressed_at = now;

  std::optional<std::string> text = complaint(origin, search, now);
  if (text == feed_.stream(origin).incomplete) return;
  if (text) outbox_.alarm("roster", *text);
  feed_.set(origin, &Feed::Stream::incomplete, std::move(text));
}

std::optional<std::string> Retrieval::complaint(MemberId origin, const Search& search, Instant now) const {
  const bool is_arriving = replicator_.is_underway(origin, now) ||
                           (transfer_ && transfer_->origin() == origin && transfer_->is_under_way());
  const bool is_patient = is_arriving && !feed_.stream(origin).incomplete;
  const Duration patience = context_.periods.lease() * (is_patient ? kLeasesOfArrivals : kLeasesOfSilence);
  if (!search.is_astray && now - search.progressed_at < patience) return std::nullopt;
  return fmt::format(
      "the roster ends the stream of {0} before batch {1}, but this node's copy ends before batch {2}, and "
      "{3}; "
      "the governors can give up the rest with `tallyrun roster close {0} --shorten`",
      context_.name_of(origin), search.path.front().next_sequence, search.held.next_sequence,
      search.is_astray ? "is of another history" : "neither that member nor another has supplied more");
}

// The streams take turns, stretch by stretch.
void Retrieval::begin_transfer(Instant now) {
  if (transfer_ || is_proving_) return;
  const auto due_at = [&](const auto& entry) {
    const auto& [origin, search] = entry;
    // Also after a write has failed: only the next can show that the disk has room again.
    const bool is_ready = replicator_.can_judge(origin) && replicator_.taken(origin) == search.held;
    return is_ready && !search.is_astray ? search.ask_at : kNever;
  };
  const auto next = std::ranges::min_element(searches_, {}, due_at);
  if (next == searches_.end() || due_at(*next) > now) return;
  auto& [origin, search] = *next;
  search.ask_at = now + context_.periods.lease();  // unless it gets somewhere
  goal_ = search.path.back();
  const std::uint64_t bytes = std::min(kStretchBytes, goal_->offset - search.held.offset);
  transfer_.emplace(context_, outbox_, origin, Range{goal_->offset - bytes, goal_->offset}, now);
}

// Usually a member has those bytes, and is quicker.
void Retrieval::begin_mending(Instant now) {
  if (transfer_ || is_proving_ || context_.roster->former_members.empty()) return;
  for (const auto& [origin, range] : context_.archive.damage()) {
    const ledger::StreamEnd* end = context_.end_of(origin);
    if (origin == context_.self || end == nullptr || end->trimmed || range.begin >= end->tip.offset) continue;
    Instant& due_at = mend_at_.try_emplace(origin, now + context_.periods.exchange()).first->second;
    if (now < due_at) continue;
    due_at = now + 2 * context_.periods.lease();  // unless it gets somewhere
    goal_.reset();
    const std::uint64_t bytes = std::min(kStretchBytes, range.size());
    transfer_.emplace(context_, outbox_, origin, Range{range.end - bytes, range.end}, now);
    return;
  }
}

void Retrieval::mend(streams::Extract bytes) {
  const MemberId origin = bytes.origin;
  context_.run(
      Executor::kReplicaUpkeep,
      [&archive = context_.archive, bytes = std::move(bytes)] {
        return archive.mend(bytes.origin, bytes.offset, bytes.bytes);
      },
      [this, origin](const absl::Status& status, Instant now) {
        is_proving_ = false;
        if (status.ok()) mend_at_[origin] = now;
      });
}

void Retrieval::on_part(MemberId former, const TailPart& part, Instant now) {
  if (!transfer_ || transfer_->origin() != former) return;
  std::optional<streams::Extract> bytes = transfer_->on_part(part, now);
  if (!bytes) return;
  transfer_.reset();
  is_proving_ = true;
  if (!goal_) return mend(*std::move(bytes));
  context_.run(
      Executor::kBulk,
      [roster = context_.roster, bytes = *std::move(bytes), goal = *goal_] {
        return prove(*roster, bytes, goal);
      },
      std::bind_front(&Retrieval::on_proven, this, former, *goal_));
}

std::optional<Retrieval::Stretch> Retrieval::prove(const ledger::Roster& roster,
                                                   const streams::Extract& bytes, const ledger::Tip& goal) {
  const std::vector<Slice> parts = whole_blocks_in(bytes.bytes);
  const std::vector<SignedBlock> blocks =
      verify_run(roster.network, *roster.find_present_or_former(bytes.origin), parts);
  if (blocks.empty()) return std::nullopt;
  const ledger::BlockHeader& first = blocks.front().header;
  Stretch stretch{.before = {bytes.offset, first.height - 1, first.first_sequence, first.previous}};
  ledger::Tip tip = stretch.before;
  for (const SignedBlock& block : blocks) {
    stretch.blocks.push_back({bytes.origin, tip.offset, block.bytes});
    tip = block.tip_after(tip);
  }
  tip.mark = goal.mark;  // which may be that of an earlier block
  return tip == goal ? std::optional{std::move(stretch)} : std::nullopt;
}

void Retrieval::on_proven(MemberId origin, const ledger::Tip& goal, std::optional<Stretch> stretch,
                          Instant now) {
  is_proving_ = false;
  if (!stretch) ++outbox_.counters.blocks_rejected;
  const auto found = searches_.find(origin);
  if (!stretch || found == searches_.end() || found->second.path.back() != goal) return;
  Search& search = found->second;
  if (stretch->before.offset > search.held.offset) {
    search.path.push_back(stretch->before);
    search.progressed_at = search.ask_at = now;
    return begin_transfer(now);
  }
  std::vector<streams::Extract>& blocks = stretch->blocks;
  std::erase_if(blocks, [&](const streams::Extract& block) { return block.offset < search.held.offset; });
  search.is_astray = blocks.empty() || blocks.front().offset != search.held.offset ||
                     !ledger::parse_block_header(blocks.front().bytes.view()).value().follows(search.held);
  if (!search.is_astray) replicator_.supply(std::move(blocks), now);
}

}  // namespace tallyrun::custody
