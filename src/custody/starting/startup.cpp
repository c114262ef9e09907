#include "custody/starting/startup.h"

#include "custody/talking/compare.h"

namespace tallyrun::custody {
namespace {

// An incarnation is a count of starts, above random bits that tell apart two starts from copies of one disk.
constexpr int kRandomBits = 24;
// A member that was not heard may be the only one to know of earlier starts, and of higher counters. So a
// recovery leaps over this many of both. Its first block then proves a fork at once, whatever the heights.
constexpr std::uint64_t kLeap = 1 << 16;

}  // namespace

void Startup::begin(Instant now) {
  phase_ = Phase::kSurveying;
  began_at_ = survey_at_ = inquire_at_ = now;
  if (recovering())
    outbox_.warn("recovery",
                 "the disk is empty, old or damaged: every member must answer before this node saves");
  bid_above(evidence_.incarnation(), now);
}

void Startup::bid_above(ledger::Incarnation known, Instant now) {
  const std::uint64_t starts = (std::max(known, incarnation()) >> kRandomBits) + (recovering() ? kLeap : 1);
  run_ = continuity_.run();
  continuity_.on_superseded(incarnation());
  attempts_ = continuity_.attempts();
  memory_.change(now).incarnation = starts << kRandomBits | random_.below(1 << kRandomBits);
  bids_.insert(incarnation());
  survey_.forget();
  held_ = 0;
  adopted_ = 0;
  spreading_until_.reset();
}

std::optional<Claim> Startup::claim() const {
  if (memory_.stored().incarnation != incarnation()) return std::nullopt;
  return Claim{incarnation(), adopted_, settled(), run_, attempts_};
}

// Once it has saved, the stream has gone on, and what contradicts that is a fork.
bool Startup::may_doubt() const {
  return phase_ == Phase::kSurveying || (saver_.idle() && end().offset == adopted_);
}

bool Startup::listens_to(MemberId peer) const {
  return !overruled_.contains(peer) && (phase_ == Phase::kSurveying || !late_witnesses_.contains(peer)) &&
         may_doubt();
}

void Startup::on_note(MemberId peer, const Note& note, Instant now) {
  Presence& presence = presences_[peer];
  if (std::exchange(presence.heard_at, now) < now - context_.periods.exchange()) presence.since = now;
  if (!overruled_.contains(peer) && presence.waivers == 1) end_waiver(peer, note, now);
  if (note.kept && is_reverted(*note.kept)) {
    replay_.forget();
    std::ignore = evidence_.add(*note.kept, /*recovering=*/true);
    return on_evidence(peer, now);
  }
  if (!listens_to(peer)) return;
  const bool shows_past = note.kept && !is_of_this_process(*note.kept);
  if (shows_past && evidence_.add(*note.kept, recovering())) on_evidence(peer, now);
  if (phase_ != Phase::kSurveying) return;
  if (note.promised != incarnation() || !note.answer) return;
  if (awaits(peer)) survey_at_ = std::min(survey_at_, now + context_.periods.round_trip / 4);
  is_remembered_ |= note.answer->intact;
  // News that it could not believe, as under a retired key, may still be true. That peer is no witness.
  Answer answer = *note.answer;
  answer.intact &= !shows_past || !evidence_.is_news(*note.kept, recovering());
  // Nor is one that has known a later run, though this disk's counter is the higher.
  answer.intact &= !shows_past || note.kept->incarnation <= continuity_.run();
  survey_.add(peer, answer, note, now);
  if (!recovering() && survey_.has_forgotten(peer) && !check_waiver({}).ok()) {
    outbox_.warn("recovery",
                 fmt::format("the waivers have ended, since {} has lost its disk", context_.name_of(peer)));
    end_waivers();
  }
  if (answer.vouches) continuity_.on_vouched_for(incarnation(), now);
}

// A start that begins again is handed back what it has attested a moment ago, which says nothing of its disk.
bool Startup::is_of_this_process(const Attestation& kept) const {
  return kept.incarnation == incarnation() ||
         (bids_.contains(kept.incarnation) && kept.counter <= memory_.latest().counter);
}

// A machine that is put back with its memory goes on in a run that has gone further, or has ended. Its
// counter would catch up in time, and its peers renew its lease.
bool Startup::is_reverted(const Attestation& kept) const {
  const bool is_later = kept.incarnation == incarnation()
                            ? kept.counter > memory_.latest().counter
                            : kept.incarnation > incarnation() && kept.counter >= first_counter_;
  return settled() && !stopped_ && saver_.idle() && is_later &&
         kept.is_signed_by(context_.self, *context_.roster);
}

// Its first note tells how much it holds. The proof of that takes a round trip, in which a batch could be
// saved.
void Startup::end_waiver(MemberId peer, const Note& note, Instant now) {
  if (!survey_.unwaive(peer) || phase_ == Phase::kSurveying || !may_doubt()) return;
  if (note.held.next <= end().next_sequence && note.floor_held <= end().height) return;
  outbox_.warn("recovery",
               context_.name_of(peer) + " was waived, but is back with more of this node's stream");
  continuity_.distrust();
  begin(now);
}

void Startup::on_seal(MemberId peer, const ledger::Seal& shown, Instant now) {
  if (!listens_to(peer)) return;
  if (evidence_.add(shown)) on_evidence(peer, now);
}

std::optional<Fork> Startup::fork_shown_by(const ledger::Seal& shown) const {
  const bool was_given_up = shown.height > end().height && shown.incarnation != incarnation();
  if (!settled() || !saver_.has_saved() || !was_given_up || !evidence_.is_own(shown)) return std::nullopt;
  return Fork{saver_.seal(), shown};
}

void Startup::on_evidence(MemberId peer, Instant now) {
  if (phase_ != Phase::kSurveying) late_witnesses_.insert(peer);
  if (!overruled_.contains(peer)) survey_.unwaive(peer);
  doubt(context_.name_of(peer) + " knows more of this node than its disk does", now);
  if ((incarnation() >> kRandomBits) < (evidence_.incarnation() >> kRandomBits) + kLeap / 2)
    bid_above(evidence_.incarnation(), now);
}

void Startup::doubt(std::string_view why, Instant now) {
  if (std::exchange(memory_.change(now).recovering, true)) return;
  outbox_.warn("recovery", std::string{why});
  fences_.distrust(now);
  end_waivers();
  begin(now);
}

void Startup::end_waivers() {
  survey_.end_waivers();
  overruled_.clear();
}

// An old copy of the disk may end in blocks that were never forwarded, and that a later start did without.
bool Startup::yields(const Fork& fork, Instant now) {
  if (fork.other.incarnation <= fork.one.incarnation) return false;
  // A block under a retired key comes here only on the word of enough members.
  const bool is_retired = !fork.other.signed_by(context_.network, context_.roster->keys_of(context_.self));
  if (may_doubt() && (evidence_.add(fork.other) || is_retired))
    doubt("a later start has gone on without this disk's last blocks", now);
  // The log of a stream that has forked is evidence, and may be the only copy of its history.
  if (phase_ != Phase::kSurveying || !recovering() || memory_.keeper().has_forked(context_.self))
    return false;
  if (!replicator_.idle(context_.self) || !memory_.stored().recovering) return true;
  // It yields only once, but other comparisons with the same blocks may have been under way.
  if (yielded_) return yielded_ == fork.one.incarnation;
  yielded_ = fork.one.incarnation;
  replicator_.set_log_aside(floors_.stored(context_.self).checkpoint.tip, now);
  replay_.forget();
  survey_.forget();
  adopted_ = 0;
  return true;
}

absl::Status Startup::check_waiver(const std::vector<MemberId>& members) const {
  std::vector<MemberId> unheard = context_.peers;
  std::erase_if(unheard, [&](MemberId peer) {
    return !survey_.waived().contains(peer) && std::ranges::count(members, peer) == 0;
  });
  // A stream that has forked saves no more.
  if (unheard.empty() || memory_.keeper().has_forked(context_.self)) return absl::OkStatus();
  const std::size_t forgetful =
      std::ranges::count_if(context_.peers, std::bind_front(&Survey::has_forgotten, &survey_));
  if (!recovering() && unheard.size() + forgetful < context_.majority_peers()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "nobody was waived: {}, so going on could replace batches that ledgers have read. Wait for "
      "{}, or have the "
      "governors remove a member that is gone for good, which gives up what only it holds",
      recovering() ? "this disk is empty or old"
                   : "this node, the waived and any that have lost their disks would be a majority",
      context_.names_of(unheard)));
}

