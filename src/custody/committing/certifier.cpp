#include "custody/committing/certifier.h"

#include <bit>

#include "custody/trimming/spread.h"

namespace tallyrun::custody {
namespace {

constexpr std::size_t kWaitersMax = 16384, kRoundsMax = 16, kSpareVoters = 2;
constexpr int kAskingsMax = 16;
// Each look visits every waiter, so deadlines are kept only roughly.
constexpr Duration kBetweenLooksMin = 10ms, kBetweenLooksMax = 250ms;

}  // namespace

void Certifier::certify(ledger::Sequence sequence, Waiter waiter) {
  std::size_t waiters = waiting_.size();
  for (const Round& round : rounds_) waiters += round.waiters.size();
  if (waiters >= kWaitersMax)
    return waiter.on_certificate(absl::ResourceExhaustedError("too many calls are waiting"));
  expire_at_ = waiters == 0 ? kLongAgo : std::min(expire_at_, waiter.deadline);
  waiting_.emplace(sequence, std::move(waiter));
}

// The voters or their keys may have changed.
void Certifier::follow_roster() {
  for (Round& round : std::exchange(rounds_, {})) waiting_.merge(round.waiters);
  last_ = last_cut_ = nullptr;
}

Certifier::Round* Certifier::find(std::uint64_t name) {
  const auto round = std::ranges::find(rounds_, name, &Round::name);
  return round != rounds_.end() ? &*round : nullptr;
}

Instant Certifier::next_round_at() const {
  if (waiting_.empty() || rounds_.size() >= kRoundsMax || (!rounds_.empty() && !rounds_.back().collector))
    return kNever;
  return began_at_ + context_.periods.between_certificates(/*is_urgent=*/rounds_.empty() || is_behind_);
}

Instant Certifier::next_deadline() const {
  Instant next = std::min(next_round_at(), expire_at_);
  for (const Round& round : rounds_) next = std::min(next, round.ask_at);
  return next;
}

void Certifier::poll(Instant now) {
  if (now >= expire_at_) {
    expire_at_ = kNever;
    expire(waiting_, now);
    for (Round& round : rounds_) expire(round.waiters, now);
  }
  for (auto round = rounds_.begin(); round != rounds_.end(); ++round) {
    if (!round->collector) continue;
    if (round->collector->is_complete()) await_record(round, now);
    if (now < round->ask_at) continue;
    // A voter that had another roster gets a second try only in a new round.
    ++round->askings < kAskingsMax ? ask(*round, round->collector->silent(), now) : try_again(*round, now);
  }
  std::erase_if(rounds_, [](const Round& round) { return round.waiters.empty(); });
  refuse_beyond_end();
  if (now >= next_round_at()) begin_round(now);
}

// A roster may have closed the stream since those batches were committed.
void Certifier::refuse_beyond_end() {
  const ledger::StreamEnd* end = context_.end_of(context_.self);
  while (end != nullptr && !waiting_.empty() && waiting_.rbegin()->first >= end->tip.next_sequence) {
    waiting_.extract(std::prev(waiting_.end())).mapped().on_certificate(closed_before_batch());
  }
}

// Cuts and batches take turns.
void Certifier::begin_round(Instant now) {
  began_at_ = now;
  began_cut_ = waiting_.contains(kCut) && (!began_cut_ || waiting_.rbegin()->first == kCut);
  Round& round = rounds_.emplace_back(Round{.name = random_.next(), .is_cut = began_cut_});
  std::vector<ledger::Sequence> sequences;
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto waiter = next++;
    if ((waiter->first == kCut) != round.is_cut) continue;
    sequences.push_back(waiter->first);
    round.waiters.insert(round.waiters.end(), waiting_.extract(waiter));
  }
  round.first = sequences.front();
  round.last = sequences.back();
  const auto on_done = std::bind_front(&Certifier::on_sealed, this, round.name);
  if (round.is_cut) {
    round.record = commits_.record().version();
    context_.run(
        Executor::kReads,
        [&context = context_, cut = present_cut()]() mutable { return seal_cut(context, std::move(cut)); },
        on_done);
  } else {
    context_.run(
        Executor::kOriginReads,
        [&context = context_, sequences = std::move(sequences)] { return seal_batches(context, sequences); },
        on_done);
  }
}

