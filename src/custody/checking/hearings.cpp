#include "custody/checking/hearings.h"

namespace tallyrun::custody {

void Hearings::open(const Fork& fork, Instant now) {
  if (keeper_.has_forked(fork.one.origin)) return;
  if (book_.dismisses(fork)) return dismiss(fork);
  if (!fork.spans_incarnations()) return on_fork_(fork, now);
  const auto [hearing, is_new] = hearings_.try_emplace(fork.one.origin, Hearing{fork, now});
  if (!is_new) return;
  for (const MemberId peer : unheard(hearing->second, now)) book_.exchange(fork.one.origin, peer);
}

void Hearings::on_news(MemberId peer, const CutoffNews& news, Instant now) {
  const auto found = hearings_.find(news.origin);
  if (found == hearings_.end()) return;
  Hearing& hearing = found->second;
  if (!news.cutoffs.is_void(hearing.fork.one) && !news.cutoffs.is_void(hearing.fork.other))
    hearing.heard.insert(peer);
  if (decide(hearing, now)) hearings_.erase(found);
}

void Hearings::tick(Instant now) {
  std::erase_if(hearings_, [&](const auto& entry) { return decide(entry.second, now); });
  for (const auto& [origin, hearing] : hearings_) {
    for (const MemberId peer : unheard(hearing, now)) book_.exchange(origin, peer);
  }
}

std::vector<MemberId> Hearings::unheard(const Hearing& hearing, Instant now) const {
  std::vector<MemberId> peers = context_.peers;
  std::erase_if(peers, [&](MemberId peer) {
    return hearing.heard.contains(peer) || !context_.carrier.is_live(peer, now);
  });
  return peers;
}

// A liar can stay silent, or speak of a certificate that it never shows, so no hearing outlasts a lease.
bool Hearings::decide(const Hearing& hearing, Instant now) {
  if (book_.dismisses(hearing.fork)) {
    dismiss(hearing.fork);
    return true;
  }
  const Periods& periods = context_.periods;
  const bool has_majority = hearing.heard.size() >= context_.majority_peers();
  const Duration patience = !has_majority                   ? periods.lease()
                            : unheard(hearing, now).empty() ? Duration{}
                                                            : 2 * periods.exchange();
  if (now - hearing.since < patience) return false;
  on_fork_(hearing.fork, now);
  return true;
}

void Hearings::dismiss(const Fork& fork) {
  const MemberId origin = fork.one.origin;
  const ledger::Seal& lost = book_.is_void(fork.one) ? fork.one : fork.other;
  void_blocks_.look_for(lost);
  if (!logged_.insert(origin).second) return;
  outbox_.warn("void",
               fmt::format("block {} of incarnation {} of {} has turned up, which a recovery has gone on "
                           "without, by the word of every member: it is void, and halts nothing",
                           lost.height, lost.incarnation, context_.name_of(origin)));
}

}  // namespace tallyrun::custody
