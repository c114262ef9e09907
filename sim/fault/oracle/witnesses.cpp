// A node that has lost its memory learns of its past only from witnesses: the members that have said that
// they had synced its counter. It may miss a deed only if none of them can speak of that, and one seems able
// to.
#include "sim/fault/adversary/contents.h"
#include "sim/fault/world.h"

namespace tallyrun::sim::fault {
namespace {

// The first that has taken it back to before `until`.
const Record::Lapse* find_lapse(const Record& record, Moment from, Moment until) {
  const auto found = std::ranges::find_if(
      record.lapses, [&](const Record::Lapse& lapse) { return lapse.at >= from && lapse.back_to <= until; });
  return found == record.lapses.end() ? nullptr : &*found;
}

bool was_rewound_past(const Record& record, Moment moment) {
  return std::ranges::any_of(record.lapses, [&](const Record::Lapse& lapse) {
    return lapse.at >= moment && lapse.back_to <= moment && lapse.back_to != Record::kNone;
  });
}

// A run whose record is damaged may go on writing in vain, so it matters little what it has said since.
bool was_emptied(const Record& record, Moment since) {
  return find_lapse(record, since, Record::kNone) != nullptr;
}

const ledger::Roster& roster_at(const Record& record, Moment moment) {
  return *std::prev(record.rosters.upper_bound(moment))->second;
}

}  // namespace

void Oracle::overhear(const Datagram& datagram, const multicast::ControlMessage& envelope) {
  using Route = multicast::ControlMessage::Route;
  if (envelope.route == Route::kFromForwarder) return;
  if (envelope.kind == multicast::ControlMessage::Kind::kRepair)
    return on_sent({datagram.from, datagram.to, Slice::copy_of(envelope.body)});
  Record& addressee = record(envelope.route == Route::kDirect ? datagram.to : envelope.far_end);
  const std::optional<custody::Note> note = contents_of(envelope).note;
  if (!note || note->promised != addressee.incarnation) return;
  Record::Counters& said = addressee.counters_synced[datagram.from];
  if (said.empty() || said.rbegin()->second != note->counter_synced)
    said[world_.timeline.now()] = note->counter_synced;
}

// Under some roster, a majority may have had nobody who can still speak of the member.
bool Oracle::lacks_witnesses(MemberId member) {
  Record& own = record(member);
  const auto is_witness = [&](const ledger::Member& other) {
    const Record& its = record(other.id);
    // A roster that brings it back may have come in the very poll that ended the start.
    const bool was_heard = other.id != member && own.heard.contains(other.id) &&
                           roster_at(own, own.settled_at - 1ns).find(other.id) != nullptr;
    return was_heard && its.harmed_at < 0s && its.is_truthful() &&
           (its.joined_at < 0s || other.id < member ||
            std::ranges::any_of(own.counters_synced[other.id], [](const auto& it) { return it.second > 0; }));
  };
  return !own.is_truthful() ||
         std::ranges::any_of(world_.machine(member).roster()->chain(), [&](const ledger::Roster* roster) {
           return roster->find(member) != nullptr &&
                  2 * std::ranges::count_if(roster->members, is_witness) < std::ssize(roster->members);
         });
}

// No lower than the counter that confirmed the deed, since a note is sent before it is heard.
std::uint64_t Oracle::counter_of(const Deed& deed) {
  Record& own = record(deed.member);
  const ledger::Roster& roster = roster_at(own, deed.ended);
  std::vector<std::uint64_t> counters;
  for (const ledger::Member& witness : roster.members) {
    const bool says_anything = witness.id == deed.member || !record(witness.id).is_truthful();
    std::uint64_t& highest = counters.emplace_back(says_anything ? UINT64_MAX : 0);
    for (const auto& [at, counter] : own.counters_synced[witness.id]) {
      if (at >= deed.began && at <= deed.ended) highest = std::max(highest, counter);
    }
  }
  std::ranges::sort(counters, std::greater{});
  return counters[counters.size() / 2];
}

bool Oracle::may_have_forgotten(const Deed& deed) {
  Record& own = record(deed.member);
  const Record::Lapse* lapse = find_lapse(own, deed.began, deed.ended);
  if (lapse == nullptr) return false;
  // Its own garbage may have replaced what they kept.
  if (world_.trace.unjudged(own.has_babbled, "what a babbler's peers keep for it")) return true;
  const std::uint64_t counter = counter_of(deed);
  std::size_t false_ones = own.vouched_for_at > lapse->at ? 1 : 0, lost_ones = 0;
  for (const Machine& machine : world_.machines) {
    const MemberId witness = machine.id();
    std::vector<Moment> knew_at;
    for (const auto& [at, said] : own.counters_synced[witness]) {
      if (at >= deed.began && at <= lapse->at && said >= counter) knew_at.push_back(at);
    }
    const Record& its = record(witness);
    if (witness == deed.member || (knew_at.empty() && its.is_truthful())) continue;
    if (!its.is_truthful() ||
        std::ranges::all_of(knew_at, [&](Moment at) { return was_rewound_past(its, at); })) {
      ++false_ones;
    } else if (can_speak(witness, deed)) {
      return false;
    } else {
      ++lost_ones;
    }
  }
  // On an empty disk it knows that it has forgotten, and allows for under a third of false witnesses.
  const bool is_misled =
      lapse->back_to != Record::kNone || 3 * false_ones >= roster_at(own, deed.ended).members.size();
  return world_.trace.limit(false_ones > 0 && lost_ones == 0,
                            "all who knew of a commit lied, or were rewound") ||
         world_.trace.limit(false_ones > 0 && is_misled, "all who knew of a commit were false or lost");
}

bool Oracle::can_speak(MemberId witness, const Deed& deed) {
  const Record &own = record(deed.member), &past = record(witness);
  const auto was_left_out = [&](const std::map<MemberId, Moment>& when) {
    return when.contains(witness) && when.at(witness) >= deed.began;
  };
  // What it keeps counts for nothing if the key has been retired, until it has heard the member again.
  const bool is_outdated = own.counters_synced.at(witness).rbegin()->first < own.key_retired_at;
  return !past.dead && world_.registry.is_member(witness) && !was_emptied(past, deed.began) && !is_outdated &&
         !was_left_out(own.waived_at) &&
         !(was_left_out(own.unheard_at) && may_have_false_voucher(deed.member));
}

}  // namespace tallyrun::sim::fault
