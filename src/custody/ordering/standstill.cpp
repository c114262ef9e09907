#include "custody/ordering/standstill.h"

namespace tallyrun::custody {

// Voters that come back find both the order and the roster waiting for them. The order must go first.
void Standstill::tick(Instant now) {
  if (!context_.roster->order_from) return;
  const auto is_live = [&](MemberId voter) { return context_.carrier.is_live(voter, now); };
  const bool hears_quorum =
      std::cmp_greater_equal(std::ranges::count_if(context_.other_voters, is_live), context_.quorum_peers);
  const bool was_paused = now - std::exchange(ticked_at_, now) > context_.periods.lease() / 2;
  const std::uint64_t last = log_.last();
  if (std::exchange(last_, last) != last || was_paused || !hears_quorum) since_ = now;
  has_lasted_ = now - since_ > context_.periods.lease();
}

bool Standstill::resumes(const ledger::Roster& next) const {
  return context_.roster->order_from && next.order_resumed != context_.roster->order_resumed;
}

absl::Status Standstill::check(const ledger::Roster& next) const {
  const std::optional<order::Page> page =
      resumes(next) ? order::parse_page(context_.network, next.order_resumed) : std::nullopt;
  if (!page) return absl::OkStatus();
  const order::Milestone &named = page->milestones.front(), own = log_.last_as_page().milestones.back();
  if (own.number < named.number || own == named) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "the order would go on after cut {}, without this node's cut {}. Withdraw the proposal with `tallyrun "
      "roster replace`. If the order still waits, propose it anew at the node with the highest cut",
      named.number, own.number));
}

}  // namespace tallyrun::custody
