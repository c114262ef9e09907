#include "engine/health.h"

namespace tallyrun::engine {

using Stream = custody::Feed::Stream;

void Health::tick(Instant now) {
  started_at_ = started_at_.value_or(now);
  if (!heard_majority_at_ && parts_.agreement.is_current(now)) heard_majority_at_ = now;
  awaits_origins_ = now < heard_majority_at_.value_or(now) + 2 * context_.periods.lease();
  std::map<MemberId, std::uint64_t> damaged_before = std::exchange(damaged_, {});
  for (const auto& [origin, range] : parts_.archive->unreadable()) {
    // It has taken back a trim, and fetches that only for the sake of others.
    if (range.end <= parts_.archive->extent(origin).untrimmed && !parts_.states.lacks_base(origin) &&
        origin != context_.self)
      continue;
    if (const std::optional<ledger::Tip> end = end_owed(origin); !end || range.begin < end->offset)
      damaged_[origin] += range.size();
  }
  std::map<MemberId, Instant> before = std::exchange(behind_, {});
  for (const MemberId origin : streams_behind()) {
    Instant& moved_at = behind_[origin] = before.try_emplace(origin, now).first->second;
    // A block that has been turned away is gathered again and again, but is not underway.
    if (parts_.replicator.grew_at(origin) > now - context_.periods.exchange() ||
        parts_.replicator.is_underway(origin, now) ||
        (damaged_.contains(origin) && damaged_.at(origin) < damaged_before[origin]))
      moved_at = now;
  }
  note_uncommitted(now);
}

// No ledger waits for damage beyond it.
std::optional<ledger::Tip> Health::end_owed(MemberId origin) const {
  if (const ledger::StreamEnd* closed = context_.end_of(origin)) return closed->tip;
  if (parts_.keeper.has_forked(origin)) return parts_.commits.decided(origin);
  return parts_.standings.catch_up().before_lone_damage(origin);  // no other voter has had the rest
}

// A stream that has ended or forked keeps no reader waiting.
void Health::note_uncommitted(Instant now) {
  std::erase_if(uncommitted_, [&](const auto& entry) { return index_of(entry.first) >= context_.id_limit; });
  for (std::size_t index = 0; index < context_.id_limit; ++index) {
    const MemberId origin = member_at(index);
    const ledger::Sequence first = parts_.commits.point(origin).next_sequence;
    if (first >= parts_.commits.voting().synced(origin).tip.next_sequence ||
        !parts_.feed.awaits_commit(origin, first) || parts_.keeper.has_forked(origin) ||
        parts_.commits.is_halted(origin)) {
      uncommitted_.erase(origin);
    } else if (Uncommitted& known = uncommitted_[origin]; known.first != first) {
      known = {first, now};
    }
  }
}

std::string Health::lack_of_quorum(Instant now) const {
  if (started_at_.value_or(now) > now - context_.periods.lease()) return {};
  const std::vector<MemberId> silent = parts_.standings.catch_up().silent_voters(now);
  const quorum::JointConfiguration& configuration = parts_.commits.voting().configuration();
  for (const quorum::VoterSet& voters : configuration.sets) {
    const std::size_t heard = voters.count(
        [&](quorum::Seat seat) { return !std::ranges::binary_search(silent, configuration.voters[seat]); });
    if (heard >= voters.quorum) continue;
    return fmt::format(
        "no quorum: a commit takes {} of the {} voters, and this node hears only {}. Silent: {}",
        voters.quorum, voters.seats.size(), heard, context_.names_of(silent));
  }
  return {};
}

std::vector<MemberId> Health::streams_not_committing(Instant now) const {
  std::set<MemberId> origins;
  if (context_.roster->find(context_.self) == nullptr) return {};
  if (!lack_of_quorum(now).empty()) origins.insert(context_.self);
  for (const auto& [origin, uncommitted] : uncommitted_) {
    if (now - uncommitted.since >= 2 * context_.periods.lease()) origins.insert(origin);
  }
  return {origins.begin(), origins.end()};
}

std::string Health::why_readers_wait(Instant now) const {
  if (std::string lack = lack_of_quorum(now); !lack.empty()) return lack;
  std::vector<MemberId> origins;
  for (const auto& [origin, uncommitted] : uncommitted_) {
    if (now - uncommitted.since >= context_.periods.lease()) origins.push_back(origin);
  }
  if (origins.empty()) return {};
  return fmt::format(
      "too few votes for batches of {}: voters are catching up, or those members have yet to "
      "finish a start",
      context_.names_of(origins));
}

std::vector<MemberId> Health::streams_behind() const {
  std::vector<MemberId> origins = context_.origins;
  std::erase_if(origins, [&](MemberId origin) { return !is_behind(origin); });
  if (parts_.shortcut.is_underway() || damaged_.contains(context_.self)) origins.push_back(context_.self);
  return origins;
}

bool Health::is_behind(MemberId origin) const {
  const Stream stream = parts_.feed.stream(origin);
  // The one has gone on without this node's commits, and its readers are told. The other nobody needs any
  // more.
  if (stream.halted || parts_.floors.has_taken_order(origin)) return false;
  if (damaged_.contains(origin) || !parts_.archive->failure(store::Store::kReplicas).ok()) return true;
  // If every copy is lost, no voter is ahead. Only the floors still show that there was more.
  if (parts_.floor_tally.reached(origin).height > parts_.archive->extent(origin).end.height) return true;
  if (stream.end && std::max(stream.next, ledger::kFirstSequence) < stream.end->next) return true;
  const bool may_lack_blocks = parts_.standings.catch_up().is_behind(origin);
  // The voters' tips may be of any history, so only their commits are a measure.
  if (stream.forked)
    return parts_.forked_streams.lacks_commits(origin) ||
           (may_lack_blocks && parts_.forked_streams.may_lack_commits(origin));
  return !stream.end && (may_lack_blocks || (awaits_origins_ && stream.announced && stream.is_behind()));
}

bool Health::is_stalled(MemberId origin, Instant now) const {
  const Stream stream = parts_.feed.stream(origin);
  return stream.stop() != nullptr || (stream.unmended && damaged_.contains(origin)) ||
         (behind_.contains(origin) && now - behind_.at(origin) > 2 * context_.periods.lease());
}

Instant Health::moved_at(MemberId origin) const {
  return std::max(behind_.contains(origin) ? behind_.at(origin) : kLongAgo,
                  parts_.replicator.grew_at(origin));
}

bool Health::may_jump(MemberId origin, Instant now) const {
  const Duration lease = context_.periods.lease();
  const Instant known_by =
      heard_majority_at_ ? *heard_majority_at_ + 3 * lease : started_at_.value_or(now) + lease;
  const bool may_lack = origin == context_.self ? !parts_.startup.settled() : is_behind(origin);
  return now < known_by && parts_.replicator.grew_at(origin) == kLongAgo && may_lack;
}

}  // namespace tallyrun::engine
