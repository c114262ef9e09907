#include "multicast/wire/frames.h"
#include "multicast/wire/parity.h"
#include "sim/fault/frame_text.h"
#include "sim/fault/oracle/progress.h"
#include "sim/fault/world.h"

namespace tallyrun::sim::fault {

Entry* Oracle::on_write(MemberId member, ByteView bytes) {
  Entry* entry = world_.chronicle.find_block(bytes);
  if (!entry) {
    if (Reader{bytes}.fixed<std::uint32_t>() != bytes.size()) return nullptr;
    absl::StatusOr<ledger::Block> block = ledger::parse_block(Slice::copy_of(bytes));
    if (!block.ok()) return nullptr;
    const MemberId origin = block->header.origin;
    if (origin == member) return on_sealed(origin, *std::move(block));
    const std::uint64_t height = block->header.height;
    entry = find_unspoiled(*std::move(block));
    if (!world_.trace.expect(entry != nullptr, "no forgery", "{} stores a block {} that {} never wrote",
                             member, height, origin))
      return nullptr;
  }
  world_.trace.say(Detail::kBatches, "{} stores block {} of {}", member, entry->height(), entry->origin());
  if (record(member).replicas_damaged_in_run != world_.machine(member).run())
    entry->stored_at[member] = world_.timeline.now();
  if (record(member).has_lied) return entry;
  if (record(entry->origin()).hostile) check_validity(member, *entry);
  check_revocation(member, *entry);
  return entry;
}

// A forger spoils a true signature by one bit, and a lie on the way may flip that back.
Entry* Oracle::find_unspoiled(ledger::Block block) {
  const ledger::HashedBlock hashed = ledger::hash_block(world_.registry.network(), std::move(block));
  const MemberId origin = hashed.header.origin;
  if (!hashed.signed_by(world_.registry.roster()->keys_of(origin))) return nullptr;
  for (const Entry& spoiled : world_.chronicle.stream(origin).entries) {
    if (spoiled.is_signed ||
        spoiled.block.seal().digest(hashed.network) != hashed.seal().digest(hashed.network))
      continue;
    Entry* entry = world_.chronicle.add(hashed);
    entry->sealed_at = spoiled.sealed_at;
    entry->roster = spoiled.roster;
    entry->synced_by = {origin};
    entry->may_be_held = entry->may_be_shown = true;
    return entry;
  }
  return nullptr;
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
  entry->sealed_in_run = machine.run();
  entry->roster = machine.roster();
  if (!record(origin).hostile && header.batch_count > 0) check_uptake(*entry);
  return entry;
}

// The second lease is for the notes and the disks, which may be seconds late. Just after a pause in the
// saving, or its own start, a peer may be gathering blocks that it has not synced yet. A liar can say that it
// stores.
void Oracle::check_uptake(const Entry& entry) {
  const Record& origin = record(entry.origin());
  const Moment since = origin.awake_since(entry.sealed_at, 2 * origin.lease_max);
  if (origin.state != custody::State::kServing || std::max(origin.state_since, origin.settled_at) > since)
    return;
  const Entry* old = entry.parent;
  const auto is_only_entry = [](const Entry& it) {
    return it.block.header.has_entry && it.block.batches.empty();
  };
  while (old != nullptr && (old->sent_at > since || is_only_entry(*old))) old = old->parent;
  if (old == nullptr || old->trimmed) return;
  const auto stores = [&](const ledger::Member& member) {
    const auto& synced_at = record(member.id).synced_at;
    return !record(member.id).is_truthful() || has_held(member.id, *old) ||
           world_.machine(member.id).started_at() > since ||
           (synced_at.contains(entry.origin()) && synced_at.at(entry.origin()) > since);
  };
  const auto storing =
      std::ranges::count_if(entry.roster->members, [&](const auto& it) { return it.voter && stores(it); });
  world_.trace.expect(3 * storing >= 2 * std::ssize(entry.roster->voters()),
                      "receipts need a quorum that stores",
                      "{} saves block {}, but only {} have block {} or have lately stored any",
                      entry.origin(), entry.height(), storing, old->height());
}

void Oracle::on_sync(MemberId member, Entry& entry) {
  entry.synced_by.insert(member);
  record(member).synced_at[entry.origin()] = world_.timeline.now();
  if (member != entry.origin()) return;
  // A backup or a peer may hold a block that was replaced since. The origin goes on from it only if it
  // settles there.
  const std::vector<Entry*>& chain = world_.chronicle.stream(member).chain;
  const bool is_exhumed = entry.sealed_in_run != world_.machine(member).run() && !chain.empty() &&
                          chain.back()->sealed_at > entry.sealed_at;
  if (!is_exhumed) adopt(entry);
}

// Makes the chain lead to a block that its origin has synced.
void Oracle::adopt(Entry& entry) {
  Stream& stream = world_.chronicle.stream(entry.origin());
  if (stream.has(entry)) return;
  if (entry.parent) adopt(*entry.parent);
  if (stream.chain.size() >= entry.height()) abandon(*stream.chain[entry.height() - 1], entry);
  stream.chain.resize(entry.height() - 1);
  if (!record(entry.origin()).has_lied) check_contents(entry);
  stream.chain.push_back(&entry);
}

// An origin may settle on a block that it had replaced, without writing anything: a restored log ends in it,
// or the stream has forked and the other side is all that is left.
void Oracle::adopt_settled_end(MemberId origin) {
  Entry* end = world_.chronicle.find_block(stream_in(world_.machine(origin).status().custody, origin).tip);
  if (end != nullptr) adopt(*end);
}

bool Oracle::was_harmed(const Entry& entry) {
  const Record& origin = record(entry.origin());
  return origin.harmed_at >= entry.sealed_at || origin.damaged_in_run == entry.sealed_in_run;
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
    const auto* envelope = std::get_if<multicast::ControlMessage>(&*frame);
    if (envelope && envelope->kind == multicast::ControlMessage::Kind::kRepair &&
        envelope->route != multicast::ControlMessage::Route::kFromForwarder)
      on_sent({datagram.from, datagram.to, Slice::copy_of(envelope->body)});
    const auto* chunk = std::get_if<multicast::Chunk>(&*frame);
    if (!chunk || chunk->leg == multicast::Leg::kUnverifiedRepair) continue;
    const bool own = chunk->origin == datagram.from;
    if (!own && chunk->leg != multicast::Leg::kRepair) continue;

    Stream& stream = world_.chronicle.stream(chunk->origin);
    // A block can be worked out from its parity, so that is held to the same rules.
    const bool is_parity = multicast::is_parity(chunk->offset) && !is_answer(chunk->leg);
    const Entry* coded = is_parity ? stream.synced_with_parity(chunk->offset, chunk->bytes) : nullptr;
    world_.trace.expect(coded != nullptr || stream.had_synced(chunk->offset, chunk->bytes),
                        own ? "nothing forwarded before its sync" : "nothing wrong served",
                        "{} vouches for bytes from {} that {} has not synced", datagram.from, chunk->offset,
                        chunk->origin);
    for (Entry* entry : stream.chain) {
      const Range sent = entry->range().within(chunk->range());
      if (!own || (sent.empty() && entry != coded)) continue;
      if (!sent.empty() && sent.end > entry->sent_until) {
        entry->sent_until = sent.end;
        entry->sent_at = world_.timeline.now();
      }
      if (std::exchange(entry->forwarded, true)) continue;
      const bool clients_left = entry->sealed_in_run != world_.machine(datagram.from).run();
      const bool answered = std::ranges::all_of(entry->submissions, [&](const Submission* submission) {
        // A block that was forged in a liar's name may come back to its node as an orphan, with no client.
        const auto has_it_too = [&](const Entry& it) {
          return &it != entry && std::ranges::count(it.submissions, submission) > 0;
        };
        return submission->receipt ||
               (record(datagram.from).hostile && std::ranges::any_of(stream.entries, has_it_too));
      });
      world_.trace.expect(answered || clients_left, "nothing forwarded before its receipt",
                          "{} forwards block {}", datagram.from, entry->height());
    }
  }
}

