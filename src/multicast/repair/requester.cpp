#include "multicast/repair/requester.h"

#include "multicast/wire/fields.h"

namespace tallyrun::multicast {
namespace {

// A scan visits every gap, so it is not done at every poll. With gaps in very many streams it is done less.
constexpr Duration kScanSpacing = 2ms, kScanSpacingEach = 100us;
constexpr std::size_t kStreamsFew = 64;
// Any member can leave millions of gaps, at two bytes each. So the streams share this many visits, each from
// its front, and a scan is followed by a pause of about ten times what it took.
constexpr std::size_t kVisitsInAll = 32'768, kVisitsEachMin = 64;
constexpr Duration kScanSpacingPerVisit = 1us;
// However punctual this host is, its requests land on others, which may be too late even to say so. So those
// in vain are bounded: to a part of the datagrams that come, and to a trickle that all members share.
constexpr double kVainPerDatagram = 0.1;
constexpr Rate kVainOfAll{10'000};
// An answer that fills a gap pays for its request, and for two that were refused. So a catch-up finances
// itself.
constexpr double kRequestCost = 1, kAnswerGain = 3;
// While requests are scarce, so many of those go to the same stream first. False gaps in others, which any
// member can make, would otherwise take them all.
constexpr int kRequestsKeptPerAnswer = 2;
// Behind a gap that this many could not fill, asking for more would only be refused too.
constexpr int kAttemptsInVain = 4;
constexpr std::size_t kDatagramsBeyondVain = 64;
// Not sooner, or any overload would send a thousand members to one origin.
constexpr int kAttemptsHopeless = 50;
// Waits grow with the attempts: after a refusal to a round trip in so many steps, and for an answer so many
// times.
constexpr int kBackOffSteps = 12, kSlacksMax = 5;

std::uint64_t take_from(std::uint64_t& stock, std::uint64_t wanted) {
  const std::uint64_t taken = std::min(stock, wanted);
  stock -= taken;
  return taken;
}

}  // namespace

void Requester::put_off(Gap& gap, bool holder_busy, Instant now) {
  gap.asked.reset();
  if (holder_busy && !holders_.counts_busy(gap)) {
    gap.attempts = std::max(1, gap.attempts - 1);
    ++gap.excuses;
  }
  // If a second holder lacks it as well, it is probably still on its way to all of us.
  gap.due =
      now +
      (gap.attempts <= 1 ? 0s : context_.timing.trips(std::min(gap.attempts, kBackOffSteps), kBackOffSteps));
  due_ = std::min(due_, gap.due);
}

void Requester::on_answer(MemberId from, const ChunkRun& chunk, Instant now) {
  if (!reassembler_.has_stream(chunk.origin)) return;
  const Gap* gap = reassembler_.stream(chunk.origin).inflow.gaps().after(chunk.offset);
  const Peer& holder = context_.peer(from);
  const std::uint64_t owed = take_from(bytes_owed_[from], chunk.bytes.size());
  if (gap == nullptr || gap->range.begin >= chunk.range().end) charge_waste(owed, now);
  // Sooner than a round trip, it is the answer to an earlier request.
  if (gap == nullptr || gap->asked != from || gap->range.begin > chunk.offset ||
      now - gap->asked_at < holder.path.round_trip())
    return;
  holders_.on_answer(from, gap->asked_at);
  earn_requests(chunk.origin, now);
  if (now - holder.missed < context_.timing.round_trip_max)
    due_ = std::min(due_, scanned_ + context_.timing.rescan());
}

void Requester::on_refetched(MemberId from, const ChunkRun& chunk, Instant now) {
  take_from(bytes_owed_[from], chunk.bytes.size());
  earn_requests(chunk.origin, now);
}

void Requester::earn_requests(MemberId origin, Instant now) {
  budget_.settle(-kAnswerGain, now);
  ++answers_[origin];
  if (waits_for_credit_) due_ = std::min(due_, credit_due());
}

// Only for what we have asked for. Asking less does not stop other copies, so those could stop us for good.
void Requester::charge_waste(std::uint64_t bytes, Instant now) {
  budget_.settle(static_cast<double>(bytes) / context_.datagram_payload(), now);
}

void Requester::on_lack(MemberId from, const Lack& lack, Instant now) {
  const Timing& timing = context_.timing;
  double bytes = 0;
  const bool is_large = lack.range.size() >= kSmallDatagrams / 2 * context_.datagram_bytes;
  // An honest holder refuses only what it was asked for. Another must not grind the gaps into tiny ones.
  const auto is_refused = [&](const Gap& gap) {
    return gap.asked == from && gap.range.within(lack.range).size() >=
                                    std::min<std::uint64_t>(gap.range.size(), Inflow::kPieceBytes);
  };
  const auto give_up_in = [&](Gaps& gaps, Suppliers& suppliers) {
    gaps.change_while(lack.range, is_refused, [&](Gap& gap) {
      bytes += static_cast<double>(gap.range.size());
      put_off(gap, lack.busy, now);
      if (!lack.busy) suppliers.on_lack(from, gap.range.begin == gaps.first_missing(), is_large, now);
    });
  };
  if (reassembler_.has_stream(lack.origin))
    give_up_in(reassembler_.gaps(lack.origin), reassembler_.suppliers(lack.origin));
  for (Refetcher::Job& job : refetcher_.running()) {
    const double before = bytes;
    if (job.origin == lack.origin) give_up_in(job.gaps, job.suppliers);
    job.refusals += bytes > before && !lack.busy ? 1 : 0;
  }
  if (bytes == 0) return;
  take_from(bytes_owed_[from], lack.range.size());
  if (bytes >= context_.datagram_payload()) pacer_.charge(-bytes, now);
  asked_.add(-bytes, now);
  // We had counted on it being busy with these bytes.
  const Duration spared = holders_.rate_of(from).time_for(bytes);
  // A neighbour often lacks a datagram only for a moment. However often, it is still the one to ask.
  const bool has_paid = !is_large && holders_.backlog(from, now) > timing.timeout_penalty();
  // A busy holder refuses all that is on its way. A whole penalty for each would leave it idle for long
  // after.
  const Duration for_busy = std::max(spared, timing.busy_penalty() - holders_.backlog(from, now));
  holders_.burden(from, lack.busy ? for_busy : (has_paid ? 0s : timing.lack_penalty()) - spared, now);
}

std::vector<Requester::Want> Requester::wants(Instant now) {
  std::vector<Want> wants;
  for (const MemberId origin : reassembler_.unfinished()) {
    const Inflow& inflow = reassembler_.stream(origin).inflow;
    if (inflow.gaps().empty()) continue;
    wants.push_back({{origin, &reassembler_.suppliers(origin)},
                     &reassembler_.gaps(origin),
                     inflow.wary_end(),
                     reassembler_.room_end(origin, now)});
  }
  for (Refetcher::Job& job : refetcher_.running())
    wants.push_back({{job.origin, &job.suppliers}, &job.gaps, kOffsetMax, kOffsetMax, /*is_urgent=*/false});
  if (!wants.empty())
    std::rotate(wants.begin(), wants.begin() + static_cast<std::ptrdiff_t>(turn_ % wants.size()),
                wants.end());
  return wants;
}

void Requester::poll(Instant now) {
  due_ = std::min({due_, reassembler_.take_gap_due(), refetcher_.poll(now) ? now : kNever});
  due_ = std::max(due_, scanned_ + scan_spacing_);
  if (now < due_) return;
  scanned_ = now;
  due_ = kNever;
  backlog_bytes_ = 0;

  const Rate datagrams = context_.report.downlink_used / static_cast<double>(context_.datagram_bytes);
  const Rate in_vain = datagrams * kVainPerDatagram + kVainOfAll / static_cast<double>(context_.peers.size());
  budget_.set_rate(std::min(in_vain, affordable_), now);
  holders_.count_laggards(now);
  std::vector<Want> large = wants(now);
  const std::size_t streams_beyond = large.size() - std::min(large.size(), kStreamsFew);
  const std::size_t visits_each =
      std::max(kVisitsEachMin, kVisitsInAll / std::max<std::size_t>(large.size(), 1));
  std::size_t visits = 0;
  for (const Want& want : large) visits += std::min(want.gaps->size(), visits_each);
  scan_spacing_ = std::max(kScanSpacing + kScanSpacingEach * static_cast<Duration::rep>(streams_beyond),
                           kScanSpacingPerVisit * static_cast<Duration::rep>(visits));
  std::erase_if(large, [&](Want& want) { return !survey(want, visits_each, now); });
  ask_large(large, now);
  answers_.clear();
  are_requests_scarce_ = !budget_.affords(kRequestCost, now);
  turn_ = random_.below(UINT16_MAX);
  waits_for_credit_ = !large.empty();
  if (waits_for_credit_) due_ = std::min(due_, credit_due());
  due_ = std::max(due_, now + scan_spacing_);
}

bool Requester::has_credit_for(double debt, Instant now) const {
  return pacer_.debt(now) <= debt && budget_.affords(kRequestCost, now);
}

Instant Requester::credit_due() const {
  return std::max(pacer_.clear_at(), budget_.affords_at(kRequestCost));
}

void Requester::ask_large(std::vector<Want>& wants, Instant now) {
  const auto has_credit = [&] { return has_credit_for(0, now); };
  // A node cannot save until it has its own stream back, so that goes first, unless nobody has it.
  for (Want& want : wants) {
    const bool first = want.need.origin == context_.self() && !want.in_vain;
    while (first && has_credit() && ask_next_large(want, now)) continue;
  }
  for (Want& want : wants) {
    if (!are_requests_scarce_ || !answers_.contains(want.need.origin)) continue;
    int kept = kRequestsKeptPerAnswer * std::exchange(answers_.at(want.need.origin), 0);
    while (kept-- > 0 && has_credit() && ask_next_large(want, now)) continue;
  }
  while (!wants.empty() && has_credit())
    std::erase_if(wants, [&](Want& want) { return has_credit() && !ask_next_large(want, now); });
}

bool Requester::survey(Want& want, std::size_t visits_max, Instant now) {
  const double debt_for_small = pacer_.rate().bytes_in(context_.timing.small_request_credit());
  // A tail that its origin is sending again is no backlog. Counting it would slow the stream that we wait
  // for. Nor should the other streams pay for the tail of an origin that has been away.
  const Peer& origin = context_.peer(want.need.origin);
  const bool is_coming = (origin.report.respreading || origin.report.muted) &&
                         context_.is_live(origin, now) && !context_.report.muted;
  bool large_due = false;
  for (const Gap* next = want.gaps->after(0); next != nullptr;) {
    const Gap gap = *next;
    if (visits_max-- == 0 || (want.in_vain && gap.range.begin >= want.room_end)) {
      want.room_end = std::min(want.room_end, gap.range.begin);
      due_ = std::min(due_, now + context_.timing.receipt_interval());
      break;
    }
    if (!is_due(gap, now)) {
      due_ = std::min(due_, gap.due);
    } else if (gap.range.begin >= want.room_end || (want.in_vain && gap.attempts == 0)) {
      due_ = std::min(due_, now + context_.timing.receipt_interval());
      if (!want.in_vain && !is_coming) backlog_bytes_ += gap.range.size();
    } else if (!want.is_urgent ||
               ((!is_small(gap) || gap.attempts >= kBackOffSteps) && !is_starved(want, gap, now)) ||
               are_requests_scarce_ || !has_credit_for(debt_for_small, now)) {
      // A small gap that nobody fills takes its turn too. A few would otherwise use up a narrow downlink's
      // budget.
      if (!large_due) want.next = gap.range.begin;
      large_due = true;
      if (!want.in_vain && !is_coming) backlog_bytes_ += gap.range.size();
    } else {
      ask(want, gap, now);
    }
    if (gap.attempts >= kAttemptsInVain && !want.in_vain) {
      want.in_vain = true;
      want.room_end = std::min(want.room_end, gap.range.end + kDatagramsBeyondVain * context_.datagram_bytes);
    }
    // A request may have taken only the front of this gap.
    next = want.gaps->after(want.gaps->after(gap.range.begin)->range.end);
  }
  return large_due;
}

// Under heavy loss the small gaps never end, and would go first for ever. But all of a stream waits for this
// one.
bool Requester::is_starved(const Want& want, const Gap& gap, Instant now) const {
  return gap.range.begin == want.gaps->first_missing() && gap.due < now - context_.timing.patience_usual();
}

bool Requester::ask_next_large(Want& want, Instant now) {
  for (const Gap* gap = want.gaps->after(want.next); gap != nullptr && gap->range.begin < want.room_end;
       gap = want.gaps->after(gap->range.end)) {
    if (!is_due(*gap, now)) continue;
    want.next = gap->range.begin;
    return ask(want, *gap, now);
  }
  return false;
}

bool Requester::ask(const Want& want, Gap gap, Instant now) {
  const Timing& timing = context_.timing;
  if (gap.asked) holders_.burden(*gap.asked, timing.timeout_penalty(), now);
  Holders::Need need = want.need;
  need.verified_only = gap.range.begin < want.wary_end;
  need.is_hopeless = gap.attempts >= kAttemptsHopeless;
  const std::optional<MemberId> out_of_reach = holders_.out_of_reach(need, gap, now);
  const std::optional<MemberId> holder = out_of_reach ? out_of_reach : holders_.choose(need, gap, now);
  // Asking a holder that keeps refusing would only fill its uplink with refusals.
  // Nor may what nobody supplies keep a holder so busy that a backlog is never asked of it.
  const bool can_wait =
      !is_starved(want, gap, now) &&
      (gap.attempts >= kBackOffSteps || (!is_small(gap) && (gap.attempts == 0 || gap.excuses > 0)));
  const Duration backlog_max = timing.holder_backlog_tolerated(can_wait);
  if (!holder || (!gap.asked && holders_.backlog(*holder, now) > backlog_max)) {
    due_ = std::min(due_, now + (holder ? timing.receipt_interval() : timing.heartbeat));
    return false;
  }

  const std::uint64_t bytes_max = out_of_reach ? kForwardedRequestBytes : request_bytes(*holder);
  const Range range = with_adjoining(*want.gaps, gap.range, now).within({0, gap.range.begin + bytes_max});
  const auto bytes = static_cast<double>(range.size());
  holders_.burden(*holder, holders_.rate_of(*holder).time_for(bytes), now);
  const Request request = pay_for_request(*holder, need, range, now);
  out_of_reach ? outbox_.send_by_forwarder(*holder, request) : outbox_.send(*holder, request);
  // A second copy would cost a late host more than the answer earns. One that is muted receives only what it
  // asks for, so its budget would never grow again.
  const std::optional<MemberId> second =
      is_small(gap) && affordable_ == kUnlimited ? holders_.second_to(*holder, need, gap, now) : std::nullopt;
  if (second) outbox_.send(*second, pay_for_request(*second, need, range, now));

  const Instant due = now + patience_with(*holder, gap, now) +
                      (out_of_reach ? timing.heartbeat + 2 * timing.round_trip_max : 0s);
  want.gaps->change(range, [&](Gap& asked) {
    asked = {asked.range, due, gap.attempts + 1, holder, now, asked.asked ? asked.asked : asked.asked_before};
    asked.excuses = gap.excuses;
    if (second) asked.asked_before = second;
  });
  due_ = std::min(due_, due);
  return true;
}

// Any member's words can grind a gap into crumbs. Those that fit one datagram take one request, as its loss
// would.
Range Requester::with_adjoining(const Gaps& gaps, Range gap, Instant now) const {
  const auto joins = [&](const Gap* next) {
    return next != nullptr && next->range.begin == gap.end && is_due(*next, now) &&
           next->range.end - gap.begin <= context_.datagram_bytes;
  };
  for (const Gap* next = gaps.after(gap.end); joins(next); next = gaps.after(gap.end))
    gap.end = next->range.end;
  return gap;
}

Request Requester::pay_for_request(MemberId holder, const Holders::Need& need, Range range, Instant now) {
  const auto bytes = static_cast<double>(range.size());
  // A tiny request costs a whole datagram, even if it is refused, so that their number is bounded too.
  pacer_.charge(std::max(bytes, context_.datagram_payload()), now);
  asked_.add(bytes, now);
  bytes_owed_[holder] += range.size();
  budget_.settle(kRequestCost, now);
  ++outbox_.counters.repair_requests;
  return {need.origin, range, need.verified_only || need.suppliers->must_verify(holder, now)};
}

// A request is served in one burst, which neither link's buffer should notice.
std::uint64_t Requester::request_bytes(MemberId holder) const {
  const Timing& timing = context_.timing;
  const auto datagram = static_cast<double>(context_.datagram_bytes);
  const double least =
      std::clamp(pacer_.rate().bytes_in(timing.round_trip_max), 2 * datagram, kSmallDatagrams * datagram);
  const double unnoticed = std::min(holders_.rate_of(holder).bytes_in(timing.answer_burst()),
                                    pacer_.rate().bytes_in(timing.request_burst()));
  // A holder probably has as little memory as we do, and would refuse the rest of a larger request.
  return std::min(static_cast<std::uint64_t>(std::clamp<double>(unnoticed, least, kRequestBytesMax)),
                  context_.answer_bytes_max());
}

// The time that an answer should take, and some slack, which grows with every second failure.
Duration Requester::patience_with(MemberId holder, const Gap& gap, Instant now) const {
  const Timing& timing = context_.timing;
  const Peer& peer = context_.peer(holder);
  return std::min(peer.path.round_trip(), timing.holder_round_trip_max()) +
         timing.grace(peer.report.lateness) + holders_.backlog(holder, now) +
         std::min(downlink_queue_, timing.round_trip_max) +
         timing.answer_slack(is_small(gap)) * std::min(1 + gap.attempts / 2, kSlacksMax);
}

}  // namespace tallyrun::multicast
