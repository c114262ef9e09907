#include "engine/parts.h"

namespace tallyrun::engine {

using custody::Reason;
using custody::State;

State Parts::state(Instant now) const {
  const ledger::Member* self = context.roster->find(context.self);
  if (self == nullptr) return State::kRemoved;
  if (keeper.latest().forks.contains(context.self)) return State::kHalted;
  if (saver.failed() || disks.origin_failed()) return State::kDiskFailed;
  if (retiring) return State::kStopping;
  if (!service) return keeper.latest().recovering ? State::kRecovering : State::kStarting;
  if (self->leaving) return State::kLeaving;
  if (lacks_own_roster()) return State::kStarting;
  if (saver.disk_full(now) || disks.is_nearly_full()) return State::kDiskFull;
  if (now - renewal().at <= context.periods.lease()) return State::kServing;
  // A rise of the counter waits for the write before it and then for its own, and may take half the lease.
  if (2 * keeper.write_time(now) > context.periods.lease() / 2) return State::kDiskSlow;
  return service->was_leased ? State::kNoMajority : State::kStarting;
}

custody::Intake::Door Parts::door(Instant now) const {
  const auto closed = [&]() -> std::optional<Reason> {
    switch (state(now)) {
      case State::kServing:
        return std::nullopt;
      case State::kStarting:
      case State::kRecovering:
        return Reason::kRecovering;
      case State::kNoMajority:
        return Reason::kNoMajority;
      case State::kDiskSlow:
        return Reason::kDiskSlow;
      case State::kDiskFull:
        return Reason::kDiskFull;
      case State::kDiskFailed:
        return Reason::kDiskFailed;
      case State::kStopping:
        return Reason::kStopping;
      case State::kHalted:
      case State::kLeaving:
      case State::kRemoved:
        break;
    }
    return Reason::kHalted;
  };
  return {.recovered = service && !lacks_own_roster(), .closed = closed()};
}

custody::Status Parts::status(Instant now) const {
  custody::Status status{.state = state(now),
                         .catching_up_on = catching_up_on(now),
                         .beyond_end = removals.beyond_end(),
                         .incarnation = startup.incarnation(),
                         .roster_version = context.roster->version,
                         .roster_conflict = rosters.rival() != nullptr,
                         .waiting_batches = intake.room().size(),
                         .waiting_bytes = intake.room().bytes(),
                         .last_refusal = intake.last_refusal(),
                         .counters = context.counters};
  status.detail = explain(status, now);
  if (!service && status.state <= State::kRecovering) startup.report(status, now);
  disks.report(status);
  if (service) {
    std::set<MemberId> pinned_by = clearance.pinned_by();
    for (const MemberId member : trimmer.pinned_by()) pinned_by.insert(member);
    status.pinned_by.assign(pinned_by.begin(), pinned_by.end());
  }

  std::map<MemberId, std::uint64_t> damaged_bytes;
  for (const store::Damage& damage : archive->damage()) damaged_bytes[damage.origin] += damage.range.size();
  for (std::size_t index = 0, limit = context.id_limit(); index < limit; ++index) {
    const MemberId origin = member_at(index);
    if (!context.roster->find_present_or_former(origin)) continue;
    status.streams.push_back(stream_status(origin));
    status.replicas_unwritable |= origin != context.self && replicator.cannot_store(origin);
    if (damaged_bytes.contains(origin)) status.streams.back().damaged_bytes = damaged_bytes[origin];
  }
  return status;
}

custody::StreamStatus Parts::stream_status(MemberId origin) const {
  const store::Extent extent = archive->extent(origin);
  const bool own = origin == context.self;
  const custody::PeerMemory memory = keeper.latest().peer(origin);
  const ledger::Sequence offered = std::max(feed.offered(origin), extent.begin.next_sequence);
  // Its own batches are here from their receipt on, but offered only once a peer has them too.
  const ledger::Sequence next = own && service ? std::max(offered, saver.saved().next_sequence) : offered;
  custody::StreamStatus status{.origin = origin,
                               .first_sequence = extent.begin.next_sequence,
                               .next_sequence = next,
                               .next_offered = offered,
                               .retained = {extent.begin.offset, extent.end.offset},
                               .tip = extent.end,
                               .synced = extent.durable.offset,
                               .fenced = !own && memory.promised != 0 && !memory.settled,
                               .forked = keeper.latest().forks.contains(origin),
                               .handed_over = own ? headline.final : handover.holds_all_of(origin),
                               .invalid = replicator.flaw(origin).has_value()};
  if (!context.is_peer(origin) || !service) return status;

  // Notes count batches, so these go by the mean size of a retained one.
  const store::Extent log = archive->extent(context.self);
  const auto bytes_from = [&](ledger::Sequence first) -> std::uint64_t {
    const ledger::Sequence begin = log.begin.next_sequence, end = log.end.next_sequence;
    return begin == end ? 0
                        : (end - std::clamp(first, begin, end)) *
                              ((log.end.offset - log.begin.offset) / (end - begin));
  };
  status.own_bytes_unheld = bytes_from(spread.of(origin).held);
  status.own_bytes_unconsumed = bytes_from(spread.of(origin).consumed);
  return status;
}

void Parts::tell_of_absent(Instant now) {
  const std::vector<MemberId> before = std::exchange(absent, multicast.absent_members(now));
  std::vector<MemberId> gone, back;
  std::ranges::set_difference(absent, before, std::back_inserter(gone));
  std::ranges::set_difference(before, absent, std::back_inserter(back));
  std::erase_if(back,
                [&](MemberId member) { return member != context.self && !multicast.is_live(member, now); });
  if (!gone.empty()) {
    context.warn("absent",
                 fmt::format("slower than the receiver floor, so the origins no longer wait for: {}",
                             context.names_of(gone)));
  }
  if (!back.empty())
    context.inform("absent", fmt::format("above the receiver floor again: {}", context.names_of(back)));
}

std::vector<MemberId> Parts::catching_up_on(Instant now) const {
  return catch_up.under_way(now - context.periods.lease());
}

std::string Parts::explain(const custody::Status& status, Instant now) const {
  switch (status.state) {
    case State::kServing:
      if (status.catching_up_on.empty()) return "";
      return "it saves, but has not yet caught up with " + context.names_of(status.catching_up_on);
    case State::kStarting:
      return lacks_own_roster() ? fmt::format("waiting for roster {}, which this member's stream names",
                                              saver.roster_version())
                                : "waiting for a majority to store this start";
    case State::kNoMajority:
      return "fewer than half of the other members have answered lately, so saving is not safe";
    case State::kDiskSlow:
      return fmt::format("a sync of the origin log's disk takes {:.1f} s, too long for saving to be safe",
                         to_seconds(keeper.write_time(now)));
    case State::kDiskFull:
      return "the origin log's disk is full; see who pins the log, or make room";
    case State::kDiskFailed:
      return "the origin log's disk has failed; repair or replace it, and restart the node";
    case State::kHalted:
      return "this member's stream has forked; it can go on only as a new member";
    case State::kLeaving:
      return headline.final
                 ? "this member is leaving, and has handed over all that it saved; it can be removed"
                 : "this member is leaving, and is still handing over what it saved";
    case State::kRemoved:
      if (const auto lost = status.beyond_end) {
        return fmt::format(
            "this member was removed, and its stream is closed; its batches {} to {} lie beyond the end, and "
            "will not be delivered",
            lost->first, lost->last);
      }
      return context.end_of(context.self) != nullptr
                 ? "this member was removed, and its stream is closed after all that it saved"
                 : "this member was removed; until its stream is closed, its last batches may or may not be "
                   "delivered";
    default:
      return "";
  }
}

}  // namespace tallyrun::engine
