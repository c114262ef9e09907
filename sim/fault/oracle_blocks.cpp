#include "multicast/wire/frames.h"
#include "sim/fault/frame_text.h"
#include "sim/fault/world.h"

namespace tallyrun::sim::fault {
namespace {

// The design's limit: a rewind of less than a lease may go unnoticed while every holder of the tail is
// silent. A batch that was admitted at the lease's end is sealed a little later.
Duration short_rewind_of(const Record& record) { return std::min<Duration>(record.lease_max + 1s, 10s); }

}  // namespace

Entry* Oracle::on_write(MemberId member, ByteView bytes) {
  Entry* entry = world_.chronicle.find_block(bytes);
  if (!entry) {
    if (Reader{bytes}.fixed<std::uint32_t>() != bytes.size()) return nullptr;
    absl::StatusOr<ledger::Block> block = ledger::parse_block(Slice::copy_of(bytes));
    if (!block.ok()) return nullptr;
    const MemberId origin = block->header.origin;
    if (origin == member) return on_sealed(origin, *std::move(block));
    world_.trace.expect(false, "no forgery", "{} stores a block {} that {} never wrote", member,
                        block->header.height, origin);
    return nullptr;
  }
  if (member == entry->origin()) entry->written_in_run = world_.machine(member).run();
  if (member != entry->origin() && have_all_forgotten(*entry) && holders_of(*entry).empty())
    entry->unfenced_at = world_.timeline.now();
  if (member != entry->origin() &&
      (passes_for_new(*entry) || passes_for_adopted(member, *entry) || passes_a_lost_fence(member, *entry)))
    bring_back(*entry);
  const Stream& stream = world_.chronicle.stream(entry->origin());
  if (record(entry->origin()).has_lied && !record(member).has_lied) {
    check_validity(member, *entry);
    check_descent(member, *entry);
  }
  const bool has_left = !world_.registry.is_member(member);  // and may have it from another who has
  world_.trace.say(Detail::kBatches, "{} stores block {} of {}", member, entry->height(), entry->origin());
  world_.trace.expect(member == entry->origin() || stream.has(*entry) || stream.may_fork || has_left,
                      "no sequence reused", "{} accepts a block {} that {} has replaced", member,
                      entry->height(), entry->origin());
  return entry;
}

Entry* Oracle::on_sealed(MemberId origin, ledger::Block block) {
  Entry* entry = world_.chronicle.add(ledger::hash_block(world_.registry.network(), std::move(block)));
  if (!entry && record(origin).has_lied) {
    // Its node has gone on from a forgery, and the chronicle cannot follow. So this liar falls silent.
    record(origin).dead = true;
    world_.timeline.after(0s, [this, origin] { world_.machine(origin).hold(); });
    return nullptr;
  }
  if (!world_.trace.expect(entry != nullptr, "no gap", "{} writes a block that follows nothing", origin))
    return nullptr;
  const ledger::BlockHeader& header = entry->block.header;
  world_.trace.say(Detail::kBatches, "{} seals block {} [{},{}) of incarnation {} with batches [{},{})",
                   origin, header.height, entry->range().begin, entry->range().end, header.incarnation,
                   header.first_sequence, header.next_sequence());
  const Machine& machine = world_.machine(origin);
  entry->sealed_at = world_.timeline.now();
  entry->sealed_in_run = entry->written_in_run = machine.run();
  for (const ledger::Member& member : machine.roster()->members) entry->audience.push_back(member.id);
  return entry;
}

void Oracle::on_sync(MemberId member, Entry& entry) {
  entry.synced_by.insert(member);
  if (member != entry.origin()) return;
  // A backup may hold an unsynced block that was replaced since. Opening the disk syncs it, but does not yet
  // go on from it.
  const std::vector<Entry*>& chain = world_.chronicle.stream(member).chain;
  const bool is_exhumed = entry.written_in_run != world_.machine(member).run() && !chain.empty() &&
                          chain.back()->sealed_at > entry.sealed_at;
  if (!is_exhumed) adopt(entry);
}

void Oracle::on_restored(MemberId member, Entry& entry) {
  std::vector<MemberId> holders = holders_of(entry);
  std::erase(holders, member);
  if (holders.empty() && world_.registry.is_member(member)) bring_back(entry);
}

bool Oracle::have_all_forgotten(const Entry& entry) {
  return std::ranges::all_of(audience_of(entry), [&](MemberId member) {
    return record(member).dead || record(member).forgot_at >= entry.sealed_at;
  });
}

// Once every member has lost its memory, an origin may draw a lower incarnation than it had before.
bool Oracle::passes_for_new(const Entry& entry) {
  return entry.block.header.incarnation > record(entry.origin()).incarnation && have_all_forgotten(entry);
}

// Only the origin can say where an old incarnation ends. A member waits a lease for that, and may take as
// long to hear that the origin is back.
bool Oracle::cannot_ask_origin(MemberId member, const Entry& entry) {
  const Record& origin = record(entry.origin());
  const Moment since = world_.timeline.now() - 2 * record(member).lease_max;
  return origin.state != custody::State::kServing || !world_.registry.is_member(entry.origin()) ||
         std::max(origin.disturbed_until, record(member).cut_off_until) >= since;
}

// A start says only how many bytes it adopts. So once the origin has started again after replacing a block, a
// member that lacks the true one cannot tell it from the old one in a hostile member's recording.
bool Oracle::passes_for_adopted(MemberId member, const Entry& entry) {
  const Stream& stream = world_.chronicle.stream(entry.origin());
  const auto is_adopted_in_its_place = [&](const Entry* other) {
    return other->tip.offset >= entry.tip.offset &&
           other->block.header.incarnation != record(entry.origin()).incarnation;
  };
  return !stream.has(entry) && std::ranges::any_of(stream.chain, is_adopted_in_its_place) &&
         cannot_ask_origin(member, entry) && world_.saboteur.has_just_replayed(entry.block.signature, member);
}

// A member whose disk was lost or rewound since the block was replaced no longer knows what it has promised.
bool Oracle::passes_a_lost_fence(MemberId member, const Entry& entry) {
  const Stream& stream = world_.chronicle.stream(entry.origin());
  if (stream.has(entry) || stream.chain.size() < entry.height()) return false;
  return record(member).forgot_at >= stream.chain[entry.height() - 1]->sealed_at &&
         cannot_ask_origin(member, entry) &&
         (has_just_outlasted_its_disk(entry.block.signature) ||
          world_.saboteur.has_just_replayed(entry.block.signature, member));
}

// The stream has forked if the origin has replaced the block, and will if it has been answered without it.
void Oracle::bring_back(Entry& entry) {
  if (!was_harmed(entry)) return;
  entry.brought_back_at = world_.timeline.now();
  Stream& stream = world_.chronicle.stream(entry.origin());
  if (stream.has(entry)) return;
  stream.may_fork = true;
  world_.trace.count("limit: a replaced block came back");
}

// Makes the chain lead to a block that its origin has synced.
void Oracle::adopt(Entry& entry) {
  Stream& stream = world_.chronicle.stream(entry.origin());
  if (stream.has(entry)) return;
  if (entry.parent) adopt(*entry.parent);
  if (stream.chain.size() >= entry.height()) abandon(*stream.chain[entry.height() - 1]);
  stream.chain.resize(entry.height() - 1);
  if (!record(entry.origin()).has_lied) check_contents(entry);
  stream.chain.push_back(&entry);
}

// A restored origin log may end in a block that was replaced since. If nobody has the newer one any more, the
// origin settles on the old one without writing anything.
void Oracle::adopt_exhumed(MemberId origin, ledger::Sequence next) {
  const Stream& stream = world_.chronicle.stream(origin);
  Entry* end = nullptr;
  for (Entry* entry : world_.machine(origin).origin_log().blocks()) {
    if (entry->tip.next_sequence != next) continue;
    if (stream.has(*entry)) return;
    if (end == nullptr || entry->sealed_at > end->sealed_at) end = entry;
  }
  if (end != nullptr && record(origin).rewound_at > end->sealed_at) adopt(*end);
}

// The origin goes on without this block, and so without all that follow it.
void Oracle::abandon(const Entry& entry) {
  const MemberId origin = entry.origin();
  Stream& stream = world_.chronicle.stream(origin);
  world_.trace.say(Detail::kFaults, "{} replaces its blocks {} to {}", origin, entry.height(),
                   stream.chain.size());
  if (stream.may_fork) return;
  const bool confirmed =
      std::any_of(stream.chain.begin() + static_cast<std::ptrdiff_t>(entry.height() - 1), stream.chain.end(),
                  [](const Entry* lost) { return lost->acknowledged; });
  world_.trace.expect(!confirmed || was_harmed(entry), "no saved batch lost",
                      "{} replaces block {}, although its disk has come to no harm", origin, entry.height());
  if (confirmed) world_.trace.count("limit: saved batches lost with a disk");

  std::vector<MemberId> holders = holders_of(entry);
  std::erase(holders, origin);
  stream.may_fork = may_fork(entry, holders);
  if (holders.empty()) return;
  world_.trace.expect(stream.may_fork, "no sequence reused", "{} replaces block {}, which {} holds", origin,
                      entry.height(), holders.front());
  world_.trace.count("limit: a held block replaced");
}

bool Oracle::was_harmed(const Entry& entry) {
  const Record& origin = record(entry.origin());
  return origin.harmed_at >= entry.sealed_at || origin.damaged_in_run == entry.sealed_in_run;
}

bool Oracle::may_fork(const Entry& lost, const std::vector<MemberId>& holders) {
  const MemberId origin = lost.origin();
  const Record& own = record(origin);
  // One that joined after the origin had settled was never asked, and may have the block from one that was
  // not heard.
  const auto is_new = [&](MemberId holder) {
    return own.settled_at >= lost.sealed_at && record(holder).joined_at > own.settled_at;
  };
  const auto was_waived = [&](MemberId holder) { return own.waived.contains(holder) || is_new(holder); };
  if (own.waived_at >= lost.sealed_at && std::all_of(holders.begin(), holders.end(), was_waived)) return true;
  // Its holder no longer had it when it answered the origin.
  if (!holders.empty() && lost.brought_back_at > world_.machine(origin).started_at()) return true;
  if (!holders.empty() && lost.unfenced_at > world_.machine(origin).started_at() && passes_for_new(lost))
    return true;
  if (!may_have_missed_rewind(origin, lost.sealed_at)) return false;
  // One that has lost its promise may have taken the block from another since.
  const auto was_unheard = [&](MemberId holder) {
    return own.unheard.contains(holder) || was_waived(holder) || record(holder).forgot_at >= own.rewound_at;
  };
  if (!std::all_of(holders.begin(), holders.end(), was_unheard)) return false;
  const auto was_disturbed = [&](MemberId member) { return record(member).disturbed_until > own.rewound_at; };
  return own.cut_off_until > own.rewound_at || world_.setup.weather.loss > 0 ||
         std::all_of(holders.begin(), holders.end(), was_disturbed);
}

bool Oracle::may_have_missed_rewind(MemberId member, Moment deed) {
  const Record& own = record(member);
  if (own.rewound_at < deed || world_.machine(member).settings().custody.restart_needs_everyone) return false;
  // Witnesses that were rewound themselves cannot tell either.
  const bool witness_rewound = std::any_of(records_.begin(), records_.end(), [&](const auto& other) {
    return other.first != member && other.second.rewound_at >= own.rewound_to;
  });
  // A node saves only under a lease, so its last block tells how long it went on after the copy was made.
  const Moment last_saved_at = world_.chronicle.stream(member).chain.back()->sealed_at;
  return last_saved_at - own.rewound_to < short_rewind_of(own) || witness_rewound;
}

bool Oracle::may_have_met_the_other_half(MemberId member, Moment deed) {
  const Record& own = record(member);
  if (own.rewound_at < deed || world_.machine(member).settings().custody.restart_needs_everyone) return false;
  const auto was_split = [&](const ledger::Roster& roster) {
    std::size_t peers = 0, disturbed = 0, unheard = 0;
    for (const ledger::Member& peer : roster.members) {
      if (peer.id == member) continue;
      const Moment until = record(peer.id).disturbed_until;
      const auto missed = own.unheard_at.find(peer.id);
      const bool has_left = !world_.registry.is_member(peer.id);
      ++peers;
      const bool is_new =
          record(peer.id).joined_at > own.rewound_to && record(peer.id).joined_at < own.rewound_at;
      disturbed += has_left || is_new || std::max(until, own.cut_off_until) > own.rewound_to;
      unheard +=
          has_left || (until > own.rewound_at && missed != own.unheard_at.end() && missed->second >= deed);
    }
    return peers % 2 == 0 && disturbed == peers && 2 * unheard >= peers;
  };
  return was_split(*world_.registry.roster()) || (own.rewound_roster && was_split(*own.rewound_roster));
}

bool Oracle::may_have_met_rewound_witnesses(MemberId member, Moment deed, Moment confirmed_at) {
  const Record& own = record(member);
  if (own.rewound_at < deed || world_.machine(member).settings().custody.restart_needs_everyone) return false;
  const std::vector<MemberId> members = world_.members();
  const auto undoes_it = [&](const auto& rewind) {
    return rewind.first >= deed && rewind.second <= confirmed_at;
  };
  std::size_t rewound = 0, unheard = 0;
  for (const MemberId peer : members) {
    if (peer == member) continue;
    const auto missed = own.unheard_at.find(peer);
    if (missed != own.unheard_at.end() && missed->second > own.rewound_at) {
      ++unheard;
    } else if (std::ranges::any_of(record(peer).rewinds, undoes_it)) {
      ++rewound;
    }
  }
  return rewound > 0 && 2 * (rewound + unheard + 1) > members.size();
}

bool Oracle::most_were_harmed_since(Moment moment) {
  std::vector<MemberId> members = world_.members();
  const auto forgot = [&](MemberId member) {
    return record(member).dead || record(member).forgot_at >= moment || !world_.registry.is_member(member);
  };
  const auto most_forgot = [&] {
    return 2 * std::count_if(members.begin(), members.end(), forgot) > std::ssize(members);
  };
  if (most_forgot()) return true;
  // What a member knew leaves with it. One that had left before knew nothing.
  for (const ledger::Member& former : world_.registry.roster()->former_members) {
    if (record(former.id).listed_at + 1s >= moment) members.push_back(former.id);
  }
  if (most_forgot()) return true;
  // Nor need one that joined afterwards have heard of it.
  std::erase_if(members, [&](MemberId member) { return record(member).joined_at >= moment; });
  return most_forgot();
}

void Oracle::check_contents(const Entry& entry) {
  const MemberId origin = entry.origin();
  std::set<std::pair<ledger::ProducerId, std::uint64_t>> numbers;
  for (const Submission* submission : entry.submissions) {
    if (!world_.trace.expect(submission && submission->genuine, "no forgery",
                             "{} saves a batch that no producer signed", origin)) {
      return;
    }
    const ledger::Batch& batch = submission->hashed.batch;
    world_.trace.expect(submission->attempts_open > 0 || submission->may_be_saved, "refused is not saved",
                        "{} saves number {} after refusing it", origin, batch.producer_sequence);
    const bool is_new = numbers.emplace(batch.producer, batch.producer_sequence).second &&
                        !world_.chronicle.stream(origin).block_of(batch.producer, batch.producer_sequence);
    world_.trace.expect(is_new, "nothing saved twice", "{} saves number {} again, in block {}", origin,
                        batch.producer_sequence, entry.height());
  }
}

void Oracle::on_sent(const Datagram& datagram) {
  for (Reader in{datagram.bytes.view()}; in.left() > 0;) {
    const std::optional<multicast::Frame> frame = multicast::read_frame(in);
    if (!world_.trace.expect(frame.has_value(), "well-formed datagrams", "{} sends nonsense:{}",
                             datagram.from, frame ? "" : frames_as_text(datagram.bytes.view())))
      return;
    const auto* chunk = std::get_if<multicast::Chunk>(&*frame);
    if (!chunk || chunk->leg == multicast::Leg::kUnverifiedRepair) continue;
    const bool own = chunk->origin == datagram.from;
    if (!own && chunk->leg != multicast::Leg::kRepair) continue;

    const Stream& stream = world_.chronicle.stream(chunk->origin);
    world_.trace.expect(stream.had_synced(chunk->offset, chunk->bytes),
                        own ? "nothing forwarded before its sync" : "nothing wrong served",
                        "{} vouches for bytes from {} that {} has not synced", datagram.from, chunk->offset,
                        chunk->origin);
    for (Entry* entry : stream.chain) {
      if (!own || entry->forwarded || entry->range().within(chunk->range()).empty()) continue;
      entry->forwarded = true;
      const bool clients_left = entry->sealed_in_run != world_.machine(datagram.from).run();
      const bool answered = std::all_of(entry->submissions.begin(), entry->submissions.end(),
                                        [](const Submission* submission) { return submission->receipt; });
      world_.trace.expect(answered || clients_left, "nothing forwarded before its receipt",
                          "{} forwards block {}", datagram.from, entry->height());
    }
  }
}

std::vector<MemberId> Oracle::holders_of(const Entry& entry) {
  std::vector<MemberId> holders = world_.members();
  std::erase_if(holders,
                [&](MemberId member) { return record(member).dead || !world_.machine(member).holds(entry); });
  return holders;
}

const Entry* Oracle::first_hole(MemberId origin) {
  const std::vector<MemberId> members = world_.members();
  const bool origin_serves = world_.machine(origin).is_up() && world_.registry.is_member(origin) &&
                             record(origin).state == custody::State::kServing;
  for (const Entry* entry : world_.chronicle.stream(origin).chain) {
    const auto holds = [&](MemberId member) {
      return !record(member).dead && !world_.saboteur.controls(member) && !record(member).has_lied &&
             world_.machine(member).holds(*entry);
    };
    // A checkpoint stands for the trimmed blocks, as long as it is kept. Whoever joined later may never have
    // got it.
    const auto remembers = [&](MemberId member) {
      Record& past = record(member);
      const bool had_it = std::count(entry->audience.begin(), entry->audience.end(), member) > 0 ||
                          past.trimmed_until[origin] >= entry->tip.offset;
      return had_it && !past.dead &&
             (member == origin ? past.harmed_at : past.replicas_harmed_at) < entry->sealed_at;
    };
    // An origin does not serve without its checkpoint.
    const bool is_vouched_for = origin_serves && record(origin).trimmed_until[origin] >= entry->tip.offset;
    if (entry->trimmed && (is_vouched_for || std::any_of(members.begin(), members.end(), remembers)))
      continue;
    if (std::none_of(members.begin(), members.end(), holds)) return entry;
  }
  return nullptr;
}

}  // namespace tallyrun::sim::fault
