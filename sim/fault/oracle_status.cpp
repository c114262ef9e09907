#include "custody/state/periods.h"
#include "sim/fault/world.h"

namespace tallyrun::sim::fault {

void Oracle::on_notice(MemberId member, const custody::Notice& notice) {
  world_.trace.say(Detail::kFaults, "{} logs: {}", member, notice.text);
  world_.trace.count(fmt::format("notice: {}", notice.topic));
  if (Record& past = record(member); notice.topic == "recovery" && past.has_met_lies && past.harmed_at < 0s) {
    past.was_misled = true;
    world_.trace.count("limit: a lie made a node doubt its disk");
  }
  if (notice.topic == "fork") on_fork_reported(member, notice.text);
  for (const Machine& other : world_.machines) {
    const bool is_named = other.id() == member
                              ? notice.text.ends_with("the replicas should be wiped")
                              : notice.text.starts_with(fmt::format("{} holds another history", other.id()));
    record(other.id()).needs_wiping |= is_named;
  }
  if (notice.topic == "start") on_settled(member, notice.text);
  record(member).has_complained |= notice.severity == custody::Notice::Severity::kError;
}

void Oracle::on_received(const Datagram& datagram) {
  const Record& sender = record(datagram.from);
  if (std::max(sender.harmed_at, sender.replicas_harmed_at) >= datagram.sent_at) late_.push_back(datagram);
}

bool Oracle::has_heard_from_before_total_loss() {
  return std::ranges::any_of(late_, [&](const Datagram& datagram) {
    return std::ranges::all_of(world_.members(), [&](MemberId member) {
      const Record& past = record(member);
      return past.dead || std::max(past.forgot_at, past.joined_at) >= datagram.sent_at;
    });
  });
}

// A datagram straggles for up to five seconds, and as long again once a third member has passed it on.
bool Oracle::has_just_outlasted_its_disk(const ledger::Signature& signature) {
  return std::ranges::any_of(late_, [&](const Datagram& datagram) {
    return world_.timeline.now() - datagram.sent_at < 11s &&
           as_text(datagram.bytes.view()).find(as_text(signature)) != std::string_view::npos;
  });
}

// A recording or a late message can outlast every disk that held a block. An alarm is true if it sets such a
// block, whose signature has just come that way, against one with which its origin replaced it.
void Oracle::on_fork_reported(MemberId member, std::string_view text) {
  const auto name = [](const Entry& entry) {
    return fmt::format("block {} of incarnation {}", entry.height(), entry.block.header.incarnation);
  };
  for (const Machine& origin : world_.machines) {
    Stream& stream = world_.chronicle.stream(origin.id());
    for (const Entry& lost : stream.entries) {
      if (stream.may_fork || stream.has(lost) || !lost.synced_by.contains(origin.id())) continue;
      if (!was_harmed(lost)) continue;
      const auto is_set_against = [&](const Entry* held) {
        return held->sealed_at > lost.sealed_at && held->height() <= lost.height() &&
               text.starts_with(fmt::format("{} has signed two histories, with {} and {}:", origin.id(),
                                            name(*held), name(lost)));
      };
      if (std::none_of(stream.chain.begin(), stream.chain.end(), is_set_against)) continue;
      const ledger::Signature& signature = lost.block.signature;
      if (!world_.saboteur.has_just_replayed(signature, member) && !has_just_outlasted_its_disk(signature))
        continue;
      stream.may_fork = true;
      world_.trace.count("limit: the seal of a replaced block came back");
    }
  }
}

// The text names the incarnation and the next sequence. It ends with the names of those who did not answer,
// or with the first few of them.
void Oracle::on_settled(MemberId member, std::string_view text) {
  Record& own = record(member);
  own.incarnation = std::stoull(std::string{text.substr(text.find(' '))});
  own.settled_at = world_.timeline.now();
  adopt_exhumed(member, std::stoull(std::string{text.substr(text.find("sequence ") + 9)}));
  own.unheard.clear();
  for (const ledger::Member& peer : world_.machine(member).roster()->members) {
    const bool named = text.ends_with(" " + peer.name) || text.find(" " + peer.name + ",") != text.npos;
    if (named || text.ends_with(" more")) own.unheard.insert(peer.id);
  }
  for (const MemberId peer : own.unheard) own.unheard_at[peer] = world_.timeline.now();
}

void Oracle::inspect(Machine& machine) {
  Trace& trace = world_.trace;
  const MemberId member = machine.id();
  const engine::Status status = machine.status();
  if (std::exchange(record(member).state, status.custody.state) != status.custody.state) {
    trace.say(Detail::kFaults, "{} is {}: {}", member, name_of(status.custody.state), status.custody.detail);
    trace.count(fmt::format("state: {}", name_of(status.custody.state)));
  }
  if (status.custody.counters.jumps > 0) trace.count("repair: a jump to a checkpoint");
  if (status.custody.counters.blocks_mended > 0) trace.count("repair: a block mended");
  if (status.custody.counters.blocks_rejected > 0) trace.count("repair: a block rejected");
  if (status.multicast.counters.bytes_dropped_for_memory > 0) trace.count("repair: bytes dropped for memory");

  const custody::Periods periods{status.multicast.heartbeat_period, status.multicast.round_trip_max};
  record(member).lease_max = std::max(record(member).lease_max, periods.lease());

  for (const ledger::Member& listed : machine.roster()->members) {
    if (world_.registry.is_member(member)) record(listed.id).listed_at = world_.timeline.now();
  }

  if (record(member).replicas_damaged_in_run == machine.run())
    record(member).replicas_unsound_until = world_.timeline.now();
  check_roster(member, *machine.roster());

  const engine::Settings& settings = machine.settings();
  trace.expect(
      status.multicast.memory_bytes <= settings.multicast.memory_bytes + settings.multicast.block_bytes_max,
      "bounded memory", "the multicast of {} has {} bytes", member, status.multicast.memory_bytes);
  trace.expect(
      status.custody.waiting_bytes <= settings.custody.memory_bytes + settings.custody.payload_bytes_max,
      "bounded memory", "{} bytes of batches wait at {}", status.custody.waiting_bytes, member);

  // A member that has left may hold a history that the others have since lost and replaced.
  const bool has_left = !world_.registry.is_member(member);
  for (const custody::StreamStatus& told : status.custody.streams) {
    Stream& stream = world_.chronicle.stream(told.origin);
    if (has_left && stream.has_branches()) continue;
    record(member).trimmed_until[told.origin] = told.retained.begin;
    trace.expect(!told.forked || stream.may_fork, "no false alarm", "{} says that {} has forked", member,
                 told.origin);
    // A liar's own node may be given a checkpoint that was forged in its name.
    if (record(told.origin).has_lied && record(member).has_lied) continue;
    if (record(told.origin).has_lied) check_replica(member, told);

    for (Entry* entry : stream.chain) {
      if (!entry->trimmed && entry->tip.offset <= told.retained.begin) check_trim(member, *entry);
    }
  }
  for (const multicast::MemberStatus& accused : status.multicast.members) check_accusations(member, accused);
}

void Oracle::check_trim(MemberId trimmer, Entry& entry) {
  Trace& trace = world_.trace;
  const MemberId origin = entry.origin();
  entry.trimmed = true;
  if (entry.tip.next_sequence > world_.chronicle.stream(origin).first_in_doubt()) return;
  if (is_left_to_a_liars_word(trimmer, entry))
    return trace.count("limit: a liar's word for what all others had lost");
  trace.count("repair: a block trimmed");
  trace.say(Detail::kBatches, "{} has trimmed block {} of {}", trimmer, entry.height(), origin);
  const Duration retention = world_.setup.retention;
  trace.expect(world_.timeline.now() - entry.sealed_at >= scaled(retention, 0.99), "no early trim",
               "{} trims block {} of {} within its retention", trimmer, entry.height(), origin);
  for (const MemberId member : audience_of(entry)) {
    trace.expect(has_held(member, entry), "no early trim",
                 "{} trims block {} of {}, which {} has never synced", trimmer, entry.height(), origin,
                 member);
  }
  for (const Subscriber& subscriber : world_.subscribers) {
    const MemberId home = subscriber.home();
    if (!world_.registry.is_member(home) || record(home).hostile) continue;
    if (std::find(entry.audience.begin(), entry.audience.end(), home) == entry.audience.end()) continue;
    trace.expect(!subscriber.pins(entry), "no early trim",
                 "{} trims block {} of {}, which the named consumer at {} has not passed", trimmer,
                 entry.height(), origin, home);
  }
}

// Slowness can look like withholding, so only the charges that need proof must never fall on the honest.
void Oracle::check_accusations(MemberId accuser, const multicast::MemberStatus& accused) {
  const bool proven = accused.altered_chunks > 0 || accused.malformed_datagrams > 0;
  const bool suspected =
      accused.withheld_chunks > 0 || accused.excess_requests > 0 || accused.overstates_capacity;
  if (record(accused.id).hostile) {
    record(accused.id).was_named |= proven || suspected;
    return;
  }
  // While two histories are about, an honest relay's bytes may be those of the other.
  const bool confusing =
      std::any_of(world_.machines.begin(), world_.machines.end(), [&](const Machine& machine) {
        return record(machine.id()).hostile || world_.chronicle.stream(machine.id()).has_branches();
      });
  world_.trace.expect(!proven || (confusing && accused.malformed_datagrams == 0), "no false alarm",
                      "{} accuses the honest {}", accuser, accused.id);
}

}  // namespace tallyrun::sim::fault
