#include "custody/starting/survey.h"

namespace tallyrun::custody {

void Survey::forget() {
  replies_.clear();
  confirmed_.clear();
}

Survey::Tally Survey::tally(std::span<const MemberId> peers, const Periods& periods, Instant now) const {
  Tally tally;
  for (const MemberId peer : peers) {
    if (is_waived(peer)) continue;
    const auto found = replies_.find(peer);
    // A fence gives way after a lease of silence.
    if (found == replies_.end() || now - found->second.at > periods.lease() / 2) {
      tally.absent.push_back(peer);
      continue;
    }
    const Reply& reply = found->second;
    tally.intact += reply.answer.intact ? 1 : 0;
    tally.end = std::max(tally.end, reply.answer.end);
    tally.counter = std::max(tally.counter, reply.counter);
    if (reply.answer.checkpoint > tally.checkpoint) tally.checkpoint_holder = peer;
    if (reply.roster_version > tally.roster_version) tally.roster_holder = peer;
    if (reply.roster_version < tally.roster_version_least) tally.roster_laggard = peer;
    tally.roster_version_least = std::min(tally.roster_version_least, reply.roster_version);
    tally.checkpoint = std::max(tally.checkpoint, reply.answer.checkpoint);
    tally.roster_version = std::max(tally.roster_version, reply.roster_version);
    tally.consumers = std::max(tally.consumers, reply.answer.consumers);
    if (!confirmed_.contains(reply.answer.landmark)) tally.unconfirmed[peer] = reply.answer.landmark;
  }
  return tally;
}

// In a network of odd size, exactly half of the peers make a majority with the origin, and so does the other
// half, which may have renewed its lease. The two share only the origin, whose disk is what is in question.
std::optional<Duration> Survey::grace(std::size_t intact, std::size_t peers, const Periods& periods) {
  if (2 * intact < peers) return std::nullopt;
  return 2 * intact == peers ? periods.lease() : periods.exchange();
}

}  // namespace tallyrun::custody
