#include "custody/trimming/floor_fetcher.h"

namespace tallyrun::custody {

void FloorFetcher::on_heard_of(MemberId origin, std::uint64_t height, MemberId holder, Instant now) {
  const bool is_wanted = height > floors_.height(origin) ||
                         (height > 0 && height == floors_.height(origin) && is_unproven(origin));
  if (!is_wanted) return;
  if (!agreement_.is_beyond_doubt(now)) {
    put_off_[origin] = std::max(put_off_.of(origin), height);
    return;
  }
  if (const auto asked = asked_.find(origin); asked != asked_.end() && asked->second.contains(holder)) return;
  downloads_.fetch({Subject::Kind::kFloor, origin}, holder, floors_.size_max(origin), now);
}

void FloorFetcher::on_fetched(MemberId holder, MemberId origin, ByteView document) {
  asked_[origin].insert(holder);
  absl::StatusOr<ledger::Floor> floor = ledger::parse_floor(document);
  if (!floor.ok() || floor->checkpoint.origin != origin || !floor->checkpoint.is_sound(context_.network)) {
    ++outbox_.counters.malformed_messages;
    return;
  }
  check(holder, *std::move(floor));
}

void FloorFetcher::check(MemberId holder, ledger::Floor floor) {
  context_.run(
      Executor::kBulk,
      [roster = context_.roster, floor = std::move(floor)]() mutable -> std::optional<Checked> {
        // So that not even a weak quorum can invent a block.
        const ledger::Seal& seal = floor.checkpoint.seal;
        if (!seal.signed_by(roster->network,
                            roster->find_present_or_former(seal.origin)->keys_at(seal.height)))
          return std::nullopt;
        const bool binds_origin = roster->find(seal.origin) != nullptr || floor.is_signed_by_origin(*roster);
        floor.drop_invalid(*roster);
        return Checked{std::move(floor), binds_origin};
      },
      [this, roster = context_.roster, holder](std::optional<Checked> checked, Instant now) {
        if (checked && roster == context_.roster) on_checked(holder, *std::move(checked), now);
      });
}

void FloorFetcher::on_checked(MemberId holder, Checked checked, Instant now) {
  auto& [floor, binds_origin] = checked;
  const MemberId origin = floor.checkpoint.origin;
  if (floor.checkpoint.tip.height < floors_.height(origin)) return;
  const ledger::Digest digest = floor.checkpoint.digest(context_.network);
  const bool is_news = holder == context_.self || floor.checkpoint.tip.height > floors_.height(origin);
  if (!is_news && !is_unproven(origin)) return;
  Unproven& unproven = unproven_[origin];
  // Only its own: with another's older signature, a holder could push out the one that is needed.
  if (floor.signatures.contains(holder))
    unproven.countersignatures[holder] = {digest, floor.signatures.at(holder)};
  for (const auto& [voter, countersignature] : unproven.countersignatures) {
    if (countersignature.of == digest && !floor.counts(*context_.roster))
      floor.signatures.emplace(voter, countersignature.signature);
  }
  if (!floor.counts(*context_.roster)) {
    if (binds_origin) elders_word_.on_shown(floor);
    unproven.is_shown = true;
    if (floor.checkpoint.tip.height > unproven.shown.height) unproven.shown = floor.checkpoint.tip;
    unproven.is_held |= holder == context_.self;
    return;
  }
  // It says nothing about a higher one.
  unproven.is_held = false;
  if (unproven.shown.height <= floor.checkpoint.tip.height) unproven_.erase(origin);
  if (holder == context_.self) return;
  if (floor.checkpoint.tip.height > floors_.height(origin)) asked_.erase(origin);
  floors_.add(std::move(floor), now);
}

void FloorFetcher::follow_roster() {
  asked_.clear();
  unproven_.clear();
  for (const ledger::Member* member : context_.roster->everybody()) {
    if (floors_.height(member->id) > 0 && !floors_.is_ordered(member->id))
      check(context_.self, floors_.known(member->id));
  }
}

void FloorFetcher::tick(Instant now) {
  if (agreement_.is_beyond_doubt(now)) put_off_ = {};
  if (now < ask_again_at_) return;
  ask_again_at_ = now + context_.periods.lease();
  std::erase_if(unproven_, [&](const auto& entry) {
    const auto& [origin, unproven] = entry;
    return unproven.shown.height < floors_.height(origin) || !(unproven.is_held || unproven.is_shown);
  });
  for (auto& [origin, unproven] : unproven_) {
    unproven.is_shown = false;
    const ledger::Tip end = context_.archive.extent(origin).end;
    if (std::exchange(unproven.end_before, end) != end || unproven.shown.height <= end.height ||
        !awaits_proof(origin))
      continue;
    const std::vector<MemberId> holders{asked_[origin].begin(), asked_[origin].end()};
    outbox_.warn(
        "floor", origin,
        fmt::format(
            "the stream of {} is said to be trimmed before batch {} by {}, but too few voters have signed "
            "that; if no member has the batches that this node lacks, the governors can end the wait "
            "with `tallyrun roster floor`",
            context_.name_of(origin), unproven.shown.next_sequence, context_.names_of(holders)));
  }
  asked_.clear();
}

}  // namespace tallyrun::custody
