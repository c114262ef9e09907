#include "custody/checking/freezes.h"

#include "custody/delivering/stream_reader.h"
#include "custody/talking/rosters.h"

namespace tallyrun::custody {
namespace {

// An origin that is cut off saves for one more lease. The other is for its last blocks to spread.
constexpr int kLeasesToDrain = 2;
constexpr int kLeasesUntilAlarm = kLeasesToDrain + 3;
// Enough for a restart or a short cut. A member that is gone for good must not keep a stream frozen.
constexpr int kLeasesForVoters = 8;

}  // namespace

void Freezes::follow_roster(Instant now) {
  note_upgrade();
  for (const ledger::Member* member : context_.roster->everybody()) {
    const MemberId origin = member->id;
    const std::optional<std::uint64_t> version = context_.withdrawals.of(origin).frozen_by;
    if (version) {
      if (Freeze& freeze = freezes_[origin]; freeze.version != *version)
        freeze = {*version, now, now, commits_.voting().synced(origin).height()};
      follow_upgrade(origin, freezes_.at(origin), now);
    } else if (freezes_.erase(origin) > 0) {
      memory_.change(kNever).held_in_time.erase(origin);
      outbox_.inform("boundary", fmt::format("roster {} has taken effect in the stream of {}",
                                             context_.roster->version, context_.name_of(origin)));
    }
  }
}

// A roster does not tell a release from the expulsion of a member that could not finish leaving.
void Freezes::note_handovers() {
  for (const MemberId peer : context_.peers) {
    const Note& note = notes_.of(peer);
    if (note.roster_version > context_.roster->version) continue;  // it may have heard of its removal first
    if (note.final && context_.is_leaving(peer)) {
      handed_over_.insert(peer);
    } else {
      handed_over_.erase(peer);
    }
  }
}

void Freezes::tick(Instant now) {
  note_handovers();
  for (auto& [origin, freeze] : freezes_) {
    follow_upgrade(origin, freeze, now);
    const quorum::Height height = commits_.voting().synced(origin).height();
    if (std::exchange(freeze.height, height) != height) freeze.grew_at = now;
    if (may_voter_hold_more(origin, freeze)) freeze.lacked_at = now;
    if (now < last_call(freeze) && misses_a_member(origin, freeze)) freeze.missed_at = now;
    if (freeze.drained_at == kNever && is_drained(origin, freeze, now)) freeze.drained_at = now;
    if (now - freeze.since >= patience() && catch_up_.standing(origin) == quorum::Standing::kCurrent)
      sweeper_.withhold(origin);
    freeze.is_due = least(origin, freeze) && has_turn(origin, freeze, now) && !awaits_members(freeze, now);
    if (is_cut_off(now)) freeze.cut_off_at = now;
    if (now - std::max(freeze.missed_at, freeze.cut_off_at) > kLeasesUntilAlarm * context_.periods.lease() &&
        context_.roster->find(context_.self) != nullptr && !std::exchange(freeze.is_reported, true))
      report(origin);
  }
}

// Earlier releases did not count their writes. The first had its version only in the record of the rosters,
// which this start has yet to replace.
void Freezes::note_upgrade() {
  const Memory& disk = memory_.keeper().stored();
  if (disk.writes > 0 || memory_.latest().roster_version > 0) return;
  std::uint64_t version = disk.announcements.roster_version;
  if (version == 0 && disk.own.counter > 0) {
    Rosters::Shared first = context_.roster;
    while (first->parent.roster) first = first->parent.roster;
    version = Rosters::in_force(first, context_.archive)->version;
  }
  memory_.change(kNever).roster_version = version;
}

bool Freezes::is_of_earlier_release(std::uint64_t version) const {
  const auto is_unvoted = [&](const ledger::Roster* step) {
    return step->version >= version && !step->is_last_resort() &&
           (!step->commit || step->commit->phase == ledger::Phase::kConfirm);
  };
  return version <= memory_.latest().roster_version ||
         std::ranges::any_of(context_.roster->chain(), is_unvoted);
}

// The versions of those that await their boundary.
std::vector<std::uint64_t> Freezes::old_revocations(MemberId origin) const {
  std::vector<std::uint64_t> versions;
  for (const ledger::Producer& producer : context_.roster->find_present_or_former(origin)->producers) {
    if (producer.revoked_in && !context_.withdrawals.of(origin).producers.contains(producer.id) &&
        is_of_earlier_release(*producer.revoked_in))
      versions.push_back(*producer.revoked_in);
  }
  return versions;
}

void Freezes::follow_upgrade(MemberId origin, Freeze& freeze, Instant now) {
  if (old_revocations(origin).empty()) return;
  const std::optional<ledger::Tip> tip = before_late_block(origin);
  sweeper_.withhold(origin, tip ? tip->next_sequence : UINT64_MAX);
  if (tip && !memory_.latest().held_in_time.contains(origin)) memory_.change(now).held_in_time[origin] = *tip;
  const bool are_all_able = freeze.tenure && voters_unable(origin).empty();
  freeze.all_able_at = are_all_able ? std::min(freeze.all_able_at, now) : kNever;
  freeze.gives_in = freeze.all_able_at < now - kLeasesForVoters * context_.periods.own_lease();
}

std::optional<ledger::Tip> Freezes::before_late_block(MemberId origin) const {
  std::optional<ledger::Tip> first;
  const auto consider = [&](const auto& tips, auto key) {
    if (tips.contains(key) && (!first || tips.at(key).height < first->height)) first = tips.at(key);
  };
  consider(memory_.latest().held_in_time, origin);
  for (const std::uint64_t version : old_revocations(origin))
    consider(revocations_.before_unbounded(origin), version);
  return first;
}

// Under the earlier release, which refused those producers' blocks from then on.
bool Freezes::had_revocations(MemberId origin) const {
  return std::ranges::all_of(old_revocations(origin), [&](std::uint64_t version) {
    return version <= memory_.latest().roster_version;
  });
}

// They are away, or have not caught up.
std::vector<MemberId> Freezes::voters_unable(MemberId origin) const {
  std::vector<MemberId> voters = context_.other_voters;
  std::erase_if(voters, [&](MemberId voter) {
    return catch_up_.lag().is_intact(voter, origin) || context_.roster->find(voter)->suspended;
  });
  return voters;
}

// That it agrees to.
quorum::Height Freezes::most(MemberId origin, const Freeze& freeze, bool is_backed) const {
  const quorum::Height synced = commits_.voting().synced(origin).height();
  const std::optional<ledger::Tip> tip = before_late_block(origin);
  return tip && !is_backed && !freeze.gives_in
             ? std::min(synced, std::max(tip->height, commits_.decided(origin).height))
             : synced;
}

Duration Freezes::patience() const { return kLeasesToDrain * context_.periods.own_lease(); }

Instant Freezes::last_call(const Freeze& freeze) const {
  return freeze.since + kLeasesForVoters * context_.periods.own_lease();
}

// Of a removed member, which cannot save its last batches again.
bool Freezes::may_voter_hold_more(MemberId origin, const Freeze& freeze) const {
  const auto is_unheard = [&](MemberId voter) { return notes_.of(voter).roster_version < freeze.version; };
  return context_.roster->find(origin) == nullptr && (catch_up_.is_anybody_beyond(origin, freeze.height) ||
                                                      std::ranges::any_of(context_.other_voters, is_unheard));
}

// It may have the only copy of an expelled member's last batches.
bool Freezes::misses_a_member(MemberId origin, const Freeze& freeze) const {
  const auto is_missed = [&](MemberId peer) {
    return notes_.of(peer).roster_version < freeze.version && !context_.roster->find(peer)->suspended;
  };
  return context_.roster->find(origin) == nullptr && !handed_over_.contains(origin) &&
         std::ranges::any_of(context_.peers, is_missed);
}

// One that returns gets time to supply what it has.
bool Freezes::awaits_members(const Freeze& freeze, Instant now) const {
  return now < last_call(freeze) &&
         now - freeze.missed_at <= std::min<Duration>(freeze.missed_at - freeze.since, patience());
}

// No answer depends on this. It only spares an honest origin's last batches from being set aside.
bool Freezes::is_drained(MemberId origin, const Freeze& freeze, Instant now) const {
  if (now - freeze.since >= patience()) return true;
  const ledger::Seal* last = commits_.seal_at(origin, commits_.voting().synced(origin).tip);
  if (context_.roster->find(origin) != nullptr && last != nullptr && is_under(*last, *context_.roster))
    return true;
  return (!context_.is_peer(origin) || notes_.of(origin).roster_version >= freeze.version) &&
         now - freeze.grew_at >= context_.periods.exchange() && !replicator_.is_underway(origin, now) &&
         now - freeze.lacked_at >= context_.periods.exchange();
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
std::optional<quorum::Height> Freezes::least(MemberId origin, Freeze& freeze, bool is_backed) {
  if (freeze.drained_at == kNever || !catch_up_.has_taken_over(origin)) {
    freeze.tenure.reset();
    return std::nullopt;
  }
  const quorum::Height held = commits_.voting().synced(origin).height();
  const Tenure tenure{catch_up_.epoch(), commits_.voting().configuration().digest};
  freeze.least = std::exchange(freeze.tenure, tenure) == tenure ? std::min(freeze.least, held) : held;
  if (!sweeper_.is_swept(origin) || !does_quorum_have(freeze.version)) return std::nullopt;
  const std::optional<ledger::Tip> tip = before_late_block(origin);
  const bool is_late = tip && tip->height < freeze.least && (is_backed || had_revocations(origin));
  return std::max(is_late ? tip->height : freeze.least, commits_.decided(origin).height);
}

std::optional<ledger::Boundary> Freezes::boundary_at(MemberId origin, quorum::Height height, bool is_backed) {
  const auto freeze = freezes_.find(origin);
  if (freeze == freezes_.end() || height > most(origin, freeze->second, is_backed) ||
      height < least(origin, freeze->second, is_backed).value_or(UINT64_MAX))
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
    if (const auto boundary = boundary_at(origin, most(origin, freeze))) due.push_back(*boundary);
  }
  if (due.empty()) return std::nullopt;
  if (due.size() > 1 && random_.chance(0.5)) due = {due[random_.below(due.size())]};
  return encode(due);
}

bool Freezes::agrees_to(ByteView text, bool is_backed) {
  const std::vector<ledger::Boundary> boundaries = ledger::parse_boundaries(text);
  std::set<MemberId> agreed;
  for (const ledger::Boundary& boundary : boundaries) {
    if (boundary_at(boundary.origin, boundary.tip.height, is_backed) == boundary)
      agreed.insert(boundary.origin);
  }
  return !agreed.empty() && agreed.size() == boundaries.size();
}

bool Freezes::is_cut_off(Instant now) const {
  return catch_up_.silent_voters(now).size() >= context_.roster->commit_quorum();
}

void Freezes::report(MemberId origin) {
  if (before_late_block(origin) && !voters_unable(origin).empty()) {
    return outbox_.alarm(
        "frozen", origin,
        fmt::format(
            "the stream of {} is still frozen: too few voters can tell whether a batch came before an "
            "earlier release revoked its producer. It waits for {}, unless the governors suspend them",
            context_.name_of(origin), context_.names_of(voters_unable(origin))));
  }
  outbox_.alarm("frozen", origin,
                fmt::format("the stream of {0} is still frozen: no quorum of the voters has agreed where "
                            "roster {1} takes effect in it. If enough are up, they hold different histories, "
                            "and the governors can {2}end it with `tallyrun roster close {0}`",
                            context_.name_of(origin), freezes_.at(origin).version,
                            context_.roster->find(origin) != nullptr ? "remove that member and " : ""));
}

}  // namespace tallyrun::custody
