#include "custody/trimming/floor_signer.h"

namespace tallyrun::custody {
namespace {

ledger::VoterFloor floor_at(const ledger::Checkpoint& checkpoint) {
  return {.tip = checkpoint.tip, .epoch = checkpoint.seal.incarnation};
}

}  // namespace

std::vector<FloorSigner::Awaited> FloorSigner::awaited() const {
  static const ledger::Watermarks kNone;
  std::vector<Awaited> members;
  members.reserve(context_.roster->members.size());
  for (const ledger::Member& member : context_.roster->members) {
    const ledger::Watermarks& list = lists_.watermarks_of(member.id);
    const bool counts = list.counts(*context_.roster) && list.roster_version <= context_.roster->version;
    if (!member.suspended) members.push_back({member.id, counts ? &list : &kNone});
  }
  return members;
}

// The roster names the last batches of a closed stream by their mark, so those take no copy.
std::optional<std::uint64_t> FloorSigner::count(MemberId origin, const ledger::Watermark& watermark) {
  const ledger::StreamEnd* end = context_.end_of(origin);
  const bool has_ordered =
      !context_.roster->order_from || (end != nullptr && watermark.height >= end->tip.height);
  if (end != nullptr && watermark.mark == end->tip.mark && has_ordered) return end->tip.height;
  const Checkpoints::Place place = checkpoints_.place_of(origin, watermark.height, watermark.mark);
  if (place == Checkpoints::Place::kBeingRead) return std::nullopt;
  return place == Checkpoints::Place::kOnCopy ? watermark.height : 0;
}

std::optional<std::uint64_t> FloorSigner::count(MemberId origin, const Sample& sample) {
  std::uint64_t least = UINT64_MAX;
  bool is_whole = true;
  for (const ledger::Watermark& watermark : sample) {
    const std::optional<std::uint64_t> height = count(origin, watermark);
    is_whole &= height.has_value();
    least = std::min(least, height.value_or(0));
  }
  return is_whole ? std::optional{least} : std::nullopt;
}

// It reads nothing while somebody is known to hold the floor where it is.
void FloorSigner::take_samples(std::span<const Awaited> members, Instant now) {
  sampled_at_ = now;
  for (const ledger::Member* member : context_.roster->everybody()) {
    const MemberId origin = member->id;
    const std::uint64_t floor = last_floor(origin).tip.height;
    const auto holds_floor = [&](const Awaited& it) { return it.list->of(origin).height <= floor; };
    if (samples_.contains(origin) ||
        (context_.end_of(origin) == nullptr && std::ranges::any_of(members, holds_floor)))
      continue;
    Sample& sample = samples_[origin];
    for (const Awaited& it : members) {
      const ledger::Watermark block{it.list->of(origin).height, it.list->of(origin).mark};
      if (std::ranges::find(sample, block) == sample.end()) sample.push_back(block);
    }
  }
}

// A stream that misses a list waits a whole round for the next. But no slow disk may hold up all the others.
bool FloorSigner::awaits_reads(Instant now) {
  const auto is_being_read = [&](const auto& it) { return !count(it.first, it.second); };
  return std::ranges::count_if(samples_, is_being_read) > 0 &&
         now - *sampled_at_ < context_.periods.lease() / 2;
}

void FloorSigner::drop_samples() {
  sampled_at_.reset();
  std::erase_if(samples_, [&](const auto& it) { return count(it.first, it.second).has_value(); });
}

ledger::VoterFloor FloorSigner::last_floor(MemberId origin) const {
  const ledger::VoterFloor& before = lists_.last_floors_of(context_.self).of(origin);
  const ledger::Checkpoint& taken = floors_.voted(origin);
  return before.tip.height > taken.tip.height ? ledger::VoterFloor{.tip = before.tip, .epoch = before.epoch}
                                              : floor_at(taken);
}

std::uint64_t FloorSigner::ripe(MemberId origin) {
  return std::min({checkpoints_.settled(origin), ages_.height_ripe(origin), consumers_.ordered(origin)});
}

// What it keeps past the retention for want of a floor, or a little less. Its own floors may be far behind
// the others': after a start it has signed none, and its consumers hold back the one that it takes.
Offset FloorSigner::backlog(MemberId origin) {
  const ledger::Checkpoint* last = checkpoints_.last_within(origin, {.height = ripe(origin)});
  const Offset floor = std::max({lists_.last_floors_of(context_.self).of(origin).tip.offset,
                                 floors_.known(origin).tip.offset, tally_.reached(origin).offset});
  return last != nullptr ? last->tip.offset - std::min(floor, last->tip.offset) : 0;
}

// Over the longest lag in bytes, every stream gives up the same share, and so about the oldest blocks.
double FloorSigner::share_over_lag(Instant now) {
  const std::uint64_t allowed = context_.roster->longest_lag_bytes;
  if (allowed == 0 || !tally_.has_counted() || !agreement_.is_beyond_doubt(now)) return 0;
  Offset total = 0;
  for (const ledger::Member* member : context_.roster->everybody()) total += backlog(member->id);
  return total > allowed ? static_cast<double>(total - allowed) / static_cast<double>(total) : 0;
}

std::uint64_t FloorSigner::overdue(MemberId origin, double share_of_backlog) {
  const ledger::Roster& roster = *context_.roster;
  const std::uint64_t by_time =
      roster.longest_lag > Duration{} ? ages_.height_ripe(origin, roster.longest_lag) : 0;
  if (share_of_backlog <= 0) return by_time;
  const ledger::Checkpoint* last = checkpoints_.last_within(origin, {.height = ripe(origin)});
  if (last == nullptr) return by_time;
  const auto kept =
      static_cast<Offset>(std::ceil(static_cast<double>(backlog(origin)) * (1 - share_of_backlog)));
  const ledger::Checkpoint* by_bytes = checkpoints_.last_within(origin, {.offset = last->tip.offset - kept});
  return std::max(by_time, by_bytes != nullptr ? by_bytes->tip.height : 0);
}

ledger::VoterFloor FloorSigner::floor_of(MemberId origin, std::span<const Awaited> members,
                                         double share_of_backlog, Instant now) {
  const ledger::VoterFloor floor = last_floor(origin);
  if (!agreement_.is_current(now) && !context_.peers.empty()) return floor;
  const auto sample = samples_.find(origin);
  const std::uint64_t by_members = sample != samples_.end() ? count(origin, sample->second).value_or(0) : 0;
  const FloorTally::Reached& reached = tally_.reached(origin);
  // Voters that have halted a stream, or have erased it, must still help the others to its end.
  if (const ledger::Tip end = context_.last_tip_of(origin);
      floors_.is_to_be_erased(origin) &&
      ((by_members == end.height && !members.empty()) || reached.next_sequence >= end.next_sequence))
    return {end};

  const std::uint64_t judged =
      std::min(ripe(origin), std::max(by_members, overdue(origin, share_of_backlog)));
  const bool is_open = !checkpoints_.is_halted(origin) && context_.end_of(origin) == nullptr;
  const std::uint64_t committed = std::max(checkpoints_.settled(origin), is_open ? reached.on_copy : 0);
  const Goal goal{.height = std::max(judged, std::min(reached.height, committed))};
  if (goal.height <= floor.tip.height) return floor;
  // A node skips only to a tip that a weak quorum names. If floors wait for it, they soon all take the same.
  const bool may_pass_somebody =
      members.size() < context_.roster->members.size() || context_.roster->has_longest_lag();
  constexpr auto kUse = Checkpoints::Use::kVotersFloor;
  const ledger::Checkpoint* next = may_pass_somebody
                                       ? checkpoints_.reach_round(origin, kUse, floor.tip.height, goal, now)
                                       : checkpoints_.reach(origin, kUse, goal, now);
  return next != nullptr && next->tip.height > floor.tip.height ? floor_at(*next) : floor;
}

// Of the members whose watermarks are behind the retention: those who are away, and those who are last. If
// nobody is away and the blocks do not commit, that is their origin's doing.
std::vector<MemberId> FloorSigner::holders(MemberId origin, std::span<const Awaited> members, Instant now) {
  const ledger::Tip due = checkpoints_.last_to_trim(origin, ages_.height_ripe(origin));
  if (due.height <= floors_.height(origin)) return {};
  const std::uint64_t settled = checkpoints_.last_to_trim(origin, ripe(origin)).height;
  std::vector<std::pair<std::uint64_t, MemberId>> behind;
  for (const auto& [member, list] : members) {
    const ledger::Watermark& watermark = list->of(origin);
    const std::uint64_t height =
        watermark.height > floors_.height(origin) ? count(origin, watermark).value_or(watermark.height) : 0;
    if (height < due.height) behind.emplace_back(height, member);
  }
  const auto is_away = [&](MemberId it) { return it != context_.self && !context_.carrier.is_live(it, now); };
  std::ranges::sort(behind, {}, [&](const auto& it) {
    return std::tuple{it.first, !is_away(it.second), it.second};
  });
  std::vector<MemberId> named;
  for (const auto& [height, member] : behind) {
    const bool is_last =
        height == behind.front().first && height < settled && !is_away(behind.front().second);
    if ((is_away(member) || is_last) && named.size() < ledger::kHoldersNamedMax) named.push_back(member);
  }
  if (named.empty() && settled < due.height && context_.roster->find(origin) != nullptr) named = {origin};
  std::ranges::sort(named);
  return named;
}

void FloorSigner::tick(ledger::Incarnation epoch, bool knows_consumers, Instant now) {
  if (context_.signing_key() == nullptr || !context_.is_voter(context_.self)) return;
  const ledger::FloorList& last = lists_.last_floors_of(context_.self);
  const bool vouches = knows_consumers && announcements_.is_known();
  const bool is_outdated = last.roster_version != context_.roster->version || last.version.epoch != epoch ||
                           vouches != (last.of(context_.self).announced > 0);
  if (!is_outdated && now - signed_at_ < checkpoints_.round()) return;
  const std::vector<Awaited> members = awaited();
  // Another roster may await other members.
  if (is_outdated) samples_.clear();
  if (is_outdated || !sampled_at_) take_samples(members, now);
  if (!is_outdated && awaits_reads(now)) return;

  const double share_of_backlog = share_over_lag(now);
  std::vector<ledger::VoterFloor> streams(context_.id_limit);
  // That takes a look at every watermark of every stream.
  const bool names_anew = is_outdated || now - named_at_ >= checkpoints_.round();
  if (names_anew) named_at_ = now;
  bool has_risen = false, has_news = is_outdated;
  for (const ledger::Member* member : context_.roster->everybody()) {
    const MemberId origin = member->id;
    const ledger::VoterFloor& before = last.of(origin);
    ledger::VoterFloor& floor = streams[index_of(origin)] = floor_of(origin, members, share_of_backlog, now);
    floor.ripe = ages_.height_ripe(origin);
    floor.announced = vouches ? announcements_.announced_at_admission(origin) : 0;
    floor.held_by = names_anew ? holders(origin, members, now) : before.held_by;
    floor.taken = tally_.second_naming(origin);
    has_risen |= floor.tip != before.tip;
    has_news |= floor.ripe != before.ripe || floor.held_by != before.held_by || floor.taken != before.taken;
  }
  drop_samples();
  // What is less than a floor must not make one wait for a whole round.
  if (!has_risen && !(has_news && names_anew)) return;
  if (has_risen) signed_at_ = now, ++outbox_.counters.checkpoints_signed;
  lists_.publish(std::move(streams), epoch);
}

}  // namespace tallyrun::custody
