#include "custody/trimming/elders_word.h"

namespace tallyrun::custody {

bool EldersWord::is_signed_by_all_elders(const ledger::Floor& floor) const {
  std::vector<MemberId> elders = context_.elders();
  std::erase_if(elders, [&](MemberId elder) { return !context_.is_voter(elder); });
  return !elders.empty() &&
         std::ranges::all_of(elders, [&](MemberId elder) { return floor.signatures.contains(elder); });
}

void EldersWord::on_shown(const ledger::Floor& floor) {
  if (3 * floor.signatures.size() < context_.roster->voters().size()) return;
  if (context_.is_founder() || !context_.is_voter(context_.self) || !is_signed_by_all_elders(floor)) return;
  if (floor.checkpoint.origin == context_.self) return;  // of which it knows best
  ledger::Floor& known = candidates_[floor.checkpoint.origin].floor;
  if (floor.checkpoint.tip.height > known.checkpoint.tip.height) known = floor;
  if (floor.checkpoint == known.checkpoint)
    known.signatures.insert(floor.signatures.begin(), floor.signatures.end());
}

void EldersWord::on_chain_reply(MemberId peer, const ChainReply& reply) {
  const auto found = candidates_.find(reply.query.origin);
  if (found == candidates_.end()) return;
  std::set<MemberId>& empty_handed = found->second.empty_handed;
  empty_handed.erase(peer);
  if (reply.synced == 0) empty_handed.insert(peer);
}

void EldersWord::tick(Instant now) {
  std::erase_if(candidates_, [&](const auto& entry) {
    return floors_.height(entry.first) > 0 || ages_.may_have_held(entry.first);
  });
  for (const auto& entry : candidates_) {
    const Candidate& candidate = entry.second;
    const auto knows_no_better = [&](MemberId peer) {
      return candidate.floor.signatures.contains(peer) || candidate.empty_handed.contains(peer);
    };
    if (std::ranges::all_of(context_.peers, knows_no_better)) floors_.add(candidate.floor, now);
  }
}

}  // namespace tallyrun::custody
