#include "quorum/crash_vector.h"

namespace tallyrun::quorum {

void CrashVector::set_voters(const std::vector<MemberId>& voters) {
  const std::vector<MemberId> before = std::exchange(voters_, voters);
  for (const MemberId voter : voters_) {
    if (promises_.of(voter).epoch > 0 && !std::ranges::binary_search(before, voter)) log_.add(voter);
  }
}

void CrashVector::on_start(MemberId member) {
  if (std::ranges::binary_search(voters_, member)) log_.add(member);
}

bool CrashVector::has_news(MemberId peer) const {
  const Peer& state = peers_.of(peer);
  return state.is_probed || state.wants_more || state.is_owed_word;
}

// Two nodes that know the same starts see that by this, and need send none.
std::uint64_t CrashVector::tag(const MacKey& key) const {
  ledger::Hasher hasher;
  hasher.bytes(key);
  for (const MemberId voter : voters_)
    hasher.fixed(static_cast<std::uint32_t>(voter)).fixed(promises_.of(voter).epoch);
  return ledger::mark_of(hasher.finish());
}

std::optional<VoteFrame> CrashVector::begin_frame(MemberId peer, const MacKey& key, Epoch epoch,
                                                  bool has_votes, std::size_t room) {
  Peer& state = peers_[peer];
  VoteFrame frame{.epoch = epoch};
  if (state.is_owed_word) frame.acknowledged = state.received;
  if (has_votes || state.is_probed || state.wants_more) frame.last_start = last();
  if (state.acknowledged < frame.last_start || state.is_probed) {
    Starts starts{.after = state.acknowledged, .tag = tag(key)};
    starts.through = log_.visit(starts.after, last(), [&](MemberId voter) {
      if (starts.prepares.size() == Starts::kPreparesMax) return false;
      if (promises_.of(voter).epoch > 0) starts.prepares.push_back(promises_.of(voter));
      return true;
    });
    // So many are lacking only after a start of either end, and then the tag mostly does.
    if (starts.through < last() && !state.wants_more) starts = {starts.after, starts.after, starts.tag};
    frame.starts = std::move(starts);
  }
  if (frame.head_bytes() > room) return std::nullopt;
  state.is_probed = state.wants_more = state.is_owed_word = false;
  return frame;
}

// It goes back if the peer has started again.
void CrashVector::on_acknowledged(MemberId peer, Serial serial) {
  Peer& state = peers_[peer];
  state.acknowledged = std::min(serial, last());
  state.wants_more = serial < last();
}

bool CrashVector::on_frame(MemberId voter, const MacKey& key, const VoteFrame& frame, const Learn& learn,
                           Instant now) {
  Peer& sender = peers_[voter];
  if (const std::optional<Starts>& starts = frame.starts) {
    const auto is_learnt = [&](const Prepare& start) {
      return start.epoch <= promises_.of(start.member).epoch || (may_check(sender, now) && learn(start));
    };
    // Under another roster they would come back at once, and fail again.
    if (!std::ranges::all_of(starts->prepares, is_learnt)) return false;
    if (starts->after <= sender.received) sender.received = std::max(sender.received, starts->through);
    if (sender.received < frame.last_start && starts->tag == tag(key)) sender.received = frame.last_start;
    if (sender.received == frame.last_start) sender.known = sender.received;
  }
  sender.is_owed_word |= frame.starts || sender.known < frame.last_start;
  return sender.known >= frame.last_start;
}

// As many signatures as there would be if every voter started as often as it may.
bool CrashVector::may_check(Peer& sender, Instant now) const {
  if (now - sender.checks_since >= Promises::kBetweenGrantsMin) {
    sender.checks = 0;
    sender.checks_since = now;
  }
  return ++sender.checks <= voters_.size();
}

}  // namespace tallyrun::quorum
