#include "custody/talking/rivalry.h"

namespace tallyrun::custody {
namespace {

// A follower that is in reach speaks once in a lease, and its word may be lost.
constexpr int kLeasesOfSilence = 4;

}  // namespace

bool Rivalry::on_rival(std::shared_ptr<const ledger::Roster> rival, Instant now) {
  for (const ledger::Member& member : rival->members) on_follower(member.id, now);
  if (lasts() && rival_->version >= rival->version) return false;
  rival_ = std::move(rival);
  return true;
}

void Rivalry::on_follower(MemberId member, Instant now) {
  suspects_.insert(member);
  heard_at_ = now;
}

bool Rivalry::settle(Instant now) {
  if (!lasts() || now - heard_at_ < kLeasesOfSilence * context_.periods.lease() ||
      std::ranges::any_of(suspects_, [&](MemberId suspect) { return context_.is_peer(suspect); }))
    return false;
  rival_ = nullptr;
  suspects_.clear();
  return true;
}

}  // namespace tallyrun::custody
