#include "engine/parts.h"

namespace tallyrun::engine {

using custody::Reason;
using custody::State;

State Parts::state(Instant now) const {
  if (keeper.latest().forks.contains(context.self) || context.roster->find(context.self) == nullptr) {
    return State::kHalted;
  }
  if (saver.failed() || disks.origin_failed()) return State::kDiskFailed;
  if (retiring) return State::kStopping;
  if (!service) return keeper.latest().recovering ? State::kRecovering : State::kStarting;
  if (saver.disk_full(now) || disks.is_nearly_full()) return State::kDiskFull;
  if (now - renewal().at <= context.periods.lease()) return State::kServing;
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
      case State::kDiskFull:
        return Reason::kDiskFull;
      case State::kDiskFailed:
        return Reason::kDiskFailed;
      case State::kStopping:
        return Reason::kStopping;
      case State::kHalted:
        break;
    }
    return Reason::kHalted;
  };
  return {.recovered = service.has_value(), .closed = closed()};
}

custody::Status Parts::status(Instant now) const {
  custody::Status status{.state = state(now),
                         .incarnation = startup.incarnation(),
                         .roster_version = context.roster->version,
                         .waiting_batches = intake.room().size(),
                         .waiting_bytes = intake.room().bytes(),
                         .last_refusal = intake.last_refusal(),
                         .counters = context.counters};
  status.detail = explain(status.state);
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
    status.replicas_unwritable |= origin != context.self && receiver.cannot_store(origin);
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
                               .forked = keeper.latest().forks.contains(origin)};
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

std::string Parts::explain(State state) const {
  switch (state) {
    case State::kStarting:
      return "waiting for a majority to store this start";
    case State::kNoMajority:
      return "fewer than half of the other members have answered lately, so saving is not safe";
    case State::kDiskFull:
      return "the origin log's disk is full; see who pins the log, or make room";
    case State::kDiskFailed:
      return "the origin log's disk has failed; repair or replace it, and restart the node";
    case State::kHalted:
      return context.roster->find(context.self) == nullptr
                 ? "this member has left the roster"
                 : "this member's stream has forked; it can go on only as a new member";
    default:
      return "";
  }
}

}  // namespace tallyrun::engine
