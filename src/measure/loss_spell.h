// Heavy loss without a queue looks like a policer, and is read as one. But it may be a passing trouble of the
// paths, which says nothing of the capacity. So once it is over, the fall is taken back.
//
// Not if most readings had a queue: then the link was full. On a very narrow one, some never show it.
// If the link then falls again at once, it is narrow after all. Unless the readings keep falling: a policer
// lets the same through however far we yield, and a lossy path does not.
#pragma once

#include <optional>
#include <utility>

#include "measure/link_sample.h"

namespace tallyrun::measure {

class LossSpell {
 public:
  // Heavy loss has lowered the estimate. `to` is what got through.
  void on_fall(Rate from, Rate to, bool has_queue, Instant now) {
    if (!spell_)
      spell_ = Spell{.capacity_before = from, .first_reading = to, .is_retry = now - taken_back_at_ < kTrial};
    spell_->lossy_at = now;
    spell_->queues_over_none += has_queue ? 1 : -1;
    spell_->may_be_false |= !has_queue && (!spell_->is_retry || to < spell_->first_reading / kRefutingFall);
  }

  // The capacity to go back to, at the end of such a spell.
  std::optional<Rate> on_sample(const Losses& losses, Instant now) {
    if (!spell_ || !is_over(losses, now)) return std::nullopt;
    const Spell spell = *std::exchange(spell_, std::nullopt);
    if (!spell.may_be_false || spell.queues_over_none > 0) return std::nullopt;
    taken_back_at_ = now;
    return spell.capacity_before;
  }

 private:
  static constexpr Duration kCalm = 1s, kTrial = 10min;
  static constexpr double kDatagramsToJudge = 30, kRefutingFall = 3;

  struct Spell {
    Rate capacity_before, first_reading;
    bool is_retry = false, may_be_false = false;
    int queues_over_none = 0;  // how many more of its readings had a queue than had none
    Instant lossy_at;
    Losses unjudged;
  };

  bool is_over(const Losses& losses, Instant now) {
    spell_->unjudged.add({}, losses.received, losses.lost);
    const double datagrams = spell_->unjudged.received + spell_->unjudged.lost;
    if (datagrams < kDatagramsToJudge) return false;
    if (std::exchange(spell_->unjudged, {}).lost > datagrams * kLossHeavy) spell_->lossy_at = now;
    return now - spell_->lossy_at >= kCalm;
  }

  std::optional<Spell> spell_;
  Instant taken_back_at_ = kLongAgo;
};

}  // namespace tallyrun::measure