void Startup::waive(MemberId peer, Instant now) {
  Presence& presence = presences_[peer];
  presence.was_asked_about = true;
  presence.waivers += survey_.waive(peer) ? 1 : 0;
  const bool is_present = peer != context_.self && context_.carrier.is_live(peer, now);
  if (is_present || presence.waivers > 2) overruled_.insert(peer);
  survey_at_ = now;
}

bool Startup::objects_to_waiver(MemberId peer, Instant now) {
  if (peer == context_.self || !context_.carrier.is_live(peer, now)) return false;
  Presence& presence = presences_[peer];
  const bool is_steady = presence.since < now - context_.periods.lease() &&
                         presence.heard_at >= now - context_.periods.exchange();
  return !is_steady && !std::exchange(presence.was_asked_about, true);
}

void Startup::stop(Instant now) {
  stopped_ = true;
  if (phase_ != Phase::kSurveying) raise_counter(now);
  continuity_.on_stop(now);
}

void Startup::poll(Instant now) {
  // After a fork it may be the other history's, which says nothing about this disk.
  const std::uint64_t floor_height = memory_.keeper().has_forked(context_.self) ? 0 : floor().tip.height;
  if (std::exchange(floor_seen_, floor_height) != floor_height && floor_height > end().height && may_doubt())
    doubt("the floor of this node's stream lies beyond its log", now);
  if (phase_ == Phase::kStoring && memory_.stored().counter == memory_.latest().counter)
    phase_ = Phase::kSettled;
  if (now < next_deadline()) return;
  survey_at_ = now + context_.periods.hurried();
  survey(now);
}