// A trimmed block may still lie in a file.
bool Oracle::has_copy(MemberId member, const Entry& entry) {
  return entry.tip.offset > record(member).extents[entry.origin()].begin &&
         world_.machine(member).holds(entry);
}

bool Oracle::stands_on(MemberId member, const Entry& entry) {
  const Entry* floor = record(member).extents[entry.origin()].floor;
  return floor != nullptr && floor->descends_from(entry);
}

std::vector<MemberId> Oracle::holders_of(const Entry& entry) {
  std::vector<MemberId> holders = world_.members();
  std::erase_if(holders, [&](MemberId member) {
    return record(member).dead || !(stands_on(member, entry) || has_copy(member, entry));
  });
  return holders;
}

const Entry* Oracle::first_hole(MemberId origin) { return first_hole(origin, world_.members()); }

const Entry* Oracle::first_hole(MemberId origin, const std::vector<MemberId>& among) {
  std::vector<MemberId> honest = among;
  std::erase_if(honest, [&](MemberId member) {
    return record(member).dead || record(member).has_lied || world_.saboteur.controls(member);
  });
  std::vector<MemberId> voters = honest;
  std::erase_if(voters, [&](MemberId member) { return !world_.registry.is_member(member); });
  std::uint64_t floor = 0;
  for (const MemberId member : voters) {
    const Entry* held = record(member).extents[origin].floor;
    if (held != nullptr && world_.chronicle.stream(origin).has(*held) && still_counts(*held, voters))
      floor = std::max(floor, held->height());
  }
  const std::vector<Entry*>& chain = world_.chronicle.stream(origin).chain;
  for (auto entry = chain.rbegin(); entry != chain.rend() && (*entry)->height() > floor; ++entry) {
    if ((*entry)->is_decreed) floor = (*entry)->height();
  }
  for (const Entry* entry : std::span{chain}.subspan(floor)) {
    if (std::ranges::none_of(honest, [&](MemberId member) { return has_copy(member, *entry); })) return entry;
  }
  return nullptr;
}

// Its signers are still voters, and still enough, and none is a liar, who may have replaced its list; or
// enough others have kept it or a later one.
bool Oracle::still_counts(const Entry& floor, const std::vector<MemberId>& honest) {
  const ledger::Roster &then = *floor.roster, &now = *world_.registry.roster();
  const auto holds_it = [&](MemberId member) { return stands_on(member, floor); };
  const auto has_retired_a_key = [&](const ledger::Member& member) {
    const ledger::Member* before = then.find(member.id);
    return member.retired_keys.size() > (before != nullptr ? before->retired_keys.size() : 0);
  };
  const auto has_lied = [&](MemberId voter) { return record(voter).has_lied; };
  return (std::ranges::none_of(now.voters(), has_lied) &&
          now.former_members.size() == then.former_members.size() &&
          now.weak_quorum() == then.weak_quorum() && std::ranges::none_of(now.members, has_retired_a_key)) ||
         std::cmp_greater_equal(std::ranges::count_if(honest, holds_it), now.weak_quorum());
}

}  // namespace tallyrun::sim::fault
