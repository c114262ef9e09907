// A liar is promised nothing, and its stream may stop anywhere. But honest members must not be made to forget
// that stream early, nor to differ about it in silence.
#include "sim/fault/world.h"

namespace tallyrun::sim::fault {

void Oracle::on_liar(MemberId member) {
  record(member).has_lied = true;
  world_.chronicle.stream(member).may_fork = true;
  for (const Machine& machine : world_.machines) record(machine.id()).has_met_lies = true;
}

bool Oracle::has_kept(MemberId member, const Entry& entry) {
  return entry.synced_by.contains(member) && member != entry.origin() && !record(member).has_lied &&
         std::max(record(member).replicas_harmed_at, record(member).replicas_unsound_until) < entry.sealed_at;
}

bool Oracle::do_honest_members_differ(MemberId origin) {
  std::set<std::uint64_t> heights;
  return std::ranges::any_of(world_.chronicle.stream(origin).entries, [&](const Entry& entry) {
    const auto keeps = [&](MemberId member) { return !record(member).dead && has_kept(member, entry); };
    return std::ranges::any_of(world_.members(), keeps) && !heights.insert(entry.height()).second;
  });
}

// Where no honest member has a block, and too few are intact, a node that looks for it goes on where its
// origin says. One that has lost data does not wait for a member that is silent.
bool Oracle::is_left_to_a_liars_word(MemberId trimmer, const Entry& entry) {
  Record& own = record(trimmer);
  // What it held before the gap goes too. If it has lost its memory, it answers for that only to its own
  // retention and consumers.
  const bool has_jumped =
      std::ranges::none_of(world_.chronicle.stream(entry.origin()).entries, [&](const Entry& it) {
        return it.tip.offset == own.trimmed_until[entry.origin()] && it.synced_by.contains(trimmer);
      });
  const Moment lease_ago = world_.timeline.now() - own.lease_max;
  const auto keeps = [&](MemberId member) {
    if (member == trimmer && has_jumped && own.harmed_at >= 0s) return false;
    const bool is_done_without = std::max(own.harmed_at, own.replicas_harmed_at) >= 0s && member != trimmer &&
                                 std::max(record(member).disturbed_until, own.cut_off_until) > lease_ago;
    return !record(member).dead && has_kept(member, entry) && !is_done_without;
  };
  const auto is_intact = [&](MemberId member) {
    const Record& past = record(member);
    return past.has_lied ||
           (!past.dead && std::max({past.harmed_at, past.replicas_harmed_at, past.joined_at}) < 0s);
  };
  const std::vector<MemberId> members = world_.members();
  const bool has_witnesses = members.size() > 2 && std::ranges::all_of(members, is_intact);
  return record(entry.origin()).has_lied && !has_witnesses && std::ranges::none_of(members, keeps);
}

void Oracle::check_validity(MemberId member, const Entry& entry) {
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

void Oracle::check_descent(MemberId member, const Entry& entry) {
  std::map<std::uint64_t, const Entry*> ancestors;
  for (const Entry* it = &entry; it != nullptr; it = it->parent) ancestors[it->height()] = it;
  for (const Entry& kept : world_.chronicle.stream(entry.origin()).entries) {
    if (kept.height() > entry.height() || !has_kept(member, kept)) continue;
    world_.trace.expect(ancestors.at(kept.height()) == &kept, "no fork is hidden",
                        "{} goes on with block {} of {} after block {} of another history", member,
                        entry.height(), entry.origin(), kept.height());
  }
}

// Each replica answers for itself here, since the origin's checkpoints say what it likes.
void Oracle::check_replica(MemberId member, const custody::StreamStatus& told) {
  for (const Entry& entry : world_.chronicle.stream(told.origin).entries) {
    if (entry.tip.hash == told.tip.hash && !entry.synced_by.contains(member)) check_descent(member, entry);
  }
  const Duration retention = world_.setup.retention;
  for (Entry& entry : world_.chronicle.stream(told.origin).entries) {
    if (entry.tip.offset > told.retained.begin || !has_kept(member, entry)) continue;
    if (!entry.trimmed_by.insert(member).second) continue;
    world_.trace.expect(world_.timeline.now() - entry.sealed_at >= scaled(retention, 0.99),
                        "a liar erases nothing", "{} trims block {} of {} within its retention", member,
                        entry.height(), told.origin);
    for (const Subscriber& subscriber : world_.subscribers) {
      world_.trace.expect(subscriber.home() != member || !subscriber.pins(entry), "a liar erases nothing",
                          "{} trims block {} of {}, which its named consumer has not passed", member,
                          entry.height(), told.origin);
    }
  }
}

void Oracle::check_roster(MemberId member, const ledger::Roster& roster) {
  world_.trace.expect(world_.registry.has_issued(roster), "no forgery",
                      "{} holds a roster {} that was never issued", member, roster.version);
}

}  // namespace tallyrun::sim::fault
