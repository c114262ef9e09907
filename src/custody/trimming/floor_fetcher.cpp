#include "custody/trimming/floor_fetcher.h"

namespace tallyrun::custody {

void FloorFetcher::on_heard_of(MemberId origin, std::uint64_t height, MemberId holder, Instant now) {
  const bool is_wanted = height > floors_.height(origin) ||
                         (height > 0 && height == floors_.height(origin) && is_unproven(origin));
  const auto& offered = offered_.of(origin);
  const bool is_covered = !offered.empty() && !is_unproven(origin) && offered.begin()->first <= height &&
                          height <= offered.rbegin()->first;
  // The last holder may have left the origin's signature out, which a node in doubt has use for.
  const bool may_have_more = holder == origin || releases_.is_in_doubt(origin);
  if (!is_wanted || (is_covered && (!may_have_more || offered.rbegin()->second.is_signed_by_origin())))
    return;
  if (!agreement_.is_beyond_doubt(now)) return;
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
      [roster = context_.roster, floor = std::move(floor)]() mutable -> std::optional<ledger::Floor> {
        // So that not even a weak quorum can invent a block.
        const ledger::Seal& seal = floor.checkpoint.seal;
        if (!seal.signed_by(roster->network, keys_at(*roster, seal.origin, seal.height))) return std::nullopt;
        floor.drop_invalid(*roster);
        return std::move(floor);
      },
      [this, roster = context_.roster, holder](std::optional<ledger::Floor> checked, Instant now) {
        if (checked && roster == context_.roster) on_checked(holder, *std::move(checked), now);
      });
}

void FloorFetcher::on_checked(MemberId holder, ledger::Floor floor, Instant now) {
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
    if (is_from_before_admission(floor)) offer(floor, now);
    unproven.is_shown = true;
    if (floor.checkpoint.tip.height > unproven.shown.height) unproven.shown = floor.checkpoint.tip;
    unproven.is_held |= holder == context_.self;
    return;
  }
  // It says nothing about a higher one.
  unproven.is_held = false;
  if (unproven.shown.height <= floor.checkpoint.tip.height) unproven_.erase(origin);
  if (holder == context_.self) return;
  floor.checkpoint == floors_.known(origin).checkpoint && !floors_.is_ordered(origin)
      ? floors_.add(std::move(floor), now)
      : offer(std::move(floor), now);
}

// A network that has grown needs more signatures than its old floors have. A newcomer begins at one all the
// same, if it counted under some roster between its block and the newcomer's admission.
bool FloorFetcher::is_from_before_admission(const ledger::Floor& floor) const {
  const ledger::Checkpoint& checkpoint = floor.checkpoint;
  return context_.archive.extent(checkpoint.origin).end.height == 0 && releases_.has_first_disk() &&
         releases_.is_in_doubt(checkpoint.origin) &&
         std::ranges::any_of(context_.roster->chain(), [&](const ledger::Roster* step) {
           return step->version >= checkpoint.seal.terms.roster_version && step->find(checkpoint.origin) &&
                  !step->find_present_or_former(context_.self) && floor.counts(*step);
         });
}

void FloorFetcher::offer(ledger::Floor floor, Instant now) {
  const MemberId origin = floor.checkpoint.origin;
  const ledger::Tip tip = floor.checkpoint.tip;
  if (releases_.released(origin) < tip.next_sequence) on_stray_(floor.checkpoint.seal);
  auto& offered = offered_[origin];
  ledger::Floor& known = offered[tip.height];
  if (known.checkpoint == floor.checkpoint && known.is_signed_by_origin())
    floor.signatures.insert(known.signatures.extract(origin));
  known = std::move(floor);
  if (offered.size() > 2) offered.erase(std::next(offered.begin()));
  take_best(origin, now);
}

bool FloorFetcher::may_take(const ledger::Floor& floor, Instant now) {
  const MemberId origin = floor.checkpoint.origin;
  const ledger::Tip& tip = floor.checkpoint.tip;
  if (origin == context_.self && floor.is_signed_by_origin()) return true;
  const bool is_released = releases_.released(origin) >= tip.next_sequence;
  const bool counts = floor.counts(*context_.roster);
  const ledger::Tip end = context_.archive.extent(origin).end;
  if (!counts && !is_from_before_admission(floor)) return false;
  if (is_released && keepers_.confirm(origin, tip)) return true;

  const std::uint64_t missing = bytes_missing(floor.checkpoint, end, context_.archive.proven_damage());
  if (!releases_.is_in_doubt(origin)) {
    if (missing == 0) return false;
    if (!is_released) return keepers_.have_all_taken(origin, tip);
  }
  if (keepers_.may_hear_only_liars()) {
    stalls_.forget(origin);
    return false;
  }
  // An earlier roster's weak quorum may be hostile by now. But those who were there must have its true
  // floors.
  const std::vector<MemberId> witnesses = counts ? std::vector<MemberId>{} : context_.elders();
  return !keepers_.object(origin, tip, tip.may_follow(end) ? end.next_sequence : 0, witnesses) ||
         (counts && tip.height == offered_.of(origin).rbegin()->first &&
          (floor.is_signed_by_origin() || keepers_.has_weak_quorum_taken(origin, tip)) &&
          is_withheld(floor.checkpoint, missing, now));
}

// It is no keeper's fault if this node has halted the stream, or has no room. And what an honest voter has is
// only slow to come.
bool FloorFetcher::is_withheld(const ledger::Checkpoint& floor, std::uint64_t missing_bytes, Instant now) {
  const bool lacks_room = replicator_.cannot_store(floor.origin) &&
                          context_.archive.usage(store::Store::kReplicas).room_bytes < missing_bytes;
  const ledger::Tip end = context_.archive.extent(floor.origin).end;
  const bool will_come = floor.tip.may_follow(end) &&
                         !keepers_.has_weak_quorum_taken(floor.origin, floor.tip) &&
                         keepers_.can_honest_voter_supply(floor.origin, floor.tip, end.next_sequence);
  if (lacks_room || will_come || keeper_.has_forked(floor.origin)) stalls_.forget(floor.origin);
  return stalls_.has_stalled(floor, missing_bytes, now);
}

void FloorFetcher::take_best(MemberId origin, Instant now) {
  auto& offered = offered_.at(origin);
  offered.erase(offered.begin(),
                offered.upper_bound(floors_.height(origin) - (floors_.is_ordered(origin) ? 1 : 0)));
  const auto best = std::find_if(offered.rbegin(), offered.rend(),
                                 [&](const auto& it) { return may_take(it.second, now); });
  if (best != offered.rend() || offered.empty()) stalls_.forget(origin);
  if (best == offered.rend()) return;
  floors_.add(std::move(best->second), now);
  offered.erase(offered.begin(), best.base());
  asked_.erase(origin);
  keepers_.on_floor(origin);
}

ledger::Sequence FloorFetcher::shown(MemberId origin) const {
  const auto& offered = offered_.of(origin);
  return offered.empty() || awaits_proof(origin) ? 0 : offered.rbegin()->second.checkpoint.tip.next_sequence;
}

void FloorFetcher::follow_roster() {
  asked_.clear();
  unproven_.clear();
  for (const auto& [origin, offered] : std::exchange(offered_, {})) stalls_.forget(origin);
  for (const ledger::Member* member : context_.roster->everybody()) {
    if (floors_.height(member->id) > 0 && !floors_.is_ordered(member->id))
      check(context_.self, floors_.known(member->id));
  }
}

void FloorFetcher::tick(Instant now) {
  for (const auto& [origin, offered] : offered_) {
    if (!offered.empty()) take_best(origin, now);
  }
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
