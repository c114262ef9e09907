#include "custody/starting/survey.h"

namespace tallyrun::custody {

std::vector<MemberId> Survey::Tally::missing() const {
  std::set<MemberId> members{silent.begin(), silent.end()};
  members.insert(with_newer_roster.begin(), with_newer_roster.end());
  for (const auto& [peer, landmark] : ahead) members.insert(peer);
  return {members.begin(), members.end()};
}

void Survey::add(MemberId peer, const Answer& answer, const Note& note, Instant now) {
  Reply& reply = replies_.try_emplace(peer, Reply{.first_at = now}).first->second;
  reply = {answer, note.roster_version, note.held.next, reply.first_at, now};
}

void Survey::forget() {
  replies_.clear();
  confirmed_.clear();
  majority_since_.reset();
}

Survey::Tally Survey::tally(Instant now) const {
  Tally tally;
  const ledger::Tip own = context_.archive.extent(context_.self).end;
  for (const MemberId peer : context_.peers) {
    if (waived_.contains(peer)) continue;
    const auto found = replies_.find(peer);
    // A fence gives way after a lease of silence.
    if (found == replies_.end() || now - found->second.at > context_.periods.lease() / 2) {
      tally.silent.push_back(peer);
      continue;
    }
    const auto& [answer, roster_version, held, first_at, at] = found->second;
    // Otherwise more bytes are another history's, or a lie.
    const bool is_longer = answer.landmark.height > own.height;
    tally.end_named = std::max(tally.end_named, is_longer ? answer.end : std::min(answer.end, own.offset));
    const bool is_ahead = !confirmed_.contains(answer.landmark),
               is_newer = roster_version > context_.roster->version;
    if (is_ahead) tally.ahead[peer] = answer.landmark;
    if (is_newer) tally.with_newer_roster.push_back(peer);
    if (roster_version < context_.roster->version) tally.with_older_roster.push_back(peer);
    if (is_ahead || is_newer) {
      tally.contested_at = std::max(tally.contested_at, first_at);
      continue;
    }
    tally.intact += answer.intact ? 1 : 0;
    tally.end_counted = std::max(tally.end_counted, std::min(answer.end, confirmed_.at(answer.landmark)));
    if (!answer.intact || !answer.vouches) continue;
    tally.vouchers.push_back(peer);
    tally.held = std::max(tally.held, held);
  }
  return tally;
}

bool Survey::is_enough(const Tally& tally, bool everybody, Instant now) {
  const std::vector<MemberId> missing = tally.missing();
  const std::size_t peers = context_.peers.size();
  if (everybody || 2 * tally.intact < peers) majority_since_.reset();
  if (missing.empty()) return true;
  if (everybody || 2 * tally.intact < peers) return false;
  majority_since_ = majority_since_.value_or(now);

  // Stragglers get longer if they are alive. They would know better if a voucher has lied, or was rewound
  // too.
  const Periods& periods = context_.periods;
  const auto is_live = [&](MemberId peer) { return context_.carrier.is_live(peer, now); };
  const bool is_patient = std::ranges::any_of(missing, is_live);
  return now - *majority_since_ >= (is_patient ? periods.lease() : periods.exchange()) &&
         now - tally.contested_at >= periods.exchange();
}

bool Survey::awaits_missing(Instant now) const {
  return now - majority_since_.value_or(now) < context_.periods.lease();
}

}  // namespace tallyrun::custody
