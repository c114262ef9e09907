#include "engine/status.h"

namespace tallyrun::engine {
namespace {

using custody::State;

// A trim proves no commit, unless the voters have signed its floor.
ledger::Sequence next_committed(const Parts& parts, MemberId origin) {
  const ledger::Sequence proven = std::max(
      parts.commits.point(origin).next_sequence,
      parts.floors.is_voted(origin) ? parts.floors.stored(origin).tip.next_sequence : ledger::kFirstSequence);
  return std::max(parts.feed.stream(origin).as_committed().offered(),
                  std::min(proven, parts.archive->extent(origin).begin.next_sequence));
}

custody::StreamStatus stream_status(const Parts& parts, const Service& service, const Notes& notes,
                                    MemberId origin, Instant now) {
  const store::Extent extent = parts.archive->extent(origin);
  const custody::Feed::Stream stream = parts.feed.stream(origin);
  const auto is_told = [&](custody::StreamFault::Kind kind) {
    return stream.stop() != nullptr && stream.stop()->kind == kind;
  };
  const bool own = origin == parts.context.self;
  const ledger::Sequence offered = std::max(stream.offered(), extent.begin.next_sequence);
  // Its own batches are here from their receipt on, but offered only once they are forwarded.
  const ledger::Sequence next =
      own && service.knows_log() ? std::max(offered, parts.saver.saved().next_sequence) : offered;
  const std::uint64_t watermark = parts.lists.watermarks_of(parts.context.self).of(origin).height;
  custody::StreamStatus status{
      .origin = origin,
      .first_sequence = extent.begin.next_sequence,
      .next_sequence = next,
      .next_offered = offered,
      .next_committed = next_committed(parts, origin),
      .retained = {extent.begin.offset, extent.end.offset},
      .gap_begin = extent.omitted ? extent.omitted->begin.next_sequence : 0,
      .gap_end = extent.omitted ? extent.omitted->end.next_sequence : 0,
      .tip = own ? extent.durable : extent.end,
      .floor = parts.floors.stored(origin).tip,
      .watermark = watermark,
      .own_floor = parts.lists.last_floors_of(parts.context.self).of(origin).tip.height,
      .synced = extent.durable.offset,
      .lagging =
          parts.floor_tally.reached(origin).height > std::max(watermark, parts.floors.height(origin)) ||
          (parts.context.roster->has_longest_lag() &&
           parts.consumers.is_any_before(origin, parts.floor_tally.reached(origin).next_sequence)),
      .current = parts.standings.catch_up().has_caught_up(origin),
      .floor_unproven = parts.floor_taker.awaits_proof(origin),
      .forked = parts.keeper.has_forked(origin) || parts.commits.is_halted(origin),
      .frozen = parts.context.withdrawals.of(origin).frozen_by.has_value(),
      .handed_over =
          own ? notes.says_final()
              : parts.handover.holds_all_of(origin) && !parts.feed.awaits_commit(origin, offered - 1),
      .invalid = stream.is_invalid(),
      .incomplete = is_told(custody::StreamFault::Kind::kIncomplete),
      .stalled = is_told(custody::StreamFault::Kind::kStalled),
      .standby_level = parts.standbys.level_of(origin).value_or(0)};
  if (const auto found = parts.pins.pinned_by().find(origin); found != parts.pins.pinned_by().end()) {
    constexpr std::size_t kNamesMax = 4;
    std::copy_n(found->second.begin(), std::min(found->second.size(), kNamesMax),
                std::back_inserter(status.pinned_by));
  }
  if (!parts.context.is_peer(origin) || !service.has_begun()) return status;

  status.not_storing = parts.spread.uptake().has_stalled(origin, now);
  // Notes count batches, so these go by the mean size of a retained one.
  const store::Extent log = parts.archive->extent(parts.context.self);
  const auto bytes_from = [&](ledger::Sequence first) -> std::uint64_t {
    const ledger::Sequence begin = log.begin.next_sequence, end = log.end.next_sequence;
    return begin == end ? 0
                        : (end - std::clamp(first, begin, end)) *
                              ((log.end.offset - log.begin.offset) / (end - begin));
  };
  status.own_bytes_unheld = bytes_from(parts.spread.of(origin).held);
  status.own_bytes_unconsumed = bytes_from(parts.spread.of(origin).consumed);
  return status;
}

std::string explain_health(const Parts& parts, const custody::Status& status, Instant now) {
  const quorum::CatchUp& catch_up = parts.standings.catch_up();
  const std::vector<MemberId> silent = catch_up.silent_voters(now);
  const std::string cause =
      silent.empty() ? "" : "; these voters do not answer: " + parts.context.names_of(silent);
  if (!status.stalled_on.empty()) {
    return "it saves and delivers, but other members may hold batches that it is not getting, of " +
           parts.context.names_of(status.stalled_on) + cause;
  }
  if (!status.catching_up_on.empty())
    return "it saves, but has not yet caught up with " + parts.context.names_of(status.catching_up_on) +
           cause;
  if (status.order && status.order->lacks_cuts)
    return "it saves, but other members may have cuts of the order that it has yet to store" + cause;
  return catch_up.handover().is_underway()
             ? "commits need the old voters too, until the new ones have caught up" + cause
             : "";
}

std::string explain_leaving(const Parts& parts, const Notes& notes, Instant now) {
  if (notes.says_final())
    return "this member is leaving, and has handed over all that it saved and held; it can be removed";
  std::string text = "this member is leaving";
  const std::vector<MemberId> heirs = parts.handover.lacking(parts.saver.saved().next_sequence);
  if (!heirs.empty()) {
    text += "; most of those who stay must hold what it saved and held, and these do not yet: " +
            parts.context.names_of(heirs);
  }
  if (const std::vector<MemberId> unsettled = parts.handover.unsettled(now); !unsettled.empty()) {
    text +=
        "; batches that it holds of these members, or they of it, have yet to be committed or saved again: " +
        parts.context.names_of(unsettled);
    if (!parts.context.roster->find(parts.context.self)->other_addresses.empty())
      text +=
          "; they also wait while the status of this member's other node names batches, so fail back to it";
  }
  if (const std::vector<MemberId> absent = parts.handover.absent_holders(now); !absent.empty()) {
    text +=
        "; it has lately rebooted or lost a disk, and these members may hold batches that it lacks, so "
        "bring them back or have them suspended: " +
        parts.context.names_of(absent);
  }
  if (parts.handover.awaits_other_site()) {
    text +=
        "; a disk at its other address may hold saved batches, so run that node on this release as the "
        "standby, or have the governors give it up by dropping that address with `tallyrun roster set`. A "
        "member that has ever had three addresses must drop all but this node's";
  }
  if (const std::size_t files = parts.orphan_holder.set_aside().own; files > 0) {
    text += fmt::format(
        "; {} files beside its origin log, *.lost-* or orphans/*.set-aside, may hold the only copy of a "
        "saved "
        "batch: delete them once `tallyrun resubmit` has taken them. To save any, the governors must first "
        "apply `tallyrun roster leave --cancel`",
        files);
  }
  return text;
}

// No peer talks with such a node, so whatever else it seems to wait for would mislead.
std::optional<std::string> explain_key(const Parts& parts, const Failover& failover) {
  const custody::Context& context = parts.context;
  const ledger::Member* self = context.roster->find(context.self);
  if (self != nullptr &&
      std::ranges::count(context.keys, self->key(), &ledger::SigningKey::public_key) == 0) {
    return fmt::format("roster {} has replaced this node's key; give it the member's new key, and restart it",
                       context.roster->version);
  }
  const std::vector<MemberId> refusing = failover.refusing_key();
  if (refusing.empty() || failover.has_rival()) return std::nullopt;
  return fmt::format(
      "these voters refuse this node's key: {}; if it was replaced, give the node the new key and roster, "
      "and otherwise see that their roster lists this member",
      context.names_of(refusing));
}

std::string explain(const Parts& parts, const Service& service, const Notes& notes,
                    const custody::Status& status, Instant now) {
  switch (status.state) {
    case State::kServing:
      return explain_health(parts, status, now);
    case State::kStarting:
      if (parts.startup.is_log_damaged()) return parts.startup.hindrance(now).text;
      return service.lacks_own_roster()
                 ? fmt::format("waiting for roster {}, which this member's stream names",
                               parts.saver.roster_version())
                 : "waiting for a quorum of the voters to store this start";
    case State::kNoMajority:
      return "fewer than a quorum of the voters have answered lately, so saving is not safe; these voters do "
             "not answer: " +
             parts.context.names_of(parts.standings.catch_up().silent_voters(now));
    case State::kNotReplicated:
      if (parts.startup.is_log_damaged()) {
        return "its log is damaged, and too few members still store its stream; if none has the damaged "
               "part, move "
               "the origin log aside, restart, and give the old log to `tallyrun resubmit`";
      }
      return "too few members still store this node's stream; see the status of " +
             parts.context.names_of(parts.spread.uptake().not_storing(now));
    case State::kNetworkBusy:
      if (parts.allowances.beyond(service.admitted_end()) == 0) {
        return "new batches wait, since these voters keep the rest of their disks for the order, without "
               "which "
               "nothing is trimmed: " +
               parts.context.names_of(parts.allowances.withholding(service.admitted_end(), now));
      }
      return "new batches wait until a quorum has stored the part of this node's stream that it is "
             "fetching";
    case State::kDiskSlow:
      return fmt::format("a sync of the origin log's disk takes {:.1f} s, too long for saving to be safe",
                         to_seconds(parts.keeper.write_time(now)));
    case State::kDiskFull:
      return "the origin log's disk is full; see who pins the log, or make room, as by moving any *.lost-* "
             "files away";
    case State::kDiskFailed:
      return "the origin log's disk has failed; repair or replace it, and restart the node";
    case State::kStandby:
    case State::kReplaced:
      return service.failover().explain();
    case State::kHalted:
      return "this member's stream has forked; it can go on only as a new member";
    case State::kLeaving:
      return explain_leaving(parts, notes, now);
    case State::kRemoved:
      if (const auto lost = status.beyond_end) {
        return fmt::format(
            "this member was removed, and its stream is closed; its batches {} to {} lie beyond the end, and "
            "are not delivered, though tentative readers may have had them",
            lost->first, lost->last);
      }
      return parts.context.end_of(parts.context.self) != nullptr
                 ? "this member was removed, and its stream is closed after all that it saved"
                 : "this member was removed; until its stream is closed, its last batches may or may not be "
                   "delivered";
    default:
      return "";
  }
}

}  // namespace

custody::Status status_of(const Parts& parts, const Service& service, const Notes& notes,
                          const Health& health, std::span<const MemberId> origins, Instant now) {
  custody::Status status{.state = service.state(now),
                         .catching_up_on = health.streams_behind(),
                         .not_committing = service.failover().state() ? std::vector<MemberId>{}
                                                                      : health.streams_not_committing(now),
                         .beyond_end = parts.handover.beyond_end(),
                         .incarnation = parts.startup.epoch(),
                         .roster_version = parts.context.roster->version,
                         .in_handover = parts.standings.is_handing_over(),
                         .roster_conflict = parts.rosters.has_conflict(),
                         .waiting_batches = parts.triage.room().size(),
                         .waiting_bytes = parts.triage.room().bytes(),
                         .last_refusal = parts.triage.last_refusal(),
                         .counters = parts.outbox.counters,
                         .order = parts.orderer.status(now)};
  std::ranges::copy_if(status.catching_up_on, std::back_inserter(status.stalled_on),
                       [&](MemberId origin) { return health.is_stalled(origin, now); });
  status.detail = explain(parts, service, notes, status, now);
  if (status.state == State::kServing && !status.not_committing.empty())
    status.detail += fmt::format("{}commits stand still: {}", status.detail.empty() ? "" : "; ",
                                 health.why_readers_wait(now));
  if (status.state == State::kServing && status.order && !status.order->waiting.empty())
    status.detail +=
        fmt::format("{}the order waits: {}", status.detail.empty() ? "" : "; ", status.order->waiting);
  if (!service.has_begun() && status.state <= State::kRecovering) {
    custody::Hindrance hindrance = parts.startup.hindrance(now);
    status.detail = std::move(hindrance.text);
    status.waiting_for = std::move(hindrance.members);
  }
  if (status.state == State::kStandby || (!service.has_begun() && status.state <= State::kRecovering))
    status.detail = explain_key(parts, service.failover()).value_or(status.detail);
  parts.disks.report(status);
  status.files_set_aside = parts.orphan_holder.set_aside().parcels;
  std::set<MemberId> pinned_by;
  for (const auto& [origin, members] : parts.pins.pinned_by())
    pinned_by.insert(members.begin(), members.end());
  status.pinned_by.assign(pinned_by.begin(), pinned_by.end());
  status.replicas_unwritable = parts.disks.replicas_failed() || parts.disks.are_replicas_stalled(now) ||
                               std::ranges::any_of(parts.context.origins, [&](MemberId origin) {
                                 return parts.replicator.cannot_store(origin);
                               });
  std::map<MemberId, std::uint64_t> damaged_bytes;
  for (const store::Damage& damage : parts.archive->unreadable()) {
    if (!parts.shortcut.is_filling(damage)) damaged_bytes[damage.origin] += damage.range.size();
  }
  for (const MemberId origin : origins) {
    status.streams.push_back(stream_status(parts, service, notes, origin, now));
    status.streams.back().may_jump = health.may_jump(origin, now);
    if (damaged_bytes.contains(origin)) status.streams.back().damaged_bytes = damaged_bytes[origin];
  }
  return status;
}

}  // namespace tallyrun::engine
