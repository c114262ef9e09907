#include "multicast/repair/lazy_push.h"

namespace tallyrun::multicast {
namespace {

// One alone may lack the same bytes, or be their origin, or its word may be lost.
constexpr std::size_t kNear = 2;
// Near members often share a bad path. So one more is followed, the nearest that is this many times as far.
constexpr int kFarther = 2;

}  // namespace

void LazyPush::on_plan(Instant now) {
  const auto keeps_up = [](const Report& report) { return !report.catching_up && !report.muted; };
  followed_.clear();
  std::size_t spared = 0;
  for (const MemberId id : context_.neighbours) {
    if (followed_.size() > kNear || !keeps_up(context_.report)) break;
    const Peer& peer = context_.peer(id);
    const bool is_placed =
        followed_.size() < kNear ||
        peer.path.round_trip() >
            kFarther * context_.peer(followed_.front()).path.round_trip() + context_.timing.equally_near();
    // What it has may still be waiting in a relay's queue. One false relay can make all say that.
    const bool is_ahead = (peer.is_served_first && !context_.peer(context_.self()).is_served_first) ||
                          (peer.report.is_ahead && 2 * ++spared <= context_.neighbours.size());
    if (is_placed && !is_ahead && keeps_up(peer.report) && !peer.core.congested()) followed_.push_back(id);
  }
  followers_.clear();
  follower_sees_loss_ = false;
  for (const Peer& peer : context_.peers) {
    if (!peer.follows_us || !context_.is_direct(peer, now)) continue;
    followers_.push_back(peer.id);
    follower_sees_loss_ |= peer.report.sees_loss;
  }
}

void LazyPush::poll(Instant now) {
  if (now < next_deadline()) return;
  due_ = now + context_.timing.have_interval(follower_sees_loss_);
  if (!outbox_.retries.spend(static_cast<double>(followers_.size()), now)) return;
  told_.resize(context_.peers.size());
  // What we have yet to relay cannot have reached anybody else. Nor do we know that of our own stream.
  std::vector<Offset> ends = relay_.first_unsent();
  for (const Peer& origin : context_.peers) {
    const std::size_t index = index_of(origin.id);
    const Offset end = std::min(ends[index], reassembler_.stream(origin.id).inflow.gaps().first_missing());
    if (origin.id == context_.self() || std::exchange(told_[index], end) >= end) continue;
    for (const MemberId follower : followers_) {
      if (follower != origin.id) outbox_.send(follower, Have{origin.id, end});
    }
  }
}

}  // namespace tallyrun::multicast
