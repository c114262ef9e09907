#include "custody/ordering/orderer.h"

#include "custody/ordering/beginning.h"

namespace tallyrun::custody {
namespace {

// A poll visits every stream.
constexpr Duration kBetweenPollsMin = 4ms, kBetweenPollsMax = order::Voter::kSlotSpan / 4;

}  // namespace

order::Height Orderer::needs_above(MemberId origin) const {
  if (running_) return log_.stored(origin);
  return start_in(rosters_.proposal() != nullptr ? *rosters_.proposal() : *context_.roster, origin);
}

void Orderer::follow_roster() {
  if (!context_.roster->order_from) return;
  std::vector<quorum::Configuration> generations;
  Resumptions resumptions;
  marked_from_.reset();
  for (const ledger::Roster* step : context_.roster->chain()) {
    // What the voters have said before a resumption is of an earlier generation, and so counts for nothing.
    const bool resumes = step->parent.roster && step->order_resumed != step->parent.roster->order_resumed;
    // Nodes learn of a level at different cuts, but agree on the first cut of a generation.
    const bool begins_marks = !marked_from_ && step->feature_level >= ledger::kLevelOfMarkedCuts;
    if (const auto its = quorum::Configuration::of(*step);
        generations.empty() || its != generations.back() || resumes || begins_marks)
      generations.push_back(its);
    if (begins_marks) marked_from_ = static_cast<order::Generation>(generations.size() - 1);
    if (auto resumption = resumes ? Resumption::between(*step->parent.roster, *step) : std::nullopt) {
      fetcher_.allow_short_page(resumption->named().number);
      resumptions.add(*std::move(resumption), static_cast<order::Generation>(generations.size() - 1));
    }
    if (running_ || !step->order_from) continue;
    order::Cut start = order::Cut::first(static_cast<order::Generation>(generations.size() - 1));
    for (std::size_t index = 0; const auto& [height, next_sequence] : *step->order_from) {
      start.heights.raise(member_at(index), height);
      start.batches.raise(member_at(index++), next_sequence - ledger::kFirstSequence);
    }
    begun_in_ = step->version;
    running_.emplace(context_, log_.open(start), [this] { wake(); });
  }
  stable_.on_roster();
  resume(resumptions);
  order::Rule& rule = running_->rule;
  while (rule.configurations().size() < generations.size())
    rule.on_configuration(generations[rule.configurations().size()]);
  for (const ledger::Roster* step : context_.roster->chain()) {
    for (const ledger::Member& former : step->former_members) {
      const std::optional<ledger::StreamEnd> end =
          step->decisions.empty() ? former.end : ledger::Withdrawals::of(*step, former.id).end;
      if (end) rule.on_stream_end(former.id, end->tip.height);
    }
  }
  wake();
}

// One of a generation that this node does not know may follow a resumption, which it must judge first.
void Orderer::skip_to(const order::Page& page) {
  if (!may_go_on() || page.last.slot.term.generation >= running_->rule.configurations().size()) return;
  if (page.contradicts(log_.last_as_page().milestones.back())) return on_contradicted(page);
  outbox_.inform("order", fmt::format("the order goes on from the voters' cut {}", page.last.number));
  log_.skip_to(page);
  restart_at(page.last);
  follow_roster();
}

// At one page a tick, a large network would make them as fast as they are fetched.
void Orderer::on_filled(Instant now) {
  tidy_at_ = now;
  tidy_cuts(now);
}

void Orderer::on_contradicted(const order::Page& page) {
  go_astray(page.milestones.front().number, "the voters have gone on");
}

// A node never replaces a cut, since its ledgers may have read it.
void Orderer::go_astray(std::uint64_t agreed, std::string_view cause) {
  const std::string why = fmt::format(
      "{} without this node's cuts after {}; give it an empty replica store, and any ledger that has read "
      "one "
      "another member's snapshot. If every voter says this, resume the order from the highest cut instead",
      cause, agreed);
  if (!log_.is_astray()) outbox_.alarm("order", why);
  log_.disown_after(agreed, why);
}

void Orderer::restart_at(const order::Cut& cut) {
  running_->rule = order::Rule{cut};
  running_->voter.emplace(context_.self, running_->rule);
  debt_.on_skipped();
  tidy_at_ = kLongAgo;
}

void Orderer::resume(const Resumptions& resumptions) {
  const order::Page own = log_.last_as_page();
  const std::span<const Resumption> ahead = resumptions.after(own.last);
  if (ahead.empty()) return;
  for (const Resumption& resumption : ahead) {
    if (resumption.omits_last_of(own))
      return go_astray(resumption.agreed, "the governors have resumed the order");
  }
  outbox_.warn("order", fmt::format("the order goes on after cut {}, as the governors have signed",
                                    ahead.back().named().number));
  log_.own_again();
  log_.skip_to(ahead.back().page);
  restart_at(ahead.back().page.last);
}

// One more cut, with all that this node has committed or is to go on without.
Bytes Orderer::resumption() const {
  std::map<MemberId, ledger::Tip> tips;
  for (const ledger::Member* member : context_.roster->everybody()) {
    const MemberId origin = member->id;
    tips[origin] = std::max(
        {commits_.point(origin), context_.archive.extent(origin).whole_from(), floors_.known(origin).tip},
        [](const ledger::Tip& one, const ledger::Tip& other) { return one.height < other.height; });
  }
  return Resumption::propose(*context_.roster, log_.last_as_page(), tips);
}

// Their copies have gone on from a floor.
std::vector<MemberId> Orderer::lacked_streams() const {
  std::vector<MemberId> origins = context_.archive.origins();
  std::erase_if(origins, [&](MemberId origin) {
    return context_.archive.extent(origin).whole_from().height <= running_->rule.committed().of(origin);
  });
  return origins;
}

// The governors' floor lies beyond what the rule has had of them.
std::vector<MemberId> Orderer::given_up_streams() const {
  std::vector<MemberId> origins = context_.archive.origins();
  std::erase_if(origins, [&](MemberId origin) {
    return !floors_.is_ordered(origin) || floors_.is_to_be_erased(origin) ||
           floors_.height(origin) <= running_->rule.committed().of(origin);
  });
  return origins;
}

// Where the roster ends one, every node comes to see as much committed.
std::vector<MemberId> Orderer::unshared_streams() const {
  std::vector<MemberId> origins = branches_.forked_with_unshared_commits();
  std::erase_if(origins, [&](MemberId origin) { return context_.end_of(origin) != nullptr; });
  return origins;
}

order::Counts Orderer::committed_batches(const std::vector<MemberId>& but_for) const {
  order::Counts batches;
  for (std::size_t index = context_.id_limit; index-- > 0;) {
    const MemberId origin = member_at(index);
    if (std::ranges::count(but_for, origin) == 0)
      batches.raise(origin, commits_.point(origin).next_sequence - ledger::kFirstSequence);
  }
  return batches;
}

std::string Orderer::explain_wait(Instant now) const {
  if (standstill_.holds()) return "the governors are resuming the order";
  if (const std::vector<MemberId> lacked = lacked_streams(); !lacked.empty()) {
    return fmt::format("this node lacks blocks of {} that it has not ordered, and {}",
                       context_.names_of(lacked), explain_lack(now));
  }
  if (const std::set<MemberId>& unreadable = running_->transcript.unreadable(); !unreadable.empty()) {
    return fmt::format("this node cannot read the next blocks of {}, and {}",
                       context_.names_of(std::vector<MemberId>{unreadable.begin(), unreadable.end()}),
                       explain_lack(now));
  }
  const order::Rule& rule = running_->rule;
  const order::Generation generation = static_cast<order::Generation>(rule.configurations().size() - 1);
  const auto accepted = [&](MemberId voter) { return rule.stance_of(voter).accepted; };
  if (rule.reached_by(rule.blocking_in(generation), generation, accepted) > rule.last_valid())
    return "the voters have agreed on later cuts, and this node has yet to catch up with the streams";
  const auto entered = [&](MemberId voter) { return rule.stance_of(voter).entered; };
  const order::Term term = rule.reached_by(rule.blocking_in(generation), generation, entered);
  // A term opens only once the voters of each generation since the last decision have left for it.
  std::set<MemberId> needed;
  for (const quorum::Configuration& it :
       std::span{rule.configurations()}.subspan(std::min(rule.last_decided().term.generation, generation)))
    needed.insert(it.voters.begin(), it.voters.end());
  std::vector<MemberId> silent{needed.begin(), needed.end()};
  std::erase_if(silent, [&](MemberId voter) {
    return entered(voter) >= term && (voter == context_.self || context_.carrier.is_live(voter, now));
  });
  return silent.empty() ? "the voters have not agreed on the next cut"
                        : "the voters have not agreed on the next cut, and these take no part: " +
                              context_.names_of(silent);
}

// A resumption is for when the voters have said that they cannot help.
std::string Orderer::explain_lack(Instant now) const {
  const std::string asks = "asks the voters for a later cut";
  if (const std::vector<MemberId> provers = fetcher_.provers(now); !provers.empty())
    return fmt::format("{}, which these may have: {}", asks, context_.names_of(provers));
  std::vector<MemberId> silent = context_.other_voters;
  std::erase_if(silent, [&](MemberId voter) { return context_.carrier.is_live(voter, now); });
  if (silent.size() + context_.quorum_peers > context_.other_voters.size())
    return fmt::format("{}; these do not answer: {}", asks, context_.names_of(silent));
  if (!may_offer_resumption_) return asks;
  return asks +
         "; too few in touch have one, so if this lasts the governors can end the wait with "
         "`tallyrun roster resume-order`";
}

std::string Orderer::explain_forks() const {
  std::vector<MemberId> forked = unshared_streams();
  std::erase_if(forked, [&](MemberId it) { return log_.batches().of(it) >= committed_batches().of(it); });
  if (!forked.empty()) {
    return fmt::format(
        "the stream of {} has forked, and too few voters have seen its last batches committed; the other "
        "streams "
        "are ordered, and those batches once the governors have closed it after them",
        context_.names_of(forked));
  }
  return "";
}

std::optional<OrderStatus> Orderer::status(Instant now) const {
  if (!running_) return std::nullopt;
  OrderStatus status{.cut = log_.last_stored(), .waiting = log_.why_it_waits(), .lacks_cuts = lacks_cuts()};
  status.is_stalled =
      log_.is_astray() || (status.lacks_cuts && debt_.moved_at() < now - 2 * context_.periods.lease());
  const order::Counts committed = committed_batches(), ordered = log_.batches();
  for (std::size_t index = 0; index < committed.size(); ++index) {
    const std::uint64_t count = committed.of(member_at(index));
    status.unordered_batches += count - std::min(count, ordered.of(member_at(index)));
  }
  if (!status.waiting.empty() && may_offer_resumption_) status.resumption = resumption();
  if (!ordered.covers(awaited_)) status.behind = now - awaited_since_;
  return status;
}

void Orderer::on_stored(const Stored& stored) {
  if (running_) running_->transcript.on_stored(stored);
}

void Orderer::on_growth(MemberId origin, const ledger::Tip& end) {
  if (running_) running_->transcript.on_growth(origin, end);
}

void Orderer::on_echo(MemberId voter, const Echo& echo, Instant now) {
  if (!running_) return;
  running_->voter->on_echo(voter, echo.slot, now);
  wake();
}

Bytes Orderer::take_entry() {
  save_at_ = kNever;
  return unsaved_ != order::Entry{} ? encode(std::exchange(unsaved_, {})) : Bytes{};
}

void Orderer::poll(bool may_save, Instant now) {
  if (!running_ && may_save) debt_.forgive();
  if (!may_go_on()) return;
  may_save_ = may_save;
  if (now < next_deadline()) return;
  has_news_ = false;
  polled_at_ = now;
  decide();
  if (!abstains_) vote(now);
  if (!may_save || now < save_at_) return;
  context_.carrier.on_admitted(saver_.close_block(), 0, now);
  saver_.poll(now);
}

Instant Orderer::next_deadline() const {
  if (!may_go_on()) return kNever;
  const Instant poll_at = has_news_                    ? polled_at_ + kBetweenPollsMin
                          : running_->voter->is_busy() ? polled_at_ + kBetweenPollsMax
                                                       : kNever;
  return std::min(poll_at, may_save_ ? save_at_ : kNever);
}

void Orderer::decide() {
  for (std::size_t index = 0; index < context_.id_limit; ++index)
    running_->transcript.follow(member_at(index), commits_.point(member_at(index)));
  for (order::Cut& cut : running_->rule.poll()) {
    if (!marked_from_ || cut.slot.term.generation < *marked_from_) cut.mark = 0;
    log_.append(cut);
  }
  running_->transcript.recall();
  if (stored_.ok()) store_cuts();
}

void Orderer::vote(Instant now) {
  order::Voter::Sight sight{.round_trip_max = context_.periods.round_trip,
                            .heartbeat = context_.periods.heartbeat,
                            .unshared = unshared_streams()};
  for (const MemberId voter : commits_.configuration().voters) {
    if (voter == context_.self || context_.carrier.is_live(voter, now)) sight.heard.push_back(voter);
  }
  order::Voter::Ready ready = running_->voter->poll(sight, now);
  if (ready.echo) send_echo();
  ready.entry.checkpoint = stable_.poll(now);
  if (ready.entry == order::Entry{}) return;
  if (ready.entry.checkpoint) unsaved_.checkpoint = ready.entry.checkpoint;
  if (ready.entry.word) unsaved_.word = ready.entry.word;
  if (ready.entry.proposal) unsaved_.proposal = std::move(ready.entry.proposal);
  unsaved_.asks_for_cut |= ready.entry.asks_for_cut;
  save_at_ = std::min(save_at_, ready.is_urgent ? now : now + order::Voter::kSlotSpan);
}

void Orderer::send_echo() {
  if (!context_.is_voter(context_.self)) return;
  for (const MemberId voter : context_.other_voters) outbox_.send(voter, Echo{running_->voter->echo()});
}

void Orderer::tick(absl::FunctionRef<std::vector<MemberId>()> streams_behind, Instant now) {
  if (!is_on()) return;
  // A node that is still fetching a stream may know neither its floor nor how far it has committed. A
  // resumption from there would leave that stream out for good.
  if (current_at_ == kNever &&
      std::ranges::all_of(streams_behind(), std::bind_front(&Floors::is_ordered, &floors_)))
    current_at_ = now;
  may_offer_resumption_ = current_at_ < now - context_.periods.lease();
  store_cuts();
  log_.wake_all();
  if (log_.is_astray()) return;
  // If the order cannot pass what the governors have given up, it must stand as a whole. A resumption could
  // name no last cut while the other streams went on.
  abstains_ = !given_up_streams().empty();
  for (const MemberId origin : context_.archive.origins()) {
    if (floors_.is_ordered(origin)) running_->rule.want_cut_through(origin, floors_.height(origin));
  }
  watch(now);
  running_->transcript.tick();
  wake();
  if (running_->voter->is_busy() && !abstains_) send_echo();
  repeat_word(now);
  stable_.keep(running_->transcript.checkpoints());
  debt_.tick(!lacked_streams().empty(), now);
  tidy_cuts(now);
}

// Says why the order waits, and seeks the cuts that this node may have missed.
void Orderer::watch(Instant now) {
  if (const order::Counts due = committed_batches(unshared_streams());
      log_.batches().covers(awaited_) || !due.covers(awaited_)) {
    awaited_ = due;
    awaited_since_ = now;
  }
  const bool is_late = now - awaited_since_ > context_.periods.lease();
  const bool lacks_blocks = !lacked_streams().empty();
  const bool is_overdue =
      is_late || lacks_blocks || (abstains_ && !running_->transcript.unreadable().empty());
  may_offer_resumption_ &= is_overdue;
  log_.say_why_it_waits(!stored_.ok() ? fmt::format("this node cannot store its cuts: {}", stored_.ToString())
                        : is_overdue  ? explain_wait(now)
                                      : explain_forks());
  if (is_late && std::exchange(warned_of_, awaited_since_) != awaited_since_)
    outbox_.warn("order", "the order waits: " + log_.why_it_waits());
  if (is_overdue) fetcher_.seek_recent_cut(lacks_blocks && ages_.has_first_disk(), now);
  if (!lacks_blocks || had_blocks_at_ == kNever) had_blocks_at_ = now;
  if (now - had_blocks_at_ > context_.periods.lease()) fetcher_.seek_stable_cut(now);
}

// A full disk or a lost tail may have taken the last.
void Orderer::repeat_word(Instant now) {
  const order::Rule& rule = running_->rule;
  if (saver_.idle() && rule.committed().of(context_.self) == saver_.saved().height &&
      rule.stance_of(context_.self).word() < running_->voter->word()) {
    unsaved_.word = running_->voter->word();
    save_at_ = std::min(save_at_, now);
  }
}

// Readers wait for this. After a failure only ticks try again.
void Orderer::store_cuts() {
  if (!log_.has_unstored() || std::exchange(is_storing_, true)) return;
  context_.run(
      Executor::kReplicaUpkeep, [&log = log_] { return log.store(); },
      [this](const absl::Status& stored, Instant) {
        is_storing_ = false;
        stored_ = stored;
        log_.wake_all();
        if (stored.ok()) return store_cuts();
        outbox_.warn("disk", fmt::format("cannot store the order's cuts: {}", stored.ToString()));
      });
}

void Orderer::tidy_cuts(Instant now) {
  if (now < tidy_at_ || std::exchange(is_tidying_, true)) return;
  tidy_at_ = now + context_.periods.background();
  context_.run(
      Executor::kReplicaUpkeep, [&log = log_] { return log.tidy(); },
      [this](const absl::StatusOr<std::optional<order::Milestone>>& gap_end, Instant then) {
        is_tidying_ = false;
        const bool is_outdated = tidy_at_ == kLongAgo;
        if (gap_end.ok() && !is_outdated)
          debt_.on_tidied(*gap_end ? std::optional{(*gap_end)->number} : std::nullopt);
        if (gap_end.ok() && *gap_end) fetcher_.seek_page(**gap_end, then);
        if (!gap_end.ok())
          outbox_.warn("disk",
                       fmt::format("cannot remove the order's old cuts: {}", gap_end.status().ToString()));
      });
}

}  // namespace tallyrun::custody
