#include "sim/fault/oracle/progress.h"

#include "sim/fault/oracle/boundaries.h"

namespace tallyrun::sim::fault {
namespace {

using Statuses = std::map<MemberId, custody::Status>;

Statuses statuses_of_running(World& world) {
  Statuses statuses;
  for (const MemberId member : world.running()) statuses[member] = world.machine(member).status().custody;
  return statuses;
}

// Whether members hold different blocks of one height.
bool is_split(World& world, MemberId origin) {
  std::set<std::uint64_t> heights;
  const Stream& stream = world.chronicle.stream(origin);
  return std::any_of(stream.entries.begin(), stream.entries.end(), [&](const Entry& entry) {
    std::vector<MemberId> holders = world.oracle.holders_of(entry);
    std::erase_if(holders, [&](MemberId holder) {
      return (holder == origin && !stream.has(entry)) || entry.dropped_by.contains(holder) ||
             world.oracle.record(holder).has_lied;
    });
    return !holders.empty() && !heights.insert(entry.height()).second;
  });
}

// Whether members hold different blocks of one height and one epoch.
bool holds_proof_of_fork(World& world, MemberId origin) {
  std::set<std::pair<ledger::Incarnation, std::uint64_t>> ranks;
  return std::ranges::any_of(world.chronicle.stream(origin).entries, [&](const Entry& entry) {
    const auto is_honest = [&](MemberId holder) { return !world.oracle.record(holder).has_lied; };
    return std::ranges::any_of(world.oracle.holders_of(entry), is_honest) &&
           !ranks.emplace(entry.block.header.incarnation, entry.height()).second;
  });
}

std::string lack_of_alarm(World& world, const Statuses& statuses, MemberId origin) {
  for (const auto& [member, status] : statuses) {
    const bool loud = stream_in(status, origin).forked && world.oracle.record(member).has_complained &&
                      (member != origin || status.state == custody::State::kHalted);
    if (!loud) return fmt::format("{} does not report that {} has forked", member, origin);
  }
  world.trace.limit(true, "a fork, reported by all");
  return "";
}

// A retired key proves a fork to nobody else. So a ledger may go on, but no two on different histories.
bool do_only_like_copies_go_on(World& world, const Statuses& statuses, MemberId origin) {
  const Entry* longest = nullptr;
  for (const auto& [member, status] : statuses) {
    const custody::StreamStatus told = stream_in(status, origin);
    const Entry* end = world.chronicle.find_block(told.tip);
    if (told.forked || told.frozen || told.damaged_bytes > 0 || end == nullptr) continue;
    if (longest == nullptr || end->descends_from(*longest)) longest = end;
    if (!longest->descends_from(*end)) return false;
  }
  return world.trace.limit(true, "a fork that only a retired key proves");
}

bool has_branch_under_retired_key(World& world, MemberId origin) {
  const Stream& stream = world.chronicle.stream(origin);
  const auto is_retired = [&](const Entry& it) {
    return !it.block.signed_by(world.registry.roster()->keys_of(origin));
  };
  return std::ranges::any_of(stream.entries, [&](const Entry& entry) {
    return entry.may_be_held && !stream.has(entry) &&
           (is_retired(entry) ||
            (entry.height() <= stream.chain.size() && is_retired(*stream.chain[entry.height() - 1])));
  });
}

// A member has taken the other side of a fork and lost it to damage, so all that it can report is the damage.
bool has_unprovable_fork(const Stream& stream, MemberId member, const custody::StreamStatus& told) {
  const auto was_its_own = [&](const Entry& entry) {
    return !stream.has(entry) && entry.may_be_held && entry.synced_by.contains(member);
  };
  return told.damaged_bytes > 0 && std::ranges::any_of(stream.entries, was_its_own);
}

std::string lack_of_saving(World& world, const custody::Status& status, MemberId origin) {
  if (status.state != custody::State::kServing) {
    return fmt::format("{} is {}: {}", origin, name_of(status.state), status.detail);
  }
  for (const Producer& producer : world.producers) {
    if (producer.origin() == origin && !producer.is_done())
      return fmt::format("{} leaves batches unsaved", origin);
  }
  return "";
}

// Beyond all blocks, if it is open.
ledger::Tip closed_at(World& world, MemberId origin) {
  const std::optional<ledger::StreamEnd> end = end_under(*world.registry.file(), origin);
  return end ? end->tip
             : ledger::Tip{.offset = UINT64_MAX, .height = UINT64_MAX, .next_sequence = UINT64_MAX};
}

// Of the chain, unless the governors have closed the stream.
const Entry* end_of(World& world, MemberId origin) {
  const std::optional<ledger::StreamEnd> end = end_under(*world.registry.file(), origin);
  return end ? world.chronicle.find_block(end->tip) : world.chronicle.stream(origin).end();
}

// Within the retention a node erases nothing, nor until a quorum has told it of its consumers. Its
// reader has had all that is left, and is told so.
bool spares_closed_stream(World& world, const custody::Status& status, MemberId origin,
                          const Subscriber& reader) {
  const std::optional<ledger::StreamEnd> end = end_under(*world.registry.file(), origin);
  if (!end || !end->trimmed) return false;
  const custody::StreamStatus told = stream_in(status, origin);
  const ledger::Sequence next = reader.position(origin).next;
  const bool may_lack_consumer = !stream_in(status, reader.home()).current;
  return (may_lack_consumer || world.setup.retention > 1min) && !told.retained.empty() && told.incomplete &&
         next >= told.tip.next_sequence && next < end->tip.next_sequence;
}

std::string lack_of_delivery(World& world, const Statuses& statuses, MemberId origin, ledger::Sequence end) {
  for (const Subscriber& subscriber : world.subscribers) {
    if (!statuses.contains(subscriber.home())) continue;
    // Only a node that has recovered says where a named consumer goes on.
    const bool named = subscriber.kind() == Subscriber::Kind::kNamed;
    if (named && statuses.at(subscriber.home()).state != custody::State::kServing) continue;
    const ledger::Position position = subscriber.position(origin);
    if (world.trace.limit(spares_closed_stream(world, statuses.at(subscriber.home()), origin, subscriber),
                          "the erasing of a closed stream was put off"))
      continue;
    // A ledger that has read a history which was then lost waits until the new one is as long.
    if (position.next > end || (position.next == end && !is_astray(position, end_of(world, origin))))
      continue;
    return fmt::format("a subscriber at {} is at batch {} of {}, and not at {}", subscriber.home(),
                       position.next, origin, end);
  }
  return "";
}

std::string lack_in_whole_stream(World& world, const Statuses& statuses, MemberId origin) {
  if (statuses.contains(origin)) {
    if (std::string lack = lack_of_saving(world, statuses.at(origin), origin); !lack.empty()) return lack;
  }
  const Entry* end = end_of(world, origin);
  for (const auto& [member, status] : statuses) {
    const custody::StreamStatus told = stream_in(status, origin);
    // Damage may lie beyond the end. If it does not, the readers will show that.
    if (told.damaged_bytes > 0 && told.tip.offset <= closed_at(world, origin).offset)
      return fmt::format("{} has not mended {}", member, origin);
  }
  return lack_of_delivery(world, statuses, origin, end != nullptr ? end->tip.next_sequence : 0);
}

const Entry* first_not_held_by_all(World& world, const Statuses& members, const Entry& hole) {
  for (const Entry* entry : world.chronicle.stream(hole.origin()).chain) {
    const auto holds = [&](const auto& told) { return world.machine(told.first).holds(*entry); };
    if (entry == &hole || !std::all_of(members.begin(), members.end(), holds)) return entry;
  }
  return &hole;
}

// An order to trim is a floor, but copies stay below it until their retention is over.
const Entry* first_hole_in_spared(World& world, const Statuses& statuses, MemberId origin) {
  const std::optional<ledger::StreamEnd> end = end_under(*world.registry.file(), origin);
  if (!end || !end->trimmed || world.setup.retention <= 1min) return nullptr;
  for (const Entry* entry : world.chronicle.stream(origin).chain) {
    const auto keeps = [&](const auto& told) {
      const Range retained = stream_in(told.second, origin).retained;
      return retained.begin < entry->tip.offset && entry->tip.offset <= retained.end;
    };
    const auto has = [&](const auto& told) { return keeps(told) && world.machine(told.first).holds(*entry); };
    if (std::ranges::any_of(statuses, keeps) && std::ranges::none_of(statuses, has)) return entry;
  }
  return nullptr;
}

// It may stop anywhere. But what one honest member has, each other must get, or say why not.
std::string lack_in_stream_of_liar(World& world, const Statuses& statuses, MemberId origin) {
  const auto reports_fork = [&](const auto& told) { return stream_in(told.second, origin).forked; };
  if (std::ranges::any_of(statuses, reports_fork) || world.oracle.do_honest_members_differ(origin)) return "";
  std::uint64_t height = 0;
  bool is_damaged = false;
  for (const auto& [member, status] : statuses) {
    is_damaged |= stream_in(status, origin).damaged_bytes > 0;
    height = std::max(height, stream_in(status, origin).tip.height);
  }
  height = std::min(height, closed_at(world, origin).height);
  for (const auto& [member, status] : statuses) {
    const custody::StreamStatus told = stream_in(status, origin);
    if (told.tip.height >= height ||
        world.trace.limit(world.saboteur.controls(origin) || told.invalid || told.stalled,
                          "a liar held up its own stream") ||
        world.trace.unjudged(is_damaged || told.floor_unproven, "whether a liar's stream could still be had"))
      continue;
    return fmt::format("{} lacks blocks of the liar {} that others have, and does not say so", member,
                       origin);
  }
  return "";
}

std::string lack_in_stream(World& world, Statuses statuses, MemberId origin) {
  const auto reports_fork = [&](const auto& told) { return stream_in(told.second, origin).forked; };
  if (world.oracle.record(origin).has_lied) return lack_in_stream_of_liar(world, statuses, origin);
  const Stream& stream = world.chronicle.stream(origin);
  if (world.trace.limit(
          stream.has_lost_commit && (std::ranges::any_of(statuses, reports_fork) || is_split(world, origin)),
          "a stream was halted or split, beyond the bound"))
    return "";
  if (stream.may_fork() &&
      (std::any_of(statuses.begin(), statuses.end(), reports_fork) || is_split(world, origin))) {
    const std::string lack = lack_of_alarm(world, statuses, origin);
    const auto has_complained = [&](const auto& told) {
      return world.oracle.record(told.first).has_complained;
    };
    const bool is_unprovable = !lack.empty() && has_branch_under_retired_key(world, origin) &&
                               std::ranges::any_of(statuses, has_complained);
    return is_unprovable && do_only_like_copies_go_on(world, statuses, origin) ? "" : lack;
  }
  std::string lack = lack_in_whole_stream(world, statuses, origin);
  if (lack.empty()) return "";
  const auto is_stranded = [&](const auto& told) {
    return has_unprovable_fork(world.chronicle.stream(origin), told.first, stream_in(told.second, origin));
  };
  if (std::erase_if(statuses, is_stranded) > 0) {
    world.trace.limit(true, "a fork that only damage tells of");
    return lack_in_stream(world, statuses, origin);
  }
  const Entry* hole = first_hole_in_spared(world, statuses, origin);
  if (!hole) hole = world.oracle.first_hole(origin, world.running());
  if (!hole || !end_of(world, origin) || hole->height() > end_of(world, origin)->height()) return lack;

  // Those that report damage may be stuck, and an origin that cannot start keeps its stream from spreading.
  Statuses unhurt = statuses;
  std::erase_if(unhurt, [&](const auto& told) { return stream_in(told.second, origin).damaged_bytes > 0; });
  if (statuses.contains(origin)) {
    const custody::State state = statuses.at(origin).state;
    // A block that nobody remembers is simply replaced.
    const auto has_trimmed_it = [&](const auto& told) {
      return stream_in(told.second, origin).first_sequence > hole->block.header.first_sequence;
    };
    if (unhurt.size() == statuses.size() && !hole->trimmed && std::ranges::none_of(statuses, has_trimmed_it))
      return lack;
    if (state == custody::State::kRecovering || state == custody::State::kStarting) {
      unhurt.erase(origin);
      hole = first_not_held_by_all(world, unhurt, *hole);
    }
  }
  lack = lack_of_delivery(world, unhurt, origin, hole->block.header.first_sequence);
  world.trace.limit(lack.empty(), "no copy of a block is left");
  return lack;
}

std::string lack_among(World& world, const Statuses& statuses, std::optional<MemberId> except_origin) {
  for (const MemberId member : world.members()) {
    if (world.machine(member).fails_to_start()) return fmt::format("{} cannot start", member);
  }
  for (const auto& [member, status] : statuses) {
    if (status.roster_version < world.registry.roster()->version)
      return fmt::format("{} has an old roster", member);
  }
  for (const Machine& machine : world.machines) {
    const MemberId origin = machine.id();
    if (origin == except_origin || !world.registry.roster()->find_present_or_former(origin)) continue;
    if (std::string lack = lack_in_stream(world, statuses, origin); !lack.empty()) return lack;
  }
  return "";
}

}  // namespace

custody::StreamStatus stream_in(const custody::Status& status, MemberId origin) {
  const auto found =
      std::find_if(status.streams.begin(), status.streams.end(),
                   [&](const custody::StreamStatus& stream) { return stream.origin == origin; });
  return found == status.streams.end() ? custody::StreamStatus{} : *found;
}

std::string lack_of_progress(World& world, std::optional<MemberId> except_origin) {
  return lack_among(world, statuses_of_running(world), except_origin);
}

std::string lack_of_progress_without(World& world, MemberId member) {
  Statuses statuses = statuses_of_running(world);
  statuses.erase(member);
  return lack_among(world, statuses, member);
}

std::string lack_of_whole_stream(World& world, MemberId origin) {
  return lack_in_whole_stream(world, statuses_of_running(world), origin);
}

std::string lack_of_alarms(World& world) {
  const Statuses statuses = statuses_of_running(world);
  for (const MemberId origin : world.saboteur.members()) {
    const auto reports_fork = [&](const auto& told) { return stream_in(told.second, origin).forked; };
    if (!world.oracle.record(origin).has_lied) continue;
    if (std::ranges::none_of(statuses, reports_fork) &&
        (!world.oracle.do_honest_members_differ(origin) ||
         world.trace.limit(!holds_proof_of_fork(world, origin), "a liar split its own stream by epochs")))
      continue;
    const std::string lack = lack_of_alarm(world, statuses, origin);
    const bool is_unprovable = !lack.empty() && world.registry.retired_key_of(origin) != nullptr &&
                               std::ranges::any_of(statuses, reports_fork);
    if (!lack.empty() && !(is_unprovable && do_only_like_copies_go_on(world, statuses, origin))) return lack;
  }
  return "";
}

std::string lack_of_trimming(World& world, Moment sealed_before) {
  const Statuses statuses = statuses_of_running(world);
  for (const auto& [member, status] : statuses) {
    for (const custody::StreamStatus& told : status.streams) {
      const Stream& stream = world.chronicle.stream(told.origin);
      const bool has_forked =
          std::ranges::any_of(statuses,
                              [&](const auto& it) { return stream_in(it.second, told.origin).forked; }) ||
          is_split(world, told.origin);
      const std::optional<ledger::StreamEnd> order = end_under(*world.registry.file(), told.origin);
      if (!world.registry.is_member(told.origin) && !(order && order->trimmed)) continue;
      // A former member's last blocks may lie beyond the end of its stream.
      const ledger::Sequence end =
          world.registry.is_member(told.origin)
              ? told.next_sequence
              : std::min(told.next_committed, closed_at(world, told.origin).next_sequence);
      if (has_forked || told.first_sequence >= end || world.oracle.first_hole(told.origin)) continue;
      const Entry* first = stream.block_of(told.first_sequence);
      if ((first == nullptr || first->sealed_at < sealed_before) &&
          !world.trace.limit(stream.has_lost_commit, "a stream was halted or split, beyond the bound"))
        return fmt::format("{} still keeps batches of {}", member, told.origin);
    }
  }
  return "";
}

}  // namespace tallyrun::sim::fault
