#include "custody/trimming/watermark_signer.h"

namespace tallyrun::custody {

Goal WatermarkSigner::unneeded(MemberId origin) {
  if (ages_.awaits_governors(origin)) return {.height = 0};
  const std::uint64_t ripe = std::max(ages_.height_past_retention(origin), tally_.reached(origin).ripe);
  return {.next_sequence = consumers_.passed(origin),
          .height = std::min(
              {checkpoints_.settled(origin), ripe, consumers_.ordered(origin), consumers_.archived(origin)})};
}

// A node that has erased a closed stream will fetch nothing of it, whichever history it has had.
ledger::Tip WatermarkSigner::or_erased_end(MemberId origin, const ledger::Checkpoint* checkpoint) const {
  const ledger::Tip end = context_.last_tip_of(origin);
  if (floors_.has_taken_order(origin) &&
      context_.archive.extent(origin).begin.next_sequence >= end.next_sequence)
    return end;
  return checkpoint != nullptr ? checkpoint->tip : ledger::Tip{};
}

// The rule is checked again, since the announcement may have been of a history that the stream has lost. A
// copy that has yet to begin again keeps the watermark that it had.
ledger::Watermark WatermarkSigner::watermark_of(MemberId origin) {
  Goal goal = unneeded(origin);
  goal.next_sequence = std::min(goal.next_sequence, announcements_.confirmed(origin));
  const ledger::Tip tip = or_erased_end(origin, checkpoints_.last_within(origin, goal));
  ledger::Watermark watermark = lists_.watermarks_of(context_.self).of(origin);
  const Checkpoints::Place place = checkpoints_.place_of(origin, watermark.height, watermark.mark);
  const bool is_astray = tip.height > floors_.height(origin) &&
                         (place == Checkpoints::Place::kElsewhere || place == Checkpoints::Place::kUnknown);
  const bool is_end = context_.end_of(origin) != nullptr && tip.mark == context_.last_tip_of(origin).mark &&
                      (!context_.roster->order_from || tip == context_.last_tip_of(origin));
  if (tip.next_sequence <= announcements_.confirmed(origin) &&
      (tip.height > watermark.height || is_astray || is_end))
    watermark = {tip.height, is_end ? tip.mark : ledger::mark_of(tip.hash)};
  watermark.announced = announcements_.announced(origin);
  return watermark;
}

void WatermarkSigner::tick(ledger::Incarnation epoch, Instant now) {
  if (context_.signing_key() == nullptr || !announcements_.is_known()) return;
  const ledger::Watermarks& last = lists_.watermarks_of(context_.self);
  const bool is_outdated = last.version.epoch != epoch || !last.counts(*context_.roster);
  if (announcements_.is_pending() && !is_outdated) return;

  std::vector<ledger::Watermark> streams(context_.id_limit);
  const bool may_announce = now - announced_at_ >= checkpoints_.round();
  bool has_risen = false, has_announced = false;
  for (const ledger::Member* member : context_.roster->everybody()) {
    const MemberId origin = member->id;
    ledger::Watermark& watermark = streams[index_of(origin)] = watermark_of(origin);
    const ledger::Watermark& before = last.of(origin);
    has_risen |= watermark.height != before.height || watermark.mark != before.mark;
    const ledger::Tip next = or_erased_end(
        origin, checkpoints_.reach(origin, Checkpoints::Use::kWatermark, unneeded(origin), now));
    if (may_announce) announcements_.announce(origin, next.next_sequence);
    watermark.announced = announcements_.announced(origin);
    has_announced |= watermark.announced > announcements_.confirmed(origin);
  }
  const bool may_sign = std::exchange(owes_signature_, false) || now - signed_at_ >= checkpoints_.round();
  if (!is_outdated && !has_announced && !(has_risen && may_sign)) return;
  signed_at_ = now;
  if (has_announced) announced_at_ = now;
  owes_signature_ = has_announced;
  announcements_.on_published(lists_.publish(std::move(streams), epoch));
}

}  // namespace tallyrun::custody
