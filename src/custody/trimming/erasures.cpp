#include "custody/trimming/erasures.h"

#include "custody/trimming/stalls.h"

namespace tallyrun::custody {

void Erasures::tick(Instant now) {
  pinned_by_.clear();
  for (const ledger::Member& former : context_.roster->former_members) {
    if (!floors_.is_to_be_erased(former.id)) continue;
    const ledger::Tip end = context_.last_tip_of(former.id);
    release_if_due(former.id, end, now);
    if (!floors_.has_taken_order(former.id) && may_take_order(former.id, end, now))
      floors_.take_order(former.id);
  }
}

bool Erasures::is_through(MemberId origin) const {
  return floors_.is_to_be_erased(origin) &&
         releases_.released(origin) >= context_.last_tip_of(origin).next_sequence;
}

// Once the node has skipped to the end, it will fetch nothing for its consumers. So another's release does
// not show that the retention is over.
void Erasures::release_if_due(MemberId origin, const ledger::Tip& end, Instant now) {
  const store::Extent copy = context_.archive.extent(origin);
  const ledger::Sequence passed = std::max(copy.begin.next_sequence, consumers_.passed(origin));
  if (is_through(origin) || std::min(copy.durable.next_sequence, passed) < end.next_sequence) return;
  if (copy.begin.next_sequence >= end.next_sequence || is_past_retention(origin, end))
    releases_.release(origin, end.next_sequence, now);
}

bool Erasures::is_past_retention(MemberId origin, const ledger::Tip& end) const {
  return std::min(end.height, context_.archive.extent(origin).end.height) <=
         ages_.height_past_retention(origin);
}

// Nobody fetches from a removed member, nor anything of a stream that is halted.
bool Erasures::may_take_order(MemberId origin, const ledger::Tip& end, Instant now) {
  if (context_.roster->find(context_.self) == nullptr || feed_.stream(origin).is_halted()) return true;
  const store::Extent copy = context_.archive.extent(origin);
  if (const std::uint64_t missing = bytes_missing({origin, end}, copy.end, context_.archive.damage()))
    return keepers_.have_all_taken(origin, end) || has_waited_in_vain(origin, end, missing, now);
  lacks_.erase(origin);
  const bool is_astray = copy.end.next_sequence < end.next_sequence;
  return is_astray || end.height <= floors_.height(origin) ||
         (is_past_retention(origin, end) && are_all_through(origin, end));
}

bool Erasures::are_all_through(MemberId origin, const ledger::Tip& end) {
  if (!is_through(origin)) {
    pinned_by_[origin] = {context_.self};
  } else if (keepers_.released_by_all(origin, end.next_sequence) < end.next_sequence) {
    pinned_by_[origin] = keepers_.holding_back(origin, end.next_sequence);
  }
  return !pinned_by_.contains(origin);
}

// The order must work on a disk that is full. Any other node waits for what a consumer needs and a peer has.
bool Erasures::has_waited_in_vain(MemberId origin, const ledger::Tip& end, std::uint64_t missing_bytes,
                                  Instant now) {
  const bool is_overdue = has_stalled(origin, missing_bytes, now);
  if (replicator_.cannot_store(origin) || consumers_.passed(origin) >= end.next_sequence) return is_overdue;
  const std::optional<MemberId> holder = keepers_.who_says(origin, [&end](const Keeping::Word& word) {
    const bool may_be_whole = word.kept_from == 0 || word.kept_from == UINT64_MAX;  // or under another roster
    return word.floor < end.height && may_be_whole && word.kept >= end.next_sequence;
  });
  if (is_overdue && holder) outbox_.warn("floor", origin, describe_wait(context_, origin, *holder));
  return is_overdue && !holder;
}

// The time counts only while a quorum is in touch.
bool Erasures::has_stalled(MemberId origin, std::uint64_t missing_bytes, Instant now) {
  const auto is_live = [&](MemberId voter) { return context_.carrier.is_live(voter, now); };
  Lack& lack = lacks_[origin];
  if (lack.bytes != missing_bytes ||
      std::cmp_less(std::ranges::count_if(context_.other_voters, is_live), context_.quorum_peers))
    lack = {missing_bytes, now};
  return now - lack.since >= 2 * context_.periods.lease();
}

}  // namespace tallyrun::custody
