// What an honest member may store, and what it may drop. The same rules hold for every branch of every
// stream, so a hostile origin is no excuse.
#include "sim/fault/oracle/boundaries.h"
#include "sim/fault/world.h"

namespace tallyrun::sim::fault {

void Oracle::check_validity(MemberId member, const Entry& entry) {
  world_.trace.expect(entry.is_signed, "no forgery", "{} stores block {} of {}, whose signature is false",
                      member, entry.height(), entry.origin());
  std::map<std::pair<ledger::ProducerId, std::uint64_t>, int> uses;
  for (const Entry* it = &entry; it != nullptr; it = it->parent) {
    for (const ledger::Batch& batch : it->block.batches) ++uses[{batch.producer, batch.producer_sequence}];
  }
  for (const ledger::Batch& batch : entry.block.batches) {
    const bool is_signed =
        static_cast<std::size_t>(batch.producer) < Registry::kProducersOfMember &&
        ledger::verify(world_.registry.producer_key(batch.producer).public_key(),
                       ledger::batch_digest(world_.registry.network(), entry.origin(), batch),
                       batch.signature);
    world_.trace.expect(is_signed && uses.at({batch.producer, batch.producer_sequence}) == 1,
                        "only valid batches are taken", "{} stores block {} of {}, with a batch that {}",
                        member, entry.height(), entry.origin(),
                        is_signed ? "repeats a number" : "no producer signed");
  }
}

// Whether it has synced another's block, on a disk that has come to no harm since.
bool Oracle::has_kept(MemberId member, const Entry& entry) {
  const auto kept = entry.stored_at.find(member);
  return kept != entry.stored_at.end() && kept->second > record(member).replicas_harmed_at &&
         entry.synced_by.contains(member) && member != entry.origin() && !record(member).has_lied;
}

bool Oracle::do_honest_members_differ(MemberId origin) {
  std::set<std::uint64_t> heights;
  const std::vector<MemberId> members = world_.members();
  return std::ranges::any_of(world_.chronicle.stream(origin).entries, [&](const Entry& entry) {
    const auto keeps = [&](MemberId member) { return !record(member).dead && has_kept(member, entry); };
    return std::ranges::any_of(members, keeps) && !heights.insert(entry.height()).second;
  });
}

void Oracle::check_extent(MemberId member, const custody::StreamStatus& told) {
  const Record& own = record(member);
  Record::Extent& known = record(member).extents[told.origin];
  const Entry* floor = check_floor(member, told);
  const Entry* end = world_.chronicle.find_block(told.tip);
  // The hash of a damaged end may be unknown.
  if ((known.begin != told.retained.begin || known.end != told.tip.hash) &&
      (end || told.damaged_bytes == 0)) {
    const Entry *last = end, *first = nullptr;
    for (; last != nullptr && last->tip.offset > told.retained.begin; last = last->parent) first = last;
    // If its copy is damaged just there, it cannot see that the floor is another history's.
    const bool is_blind = told.damaged_bytes > 0 && floor != nullptr &&
                          floor->tip.offset == told.retained.begin && first != nullptr &&
                          !world_.machine(member).holds(*first);
    world_.trace.expect(
        told.retained.begin == 0 || is_blind || (last != nullptr && last->tip.offset == told.retained.begin),
        "no early trim", "{} begins the stream of {} at byte {}, where no block ends", member, told.origin,
        told.retained.begin);
    if (last != nullptr && !is_blind) check_trims(member, *world_.chronicle.find_block(last->tip));
    const auto closed = end_under(*world_.machine(member).engine().roster(), told.origin);
    if (floor != nullptr) check_spared(member, told, *floor);
    closed && closed->trimmed ? note_erased(member, told) : check_kept(member, told, end);
    // A jump to the floor takes it further, as a block does.
    if (told.retained.begin > known.synced && told.retained.empty())
      record(member).synced_at[told.origin] = world_.timeline.now();
    if (known.begin != told.retained.begin) record(member).jumps_told.erase(told.origin);
  }
  // A run whose files were damaged under it still knows what the next will not.
  const bool is_unsure = (member == told.origin ? own.damaged_in_run : own.replicas_touched_in_run) ==
                         world_.machine(member).run();
  known = {told.retained.begin,         told.synced,        told.tip.hash, told.damaged_bytes > 0,
           is_unsure ? nullptr : floor, told.next_committed};
}

// A floor must be true as soon as anybody has stored it, since it lets everybody jump.
const Entry* Oracle::check_floor(MemberId member, const custody::StreamStatus& told) {
  if (told.floor == ledger::Tip{}) return nullptr;
  Entry* last = world_.chronicle.find_block(told.floor);
  if (!world_.trace.expect(last != nullptr && last->tip == told.floor, "no early trim",
                           "{} has a floor of {} at which no block ends", member, told.origin))
    return nullptr;
  check_trims(member, *last);
  return last;
}

void Oracle::check_trims(MemberId trimmer, Entry& last) {
  for (Entry* entry = &last; entry != nullptr && !std::exchange(entry->trimmed, true); entry = entry->parent)
    check_trim(trimmer, *entry);
}

void Oracle::on_decreed(Entry& last) {
  last.is_decreed = true;
  for (Entry* entry = &last; entry != nullptr; entry = entry->parent) entry->trimmed = true;
}

void Oracle::check_retention(MemberId trimmer, const Entry& entry) {
  world_.trace.expect(world_.timeline.now() - entry.sealed_at >= scaled(world_.setup.retention, 0.99),
                      "no early trim", "{} trims block {} of {} within its retention", trimmer,
                      entry.height(), entry.origin());
}

// A former member's stream is kept until the governors order it erased. Floors from before its removal count.
void Oracle::check_governors_word(MemberId trimmer, const Entry& entry) {
  const MemberId origin = entry.origin();
  const Moment ripe = entry.sealed_at + scaled(world_.setup.retention, 0.99);
  const auto has_judged_it = [&](const auto& it) {
    const auto& rosters = it.second.rosters;
    auto held = rosters.upper_bound(ripe);
    if (held != rosters.begin()) --held;
    if (it.second.has_lied || (it.first == origin && trimmer != origin)) return false;
    return std::any_of(held, rosters.end(), [&](const auto& then) {
      const std::optional<ledger::StreamEnd> end = end_under(*then.second, origin);
      return then.second->find(origin) != nullptr || (end && end->trimmed);
    });
  };
  world_.trace.expect(std::ranges::any_of(records_, has_judged_it), "a former member's stream is kept",
                      "{} trims block {} of {} without the governors' order", trimmer, entry.height(),
                      origin);
}

// A floor lasts, so it is enough that a voter has had that roster at some time when the block was past its
// lag.
bool Oracle::is_past_longest_lag(const Entry& entry, std::uint64_t bytes_max) {
  std::map<std::uint64_t, std::pair<const ledger::Roster*, Moment>> last_held;  // by version
  for (const auto& [member, record] : records_) {
    for (auto held = record.rosters.begin(); held != record.rosters.end(); ++held) {
      const ledger::Roster& roster = *held->second;
      if (!roster.has_longest_lag() || roster.find(member) == nullptr || !roster.find(member)->voter)
        continue;
      const Moment until =
          std::next(held) == record.rosters.end() ? world_.timeline.now() : std::next(held)->first;
      last_held[roster.version] = {&roster, std::max(last_held[roster.version].second, until)};
    }
  }
  return std::ranges::any_of(last_held, [&](const auto& it) {
    return was_past_lag_of(*it.second.first, entry, it.second.second, bytes_max);
  });
}

// The bytes are those past the retention that some member still had when this block passed it.
bool Oracle::was_past_lag_of(const ledger::Roster& roster, const Entry& entry, Moment then,
                             std::uint64_t bytes_max) {
  const Duration retention = scaled(world_.setup.retention, 0.99), lag = scaled(roster.longest_lag, 0.99);
  if (then - entry.sealed_at < retention) return false;
  if (lag > 0s && then - entry.sealed_at >= retention + lag) return true;
  const auto was_kept = [&](const Entry& other) {
    const auto trimmed = last_trimmed_at_.find(&other);
    return then - other.sealed_at >= retention &&
           (trimmed == last_trimmed_at_.end() || trimmed->second >= entry.sealed_at + retention);
  };
  std::uint64_t bytes = 0;
  for (const Machine& origin : world_.machines) {
    for (const Entry& other : world_.chronicle.stream(origin.id()).entries)
      bytes += was_kept(other) ? other.block.bytes.size() : 0;
  }
  return roster.longest_lag_bytes > 0 && std::min(bytes, bytes_max) > roster.longest_lag_bytes;
}

// A node decides on all its streams at once, and may then erase in one after the other. So the most counts.
void Oracle::note_backlog(MemberId member, const custody::Status& status) {
  Record& own = record(member);
  const auto has_trimmed = [&](const custody::StreamStatus& told) {
    return told.retained.begin != own.extents[told.origin].begin;
  };
  const auto limits_bytes = [](const auto& held) { return held.second->longest_lag_bytes > 0; };
  if (std::ranges::none_of(status.streams, has_trimmed) || std::ranges::none_of(own.rosters, limits_bytes))
    return;
  const Moment ripe = world_.timeline.now() - scaled(world_.setup.retention, 0.99);
  std::vector<const Entry*> kept;
  std::map<MemberId, Offset> ends;
  for (const custody::StreamStatus& told : status.streams) {
    const Record::Extent& before = own.extents[told.origin];
    Offset& end = ends[told.origin] = before.begin;
    for (const Entry& entry : world_.chronicle.stream(told.origin).entries) {
      if (entry.sealed_at > ripe || entry.tip.offset <= before.begin || entry.tip.offset > before.synced)
        continue;
      kept.push_back(&entry);
      end = std::max(end, entry.tip.offset);
    }
  }
  std::uint64_t total = 0;
  for (const auto& [origin, end] : ends) total += end - own.extents[origin].begin;
  for (const Entry* entry : kept) {
    const Offset begin = own.extents[entry->origin()].begin;
    const Offset older = std::max(begin, entry->range().begin) - begin;
    own.backlog_from[entry] = std::max(own.backlog_from[entry], total - older);
  }
}

void Oracle::check_trim(MemberId trimmer, const Entry& entry) {
  Trace& trace = world_.trace;
  const MemberId origin = entry.origin();
  trace.count("repair: a block trimmed");
  trace.say(Detail::kBatches, "{} has trimmed block {} of {}", trimmer, entry.height(), origin);
  check_retention(trimmer, entry);
  check_governors_word(trimmer, entry);
  last_trimmed_at_[&entry] = world_.timeline.now();
  // No voter can wait for a member of which it has not heard.
  std::vector<MemberId> audience = audience_of(entry);
  std::erase_if(audience, [&](MemberId member) { return !was_known_to_all(member, entry.sealed_at); });
  const auto needs_it = [&](MemberId member) {
    const auto pins = [&](const Subscriber& it) { return it.home() == member && it.pins(entry); };
    return !has_held(member, entry) || std::ranges::any_of(world_.subscribers, pins);
  };
  if (trace.limit(std::ranges::any_of(world_.members(), needs_it) && is_past_longest_lag(entry),
                  "a member was passed after the longest lag"))
    return;
  for (const MemberId member : audience) {
    trace.expect(has_held(member, entry), "no early trim",
                 "{} trims block {} of {}, which {} has never synced", trimmer, entry.height(), origin,
                 member);
  }
  for (const Subscriber& subscriber : world_.subscribers) {
    const MemberId home = subscriber.home();
    // A newcomer is owed no older block, until its node has granted a hold on it.
    const bool is_heeded = std::ranges::count(audience, home) > 0 ||
                           (world_.registry.is_member(home) && record(home).left_out_until < 0s);
    if (!record(home).is_truthful() || !is_heeded) continue;
    trace.expect(!subscriber.pins(entry), "no early trim",
                 "{} trims block {} of {}, which the named consumer at {} has not passed", trimmer,
                 entry.height(), origin, home);
  }
}

bool Oracle::was_known_to_all(MemberId member, Moment moment) {
  return std::ranges::all_of(world_.members(), [&](MemberId other) {
    const auto later = record(other).rosters.upper_bound(moment);
    return record(other).has_lied || record(other).dead || later == record(other).rosters.begin() ||
           std::prev(later)->second->find(member) != nullptr;
  });
}

// No floor, not even the governors', takes a sound block within its retention, or from the node's own
// consumer while that is within the longest lag.
void Oracle::check_spared(MemberId member, const custody::StreamStatus& told, const Entry& floor) {
  const Record::Extent& before = record(member).extents[told.origin];
  for (const Entry& entry : world_.chronicle.stream(told.origin).entries) {
    if (entry.range().begin >= told.retained.begin || !has_kept(member, entry) || before.is_damaged ||
        entry.tip.offset <= before.begin || entry.tip.offset > before.synced || !floor.descends_from(entry))
      continue;
    const auto holds_it = [&](const Subscriber& it) { return it.home() == member && it.pins(entry); };
    // No voter can say any more that it is committed, so no consumer could ever pass it.
    const bool came_after_its_trim = last_trimmed_at_.contains(&entry) &&
                                     entry.stored_at.at(member) > last_trimmed_at_.at(&entry) &&
                                     entry.tip.next_sequence > before.next_committed;
    world_.trace.expect(
        std::ranges::none_of(world_.subscribers, holds_it) ||
            world_.trace.limit(is_past_longest_lag(entry, record(member).backlog_from[&entry]),
                               "a consumer was passed after the longest lag") ||
            world_.trace.limit(came_after_its_trim,
                               "a member that was passed got a block too late to see it commit"),
        "no early trim", "{} erases block {} of {}, which its named consumer has not passed", member,
        entry.height(), told.origin);
    check_retention(member, entry);
  }
}

// The governors' order covers every history of a closed stream.
void Oracle::note_erased(MemberId member, const custody::StreamStatus& told) {
  for (Entry& entry : world_.chronicle.stream(told.origin).entries) {
    if (entry.range().begin < told.retained.begin && has_kept(member, entry)) entry.stored_at.erase(member);
  }
}

// Since it last took the block, it has logged a line that names all its batches.
bool Oracle::has_retracted(MemberId member, const Entry& entry) {
  return std::ranges::any_of(record(member).retractions, [&](const Record::Retraction& it) {
    return it.origin == entry.origin() && it.at >= entry.stored_at.at(member) &&
           it.first <= entry.block.header.first_sequence && entry.tip.next_sequence <= it.last + 1;
  });
}

// What it has kept must be part of the history that it now has. A jump cannot compare the two, and says so.
void Oracle::check_kept(MemberId member, const custody::StreamStatus& told, const Entry* end) {
  std::set<const Entry*> history;
  for (const Entry* entry = end; entry != nullptr; entry = entry->parent) history.insert(entry);
  for (Entry& entry : world_.chronicle.stream(told.origin).entries) {
    if (history.contains(&entry)) entry.dropped_by.erase(member);
    if (history.contains(&entry) || !has_kept(member, entry)) continue;
    const bool is_orphan =
        (entry.block.batches.empty() || has_retracted(member, entry)) && may_be_orphan(entry);
    entry.stored_at.erase(member);
    if (is_orphan) {
      world_.trace.count("repair: an orphan dropped");
      entry.dropped_by.insert(member);
      if (!record(member).extents[told.origin].is_damaged) world_.rescues.on_dropped(member, entry);
      continue;
    }
    // A power loss came before all that leads to it was synced, or before its mending was.
    const Record::Extent& before = record(member).extents[told.origin];
    if (entry.tip.offset > before.synced || (before.is_damaged && record(member).has_complained)) continue;
    const Entry* floor = end != nullptr ? world_.chronicle.find_block(told.floor) : nullptr;
    const bool has_jumped = record(member).jumps_told.contains(told.origin) && floor != nullptr &&
                            floor->height() > entry.height() &&
                            floor->block.header.incarnation >= entry.block.header.incarnation;
    world_.trace.expect(world_.trace.limit(has_jumped, "a jump left another history behind"),
                        "no fork is hidden", "{} has given up block {} of {} for another history", member,
                        entry.height(), told.origin);
  }
}

}  // namespace tallyrun::sim::fault
