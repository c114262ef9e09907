#include "engine/catch_up.h"

namespace tallyrun::engine {
namespace {

// So what the others hold is no measure. Its readers are told.
bool has_rival_histories(const custody::Feed::Stream& stream) {
  return stream.forked || stream.disputes.contains(custody::Feed::Ground::kRetiredKey);
}

}  // namespace

std::vector<MemberId> CatchUp::streams(Instant now) const {
  std::vector<MemberId> origins = context_.origins;
  std::erase_if(origins, [&](MemberId origin) { return !is_behind(origin, now); });
  return origins;
}

bool CatchUp::is_behind(MemberId origin, Instant now) const {
  const Stream stream = parts_.feed.stream(origin);
  const ledger::StreamEnd* closed = context_.end_of(origin);
  if (has_rival_histories(stream) || (closed != nullptr && closed->trimmed)) return false;
  if (damaged_.contains(origin)) return true;
  if (stream.end) return std::max(stream.next, ledger::kFirstSequence) < stream.end->next;
  if (is_out_of_touch(now) || awaits_origin(origin, stream)) return true;
  return roll_call_.finds_more(origin).value_or(is_starting(stream) || progress_.of(origin).is_doubted);
}

void CatchUp::find_damage() {
  damaged_.clear();
  for (const auto& [origin, range] : parts_.archive->unreadable()) {
    const ledger::StreamEnd* closed = context_.end_of(origin);
    if (closed == nullptr || range.begin < closed->tip.offset) damaged_.insert(origin);
  }
}

// Then nobody else need be asked.
bool CatchUp::awaits_origin(MemberId origin, const Stream& stream) const {
  return is_starting(stream) && stream.announced && !stream.is_invalid() && !vigil_.is_gone(origin) &&
         !progress_.of(origin).is_waived;
}

bool CatchUp::is_out_of_touch(Instant now) const {
  return heard_majority_at_ && now - in_touch_at_ > context_.periods.lease();
}

bool CatchUp::is_stalled(MemberId origin) const {
  const Stream stream = parts_.feed.stream(origin);
  return stream.stop() != nullptr || (stream.unmended && damaged_.contains(origin)) ||
         !vigil_.is_within_two_leases(progress_.of(origin).moved_at);
}

bool CatchUp::may_waive(MemberId origin) const {
  return std::ranges::count(context_.origins, origin) > 0 &&
         !vigil_.is_within_two_leases(progress_.of(origin).current_at);
}

// Readers of all streams wait for this, so no one stream may keep it true, nor may the lack of a majority.
bool CatchUp::may_jump(MemberId origin, Instant now) const {
  const Duration lease = context_.periods.lease();
  const Instant known_by =
      heard_majority_at_ ? *heard_majority_at_ + 3 * lease : started_at_.value_or(now) + lease;
  return now < known_by && parts_.replicator.grew_at(origin) == kLongAgo && is_behind(origin, now);
}

void CatchUp::tick(Instant now) {
  if (!started_at_) started_at_ = now;
  find_damage();
  has_lost_copies_ |= parts_.archive->opening().replicas.empty || parts_.keeper.latest().own.recovering;
  const auto is_live = [&](MemberId peer) { return parts_.multicast.is_live(peer, now); };
  if (std::cmp_less(std::ranges::count_if(context_.peers, is_live), context_.majority_peers())) return;
  for (const MemberId origin : context_.origins) {
    if (!is_out_of_touch(now) && !has_rival_histories(parts_.feed.stream(origin))) continue;
    progress_[origin].is_doubted = true;
    roll_call_.forget(origin);
  }
  if (!heard_majority_at_) heard_majority_at_ = now;
  in_touch_at_ = now;
  vigil_.tick(now);
  set_goals(now);
  call_roll(now);

  bool is_current = true;
  for (const MemberId origin : context_.origins) {
    Progress& progress = progress_[origin];
    if (!is_behind(origin, now)) progress.current_at = now;
    if (progress.current_at == now || moves(origin, now)) progress.moved_at = now;
    is_current &= progress.current_at == now;
  }
  has_caught_up_ |= is_current && parts_.startup.settled();
}

// A block that has been turned away is gathered again and again, but is not underway.
bool CatchUp::moves(MemberId origin, Instant now) const {
  return parts_.replicator.grew_at(origin) > now - context_.periods.exchange() ||
         parts_.replicator.is_underway(origin, now);
}

void CatchUp::set_goals(Instant now) {
  for (const multicast::MemberStatus& member : parts_.multicast.status(now).members) {
    Progress& progress = progress_[member.id];
    if (parts_.syncer.synced(member.id).offset < progress.goal) continue;
    progress.goal = parts_.replicator.taken(member.id).offset + member.bytes_behind;
    progress.goal_set_at = now;
  }
}

// Any member can cause these signs, so they only make the node ask.
bool CatchUp::may_lag(MemberId origin, const Stream& stream) const {
  return progress_.of(origin).goal_set_at < in_touch_at_ - context_.periods.lease() ||
         stream.stop() != nullptr || parts_.replicator.stuck(origin) ||
         !parts_.replicator.could_take(origin) || parts_.remote_damage.is_said_to_go_on(origin) ||
         (!context_.is_peer(origin) && moves(origin, in_touch_at_));
}

// Not at once: most origins that have not been heard by then are only a moment later than the majority.
void CatchUp::call_roll(Instant now) {
  if (now - *heard_majority_at_ < context_.periods.lease() / 2) return;
  // If only one peer is in touch, its word is all that there is.
  const bool hears_one =
      std::ranges::count_if(context_.peers, [&](MemberId peer) { return !vigil_.is_silent(peer); }) == 1;
  for (const MemberId origin : context_.origins) {
    const Stream stream = parts_.feed.stream(origin);
    Progress& progress = progress_[origin];
    const std::optional<bool> found_more = roll_call_.finds_more(origin);
    progress.is_doubted &= found_more.value_or(true);
    const bool is_unsure = is_starting(stream) || progress.is_doubted;
    const bool is_moot = stream.end || has_rival_histories(stream) || awaits_origin(origin, stream);
    if (is_moot || !(is_unsure || found_more.value_or(false) || may_lag(origin, stream))) {
      roll_call_.forget(origin);
      continue;
    }
    std::size_t witnesses = is_starting(stream) || hears_one ? 1 : 2;
    if (progress.is_waived) witnesses = context_.roster->weak_quorum();
    roll_call_.watch(origin, {witnesses, is_unsure});
  }
  roll_call_.tick(now);
}

// For peers of earlier builds, which go by a majority of those that are not behind.
void CatchUp::describe(custody::ChainReply& reply, Instant now) const {
  reply.is_behind = reply.query.origin != context_.self && is_behind(reply.query.origin, now);
  reply.has_lost_copies = has_lost_copies_;
}

}  // namespace tallyrun::engine
