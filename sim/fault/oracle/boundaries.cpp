#include "sim/fault/oracle/boundaries.h"

#include "sim/fault/world.h"

namespace tallyrun::sim::fault {
namespace {

bool is_refused(const Entry& entry, const ledger::Withdrawals& withdrawn) {
  const auto lies_beyond = [&](const ledger::Boundary& boundary) {
    return entry.height() > boundary.tip.height || entry.block.header.incarnation > boundary.epoch;
  };
  const auto is_revoked = [&](const ledger::Batch& batch) {
    return withdrawn.producers.contains(batch.producer) &&
           lies_beyond(withdrawn.producers.at(batch.producer));
  };
  const auto has_signed = [&](const auto& retired) {
    return lies_beyond(retired.second) && entry.block.signed_by({&retired.first, 1});
  };
  return (withdrawn.removal && entry.height() > withdrawn.removal->tip.height) ||
         std::ranges::any_of(entry.block.batches, is_revoked) ||
         std::ranges::any_of(withdrawn.keys, has_signed);
}

}  // namespace

std::optional<ledger::StreamEnd> end_under(const ledger::Roster& roster, MemberId origin) {
  return ledger::Withdrawals::of(roster, origin).end;
}

bool is_refused(const Entry& entry, const ledger::Roster& roster) {
  return is_refused(entry, ledger::Withdrawals::of(roster, entry.origin()));
}

bool is_beyond_boundary(const Entry& entry, const ledger::Roster& roster) {
  const ledger::Withdrawals withdrawn = ledger::Withdrawals::of(roster, entry.origin());
  for (const Entry* block = &entry; block != nullptr && withdrawn != ledger::Withdrawals{};
       block = block->parent) {
    if (is_refused(*block, withdrawn)) return true;
  }
  return false;
}

// A node stores nothing that was signed beyond a boundary which it knew by then.
void Oracle::check_revocation(MemberId member, const Entry& entry) {
  const auto& rosters = record(member).rosters;
  const auto later = rosters.lower_bound(entry.sealed_at);
  const auto refuses = [&](const auto& held) { return is_refused(entry, *held.second); };
  world_.trace.expect(later == rosters.begin() || !std::all_of(std::prev(later), rosters.end(), refuses),
                      "a revocation binds", "{} stores block {} of {}, which lies beyond a boundary", member,
                      entry.height(), entry.origin());
}

// Whichever of the two came first.
void CommitOracle::check_boundary(MemberId origin) {
  const Entry* highest = highest_[origin];
  if (highest == nullptr || !is_beyond_boundary(*highest, *world_.registry.enacted())) return;
  world_.trace.expect(is_excused(*highest), "nothing is committed beyond a boundary", "block {} of {} is",
                      highest->height(), origin);
}

bool Oracle::has_saved_beyond_boundary(MemberId origin) {
  return std::ranges::any_of(world_.chronicle.stream(origin).entries, [&](const Entry& entry) {
    return entry.synced_by.contains(origin) && is_refused(entry, *world_.registry.enacted());
  });
}

}  // namespace tallyrun::sim::fault
