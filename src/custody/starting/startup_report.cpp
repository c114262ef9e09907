// What a start is waiting for, in words for the operator.
#include "custody/starting/startup.h"

namespace tallyrun::custody {

// What a single member can hold a start up with. It is named, so that the operator can waive it if it lies.
bool Startup::report_hindrance(const Survey::Tally& tally, Status& status, Instant now) const {
  const auto blame = [&](MemberId peer, std::string_view what) {
    status.waiting_for = {peer};
    status.detail = fmt::format("{} {}", what, context_.name_of(peer));
    return true;
  };
  for (const auto& [peer, count] : outbids_) {
    if (count > kOutbidsHonestMax && context_.is_peer(peer) && !survey_.is_waived(peer))
      return blame(peer, "each new incarnation is outbid by");
  }
  if (!tally.absent.empty()) return false;
  if (tally.roster_version > context_.roster->version)
    return blame(tally.roster_holder, "fetching a newer roster from");
  if (tally.checkpoint > checkpoints_.height_known(context_.self))
    return blame(tally.checkpoint_holder, "fetching its own checkpoint from");
  if (now < spreading_until_.value_or(now))
    return blame(tally.roster_laggard, "waiting for its roster to reach");
  return false;
}

void Startup::report(Status& status, Instant now) const {
  Survey::Tally tally = survey_.tally(context_.peers, context_.periods, now);
  // The start would go on without the absent by now, so it is something else that holds it up.
  if (!keeper_.latest().recovering && now - majority_since_.value_or(now) >= context_.periods.lease())
    tally.absent.clear();
  if (report_hindrance(tally, status, now)) return;
  status.waiting_for = tally.absent;
  if (!tally.absent.empty()) {
    status.detail = fmt::format("waiting for an answer from {}", context_.names_of(tally.absent));
    if (keeper_.latest().recovering)
      status.detail += "; an operator may waive members that are gone for good";
    return;
  }
  const std::vector<store::Damage> damage = context_.archive.damage();
  if (std::any_of(damage.begin(), damage.end(),
                  [&](const store::Damage& it) { return it.origin == context_.self; })) {
    status.detail =
        "fetching damaged parts of its log; if no member has them, move the origin log aside and restart, "
        "which gives up those batches and all after them";
    return;
  }
  if (checkpoints_.height_known(context_.self) < context_.archive.extent(context_.self).begin.height) {
    status.detail =
        "its checkpoint is lost, and no member has it; move the origin log aside and restart, which gives up "
        "the batches that no other member holds";
    return;
  }
  for (const auto& [peer, landmark] : tally.unconfirmed) status.waiting_for.push_back(peer);
  status.detail = status.waiting_for.empty()
                      ? "reading its log"
                      : fmt::format("fetching its own stream from {}", context_.names_of(status.waiting_for));
}

}  // namespace tallyrun::custody
