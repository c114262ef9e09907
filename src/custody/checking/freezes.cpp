#include "custody/checking/freezes.h"

#include "custody/delivering/stream_reader.h"

namespace tallyrun::custody {
namespace {

// An origin that is cut off saves for one more lease. The other is for its last blocks to spread.
constexpr int kLeasesToDrain = 2;
constexpr int kLeasesUntilAlarm = kLeasesToDrain + 3;

}  // namespace

void Freezes::follow_roster(Instant now) {
  for (const ledger::Member* member : context_.roster->everybody()) {
    const MemberId origin = member->id;
    const std::optional<std::uint64_t> version = context_.withdrawals.of(origin).frozen_by;
    if (version) {
      if (Freeze& freeze = freezes_[origin]; freeze.version != *version)
        freeze = {*version, now, now, commits_.voting().synced(origin).height()};
    } else if (freezes_.erase(origin) > 0) {
      outbox_.inform("boundary", fmt::format("roster {} has taken effect in the stream of {}",
                                             context_.roster->version, context_.name_of(origin)));
    }
  }
}

void Freezes::tick(Instant now) {
  for (auto& [origin, freeze] : freezes_) {
    const quorum::Height height = commits_.voting().synced(origin).height();
    if (std::exchange(freeze.height, height) != height) freeze.grew_at = now;
    if (freeze.drained_at == kNever && is_drained(origin, freeze, now)) freeze.drained_at = now;
    if (now - freeze.since >= patience() && catch_up_.standing(origin) == quorum::Standing::kCurrent)
      sweeper_.withhold(origin);
    freeze.is_due = least(origin, freeze) && has_turn(origin, freeze, now);
    if (now - freeze.since > kLeasesUntilAlarm * context_.periods.lease() &&
        context_.roster->find(context_.self) != nullptr && !std::exchange(freeze.is_reported, true))
      report(origin);
  }
}

Duration Freezes::patience() const { return kLeasesToDrain * context_.periods.own_lease(); }

// No answer depends on this. It only spares an honest origin's last batches from being set aside.
bool Freezes::is_drained(MemberId origin, const Freeze& freeze, Instant now) const {
  if (now - freeze.since >= patience()) return true;
  const ledger::Seal* last = commits_.seal_at(origin, commits_.voting().synced(origin).tip);
  if (context_.roster->find(origin) != nullptr && last != nullptr && is_under(*last, *context_.roster))
    return true;
  return (!context_.is_peer(origin) || notes_.of(origin).roster_version >= freeze.version) &&
         now - freeze.grew_at >= context_.periods.exchange() && !replicator_.is_underway(origin, now);
}

// Of a stream at rest, all voters propose the same tip. Of a busy one, one goes first, once the others have
// fixed their least heights.
bool Freezes::has_turn(MemberId origin, const Freeze& freeze, Instant now) const {
  const std::vector<MemberId>& voters = commits_.configuration().voters;
  const MemberId first = context_.is_voter(origin) ? origin : voters[freeze.version % voters.size()];
  const Duration exchange = context_.periods.exchange();
  return now - freeze.grew_at >= exchange ||
         now - freeze.drained_at >= (first == context_.self ? 1 : 3) * exchange;
}

// So that a voter that loses its disk hears of the freeze before it votes again.
bool Freezes::does_quorum_have(std::uint64_t version) const {
  const quorum::JointConfiguration& configuration = commits_.voting().configuration();
  const auto has_it = [&](quorum::Seat seat) {
    const MemberId voter = configuration.voters[seat];
    return voter == context_.self || notes_.of(voter).roster_version >= version;
  };
  return std::ranges::all_of(configuration.sets,
                             [&](const quorum::VoterSet& set) { return set.count(has_it) >= set.quorum; });
}

// Nothing while it can agree to no block. It stays put as the copy grows, so no origin can outrun a boundary.
std::optional<quorum::Height> Freezes::least(MemberId origin, Freeze& freeze) {
  if (freeze.drained_at == kNever || !catch_up_.has_taken_over(origin)) {
    freeze.tenure.reset();
    return std::nullopt;
  }
  const quorum::Height synced = commits_.voting().synced(origin).height();
  const Tenure tenure{catch_up_.epoch(), commits_.voting().configuration().digest};
  freeze.least = std::exchange(freeze.tenure, tenure) == tenure ? std::min(freeze.least, synced) : synced;
  if (!sweeper_.is_swept(origin) || !does_quorum_have(freeze.version)) return std::nullopt;
  return std::max(freeze.least, commits_.point(origin).height);
}

std::optional<ledger::Boundary> Freezes::boundary_at(MemberId origin, quorum::Height height) {
  const auto freeze = freezes_.find(origin);
  if (freeze == freezes_.end() || height > commits_.voting().synced(origin).height() ||
      height < least(origin, freeze->second).value_or(UINT64_MAX))
    return std::nullopt;
  if (height == 0) return ledger::Boundary{origin};
  const quorum::Link* link = commits_.voting().chain(origin).find(height);
  if (link == nullptr || link->epoch == 0) {
    commits_.look_up({context_.self, origin, height});
    return std::nullopt;
  }
  ledger::Boundary boundary{origin, link->epoch, link->tip};
  if (context_.roster->find(origin) != nullptr || ledger::Position::at(link->tip).has_hash()) return boundary;
  boundary.last_read = freeze->second.last_read.second;
  if (freeze->second.last_read.first == link->tip.hash) return boundary;
  if (!std::exchange(freeze->second.is_reading, true)) find_last_read(origin, link->tip);
  return std::nullopt;
}

void Freezes::find_last_read(MemberId origin, const ledger::Tip& tip) {
  context_.run(
      context_.reads_of(origin),
      [&archive = context_.archive, origin, tip] {
        return position_before(archive, origin, tip.next_sequence);
      },
      [this, origin, tip](const absl::StatusOr<ledger::Position>& position, Instant) {
        const auto freeze = freezes_.find(origin);
        if (freeze == freezes_.end()) return;
        freeze->second.is_reading = false;
        if (position.ok() && ledger::mark_of(position->hash) == tip.mark)
          freeze->second.last_read = {tip.hash, position->hash};
      });
}

// All in one decision are quickest, but a stream that has split the voters must not hold up the others.
std::optional<Bytes> Freezes::propose() {
  std::vector<ledger::Boundary> due;
  for (const auto& [origin, freeze] : freezes_) {
    if (!freeze.is_due) continue;
    if (const auto boundary = boundary_at(origin, commits_.voting().synced(origin).height()))
      due.push_back(*boundary);
  }
  if (due.empty()) return std::nullopt;
  if (due.size() > 1 && random_.chance(0.5)) due = {due[random_.below(due.size())]};
  return encode(due);
}

bool Freezes::agrees_to(ByteView text) {
  const std::vector<ledger::Boundary> boundaries = ledger::parse_boundaries(text);
  std::set<MemberId> agreed;
  for (const ledger::Boundary& boundary : boundaries) {
    if (boundary_at(boundary.origin, boundary.tip.height) == boundary) agreed.insert(boundary.origin);
  }
  return !agreed.empty() && agreed.size() == boundaries.size();
}

void Freezes::report(MemberId origin) {
  outbox_.alarm("frozen", origin,
                fmt::format("the stream of {0} is still frozen: no quorum of the voters has agreed where "
                            "roster {1} takes effect in it. If enough are up, they hold different histories, "
                            "and the governors can {2}end it with `tallyrun roster close {0}`",
                            context_.name_of(origin), freezes_.at(origin).version,
                            context_.roster->find(origin) != nullptr ? "remove that member and " : ""));
}

}  // namespace tallyrun::custody
