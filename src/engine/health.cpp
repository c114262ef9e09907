#include "engine/health.h"

namespace tallyrun::engine {

using Stream = custody::Feed::Stream;

void Health::tick(Instant now) {
  started_at_ = started_at_.value_or(now);
  if (!heard_majority_at_ && parts_.agreement.is_current(now)) heard_majority_at_ = now;
  awaits_origins_ = now < heard_majority_at_.value_or(now) + 2 * context_.periods.lease();
  damaged_.clear();
  for (const auto& [origin, range] : parts_.archive->unreadable()) {
    const ledger::StreamEnd* closed = context_.end_of(origin);
    if (closed == nullptr || range.begin < closed->tip.offset) damaged_.insert(origin);
  }
  std::map<MemberId, Instant> before = std::exchange(behind_, {});
  for (const MemberId origin : streams_behind()) {
    Instant& moved_at = behind_[origin] = before.try_emplace(origin, now).first->second;
    // A block that has been turned away is gathered again and again, but is not underway.
    if (parts_.replicator.grew_at(origin) > now - context_.periods.exchange() ||
        parts_.replicator.is_underway(origin, now))
      moved_at = now;
  }
  note_uncommitted(now);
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

std::string Health::why_readers_wait(Instant now) const {
  const Instant lease_ago = now - context_.periods.lease();
  if (started_at_.value_or(now) > lease_ago) return {};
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
  std::vector<MemberId> origins;
  for (const auto& [origin, uncommitted] : uncommitted_) {
    if (uncommitted.since <= lease_ago) origins.push_back(origin);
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
  return origins;
}

bool Health::is_behind(MemberId origin) const {
  const Stream stream = parts_.feed.stream(origin);
  const ledger::StreamEnd* closed = context_.end_of(origin);
  // What the others hold is then no measure. Its readers are told.
  if (stream.forked || (closed != nullptr && closed->trimmed)) return false;
  if (damaged_.contains(origin)) return true;
  if (stream.end) return std::max(stream.next, ledger::kFirstSequence) < stream.end->next;
  return parts_.standings.catch_up().is_behind(origin) ||
         (awaits_origins_ && stream.announced && stream.is_behind());
}

bool Health::is_stalled(MemberId origin, Instant now) const {
  const Stream stream = parts_.feed.stream(origin);
  return stream.stop() != nullptr || (stream.unmended && damaged_.contains(origin)) ||
         (behind_.contains(origin) && now - behind_.at(origin) > 2 * context_.periods.lease());
}

// Readers of all streams wait for this, so no one stream may keep it true, nor may the lack of a majority.
bool Health::may_jump(MemberId origin, Instant now) const {
  const Duration lease = context_.periods.lease();
  const Instant known_by =
      heard_majority_at_ ? *heard_majority_at_ + 3 * lease : started_at_.value_or(now) + lease;
  const bool may_lack = origin == context_.self ? !parts_.startup.settled() : is_behind(origin);
  return now < known_by && parts_.replicator.grew_at(origin) == kLongAgo && may_lack;
}

}  // namespace tallyrun::engine