void Startup::survey(Instant now) {
  const Survey::Tally tally = survey_.tally(now);
  if (memory_.stored().recovering) fetch_own_stream(std::max(tally.end_named, floor().tip.offset), now);
  const bool may_settle = survey_.is_enough(tally, needs_everybody(tally), now) && !has_no_past() &&
                          has_roster_spread(tally, now) && claim();
  // While it waits, its stream need not wait too: what one member holds, all may take.
  const bool overdue = now - began_at_ > context_.periods.lease();
  held_ = overdue && !recovering() ? std::max(tally.held, continuity_.shared()) : 0;
  // No start of a crash loop may last that long, and each renews the peers' fences.
  const bool is_repeated = follows_failed_start_ && now - began_at_ > context_.periods.exchange();
  if (overdue || is_repeated) adopted_ = std::max(adopted_, held_by_peers(tally));
  vouched_ = recovering() && !may_settle ? tally.end_counted : adopted_;
  if (!replicator_.idle(context_.self)) return;
  inquire(tally, now);
  confirm(tally);
  if (!stands_on_floor()) {
    // After a fork it may never, and a log that is whole can answer retries without one.
    if (memory_.keeper().has_forked(context_.self) &&
        context_.archive.extent(context_.self).begin.offset == 0)
      std::ignore = replay_.advance({}, end().offset, now);
    return;
  }
  // An absent member or damage may hold the start up for ever, and the log must not depend on this disk
  // alone. Half of the peers would know of a run that has gone on without its last blocks.
  const bool is_vouched_for =
      !recovering() && tally.ahead.empty() &&
      (tally.silent.empty() || (!tally.vouchers.empty() && 2 * tally.intact >= context_.peers.size()));
  if (overdue && (may_settle || is_vouched_for)) adopted_ = std::max(adopted_, end().offset);

  if (!replay_.advance(replay_from(), end().offset, now)) return;
  // Peers may hold blocks of a higher one, or have promised it.
  const ledger::Incarnation known = std::max(seal().incarnation, evidence_.incarnation());
  if (known >= incarnation()) return bid_above(known, now);
  // Peers may have taken, since they answered, what it has adopted on the word of a holder that is gone.
  if (may_settle && adopted_ > end().offset) {
    was_misled_ = true;
    return bid_above(incarnation(), now);
  }
  if (!may_settle) return;
  if (const ledger::Incarnation last = cutoffs_.of(context_.self).last_incarnation(); last > incarnation())
    return bid_above(last, now);
  if (canvass_.has_proposed_other(incarnation(), end().height)) return bid_above(incarnation(), now);
  if (!needs_cutoff() || canvass_.advance(incarnation(), end().height, now)) settle(tally, now);
}

// A member that was waived may hold what the recovery goes on without, so that cannot be void.
bool Startup::needs_cutoff() const {
  return recovering() && !survey_.has_waivers() && !context_.peers.empty();
}

bool Startup::needs_everybody(const Survey::Tally& tally) const {
  return recovering() || context_.settings.restart_needs_everyone || !continuity_.is_last(tally.vouchers);
}

