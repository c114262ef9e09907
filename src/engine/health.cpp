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
  std::map<MemberId, Progress> before = std::exchange(behind_, {});
  for (const MemberId origin : streams_behind()) {
    Progress& progress = behind_[origin] = before.try_emplace(origin, Progress{now, now}).first->second;
    // A block that has been turned away is gathered again and again, but is not underway.
    if (parts_.replicator.grew_at(origin) > now - context_.periods.exchange() ||
        parts_.replicator.is_underway(origin, now))
      progress.moved_at = now;
  }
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
  const bool has_rivals = stream.forked || stream.disputes.contains(custody::Feed::Ground::kRetiredKey);
  if (has_rivals || (closed != nullptr && closed->trimmed)) return false;
  if (damaged_.contains(origin)) return true;
  if (stream.end) return std::max(stream.next, ledger::kFirstSequence) < stream.end->next;
  return parts_.standings.catch_up().is_behind(origin) ||
         (awaits_origins_ && stream.announced && stream.is_behind());
}

bool Health::is_stalled(MemberId origin, Instant now) const {
  const Stream stream = parts_.feed.stream(origin);
  return stream.stop() != nullptr || (stream.unmended && damaged_.contains(origin)) ||
         (behind_.contains(origin) && now - behind_.at(origin).moved_at > 2 * context_.periods.lease());
}

bool Health::has_long_been_behind(MemberId origin, Instant now) const {
  return behind_.contains(origin) && index_of(origin) < context_.id_limit &&
         now - behind_.at(origin).behind_since > 2 * context_.periods.lease();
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
