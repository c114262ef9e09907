#include "measure/capacity.h"

#include <cmath>
#include <utility>

namespace tallyrun::measure {
namespace {

constexpr Rate kFirstGuess = Rate::megabits(20);  // a smaller link overflows at first, but not by much
constexpr Rate kRateMin = Rate::megabits(0.2);    // still carries heartbeats and probes

// Climbing. The rate's distance from the limit changes e-fold in this time and a reaction, so that a slow
// loop speeds up slowly.
constexpr double kClimbSeconds = 0.45;
// A limit is in doubt by half of what parts it from the reading before, within these bounds.
constexpr double kDoubtMin = 0.002, kDoubtMax = 0.05;
// Passing a limit that showed itself by loss makes batches late. Until the rate is this far above it, that is
// tried so many times as slowly.
constexpr double kCareUpTo = 0.04, kCare = 8;
constexpr double kStepSecondsMax = 0.5;  // of one sample: a long silence proves no more than a short one
constexpr double kOvershootMax = 0.2, kDetectionSeconds = 0.1;  // the growth until a queue is seen
constexpr double kRipple = 1.08;  // up to this far above the last reading, a rate is only a trial
// For this long after a queue, the rate passes the reading only if kStrictness times less of it goes unused.
constexpr Duration kLimitMemory = 20s;
constexpr double kStrictness = 4;
constexpr double kFallSuspect = 0.7;  // unless the reading fell below this part, which may have been an error
// A fallen link that is used too little to climb drifts back, by this much a second.
constexpr double kDrift = 0.1;
// If it is still narrow that makes some batches late, so it first rests for as long as it has kept falling.
constexpr Duration kRestMin = 5s, kRestMax = 2min, kSpellGap = 10min;

// Draining. The queue should go within some reactions, but no faster than kDrainMax of the link allows.
constexpr double kRestart = 0.99;           // the part of the capacity that is sent once it has gone
constexpr double kRestartAfterLoss = 0.95;  // a policer's bucket must fill again
constexpr double kYielded = 0.98;           // below this part, such a link surely drops nothing
constexpr double kDrainMax = 0.15;
constexpr int kDrainReactions = 3;
constexpr Duration kDrainTimeMin = 300ms;
constexpr double kRegain = 1.01;  // growth with each sample, back to our half beside cross traffic

// Reading the capacity off a queue.
constexpr double kUseOfIdle = 0.25;    // a link that is used less is nearly idle
constexpr int kHiccupQueues = 15;      // on such a link, up to this many tolerated queues are no overload
constexpr double kUseWithRoom = 0.85;  // one that is used less is not full
constexpr double kFade = 0.998;        // what a short queue, which proves little, leaves of the old reading
constexpr double kRefuting = 1.25;     // beyond the error of a reading
constexpr double kAfterStall = 0.97;   // not all of it: what passed for a stall may have hidden a real queue
constexpr double kFallMax = 2, kFallMaxWithLoss = 8;  // in one reaction; a stall loses nothing
constexpr double kLeapMax = 2;                        // in one reading
// A collapse: a link shrinks to kShrunk, beyond what draining absorbs, or overflows from below kUseOfQuiet.
constexpr double kShrunk = 0.78, kUseOfQuiet = 0.6;
// For so many reactions after it overflowed, each reading is at most kRiseMax times the last.
constexpr int kCautiousReactions = 4;
constexpr double kRiseMax = 1.03;

// The part of the bytes that arrived. Loss is counted in datagrams, and an overflowing queue drops the large
// ones more often than the small ones, so heavy loss costs more bytes than it seems.
double part_arrived(double loss) {
  constexpr double kLossMax = 0.95, kBias = 1.5;
  return std::pow(1 - std::clamp(loss, 0.0, kLossMax), loss > kLossHeavy ? kBias : 1);
}

Rate arrived(const Overload& overload, const LinkTuning& tuning) {
  return overload.stretch.rate() * (tuning.bytes_include_lost ? part_arrived(overload.loss) : 1);
}

}  // namespace

Capacity::Capacity(Rate hint)
    : rate_{hint > Rate{} ? std::max(hint * kRestart, kRateMin) : kFirstGuess},
      measured_{hint > Rate{} ? hint : kFirstGuess},
      starting_{hint == Rate{}} {}

Rate Capacity::steady() const { return rate_ > measured_ * kRipple ? rate_ : measured_; }

void Capacity::on_sample(LinkSample sample, Tuning tuning, Instant now) {
  // If sending less has changed nothing, the delay and the loss are the path's nature.
  if (drain_ && cross_traffic_.holds_queue() && jitter_.absorb(tuning.queue_tolerated)) {
    detector_.take_loss_for_ambient();
    take_back();
  }
  if (detector_.use() > rate_ * kUseOfIdle) jitter_.limit_to(tuning.jitter_max);
  sample.queue = jitter_.filter(sample.queue, /*on_trial=*/rate_ > measured_);
  const Duration queue_shallow = tuning.queue_tolerated / 2 + jitter_.noise();
  tuning.queue_tolerated = std::max(tuning.queue_tolerated, jitter_.noise());
  const Duration queue_least =
      tuning.may_be_shallow ? std::min(queue_shallow, tuning.queue_tolerated) : tuning.queue_tolerated;
  if (stall_watch_.has_vanished(sample.queue, tuning, now) && drain_) drain_->was_stall = true;
  if (drain_) drain_->follow(sample);
  if (sample.span <= 0s) return;
  detector_.add(sample, tuning);
  if (const auto before = loss_spell_.on_sample(sample.all_paths, now)) restore(*before);
  // What is lost within a reaction of our yielding was sent before it.
  const auto dropping =
      now - overflowed_at() < tuning.reaction ? std::nullopt : loss_watch_.on_sample(sample, use(), tuning);
  const auto queueing = detector_.standing_queue(drain_ ? 0s : queue_least);
  // The probe peers' news of a collapse is fresher than that of all paths.
  const bool is_abrupt = queueing && (queueing->loss > 0 || queueing->choked);
  if (dropping && !is_abrupt) return back_off(*dropping, tuning, now);
  if (queueing) {
    if (!is_hiccup(*queueing, tuning)) back_off(*queueing, tuning, now);
    return;
  }
  if (drain_ && detector_.is_busy()) return;

  if (drain_) end_drain(tuning);
  detector_.learn_ambient_loss();
  cross_traffic_.on_clear(steady(), sample.span);
  if (starting_) return suppose(detector_.use() * tuning.startup_gain);
  climb(sample, tuning, now);
}

void Capacity::suppose(Rate rate) {
  if (starting_) measured_ = rate_ = std::clamp(rate, rate_, kUnlimited);
}

LossWatch::Use Capacity::use() const {
  if (starting_ || detector_.use() < measured_ * kUseWithRoom) return LossWatch::Use::kUnknownOrLow;
  if (steady() > measured_) return LossWatch::Use::kBeyond;
  return rate_ > measured_ * (drops_ ? kYielded : 1) ? LossWatch::Use::kAtLimit : LossWatch::Use::kBelow;
}

bool Capacity::was_well_used() const { return detector_.use() > drain_->capacity_before * kUseOfIdle; }

// A short delay on a nearly idle link is a hiccup of some host. If the link had really shrunk to the little
// that we send, the queue would keep growing. Likewise, a link that has room is not to blame for a queue
// that its senders may have.
bool Capacity::is_hiccup(const Overload& overload, const Tuning& tuning) const {
  const double use = overload.stretch.rate() / rate_;
  const Duration queue = overload.stretch.queue;
  return overload.loss == 0 && ((use < kUseOfIdle && queue < kHiccupQueues * tuning.queue_tolerated) ||
                                (use < kUseWithRoom && queue < tuning.queue_elsewhere));
}

void Capacity::back_off(const Overload& overload, const Tuning& tuning, Instant now) {
  const bool is_first = !drain_;
  if (is_first)
    drain_ = Drain{.since = now,
                   .capacity_before = steady(),
                   .reading_before = measured_,
                   .was_starting = std::exchange(starting_, false),
                   .since_peak = {0s, overload.stretch.queue},
                   .at_peak = overload.stretch.rate()};
  measured_ = read_off(overload, tuning, now);
  if (measured_ < drain_->capacity_before * kFallSuspect) note_fall(now);
  if (overload.loss > kLossHeavy) {
    loss_spell_.on_fall(drain_->was_starting ? kFirstGuess : drain_->capacity_before,
                        arrived(overload, tuning), overload.stretch.queue > tuning.queue_tolerated / 2, now);
  }
  watch_for_collapse(overload, now);
  cross_traffic_.on_overload(overload, is_first);
  // A collapse overflows any buffer, so its loss says nothing of the buffer's depth.
  if (overload.loss > 0 && !drain_->is_collapse) overflowed_at_ = now;

  if (cross_traffic_.holds_queue()) {
    rate_ = std::max(measured_ * kRestart, std::min(rate_ * kRegain, cross_traffic_.our_part()));
  } else {
    const double drain =
        ratio(overload.stretch.queue, std::max(kDrainReactions * tuning.reaction, kDrainTimeMin));
    rate_ = measured_ * (kRestart - std::min(drain, kDrainMax));
    if (!is_first && overload.loss < kLossHeavy)
      cross_traffic_.on_yielded(scaled(now - congested_at_, 1 - rate_ / measured_));
  }
  congested_at_ = now;
}

void Capacity::watch_for_collapse(const Overload& overload, Instant now) {
  const bool overflows = overload.loss > kLossHeavy;
  const bool has_shrunk = measured_ <= drain_->capacity_before * kShrunk;
  const bool is_abrupt = has_shrunk ? was_well_used() && (overload.choked || overflows)
                                    : overflows && detector_.use() < measured_ * kUseOfQuiet;
  if (!is_abrupt) return;
  if (!std::exchange(drain_->is_collapse, true)) collapse_.noticed = now;
  if (overflows && collapse_.overflowed < collapse_.noticed) collapse_.overflowed = now;
}

Rate Capacity::read_off(const Overload& overload, const Tuning& tuning, Instant now) {
  const auto& [stretch, loss, choked] = overload;
  Rate carried = arrived(overload, tuning);
  // An uplink carries about what we pace. What a late machine lets go all at once seems to take no time.
  if (tuning.bytes_include_lost)
    carried = std::min(carried, std::max(rate_, drain_->capacity_before) * kLeapMax);

  // Between samples with a short queue the link may have been idle, so they show only a lower bound. If
  // jitter can explain the queue, there may have been none at all.
  if (!choked && loss == 0 && stretch.queue < 2 * tuning.queue_tolerated)
    carried = std::max(
        carried,
        (stretch.queue < jitter_.most() ? measured_ : std::min(measured_, rate_ / kRestart)) * kFade);

  // Likewise between light losses, which bursts may have caused. And what a policer's bucket let through
  // beyond the last reading is no capacity.
  if (loss > 0 && loss < kLossHeavy && stretch.queue < 2 * tuning.queue_tolerated && !drain_->was_starting) {
    carried = std::max(carried, std::min(measured_, detector_.use() / kUseWithRoom) * (1 - loss / 2));
    if (steady() == measured_) carried = std::min(carried, measured_ / kRestart);
  }

  // Loss is counted on few paths, and a sample that happens to show none would undo the news of a collapse.
  if (now - collapse_.overflowed < kCautiousReactions * tuning.reaction)
    carried = std::min(carried, measured_ * kRiseMax);

  const Rate from =
      drain_->was_starting || (choked && was_well_used()) ? std::min(rate_, detector_.use()) : rate_;
  const Rate before = stall_watch_.rate_a_reaction_ago(from, tuning, now);
  // Bursts that overflow a link with much idle time between them say little of how far it has fallen.
  const bool is_swamped = loss > kLossHeavy && detector_.use() > rate_ * kUseOfIdle;
  return std::max({carried, before / (is_swamped ? kFallMaxWithLoss : kFallMax), kRateMin});
}

void Capacity::Drain::follow(const LinkSample& sample) {
  if (sample.queue >= since_peak.queue) {
    since_peak = {0s, sample.queue};
    at_peak = sample.rate();
  } else {
    since_peak.span += sample.span;
    since_peak.bytes += sample.bytes;
  }
}

bool Capacity::Drain::is_refuted() const { return since_peak.rate() > at_peak * kRefuting; }

void Capacity::take_back() {
  measured_ = drain_->capacity_before;
  starting_ = drain_->was_starting;
  drops_ = false;
  rate_ = measured_ * kRestart;
  drain_.reset();
}

void Capacity::restore(Rate capacity) {
  if (capacity <= steady()) return;
  measured_ = capacity;
  rate_ = measured_ * kRestart;
  drops_ = false;
  drain_.reset();
}

void Capacity::end_drain(const Tuning& tuning) {
  const bool overflowed = overflowed_at() >= drain_->since;
  const bool was_real = overflowed || drain_->is_collapse || cross_traffic_.holds_queue();
  // A start overshoots so far that a full link leaves no doubt.
  if (drain_->was_starting && !overflowed &&
      (drain_->is_refuted() || drain_->since_peak.queue < 2 * tuning.queue_tolerated))
    return take_back();
  if (drain_->was_stall && !was_real && drain_->is_refuted())
    measured_ = std::max(measured_, drain_->capacity_before * kAfterStall);
  // During a short stall the link seems slower than it is. What left while the queue fell is a lower bound.
  if (!was_real && drain_->since_peak.span > 0s)
    measured_ = std::max(measured_, std::min(drain_->since_peak.rate(), drain_->capacity_before));
  doubt_ = drain_->was_starting ? kDoubtMax : std::abs(std::log(measured_ / drain_->reading_before)) / 2;
  const bool dropped =
      overflowed && (!drain_->is_collapse || drain_->since_peak.queue < 2 * tuning.queue_tolerated);
  // One such reading proves little: a downlink also misses what its senders' uplinks drop. Nor do two
  // just after a fall, which have the same cause.
  drops_ = dropped && doubt_ < kDoubtMax && drain_->since - fell_at_ > kRestMin;
  // A downlink is still busy with what the collapse dropped, and a second overflow would drop that again.
  if (drain_->is_collapse && !tuning.bytes_include_lost) doubt_ = 0;
  rate_ = measured_ * (dropped ? kRestartAfterLoss : kRestart);
  drain_.reset();
}

void Capacity::climb(const LinkSample& sample, const Tuning& tuning, Instant now) {
  // What has kept arriving without a queue is proof of that much capacity, however far we had climbed.
  const Rate arriving = std::min(detector_.use(), sample.rate());
  // Not so at a policer's limit, whose bucket lets bursts through.
  if (!tuning.bytes_include_lost && (!drops_ || steady() > measured_) && arriving > rate_ * kRipple)
    rate_ = arriving;
  // A burst leaves at whatever rate we pace it, and is over before its queue convinces. So only lasting use
  // takes an uplink above its reading. On a downlink, bytes lost at random count as use, or a lossy one would
  // never seem busy enough to climb.
  const Rate used = !tuning.bytes_include_lost ? sample.rate() / (1 - detector_.loss_ambient())
                    : rate_ > measured_        ? arriving
                                               : sample.rate();
  // While another link is the bottleneck, this rate could climb far above its own link unnoticed.
  // Our own bursts try an uplink all the same, and if it queues them no harm is done.
  const bool is_risky = drops_ || !tuning.bytes_include_lost;
  const bool is_past_limit =
      is_risky && rate_ > measured_ && now - congested_at_ < kLimitMemory && now - fell_at_ > kLimitMemory;
  const double unused_max = (1 - tuning.use_to_climb) / (is_past_limit ? kStrictness : 1);
  // A late host sees a queue later, so near a known limit it climbs only for the time that it has watched.
  const bool has_room = rate_ < fell_from_ || congested_at_ == kLongAgo;
  const double seconds =
      std::min(to_seconds(sample.span + (has_room ? sample.passed_over : 0s)), kStepSecondsMax);
  if (used < rate_ * (1 - unused_max)) return drift_back(seconds, now);

  rate_ = std::min(rate_ * (1 + growth(to_seconds(tuning.reaction)) * seconds), kUnlimited);
}

// In a second. As in CUBIC, it is least at the limit, and grows with the distance on either side.
double Capacity::growth(double reaction_seconds) const {
  const double distance = std::log(rate_ / (measured_ * kRestart));
  const bool is_near = distance > -kDoubtMin && distance < kCareUpTo;
  const double seconds = (kClimbSeconds + reaction_seconds) * (is_near && drops_ ? kCare : 1);
  return std::min((std::clamp(doubt_, kDoubtMin, kDoubtMax) + std::abs(distance)) / seconds,
                  kOvershootMax / (reaction_seconds + kDetectionSeconds));
}

void Capacity::note_fall(Instant now) {
  if (now - std::exchange(fell_at_, now) > kSpellGap) first_fell_at_ = now;
  // What a start had reached is only a supposition.
  fell_from_ = std::max(fell_from_, drain_->was_starting ? kFirstGuess : drain_->capacity_before);
}

// Only use can show that a link is back, and only a higher estimate brings use.
void Capacity::drift_back(double seconds, Instant now) {
  const Duration rest = std::clamp(fell_at_ - first_fell_at_, kRestMin, kRestMax);
  if (rate_ >= fell_from_ || now - congested_at_ < rest) return;
  rate_ = std::min(rate_ * (1 + kDrift * seconds), fell_from_);
}

}  // namespace tallyrun::measure
