// A node that has lost its memory learns of its past only from witnesses. A majority has seen each deed that
// counts, but nobody knows which. So a deed may be forgotten if those who cannot speak make a majority.
#include "sim/fault/world.h"

namespace tallyrun::sim::fault {
namespace {

bool has_lapsed(const Record& record, Moment from, Moment until) {
  return std::ranges::any_of(
      record.lapses, [&](const Record::Lapse& lapse) { return lapse.at >= from && lapse.back_to <= until; });
}

}  // namespace

bool Oracle::may_have_forgotten(MemberId member, Moment from, Moment until) {
  const Record& own = record(member);
  if (!has_lapsed(own, from, until)) return false;
  // What they keep counts for nothing if its key has been retired, until they have heard the member again.
  const auto has_heard_again = [&](MemberId witness) {
    return !is_blind(witness, member, from, Moment::max()) &&
           has_surely_seen(witness, member, own.key_retired_at);
  };
  if (own.key_retired_at > from && std::ranges::none_of(world_.members(), has_heard_again)) return true;
  const auto is_outvoted = [&](const auto& entry) {
    const std::vector<ledger::Member>& members = entry.second->members;
    const auto blind = std::ranges::count_if(
        members, [&](const ledger::Member& it) { return is_blind(it.id, member, from, until); });
    return 2 * blind > std::ssize(members) && std::ranges::none_of(members, [&](const ledger::Member& it) {
             return !is_blind(it.id, member, from, until) && has_surely_seen(it.id, member, from);
           });
  };
  // The majority was one of a roster that the member had at the time.
  auto first = own.rosters.upper_bound(from);
  if (first != own.rosters.begin()) --first;
  return std::any_of(first, own.rosters.upper_bound(until), is_outvoted);
}

bool Oracle::is_blind(MemberId witness, MemberId member, Moment from, Moment until) {
  const Record& past = record(witness);
  const auto was_left_out = [&](const std::map<MemberId, Moment>& when) {
    return when.contains(witness) && when.at(witness) >= from;
  };
  // The member's own garbage may have replaced what a witness kept.
  return witness == member || record(member).has_babbled || past.dead || past.has_lied ||
         !world_.registry.is_member(witness) || has_lapsed(past, from, until) ||
         (was_left_out(record(member).unheard_at) && may_have_false_voucher(member)) ||
         was_left_out(record(member).waived_at);
}

// Its roster had the member, and nothing came between the two for a whole lease.
bool Oracle::has_surely_seen(MemberId witness, MemberId member, Moment from) {
  const Record& own = record(member);
  const Moment until = from + own.lease_max;
  const Record& past = record(witness);
  const auto later = past.rosters.upper_bound(from);
  const bool knew_it = later != past.rosters.begin() && std::prev(later)->second->find(member) != nullptr;
  return knew_it && until < world_.timeline.now() && past.joined_at < from && past.forgot_at() < from &&
         !past.was_disturbed(from, until) && !own.was_disturbed(from, until);
}

}  // namespace tallyrun::sim::fault