bool Startup::has_heard_everybody(Instant now) const {
  const Survey::Tally tally = survey_.tally(now);
  return tally.silent.empty() && tally.with_newer_roster.empty();
}

// Nobody remembers this node, and nobody would if it had a past. Its roster may even be too old to name those
// who do.
bool Startup::has_no_past() const {
  return recovering() && evidence_.counter() == 0 && end().height == 0 && !is_remembered_ &&
         !survey_.has_waivers();
}

// An answer that ends in damage cannot be compared with the log, and counts as far as the damage goes. A bare
// word that proves empty costs a new claim, so it is taken only until that has happened once.
Offset Startup::held_by_peers(const Survey::Tally& tally) const {
  Offset held = std::min(tally.end_counted, end().offset);
  if (was_misled_) return held;
  if (recovering()) return tally.end_named;
  for (const auto& [origin, range] : context_.archive.damage()) {
    if (origin == context_.self && range.begin < tally.end_named)
      held = std::max(held, std::min(range.end, tally.end_named));
  }
  return held;
}

// Of any incarnation, but no further than a peer has answered for.
void Startup::fetch_own_stream(Offset until, Instant now) {
  replicator_.set_gate(context_.self, {UINT64_MAX, until}, now);
  replicator_.set_open(context_.self, end().offset < until, now);
}

// Its floor must be stored, and lie on its log.
bool Startup::stands_on_floor() const {
  const ledger::Tip& tip = floor().tip;
  return floors_.stored(context_.self).checkpoint.tip == tip && confirmed_floor_ == Landmark::at(tip) &&
         tip.height >= context_.archive.extent(context_.self).begin.height;
}

// A disk that is trusted may know of a later point than the floor.
const ledger::Checkpoint& Startup::replay_from() const {
  const ledger::Checkpoint& waypoint = memory_.keeper().latest().waypoints.replay_from;
  return !recovering() && waypoint.tip.offset > floor().tip.offset ? waypoint : floor();
}

// A peer that is ahead is asked for a seal, which proves that the disk is old or that the histories differ.
void Startup::inquire(const Survey::Tally& tally, Instant now) {
  constexpr double kInquiriesMax = 8;
  if (tally.ahead.empty() || now < inquire_at_) return;
  inquire_at_ = now + context_.periods.heartbeat;
  for (const auto& [peer, landmark] : tally.ahead) {
    if (!random_.chance(kInquiriesMax / static_cast<double>(tally.ahead.size()))) continue;
    const std::uint64_t height = std::min(landmark.height, end().height + (recovering() ? 0 : 1));
    fork_detector_.inquire(context_.self, peer, height);
    if (recovering()) cutoffs_.exchange(context_.self, peer);  // what it names may be void
    // Damage may have left no seal there to compare, so also where the replay has got to.
    if (seal().height < std::min(height, end().height))
      fork_detector_.inquire(context_.self, peer, seal().height);
  }
}

// Checks which of the peers' ends lie on this node's log, and that the floor does.
void Startup::confirm(const Survey::Tally& tally) {
  const Landmark at_floor = Landmark::at(floor().tip);
  if (confirming_ || (tally.ahead.empty() && confirmed_floor_ == at_floor)) return;

  std::map<Landmark, Finding> findings{{at_floor, {}}};
  for (const auto& [peer, landmark] : tally.ahead) findings[landmark];
  confirming_ = true;
  context_.run(
      Executor::kOriginLog,
      [&context = context_, findings = std::move(findings)]() mutable {
        for (auto& [landmark, finding] : findings) finding = locate(context.archive, context.self, landmark);
        return std::move(findings);
      },
      [this, at_floor, yielded = yielded_](const std::map<Landmark, Finding>& found, Instant) {
        confirming_ = false;
        if (yielded != yielded_) return;
        for (const auto& [landmark, finding] : found) {
          if (finding.comparison == Comparison::kAgrees || finding.comparison == Comparison::kTrimmed)
            survey_.confirm(landmark, finding.end);
        }
        if (found.at(at_floor).comparison == Comparison::kAgrees) confirmed_floor_ = at_floor;
        if (found.at(at_floor).comparison == Comparison::kDiffers) fork_detector_.on_stray_floor(floor());
      });
}

// A recovery goes on without what only a removed member holds, and a peer that still listens to that member
// would find a fork. It is given time to ask for the roster twice.
bool Startup::has_roster_spread(const Survey::Tally& tally, Instant now) {
  if (!recovering() || tally.with_older_roster.empty()) {
    spreading_until_.reset();
    return true;
  }
  spreading_until_ = spreading_until_.value_or(now + 2 * context_.periods.lease());
  return now >= *spreading_until_;
}

