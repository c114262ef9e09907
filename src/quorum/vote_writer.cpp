#include "quorum/vote_writer.h"

namespace tallyrun::quorum {
namespace {

// Where heartbeats are so rare that more votes lie between two, a query is quicker than a repetition.
constexpr ChangeLog::Serial kRepeatedMax = 32;
// In frames: about a second, and a minute.
constexpr std::uint64_t kUnbundledMin = 32, kUnbundledMax = 2048;

}  // namespace

void VoteWriter::vote(MemberId origin, const ledger::Tip& tip, bool may_abridge) {
  votes_.resize(std::max(votes_.size(), index_of(origin) + 1));
  votes_[index_of(origin)] = {tip.height, tip.hash, may_abridge};
  changes_.add(origin);
}

void VoteWriter::retract(MemberId origin) {
  if (index_of(origin) < votes_.size()) votes_[index_of(origin)] = {};
}

bool VoteWriter::enqueue(MemberId peer, const Entry& entry) {
  std::vector<Entry>& queued = peers_[peer].queued;
  if (has_room(peer) && (queued.empty() || queued.back() != entry)) queued.push_back(entry);
  return queued.size() == 1;
}

void VoteWriter::unbundle(MemberId peer) {
  Peer& state = peers_[peer];
  if (state.frames < state.bundles_from) return;
  const bool is_soon = state.frames - state.bundles_from < std::max(state.unbundled_span, kUnbundledMin);
  state.unbundled_span = std::clamp(is_soon ? 2 * state.unbundled_span : 0, kUnbundledMin, kUnbundledMax);
  state.bundles_from = state.frames + state.unbundled_span;
  state.told = 0;
}

void VoteWriter::on_heartbeat(MemberId peer) {
  Peer& state = peers_[peer];
  state.repeat_until = std::exchange(state.told_at_heartbeat, state.told);
  state.repeated = std::max(state.repeated + kRepeatedMax, state.repeat_until) - kRepeatedMax;
}

bool VoteWriter::has_news(MemberId peer) const {
  const Peer& state = peers_.of(peer);
  return state.told < changes_.last() || state.repeated < state.repeat_until || !state.queued.empty();
}

void VoteWriter::write(MemberId peer, const MacKey& key, VoteFrame frame, std::size_t room, bool may_bundle,
                       Bytes& text) {
  Peer& state = peers_[peer];
  frame.entries.reserve(std::min<std::size_t>(changes_.last() - state.told, votes_.size()));
  std::size_t bytes = frame.head_bytes();
  const auto add = [&](const Entry& entry) {
    if (bytes + entry.bytes() > room) return false;
    bytes += entry.bytes();
    frame.entries.push_back(entry);
    return true;
  };
  const auto add_vote = [&](MemberId origin) {
    const auto& [height, hash, may_abridge] = votes_[index_of(origin)];
    if (height == 0) return true;
    return add({Entry::Kind::kVote, may_abridge, origin,
                mac_of(key, self_, frame.epoch, Entry::Kind::kVote, hash), height});
  };
  state.queued = std::vector(std::ranges::find_if_not(state.queued, add), state.queued.end());
  state.told = changes_.visit(state.told, changes_.last(), add_vote);
  state.repeated = changes_.visit(state.repeated, state.repeat_until, add_vote);
  if (frame.entries.empty() && !frame.starts && !frame.acknowledged) return;
  const bool bundles = state.frames++ >= state.bundles_from && may_bundle;
  // This node votes for its own blocks long before the peer has them.
  const auto is_bundled = [&](const Entry& it) { return bundles && it.origin != self_; };
  const auto singles = std::partition(frame.entries.begin(), frame.entries.end(), is_bundled);
  pack(frame.entries, singles - frame.entries.begin());
  text.reserve(bytes);
  Writer out{text};
  write_votes(out, frame);
}

}  // namespace tallyrun::quorum
