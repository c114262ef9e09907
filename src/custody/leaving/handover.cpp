#include "custody/leaving/handover.h"

namespace tallyrun::custody {

void Handover::on_note(MemberId peer, const Note& note) {
  peers_.resize(std::max(peers_.size(), index_of(peer) + 1));
  peers_[index_of(peer)] = {note.roster_version, note.final ? note.saved : std::nullopt};
}

bool Handover::is_leaving(MemberId member) const {
  const ledger::Member* entry = context_.roster->find(member);
  return entry != nullptr && entry->leaving;
}

// The majority must have the roster too. Should this node restart without it, its start then hears of it.
bool Handover::is_done(ledger::Sequence next) const {
  const auto holds_all = [&](MemberId peer) {
    return index_of(peer) < peers_.size() && spread_.of(peer).held >= next &&
           peers_[index_of(peer)].roster_version >= context_.roster->version;
  };
  return std::cmp_greater_equal(std::ranges::count_if(context_.peers, holds_all), context_.majority_peers());
}

bool Handover::holds_all_of(MemberId peer) const {
  return is_leaving(peer) && index_of(peer) < peers_.size() &&
         peers_[index_of(peer)].final_next == context_.archive.extent(peer).durable.next_sequence;
}

std::optional<Sequences> Handover::beyond_end() const {
  const ledger::StreamEnd* end = context_.end_of(context_.self);
  const ledger::Sequence next = context_.archive.extent(context_.self).end.next_sequence;
  if (end == nullptr || next <= end->tip.next_sequence) return std::nullopt;
  return Sequences{end->tip.next_sequence, next - 1};
}

}  // namespace tallyrun::custody