void Startup::settle(const Survey::Tally& tally, Instant now) {
  replicator_.set_open(context_.self, false, now);
  OwnMemory& memory = memory_.change(now);
  memory.counter = std::max(memory.counter, evidence_.counter()) + (memory.recovering ? kLeap : 1);
  if (std::exchange(memory.recovering, false)) {
    on_settling_(Verdict::kOld, now);
    evidence_.on_recovered(memory);
  } else if (survey_.has_waivers()) {
    on_settling_(Verdict::kWaived, now);
  } else {
    on_settling_(continuity_.is_last(tally.vouchers) ? Verdict::kLast : Verdict::kUnproven, now);
  }
  first_counter_ = memory.counter;
  continuity_.on_settled(incarnation(), now);
  adopted_ = end().offset;
  phase_ = Phase::kStoring;
  const std::vector<MemberId> missing = tally.missing();
  outbox_.inform(
      "start", fmt::format("incarnation {} goes on from sequence {}{}{}", incarnation(), end().next_sequence,
                           missing.empty() ? "" : ", without an answer from ", context_.names_of(missing)));
}

std::string_view Startup::advice_on_waivers(const std::vector<MemberId>& silent) const {
  if (!check_waiver(silent).ok())
    return "; the governors may remove members that are gone for good, which gives up what only they hold";
  if (recovering()) return "; an operator may waive members that are gone for good";
  if (continuity_.run() == 0)
    return "; it is safe to waive them if this member has never saved a batch, on this disk or on another";
  return continuity_.has_ended_here()
             ? "; it is safe to waive them if this node last ran on this very disk, and it is not a restored "
               "copy"
             : "; after a loss of power, or on a restored copy, any member may hold what the disk lacks. It "
               "is safe "
               "to waive them if this node last ran on this very disk, and it is not a restored copy";
}

Hindrance Startup::hindrance(Instant now) const {
  const Survey::Tally tally = survey_.tally(now);
  const auto blame = [&](std::string_view what, const std::vector<MemberId>& members,
                         std::string_view advice = "") {
    return Hindrance{fmt::format("{} {}{}", what, context_.names_of(members), advice), members};
  };
  const bool awaits_missing = survey_.awaits_missing(now);
  if (awaits_missing && !tally.silent.empty())
    return blame("waiting for an answer from", tally.silent, advice_on_waivers(tally.silent));
  if (awaits_missing && !tally.with_newer_roster.empty())
    return blame("fetching a newer roster from", tally.with_newer_roster);
  if (now < spreading_until_.value_or(now))
    return blame("waiting for its roster to reach", tally.with_older_roster);
  if (std::ranges::count(context_.archive.damage(), context_.self, &store::Damage::origin) > 0) {
    return {
        "fetching damaged parts of its log; if no member has them, move the origin log aside, restart, and "
        "give the old log to `tallyrun resubmit`, which saves all but the damaged batches again"};
  }
  if (std::ranges::count(context_.archive.unreadable(), context_.self, &store::Damage::origin) > 0)
    return {
        "its disk refuses to read parts of its log, which may be intact; it keeps trying, and asks its "
        "peers"};
  if (floor().tip.height < context_.archive.extent(context_.self).begin.height) {
    return {
        "its floor is lost, and no member has it; move the origin log aside, restart, and give the old "
        "log to `tallyrun resubmit`, which saves again the batches that no other member holds"};
  }
  if (replicator_.cannot_store(context_.self))
    return {"the origin log's disk takes no more; if it is full, move any *.lost-* files to another disk"};
  if (awaits_missing && !tally.ahead.empty()) return blame("fetching its own stream from", tally.missing());
  if (has_no_past()) {
    return {
        fmt::format("its disk is empty, and no member of roster {} can say whether it has saved before. If "
                    "the roster has changed "
                    "since, give the node the newest. If it has never saved, or all is lost, `tallyrun waive "
                    "{}` begins its stream at sequence 1",
                    context_.roster->version, context_.name_of(context_.self))};
  }
  if (const std::vector<MemberId> missing = canvass_.missing(incarnation()); !missing.empty()) {
    return blame("waiting for a countersignature from", missing,
                 "; the governors may remove a member that withholds it");
  }
  return {"reading its log"};
}

}  // namespace tallyrun::custody
