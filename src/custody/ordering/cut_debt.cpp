#include "custody/ordering/cut_debt.h"

#include "quorum/counting.h"

namespace tallyrun::custody {

void CutDebt::on_tidied(std::optional<std::uint64_t> gap_end) {
  gap_end_ = gap_end;
  knows_gaps_ = true;
}

void CutDebt::on_reply(MemberId peer, const CutReply& reply) {
  if (!due_ && context_.is_voter(peer)) lasts_.try_emplace(peer, reply.last);
  if (asked_ && reply.query.number == asked_->cut &&
      (asked_->ends_gap ? reply.lacks_page : reply.last < asked_->cut))
    deniers_.insert(peer);
}

std::optional<CutDebt::Need> CutDebt::need() const {
  if (gap_end_) return Need{*gap_end_, true};
  if (lacks_blocks_ || log_.last() < due_) return Need{log_.last() + 1};
  return std::nullopt;
}

bool CutDebt::is_open() const {
  const auto denies = std::bind_front(&CutDebt::is_denied_by, this);
  return !due_ || !knows_gaps_ || log_.last_stored() < std::min(log_.last(), *due_) ||
         (need() && !std::ranges::all_of(context_.awaited, denies));
}

void CutDebt::tick(bool lacks_blocks, Instant now) {
  constexpr std::size_t kQueriesPerTick = 16;
  lacks_blocks_ = lacks_blocks;
  if (!due_ && lasts_.size() >= context_.quorum_peers) {
    std::vector<std::uint64_t> lasts;
    for (const auto& [voter, last] : std::exchange(lasts_, {})) lasts.push_back(last);
    const std::size_t enough = std::min(context_.roster->weak_quorum(), lasts.size());
    due_ = quorum::reached_by(enough, std::move(lasts));
  }
  for (const MemberId voter : context_.other_voters) {
    if (!due_ && !lasts_.contains(voter)) outbox_.send(voter, CutQuery{});
  }

  const bool has_moved = std::exchange(asked_, need()) != need();
  if (has_moved) deniers_.clear();
  moved_at_ = has_moved || !is_open() ? now : std::min(moved_at_, now);
  // As long as cuts come, somebody has them.
  if (!asked_ || moved_at_ == now) return;
  const std::vector<MemberId>& peers = context_.awaited;
  for (std::size_t left = std::min(peers.size(), kQueriesPerTick); left > 0; --left) {
    if (const MemberId peer = peers[turn_++ % peers.size()]; !deniers_.contains(peer))
      outbox_.send(peer, CutQuery{asked_->cut});
  }
}

}  // namespace tallyrun::custody
