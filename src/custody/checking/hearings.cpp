#include "custody/checking/hearings.h"

namespace tallyrun::custody {

void Hearings::open(MemberId witness, const Fork& fork, Instant now) {
  const MemberId origin = fork.one.origin;
  if (keeper_.has_forked(origin)) return;
  if (book_.dismisses(fork)) return dismiss(fork);
  if (!fork.spans_incarnations()) return on_fork_(fork, now);
  if (!make_room(witness, origin)) return;
  const bool is_asking = std::ranges::count(hearings_, origin, &Hearing::origin) > 0;
  hearings_.push_back({witness, fork, now});
  if (is_asking) return;
  for (const MemberId peer : unheard(hearings_.back(), now)) book_.exchange(origin, peer);
}

// A witness has one hearing for each origin, and a few in all. What is turned away is shown again.
bool Hearings::make_room(MemberId witness, MemberId origin) {
  constexpr std::ptrdiff_t kHearingsOfWitnessMax = 8;
  const auto is_full = [&] {
    return std::ranges::count(hearings_, witness, &Hearing::witness) >= kHearingsOfWitnessMax;
  };
  if (std::ranges::any_of(hearings_,
                          [&](const Hearing& it) { return it.witness == witness && it.origin() == origin; }))
    return false;
  if (is_full())
    hearings_.remove_if(
        [&](const Hearing& it) { return it.witness == witness && keeper_.has_forked(it.origin()); });
  return !is_full();
}

void Hearings::on_news(MemberId peer, const CutoffNews& news, Instant now) {
  for (Hearing& hearing : hearings_) {
    const auto& [one, other] = hearing.fork;
    if (hearing.origin() != news.origin || news.cutoffs.is_void(one) || news.cutoffs.is_void(other)) continue;
    hearing.heard.resize(std::max<std::size_t>(hearing.heard.size(), index_of(peer) + 1));
    hearing.heard[index_of(peer)] = true;
  }
  hearings_.remove_if([&](const Hearing& it) { return it.origin() == news.origin && decide(it, now); });
}

void Hearings::tick(Instant now) {
  hearings_.remove_if([&](const Hearing& it) { return decide(it, now); });
  std::map<MemberId, std::set<MemberId>> questions;  // whom to ask, by origin
  for (const Hearing& hearing : hearings_) {
    if (keeper_.has_forked(hearing.origin())) continue;
    for (const MemberId peer : unheard(hearing, now)) questions[hearing.origin()].insert(peer);
  }
  for (const auto& [origin, peers] : questions) {
    for (const MemberId peer : peers) book_.exchange(origin, peer);
  }
}

std::vector<MemberId> Hearings::unheard(const Hearing& hearing, Instant now) const {
  std::vector<MemberId> peers = context_.peers;
  std::erase_if(
      peers, [&](MemberId peer) { return hearing.has_heard(peer) || !context_.carrier.is_live(peer, now); });
  return peers;
}

// A liar can stay silent, or speak of a certificate that it never shows, so no hearing outlasts a lease.
bool Hearings::decide(const Hearing& hearing, Instant now) {
  if (book_.dismisses(hearing.fork)) {
    dismiss(hearing.fork);
    return true;
  }
  // The fork that has halted the stream may be a decoy, so this one waits in case that halt is lifted.
  if (keeper_.has_forked(hearing.origin())) return false;
  const Periods& periods = context_.periods;
  const bool has_majority =
      std::cmp_greater_equal(std::ranges::count(hearing.heard, true), context_.majority_peers());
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
  void_blocks_.look_for(origin, lost.height);
  if (!logged_.insert(origin).second) return;
  outbox_.warn("void",
               fmt::format("block {} of incarnation {} of {} has turned up, which a recovery has gone on "
                           "without, by the word of every member: it is void, and halts nothing",
                           lost.height, lost.incarnation, context_.name_of(origin)));
}

}  // namespace tallyrun::custody
