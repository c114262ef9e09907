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
  if (!stream.is_behind() || level_.contains(origin)) return false;
  if (stream.end && stream.offered() == stream.end->next) return false;
  const auto below_floor = below_floor_at_.find(origin);
  const Instant since = std::max({parts_.replicator.grew_at(origin), heard_majority_at_.value_or(now),
                                  below_floor == below_floor_at_.end() ? kLongAgo : below_floor->second});
  const bool awaits_roll_call = !was_ready_ && origin != context_.self && roll_call_.is_open(origin);
  return is_there(origin, now) || now - since < context_.periods.lease() || awaits_roll_call;
}

bool CatchUp::is_there(MemberId origin, Instant now) const {
  return parts_.feed.stream(origin).announced ? !parts_.fences.is_silent(origin, now)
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
  constexpr std::size_t kComparisonsMax = 4;  // as many questions as a peer answers in a tick
  if (!started_at_) started_at_ = now;
  has_lost_copies_ |= parts_.archive->opening().replicas.empty || parts_.keeper.latest().own.recovering;
  const auto is_live = [&](MemberId peer) { return parts_.multicast.is_live(peer, now); };
  const bool hears_majority =
      std::cmp_greater_equal(std::ranges::count_if(context_.peers, is_live), context_.majority_peers());
  if (hears_majority && !heard_majority_at_) heard_majority_at_ = now;
  for (const MemberId origin : context_.origins) {
    if (is_below_floor(origin)) below_floor_at_[origin] = now;
  }
  for (const auto& [origin, comparison] : comparisons_) {
    if (is_level(origin, comparison) && !roll_call_.is_open(origin)) level_.insert(origin);
  }
  std::erase_if(comparisons_, [&](const auto& entry) { return !is_behind(entry.first, now); });
  if (!heard_majority_at_) return;
  const std::vector<MemberId> behind = streams(now);
  was_ready_ |= behind.empty() && parts_.startup.settled();
  for (const MemberId origin : behind) {
    if (comparisons_.size() < kComparisonsMax) comparisons_.try_emplace(origin, Comparison{now});
  }
  // An honest origin's last block may be on its way to all, so its word stands for a while.
  for (auto& [origin, comparison] : comparisons_) {
    if (now - comparison.since > 2 * context_.periods.lease()) ask_around(origin, comparison);
  }
  if (hears_majority) call_roll(now);
}

// Not at once: most origins that have not been heard by then are only a moment later than the majority.
void CatchUp::call_roll(Instant now) {
  if (now - *heard_majority_at_ < context_.periods.lease() / 2) return;
  for (const MemberId origin : context_.origins) {
    if (!is_behind(origin, now))
      roll_call_.forget(origin);
    else if (!is_there(origin, now) || comparisons_.contains(origin))
      roll_call_.begin(origin);
  }
  roll_call_.tick(now);
}

bool CatchUp::may_waive(MemberId origin) const {
  return comparisons_.contains(origin) && comparisons_.at(origin).turn > 0;
}

void CatchUp::waive(MemberId origin) {
  comparisons_.at(origin).is_waived = true;
  roll_call_.waive(origin);
}

bool CatchUp::is_level(MemberId origin, const Comparison& comparison) const {
  const Offset own = parts_.syncer.synced(origin).offset;
  const std::size_t level =
      std::ranges::count_if(comparison.synced, [&](const auto& entry) { return entry.second <= own; });
  return level >= context_.majority_peers();
}

void CatchUp::ask_around(MemberId origin, Comparison& comparison) {
  constexpr std::size_t kQuestionsPerTick = 16;
  for (std::size_t asked = 0; asked < std::min(kQuestionsPerTick, context_.peers.size()); ++asked) {
    const MemberId peer = context_.peers[comparison.turn++ % context_.peers.size()];
    if (peer != origin && !comparison.synced.contains(peer)) parts_.fork_detector.inquire(origin, peer);
  }
}

void CatchUp::describe(custody::ChainReply& reply, Instant now) const {
  reply.is_behind = reply.query.origin != context_.self && is_behind(reply.query.origin, now);
  reply.has_lost_copies = has_lost_copies_;
}

void CatchUp::on_chain_reply(MemberId peer, const custody::ChainReply& reply, Instant now) {
  const MemberId origin = reply.query.origin;
  const auto found = comparisons_.find(origin);
  if (found == comparisons_.end() || peer == origin || found->second.turn == 0) return;
  const bool arrives = now - parts_.replicator.grew_at(origin) < context_.periods.lease() ||
                       parts_.replicator.is_underway(origin, now);
  const bool is_no_measure = reply.is_behind && (reply.has_lost_copies || has_lost_copies_);
  if (arrives && is_no_measure && !found->second.is_waived) return;
  found->second.synced.try_emplace(peer, reply.synced);
}

}  // namespace tallyrun::engine