// Voters that have erased a stream still know its end, but no other tip. And none would sign a commit that
// the stream has gone on without.
bool Certifier::belongs_in_cut(MemberId origin, const ledger::Tip& tip) const {
  if (context_.roster->find_present_or_former(origin) == nullptr || commits_.is_halted(origin)) return false;
  const ledger::StreamEnd* end = context_.end_of(origin);
  if (end == nullptr || !end->trimmed) return true;
  const bool can_be_read =
      context_.archive.extent(origin).begin.height < tip.height &&
      std::ranges::count(context_.archive.unreadable(), origin, &store::Damage::origin) == 0;
  if (tip != end->tip) return can_be_read && !floors_.has_taken_order(origin);
  return can_be_read || erasures_.seal_of_end(origin) != nullptr;
}

// With the seals that are at hand.
SealedTips Certifier::present_cut() const {
  SealedTips cut;
  for (auto [origin, tip] : commits_.record().points()) {
    // Nobody reads a cut that goes beyond the governors' end, not even for its other streams.
    if (const ledger::StreamEnd* end = context_.end_of(origin); end && end->tip.height < tip.height) {
      tip = end->tip;
      if (tip.height <= context_.archive.extent(origin).begin.height && floors_.stored(origin).tip != tip)
        continue;
    }
    if (!belongs_in_cut(origin, tip)) continue;
    SealedTip& sealed = cut[origin] = {tip};
    if (const ledger::Seal* seal = commits_.seal_at(origin, tip)) {
      sealed.seal = *seal;
    } else if (last_cut_ && last_cut_->streams.contains(origin) && last_cut_->streams.at(origin).tip == tip) {
      sealed = last_cut_->streams.at(origin);
    } else if (const ledger::Seal* last = erasures_.seal_of_end(origin); last && last->height == tip.height) {
      sealed.seal = *last;
    } else if (const ledger::Checkpoint& base = floors_.stored(origin); base.tip == tip) {
      sealed.seal = base.seal;
    }
  }
  return cut;
}

void Certifier::on_sealed(std::uint64_t name, absl::StatusOr<SealedTips> tips, Instant now) {
  Round* const round = find(name);
  if (round == nullptr) return;
  Waiters& waiters = round->waiters;
  const ledger::Sequence end =
      tips.ok() && !round->is_cut ? tips->begin()->second.tip.next_sequence : round->first + 1;
  for (auto later = waiters.lower_bound(end); later != waiters.end();)
    waiting_.insert(waiters.extract(later++));
  is_behind_ = end <= round->last;
  if (!tips.ok()) {
    for (auto& [sequence, waiter] : std::exchange(waiters, {})) waiter.on_certificate(tips.status());
    return;
  }
  quorum::Collector& collector = round->collector.emplace(commits_.configuration(), *std::move(tips));
  for (const auto& earlier : {last_, last_cut_}) {
    if (earlier && earlier->streams == collector.certificate().streams)
      return collector.on_checked(earlier->signatures);
  }
  if (!last_) return ask(*round, collector.silent(), now);
  const std::vector<MemberId>& voters = commits_.configuration().voters;
  std::set<MemberId> chosen;
  for (const auto& [voter, signature] : last_->signatures) chosen.insert(voter);
  for (const std::size_t count = std::min(voters.size(), chosen.size() + kSpareVoters);
       chosen.size() < count;)
    chosen.insert(voters[random_.below(voters.size())]);
  ask(*round, chosen, now);
}

