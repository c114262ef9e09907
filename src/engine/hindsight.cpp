#include "engine/hindsight.h"

#include "quorum/counting.h"

namespace tallyrun::engine {
namespace {

using custody::RecallReply;

constexpr Duration kAgeMax = 24h * 365;

// For about three leases.
bool is_awaited(const Recall::Voter& voter) { return !voter.committed && voter.times_asked < 72; }

}  // namespace

void Hindsight::poll(Instant now) {
  for (const MemberId origin : parts_.commits.moved()) record(origin, now);
  parts_.commits.forget_moved();
}

void Hindsight::tick(Instant now) {
  for (std::size_t index = 0; index < context_.id_limit; ++index) record(member_at(index), now);
  std::erase_if(recalls_, [](const auto& recall) { return recall.use_count() == 1; });
  if (recalls_.empty()) return;
  for (const MemberId voter : voters_in_touch(now)) ask(voter, now);
}

void Hindsight::record(MemberId origin, Instant now) {
  constexpr std::size_t kMomentsOfAll = 16384, kMomentsMin = 16, kMomentsMax = 256;
  if (began_with_.of(origin) == 0) began_with_[origin] = parts_.commits.record().of(origin).next_sequence;
  if (parts_.standings.may_lag(origin)) return;
  const ledger::Sequence next = parts_.commits.point(origin).next_sequence;
  const std::size_t moments_max = std::clamp(kMomentsOfAll / context_.id_limit, kMomentsMin, kMomentsMax);
  Timeline& timeline = timelines_[origin];
  // A stream that has no batch has never had one, also before its origin was a member or the network founded.
  if (next == ledger::kFirstSequence && timeline.at(now - kAgeMax) == 0 &&
      (parts_.is_first_start || parts_.standings.catch_up().has_caught_up(origin)) &&
      parts_.commits.voting().synced(origin).tip.next_sequence == next)
    (timeline = {}).record(next, moments_max, now - 2 * kAgeMax);
  timeline.record(next, moments_max, now);
}

// The reply must name an age that still reaches back to the moment when it arrives.
void Hindsight::ask(MemberId voter, Instant now) {
  constexpr int kQueriesPerTick = 4;  // a small part of the ration that all its messages share
  const Duration allowance = context_.periods.round_trip_vouched + context_.periods.hurried() / 2;
  int asked = 0;
  for (const std::shared_ptr<Recall>& recall : recalls_) {
    if (!is_awaited(recall->voters[voter])) continue;
    const Duration age = now - recall->moment.at + allowance * ++recall->voters[voter].times_asked;
    const std::uint64_t time_ms = ledger::milliseconds_of(recall->moment.time);
    parts_.outbox.send(voter, custody::RecallQuery{recall->ticket, recall->first, age, time_ms});
    if (++asked == kQueriesPerTick) return;
  }
}

void Hindsight::on_query(MemberId peer, const custody::RecallQuery& query, Instant now) {
  constexpr int kDrift = 1000;  // one part in so many: twice what NTP may slew a clock by
  RecallReply reply{query};
  const std::size_t end = std::min(context_.id_limit, index_of(query.first) + RecallReply::kStreamsMax);
  const bool is_sound = 0s <= query.age && query.age <= kAgeMax && query.time_ms <= INT64_MAX;
  const Duration age =
      longer_of(query.age, query.time_ms > 0 && is_sound ? std::optional{ledger::wall_time(query.time_ms)}
                                                         : std::nullopt);
  for (std::size_t index = index_of(query.first); is_sound && index < end; ++index)
    reply.committed.push_back(timelines_.of(member_at(index)).at(now - age - age / kDrift));
  parts_.outbox.send(peer, reply);
}

void Hindsight::on_reply(MemberId peer, const RecallReply& reply, Instant now) {
  const auto found = std::ranges::find(recalls_, reply.query.ticket, &Recall::ticket);
  if (found == recalls_.end() || !context_.is_voter(peer)) return;
  Recall& recall = **found;
  Recall::Voter& voter = recall.voters[peer];
  if (reply.query.first != recall.first || reply.query.age < now - recall.moment.at || voter.committed)
    return;
  voter.committed = reply.committed;
  voter.has_heeded_time = reply.query.time_ms == ledger::milliseconds_of(recall.moment.time);
}

Duration Hindsight::longer_of(Duration age, std::optional<ledger::WallTime> since) const {
  using std::chrono::milliseconds;
  const ledger::WallTime time = std::chrono::ceil<milliseconds>(context_.settings.wall_clock());
  if (!since || *since >= time) return age;
  return std::max<Duration>(age, std::min(time - *since, std::chrono::floor<milliseconds>(kAgeMax)));
}

// A call may have waited in the socket for all of a pause. Only then has a wall clock a say in a first one.
Moment Hindsight::making_of(const NewReader& reader, Duration paused, Instant now) const {
  const Duration waited = std::min(reader.waited, kAgeMax);
  if (reader.is_late() && reader.made_at) return {now - waited, *reader.made_at};
  const Duration age = reader.made_at ? std::min(longer_of(0s, reader.made_at), paused) : waited + paused;
  const auto time = std::chrono::floor<std::chrono::milliseconds>(context_.settings.wall_clock() - age);
  return {now - age, std::max(time, ledger::WallTime{})};
}

ledger::Sequence Hindsight::remembered(MemberId origin, const Moment& moment, Instant now) const {
  return timelines_.of(origin).at(now - longer_of(now - moment.at, moment.time));
}

// The node may have run more than once since that moment, so its start alone proves nothing.
ledger::Sequence Hindsight::before_start(MemberId origin, const Moment& moment, Instant now) const {
  const ledger::Sequence next = began_with_.of(origin);
  if (next <= ledger::kFirstSequence) return next;
  const auto last = parts_.archive->read_batches(origin, next - 1, 1);
  const Duration age = longer_of(now - moment.at, moment.time);
  const auto time = std::chrono::floor<std::chrono::milliseconds>(context_.settings.wall_clock() - age);
  const bool is_older = absl::IsOutOfRange(last.status())
                            ? age < context_.roster->retention
                            : last.ok() && !last->empty() && last->front().header.stamp.time < time;
  return is_older ? next : 0;
}

// Readers that come together share one.
std::shared_ptr<const Recall> Hindsight::recall(MemberId origin, const Moment& moment) {
  const MemberId first = member_at(index_of(origin) - index_of(origin) % RecallReply::kStreamsMax);
  const auto found = std::ranges::find_if(recalls_, [&](const auto& it) {
    return it->first == first && it->moment.time <= moment.time && it->moment.at <= moment.at &&
           moment.at - it->moment.at < context_.periods.hurried();
  });
  if (found != recalls_.end()) return *found;
  return recalls_.emplace_back(std::make_shared<Recall>(Recall{++tickets_, moment, first}));
}

// No liar can raise it, since an honest voter has named as much.
std::optional<ledger::Sequence> Hindsight::outcome(const Recall& recall, MemberId origin,
                                                   bool needs_both_clocks, Instant now) const {
  const std::size_t place = index_of(origin) - index_of(recall.first);
  std::vector<ledger::Sequence> named;
  for (const MemberId voter : context_.other_voters) {
    const auto& committed = recall.voters.of(voter).committed;
    if (needs_both_clocks && !recall.voters.of(voter).has_heeded_time) continue;
    if (committed && place < committed->size() && (*committed)[place] > 0)
      named.push_back((*committed)[place]);
  }
  const std::size_t liars =
      quorum::hostile_max(context_.other_voters.size() + (context_.is_voter(context_.self) ? 1 : 0));
  const auto may_answer = [&](MemberId voter) { return is_awaited(recall.voters.of(voter)); };
  if (named.size() <= 2 * liars && std::ranges::any_of(voters_in_touch(now), may_answer)) return std::nullopt;
  return quorum::reached_by(liars + 1, std::move(named));
}

std::vector<MemberId> Hindsight::voters_in_touch(Instant now) const {
  std::vector<MemberId> voters = context_.other_voters;
  for (const MemberId silent : parts_.standings.catch_up().silent_voters(now)) std::erase(voters, silent);
  return voters;
}

}  // namespace tallyrun::engine
