#include "quorum/vote_writer.h"

namespace tallyrun::quorum {
namespace {

// Where heartbeats are so rare that more votes lie between two, a query is quicker than a repetition.
constexpr ChangeLog::Serial kRepeatedMax = 32;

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
  if (has_room(peer)) peers_[peer].queued.push_back(entry);
  return peers_[peer].queued.size() == 1;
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

void VoteWriter::write(MemberId peer, const MacKey& key, VoteFrame frame, std::size_t room, Bytes& text) {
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
  std::ranges::sort(frame.entries, {}, &Entry::origin);
  text.reserve(bytes);
  Writer out{text};
  write_votes(out, frame);
}

}  // namespace tallyrun::quorum
