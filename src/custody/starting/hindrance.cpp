#include "custody/starting/hindrance.h"

namespace tallyrun::custody {
namespace {

// What a single member can hold a start up with. It is named, so that the operator can waive it if it lies.
std::optional<Hindrance> by_one_member(const StartProgress& progress, const Context& context) {
  const Survey::Tally& tally = progress.tally;
  const auto blame = [&](MemberId peer, std::string_view what) {
    return Hindrance{fmt::format("{} {}", what, context.name_of(peer)), {peer}};
  };
  if (progress.outbidder) return blame(*progress.outbidder, "each new incarnation is outbid by");
  if (!tally.absent.empty()) return std::nullopt;
  if (tally.roster_version > context.roster->version)
    return blame(tally.roster_holder, "fetching a newer roster from");
  if (tally.checkpoint > progress.checkpoint_height_known)
    return blame(tally.checkpoint_holder, "fetching its own checkpoint from");
  if (progress.awaits_roster_spread) return blame(tally.roster_laggard, "waiting for its roster to reach");
  return std::nullopt;
}

}  // namespace

Hindrance find_hindrance(const StartProgress& progress, const Context& context) {
  if (std::optional<Hindrance> hindrance = by_one_member(progress, context)) return *std::move(hindrance);
  const Survey::Tally& tally = progress.tally;
  if (!tally.absent.empty()) {
    return {fmt::format("waiting for an answer from {}{}", context.names_of(tally.absent),
                        progress.recovering ? "; an operator may waive members that are gone for good" : ""),
            tally.absent};
  }
  if (std::ranges::count(context.archive.damage(), context.self, &store::Damage::origin) > 0) {
    return {
        "fetching damaged parts of its log; if no member has them, move the origin log aside and restart, "
        "which gives up those batches and all after them"};
  }
  if (progress.checkpoint_height_known < context.archive.extent(context.self).begin.height) {
    return {
        "its checkpoint is lost, and no member has it; move the origin log aside and restart, which gives up "
        "the batches that no other member holds"};
  }
  std::vector<MemberId> holders;
  for (const auto& [peer, landmark] : tally.unconfirmed) holders.push_back(peer);
  if (holders.empty()) return {"reading its log"};
  return {fmt::format("fetching its own stream from {}", context.names_of(holders)), holders};
}

}  // namespace tallyrun::custody
