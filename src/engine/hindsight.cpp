#include "engine/hindsight.h"

#include "quorum/counting.h"

namespace tallyrun::engine {
namespace {

using custody::RecallReply;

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
  if (!context_.is_voter(context_.self) || parts_.standings.may_lag(origin)) return;
  timelines_[origin].record(parts_.commits.point(origin).next_sequence,
                            std::clamp(kMomentsOfAll / context_.id_limit, kMomentsMin, kMomentsMax), now);
}

// The reply must name an age that still reaches back to the moment when it arrives.
void Hindsight::ask(MemberId voter, Instant now) {
  constexpr int kQueriesPerTick = 4;  // a small part of the ration that all its messages share
  const Duration allowance = context_.periods.round_trip_vouched + context_.periods.hurried() / 2;
  int asked = 0;
  for (const std::shared_ptr<Recall>& recall : recalls_) {
    if (!is_awaited(recall->voters[voter])) continue;
    const Duration age = now - recall->moment + allowance * ++recall->voters[voter].times_asked;
    parts_.outbox.send(voter, custody::RecallQuery{recall->ticket, recall->first, age});
    if (++asked == kQueriesPerTick) return;
  }
}

void Hindsight::on_query(MemberId peer, const custody::RecallQuery& query, Instant now) {
  constexpr int kDrift = 1000;  // one part in so many: twice what NTP may slew a clock by
  constexpr Duration kAgeMax = 24h * 365;
  RecallReply reply{query};
  const std::size_t end = std::min(context_.id_limit, index_of(query.first) + RecallReply::kStreamsMax);
  const bool is_sound = 0s <= query.age && query.age <= kAgeMax;
  for (std::size_t index = index_of(query.first); is_sound && index < end; ++index)
    reply.committed.push_back(timelines_.of(member_at(index)).at(now - query.age - query.age / kDrift));
  parts_.outbox.send(peer, reply);
}

void Hindsight::on_reply(MemberId peer, const RecallReply& reply, Instant now) {
  const auto found = std::ranges::find(recalls_, reply.query.ticket, &Recall::ticket);
  if (found == recalls_.end() || !context_.is_voter(peer)) return;
  Recall& recall = **found;
  if (reply.query.first == recall.first && reply.query.age >= now - recall.moment &&
      !recall.voters[peer].committed)
    recall.voters[peer].committed = reply.committed;
}

// Readers that come together share one.
std::shared_ptr<const Recall> Hindsight::recall(MemberId origin, Instant moment) {
  const MemberId first = member_at(index_of(origin) - index_of(origin) % RecallReply::kStreamsMax);
  const auto found = std::ranges::find_if(recalls_, [&](const auto& it) {
    return it->first == first && it->moment <= moment && moment - it->moment < context_.periods.hurried();
  });
  if (found != recalls_.end()) return *found;
  return recalls_.emplace_back(std::make_shared<Recall>(Recall{++tickets_, moment, first}));
}

// No liar can raise it, since an honest voter has named as much.
std::optional<ledger::Sequence> Hindsight::outcome(const Recall& recall, MemberId origin, Instant now) const {
  const std::size_t place = index_of(origin) - index_of(recall.first);
  std::vector<ledger::Sequence> named;
  for (const MemberId voter : context_.other_voters) {
    const auto& committed = recall.voters.of(voter).committed;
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
