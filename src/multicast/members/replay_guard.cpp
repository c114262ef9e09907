#include "multicast/members/replay_guard.h"

namespace tallyrun::multicast {
namespace {

std::uint32_t token_of(const Heartbeat& heartbeat) {
  return heartbeat.run + static_cast<std::uint32_t>(heartbeat.serial);
}

}  // namespace

void ReplayGuard::on_sending(MemberId to, Heartbeat& heartbeat, Instant now) {
  Pair& pair = pairs_[index_of(to)];
  pair.last = token_of(heartbeat);
  if (pair.aged_at == kLongAgo) pair.next_oldest = pair.last;
  if (now - pair.aged_at > 2 * context_.timing.liveness_in_lull()) {
    pair.oldest = std::exchange(pair.next_oldest, pair.last);
    pair.aged_at = now;
  }
  // A doubted heartbeat is never echoed twice in a row. Otherwise a stream of replays would make all of ours
  // echo
  // old ones, and so look like replays too.
  pair.echoed_doubt = pair.doubted && !pair.echoed_doubt;
  heartbeat.echo = pair.echoed_doubt ? *std::exchange(pair.doubted, std::nullopt) : pair.counted;
}

bool ReplayGuard::is_recent(MemberId author, const Heartbeat& heartbeat) const {
  const Pair& pair = pairs_[index_of(author)];
  return pair.aged_at != kLongAgo && heartbeat.echo - pair.oldest <= pair.last - pair.oldest;
}

void ReplayGuard::on_counted(MemberId author, const Heartbeat& heartbeat) {
  pairs_[index_of(author)].counted = token_of(heartbeat);
}

void ReplayGuard::on_doubted(MemberId author, const Heartbeat& heartbeat) {
  pairs_[index_of(author)].doubted = token_of(heartbeat);
}

}  // namespace tallyrun::multicast