void Certifier::ask(Round& round, const std::set<MemberId>& voters, Instant now) {
  round.ask_at = now + context_.periods.round_trip * 5 / 4;
  for (const SignatureRequest& part :
       quorum::requests_for(round.name, round.collector->certificate().tips())) {
    for (const MemberId voter : voters)
      voter == context_.self ? signer_.on_request(voter, part, now) : outbox_.send(voter, part);
  }
}

void Certifier::on_reply(MemberId voter, const SignatureReply& reply) {
  Round* const round = find(reply.round);
  if (round == nullptr || !round->collector || !round->collector->silent().contains(voter)) return;
  round->collector->on_signature(voter, reply.signature);
  check(*round);
}

// Returns the tips that it has asked for so far.
SealedTips Certifier::begin_again(Round& round) {
  round.name = random_.next();
  round.ask_at = kNever;
  round.askings = 0;
  return std::exchange(round.collector, std::nullopt)->certificate().streams;
}

// The voters may need many rounds to read old tips, but may also be unable to. So a cut keeps its tips for
// twice as many rounds each time.
void Certifier::try_again(Round& round, Instant now) {
  unsigned failed = 0;
  for (auto& [sequence, waiter] : round.waiters) failed = std::max(failed, ++waiter.failed_rounds);
  if (!round.is_cut || std::popcount(failed) <= 1) return waiting_.merge(round.waiters);
  SealedTips tips = begin_again(round);
  on_sealed(round.name, std::move(tips), now);
}

void Certifier::check(Round& round) {
  quorum::Collector::Signatures signatures = round.collector->take_unchecked();
  if (signatures.empty()) return;
  context_.run(
      Executor::kCompute,
      [roster = context_.roster, statement = round.collector->statement(),
       signatures = std::move(signatures)]() mutable {
        std::erase_if(signatures, [&](const auto& it) {
          return !ledger::verify(roster->keys_of(it.first), statement, it.second);
        });
        return std::move(signatures);
      },
      [this, name = round.name](quorum::Collector::Signatures valid, Instant) {
        Round* const checked = find(name);
        if (checked == nullptr) return;
        checked->collector->on_checked(std::move(valid));
        check(*checked);
      });
}

void Certifier::await_record(std::list<Round>::iterator round, Instant now) {
  round->ask_at = kNever;
  round->signed_at = std::min(round->signed_at, now);
  if (commits_.record().is_stored(round->record)) return finish(round);
  if (now - round->signed_at < context_.periods.lease()) return;
  for (auto& [sequence, waiter] : std::exchange(round->waiters, {})) {
    waiter.on_certificate(absl::UnavailableError(
        "the node cannot record the cut: the replicas' disk is full, slow or has failed"));
  }
}

// Whoever still waits for an earlier cut gets this one, so that cuts never go back.
void Certifier::finish(std::list<Round>::iterator round) {
  quorum::Certificate certificate = round->collector->certificate();
  certificate.roster_version = context_.roster->version;
  last_ = std::make_shared<const quorum::Certificate>(std::move(certificate));
  if (round->is_cut) {
    last_cut_ = last_;
    for (auto earlier = rounds_.begin(); earlier != round; ++earlier) {
      if (earlier->is_cut) round->waiters.merge(earlier->waiters);
    }
  }
  for (auto& [sequence, waiter] : std::exchange(round->waiters, {})) waiter.on_certificate(last_);
}

void Certifier::expire(Waiters& waiters, Instant now) {
  for (auto next = waiters.begin(); next != waiters.end();) {
    const auto entry = next++;
    const Waiter& waiter = entry->second;
    if (waiter.has_left && waiter.has_left()) {
      waiters.extract(entry).mapped().on_certificate(absl::CancelledError("the caller waits no more"));
    } else if (waiter.deadline <= now) {
      waiters.extract(entry).mapped().on_certificate(
          absl::DeadlineExceededError("too few voters have signed yet"));
    } else {
      expire_at_ =
          std::min(expire_at_, std::clamp(waiter.deadline, now + kBetweenLooksMin, now + kBetweenLooksMax));
    }
  }
}

}  // namespace tallyrun::custody
