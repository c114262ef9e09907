#include "custody/ordering/beginning.h"

namespace tallyrun::custody {

std::uint64_t start_in(const ledger::Roster& roster, MemberId origin) {
  if (!roster.order_from) return UINT64_MAX;
  return index_of(origin) < roster.order_from->size() ? (*roster.order_from)[index_of(origin)].height : 0;
}

absl::Status Beginning::check_offer(const ledger::Roster& offered) const {
  const auto is_settled = [](const ledger::Roster* step) { return step->order_from && step->commit; };
  if (std::ranges::any_of(offered.chain(), is_settled)) return absl::OkStatus();
  return check(offered, [&](MemberId origin, std::uint64_t start) {
    return lists_.watermarks_of(context_.self).of(origin).height > start;
  });
}

// One member that holds back is enough, and a voter need not be that one.
absl::Status Beginning::check_vote(const ledger::Roster& next) const {
  return check(next, [&](MemberId origin, std::uint64_t start) {
    const auto has_passed = [&](const ledger::Member& member) {
      return lists_.watermarks_of(member.id).of(origin).height > start;
    };
    const auto holds_back = [&](const ledger::Member& it) { return !it.suspended && !has_passed(it); };
    const auto& members = context_.roster->members;
    return std::ranges::none_of(members, holds_back) && std::ranges::any_of(members, has_passed);
  });
}

void Beginning::tick() {
  const ledger::Roster* next = rosters_.proposal();
  if (const absl::Status status = next != nullptr ? check_vote(*next) : absl::OkStatus(); !status.ok())
    rosters_.give_up_proposal(status);
}

absl::Status Beginning::check(const ledger::Roster& roster, HasPassed have_watermarks_passed) const {
  if (!roster.order_from || context_.roster->order_from) return absl::OkStatus();
  for (const ledger::Member* member : context_.roster->everybody()) {
    const std::uint64_t start = start_in(roster, member->id);
    if (floors_.height(member->id) <= start && !have_watermarks_passed(member->id, start)) continue;
    return absl::FailedPreconditionError(
        fmt::format("the order would begin at batches of {} that are past the retention; run `tallyrun "
                    "roster begin-order` again, and apply the roster within the retention",
                    member->name));
  }
  return absl::OkStatus();
}

}  // namespace tallyrun::custody
