#include "custody/starting/startup.h"

#include "custody/checking/compare.h"

namespace tallyrun::custody {
namespace {

// An incarnation is a count of starts, above random bits that tell apart two starts from copies of one disk.
constexpr int kRandomBits = 24;
// A waived member may be the only one to know of earlier starts. A recovery leaps over 65,536 of them, so
// that its first block proves a fork at once, whatever the heights.
constexpr ledger::Incarnation kLeap = ledger::Incarnation{1} << (kRandomBits + 16);

}  // namespace

Startup::Startup(Context& context, Keeper& keeper, Replicator& replicator, Checkpoints& checkpoints,
                 Consumers& consumers, ForkDetector& fork_detector, RetryState& retries)
    : context_{context},
      keeper_{keeper},
      replicator_{replicator},
      checkpoints_{checkpoints},
      consumers_{consumers},
      fork_detector_{fork_detector},
      replay_{context, retries} {}

void Startup::begin(Instant now) {
  phase_ = Phase::kSurveying;
  checkpoints_.recover_own(true);
  outbids_.clear();
  accusers_.clear();
  began_at_ = survey_at_ = inquire_at_ = now;
  if (keeper_.latest().recovering) {
    context_.warn("recovery",
                  "the disk is empty, old or damaged: every member must answer before this node saves");
  }
  bid_above(incarnation(), now);
}

void Startup::bid_above(ledger::Incarnation known, Instant now) {
  keeper_.change(now).incarnation =
      ((known >> kRandomBits) + 1) << kRandomBits | context_.random.below(1 << kRandomBits);
  survey_.forget();
  adopted_ = 0;
  majority_since_.reset();
  spreading_until_.reset();
}

std::optional<Claim> Startup::claim() const {
  if (keeper_.stored().incarnation != incarnation()) return std::nullopt;
  return Claim{incarnation(), adopted_, settled()};
}

void Startup::on_note(MemberId peer, const Note& note, Instant now) {
  if (phase_ != Phase::kSurveying || ignores(peer)) return;
  survey_.unwaive(peer);
  if (!believes(peer, note)) return;
  const bool outbid = note.promised > incarnation();
  if (outbid || note.counter_synced > keeper_.latest().counter) distrust(peer, now);
  if (outbid) {
    outbids_[peer] = std::min(outbids_[peer], kOutbidsHonestMax) + 1;
    bid_above(note.promised, now);
  }
  if (note.promised != incarnation() || !note.answer) return;

  if (note.answer->end > end().offset) distrust(peer, now);
  if (awaits(peer)) survey_at_ = std::min(survey_at_, now + context_.periods.round_trip / 4);
  survey_.add(peer, {*note.answer, note.counter_synced, note.roster_version, now});
  checkpoints_.on_heard_of(context_.self, note.answer->checkpoint, peer, now);
}

bool Startup::believes(MemberId peer, const Note& note) {
  const Memory& stored = keeper_.stored();
  const auto is_counted = [&](MemberId other) { return !survey_.is_waived(other); };
  return plausibility_.believes(peer, std::max(note.promised, note.counter_synced),
                                std::max(stored.incarnation, stored.counter),
                                std::count_if(context_.peers.begin(), context_.peers.end(), is_counted));
}

void Startup::distrust(MemberId peer, Instant now) {
  const bool was_recovering = keeper_.latest().recovering;
  if (!was_recovering) keeper_.distrust(now);
  accusers_.insert(peer);
  if (keeper_.latest().doubt_is_unproven && accusers_.size() > context_.faulty_max())
    keeper_.change(now).doubt_is_unproven = false;
  if (was_recovering) return;
  context_.warn("recovery",
                fmt::format("{} knows more of this node than its disk does: every member must answer "
                            "before this node saves",
                            context_.name_of(peer)));
}

// An old copy of the disk may end in blocks that were never forwarded, and that a later start did without.
bool Startup::yield_to_peers(Instant now) {
  if (phase_ != Phase::kSurveying || !keeper_.latest().recovering) return false;
  if (!replicator_.idle(context_.self)) return true;
  if (std::exchange(yielded_, true)) return false;
  context_.warn("recovery",
                "the old disk ends in blocks that the stream went on without: fetching the log anew");
  replicator_.jump(context_.self, checkpoints_.of(context_.self).tip, now);
  replay_.forget();
  survey_.forget();
  adopted_ = 0;
  return true;
}

void Startup::waive(MemberId peer, Instant now) {
  survey_.waive(peer);
  if (context_.carrier.is_live(peer, now)) overruled_.insert(peer);
  survey_at_ = now;
  if (phase_ == Phase::kSurveying && keeper_.latest().recovering && !std::exchange(leapt_, true))
    bid_above(incarnation() + kLeap, now);
}

void Startup::poll(Instant now) {
  if (phase_ == Phase::kStoring && keeper_.stored().counter == keeper_.latest().counter)
    phase_ = Phase::kSettled;
  if (phase_ != Phase::kSurveying || now < survey_at_) return;
  survey_at_ = now + context_.periods.hurried();
  survey(now);
}

Instant Startup::next_deadline() const { return phase_ == Phase::kSurveying ? survey_at_ : kNever; }

void Startup::survey(Instant now) {
  const Survey::Tally tally = survey_.tally(context_.peers, context_.periods, now);
  if (keeper_.stored().recovering) fetch_own_stream(tally.end, now);
  const bool heard_enough = has_heard_enough(tally, now);
  // While it waits, its stream need not wait too: what one member holds, all may take.
  const bool overdue = now - began_at_ > context_.periods.lease();
  if (overdue) adopted_ = std::max(adopted_, tally.end);
  if (!replicator_.idle(context_.self)) return;
  confirm(tally, now);
  if (!has_latest_checkpoint(tally)) return;
  if (!tally.unconfirmed.empty()) return;
  // Damage may keep the log from being read for ever. What lies before it must not depend on this disk alone.
  const bool may_settle = heard_enough && claim() && tally.roster_version <= context_.roster->version;
  const bool is_vouched_for = !keeper_.latest().recovering && (tally.intact > 0 || tally.absent.empty());
  if (overdue && (may_settle || is_vouched_for)) adopted_ = end().offset;

  if (!replay_.advance(replay_from(), end().offset, now)) return;
  // Peers that have lost their promises may still hold the blocks.
  if (replay_.seal().incarnation >= incarnation()) return bid_above(replay_.seal().incarnation, now);
  if (may_settle) settle(tally, now);
}

// Of any incarnation, but no further than a peer has answered for.
void Startup::fetch_own_stream(Offset until, Instant now) {
  replicator_.set_gate(context_.self, {UINT64_MAX, until}, now);
  replicator_.set_open(context_.self, end().offset < until, now);
}

// It must be stored, and lie on this node's log.
bool Startup::has_latest_checkpoint(const Survey::Tally& tally) const {
  const MemberId self = context_.self;
  const ledger::Tip& held = checkpoints_.of(self).tip;
  const std::uint64_t needed = std::max(
      {tally.checkpoint, checkpoints_.height_known(self), context_.archive.extent(self).begin.height});
  return held.height >= needed && confirmed_checkpoint_ == Landmark::at(held);
}

// A disk that is trusted may know of a later point than the checkpoint.
const ledger::Checkpoint& Startup::replay_from() const {
  const ledger::Checkpoint& checkpoint = checkpoints_.of(context_.self);
  const Memory& memory = keeper_.latest();
  const bool has_shortcut = !memory.recovering && memory.replay_from.tip.offset > checkpoint.tip.offset;
  return has_shortcut ? memory.replay_from : checkpoint;
}

// Checks that the peers' ends and the checkpoint lie on this node's log. Where one does not, or not yet, an
// query will bring proof if the two histories differ.
void Startup::confirm(const Survey::Tally& tally, Instant now) {
  if (!tally.unconfirmed.empty() && now >= inquire_at_) {
    const auto drawn = static_cast<std::ptrdiff_t>(context_.random.below(tally.unconfirmed.size()));
    const auto& [peer, landmark] = *std::next(tally.unconfirmed.begin(), drawn);
    fork_detector_.inquire(context_.self, peer, std::min(landmark.height, end().height));
    inquire_at_ = now + context_.periods.heartbeat;
  }
  const Landmark checkpoint = Landmark::at(checkpoints_.of(context_.self).tip);
  if (confirming_ || (tally.unconfirmed.empty() && confirmed_checkpoint_ == checkpoint)) return;

  std::map<Landmark, Comparison> findings{{checkpoint, {}}};
  for (const auto& [peer, landmark] : tally.unconfirmed) findings[landmark];
  confirming_ = true;
  context_.run(
      Executor::kOriginLog,
      [&context = context_, findings = std::move(findings)]() mutable {
        for (auto& [landmark, finding] : findings) finding = compare(context.archive, context.self, landmark);
        return std::move(findings);
      },
      [this, checkpoint, yielded = yielded_](const std::map<Landmark, Comparison>& found, Instant then) {
        confirming_ = false;
        if (yielded != yielded_) return;
        for (const auto& [landmark, finding] : found) {
          if (finding == Comparison::kAgrees || finding == Comparison::kTrimmed) survey_.confirm(landmark);
        }
        if (found.at(checkpoint) == Comparison::kAgrees) confirmed_checkpoint_ = checkpoint;
        if (found.at(checkpoint) == Comparison::kDiffers) std::ignore = yield_to_peers(then);
      });
}

bool Startup::has_heard_enough(const Survey::Tally& tally, Instant now) {
  if (tally.absent.empty()) return has_roster_spread(tally, now);
  if (keeper_.latest().recovering || context_.settings.restart_needs_everyone) return false;
  std::optional<Duration> grace = Survey::grace(tally.intact, context_.peers.size(), context_.periods);
  if (!grace) {
    majority_since_.reset();
    return false;
  }
  const auto is_live = [&](MemberId peer) { return context_.carrier.is_live(peer, now); };
  if (std::any_of(tally.absent.begin(), tally.absent.end(), is_live)) grace = context_.periods.lease();
  majority_since_ = majority_since_.value_or(now);
  return now - *majority_since_ >= *grace;
}

// A recovery goes on without what only a removed member holds, and a peer that still listens to that member
// would find a fork. It is given time to ask for the roster twice.
bool Startup::has_roster_spread(const Survey::Tally& tally, Instant now) {
  if (!keeper_.latest().recovering || tally.roster_version_least >= context_.roster->version) {
    spreading_until_.reset();
    return true;
  }
  spreading_until_ = spreading_until_.value_or(now + 2 * context_.periods.lease());
  return now >= *spreading_until_;
}

void Startup::settle(const Survey::Tally& tally, Instant now) {
  replicator_.set_open(context_.self, false, now);
  checkpoints_.recover_own(false);
  Memory& memory = keeper_.change(now);
  if (memory.recovering) {
    consumers_.on_recovered(tally.consumers, now);
    memory.waypoints.clear();
    memory.replay_from = {};
    memory.recovered_at = memory.uptime;
  }
  for (const MemberId peer : context_.peers) memory.set_peer(peer, memory.peer(peer));
  memory.recovering = false;
  memory.counter = std::max(memory.counter, tally.counter) + 1;
  adopted_ = end().offset;
  phase_ = Phase::kStoring;
  context_.inform(
      "start",
      fmt::format("incarnation {} goes on from sequence {}{}{}", incarnation(), end().next_sequence,
                  tally.absent.empty() ? "" : ", without an answer from ", context_.names_of(tally.absent)));
}

Hindrance Startup::hindrance(Instant now) const {
  StartProgress progress{.tally = survey_.tally(context_.peers, context_.periods, now),
                         .recovering = keeper_.latest().recovering,
                         .awaits_roster_spread = now < spreading_until_.value_or(now),
                         .checkpoint_height_known = checkpoints_.height_known(context_.self)};
  // The start would go on without the absent by now, so it is something else that holds it up.
  if (!progress.recovering && now - majority_since_.value_or(now) >= context_.periods.lease())
    progress.tally.absent.clear();
  for (const auto& [peer, count] : outbids_) {
    if (!progress.outbidder && count > kOutbidsHonestMax && context_.is_peer(peer) &&
        !survey_.is_waived(peer))
      progress.outbidder = peer;
  }
  return find_hindrance(progress, context_);
}

}  // namespace tallyrun::custody
