#include "engine/catch_up.h"

namespace tallyrun::engine {

std::vector<MemberId> CatchUp::streams(Instant now) const {
  std::vector<MemberId> origins = context_.origins;
  std::erase_if(origins, [&](MemberId origin) { return !is_behind(origin, now); });
  return origins;
}

// The stream of an origin that is gone may never become current. It counts only while it still grows, or
// waits for a floor, or while another member may hold more of it.
bool CatchUp::is_behind(MemberId origin, Instant now) const {
  const custody::Feed::Stream stream = parts_.feed.stream(origin);
  if (!stream.is_behind() || roll_call_.is_closed_for_good(origin)) return false;
  if (stream.end && stream.offered() == stream.end->next) return false;
  if (is_there(origin, now)) return roll_call_.is_open(origin);
  const auto below_floor = below_floor_at_.find(origin);
  const Instant since = std::max(parts_.replicator.grew_at(origin),
                                 below_floor == below_floor_at_.end() ? kLongAgo : below_floor->second);
  return vigil_.is_within_lease(since) ||
         ((!was_ready_ || stream.announced) && origin != context_.self && roll_call_.is_open(origin));
}

bool CatchUp::is_there(MemberId origin, Instant now) const {
  return parts_.feed.stream(origin).announced ? !vigil_.is_silent(origin)
                                              : parts_.multicast.is_live(origin, now);
}

// A forked stream does not jump, and nothing follows the floor of one that the governors have trimmed.
bool CatchUp::is_below_floor(MemberId origin) const {
  const ledger::StreamEnd* closed = context_.end_of(origin);
  if (parts_.keeper.has_forked(origin) || (closed != nullptr && closed->trimmed)) return false;
  return std::max(parts_.floors.height(origin), parts_.floor_fetcher.height_put_off(origin)) >
         parts_.archive->extent(origin).end.height;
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
  has_lost_copies_ |= parts_.archive->opening().replicas.empty || parts_.keeper.latest().own.recovering;
  const auto is_live = [&](MemberId peer) { return parts_.multicast.is_live(peer, now); };
  const bool hears_majority =
      std::cmp_greater_equal(std::ranges::count_if(context_.peers, is_live), context_.majority_peers());
  if (hears_majority && !heard_majority_at_) heard_majority_at_ = now;
  for (const MemberId origin : context_.origins) {
    if (is_below_floor(origin)) below_floor_at_[origin] = now;
  }
  if (!hears_majority) return;
  was_ready_ = was_ready_ || (parts_.startup.settled() && streams(now).empty());
  if (vigil_.tick(now)) call_roll(now);
}

// Not at once: most origins that have not been heard by then are only a moment later than the majority.
void CatchUp::call_roll(Instant now) {
  if (now - *heard_majority_at_ < context_.periods.lease() / 2) return;
  for (const MemberId origin : context_.origins) {
    // A stream may stand still for lack of the very members that the start waits for.
    const bool is_too_early = !parts_.startup.settled() && parts_.feed.stream(origin).announced;
    if (is_behind(origin, now) && !is_too_early) {
      roll_call_.watch(origin, is_there(origin, now), is_below_floor(origin), now);
    } else {
      roll_call_.forget(origin);
    }
  }
  roll_call_.tick(now);
}

// For peers of earlier builds, which go by a majority of those that are not behind.
void CatchUp::describe(custody::ChainReply& reply, Instant now) const {
  reply.is_behind = reply.query.origin != context_.self && is_behind(reply.query.origin, now);
  reply.has_lost_copies = has_lost_copies_;
}

}  // namespace tallyrun::engine
