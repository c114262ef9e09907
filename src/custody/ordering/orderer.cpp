#include "custody/ordering/orderer.h"

namespace tallyrun::custody {
namespace {

// A poll visits every stream.
constexpr Duration kBetweenPollsMin = 4ms, kBetweenPollsMax = order::Voter::kSlotSpan / 4;

}  // namespace

order::Height start_in(const ledger::Roster& roster, MemberId origin) {
  if (!roster.order_from) return UINT64_MAX;
  return index_of(origin) < roster.order_from->size() ? (*roster.order_from)[index_of(origin)].height : 0;
}

order::Height Orderer::needs_above(MemberId origin) const {
  if (running_) return log_.stored(origin);
  return start_in(rosters_.proposal() != nullptr ? *rosters_.proposal() : *context_.roster, origin);
}

void Orderer::follow_roster() {
  if (!context_.roster->order_from) return;
  std::vector<quorum::Configuration> generations;
  std::optional<order::Page> resumed;
  for (const ledger::Roster* step : context_.roster->chain()) {
    // What the voters have said before a resumption is of an earlier generation, and so counts for nothing.
    const bool resumes = step->parent.roster && step->order_resumed != step->parent.roster->order_resumed;
    if (const auto its = quorum::Configuration::of(*step);
        generations.empty() || its != generations.back() || resumes)
      generations.push_back(its);
    if (auto page = resumes ? order::parse_page(context_.network, step->order_resumed) : std::nullopt) {
      page->last.slot = {{static_cast<order::Generation>(generations.size() - 1)}};
      fetcher_.allow_short_page(page->milestones.front().number);
      resumed = std::move(page);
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
  if (resumed) resume(*std::move(resumed));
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

void Orderer::on_skipped(const order::Cut& cut) {
  if (!running_) return;
  outbox_.inform("order", fmt::format("the order goes on from the voters' cut {}", cut.number));
  restart_at(cut);
  follow_roster();
}

void Orderer::restart_at(const order::Cut& cut) {
  running_->rule = order::Rule{cut};
  running_->voter.emplace(context_.self, running_->rule);
  is_store_due_ = true;
}

// A node never replaces a cut, since its ledgers may have read it.
void Orderer::resume(order::Page page) {
  const order::Page own = log_.last_as_page();
  if (own.last.slot >= page.last.slot) return;
  const order::Milestone& named = page.milestones.front();
  is_astray_ = own.last.number >= named.number && own.milestones.back() != named;
  if (is_astray_) {
    return log_.say_why_it_waits(
        fmt::format("the governors have resumed the order after cut {}, without this node's cut {}; have "
                    "them resume it from this "
                    "node, or give it an empty replica store, and its ledgers another member's snapshot",
                    named.number, own.last.number));
  }
  outbox_.warn("order",
               fmt::format("the order goes on after cut {}, as the governors have signed", named.number));
  restart_at(page.last);
  log_.skip_to(std::move(page));
}

// The last cut, and one with all that this node has committed or gone on without.
Bytes Orderer::resumption() const {
  order::Page page = log_.last_as_page();
  order::Cut next{page.last.number + 1, page.last.heights, page.last.batches};
  for (const ledger::Member* member : context_.roster->everybody()) {
    for (const ledger::Tip& tip :
         {commits_.point(member->id), context_.archive.extent(member->id).whole_from()}) {
      next.heights.raise(member->id, tip.height);
      next.batches.raise(member->id, tip.next_sequence - ledger::kFirstSequence);
    }
  }
  page.append(context_.network, next);
  return encode(page);
}

// Their copies have gone on from a floor.
std::vector<MemberId> Orderer::lacked_streams() const {
  std::vector<MemberId> origins = context_.archive.origins();
  std::erase_if(origins, [&](MemberId origin) {
    return context_.archive.extent(origin).whole_from().height <= running_->rule.committed().of(origin);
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
  if (const std::vector<MemberId> lacked = lacked_streams(); !lacked.empty()) {
    return fmt::format(
        "this node lacks blocks of {} that it has not ordered, and asks the voters for a later cut; if too "
        "few of them have kept one, the governors can end the wait with `tallyrun roster resume-order`",
        context_.names_of(lacked));
  }
  if (const std::set<MemberId>& unreadable = running_->transcript.unreadable(); !unreadable.empty()) {
    return fmt::format(
        "this node cannot read the next blocks of {}; if no member can, see `tallyrun roster resume-order`",
        context_.names_of(std::vector<MemberId>{unreadable.begin(), unreadable.end()}));
  }
  const order::Rule& rule = running_->rule;
  const order::Generation generation = static_cast<order::Generation>(rule.configurations().size() - 1);
  const auto accepted = [&](MemberId voter) { return rule.stance_of(voter).accepted; };
  if (rule.reached_by(rule.blocking_in(generation), generation, accepted) > rule.last_valid())
    return "the voters have agreed on later cuts, and this node has yet to catch up with the streams";
  const auto entered = [&](MemberId voter) { return rule.stance_of(voter).entered; };
  const order::Term term = rule.reached_by(rule.blocking_in(generation), generation, entered);
  std::vector<MemberId> silent = rule.configurations().back().voters;
  std::erase_if(silent, [&](MemberId voter) {
    return entered(voter) >= term && (voter == context_.self || context_.carrier.is_live(voter, now));
  });
  return silent.empty() ? "the voters have not agreed on the next cut"
                        : "the voters have not agreed on the next cut, and these take no part: " +
                              context_.names_of(silent);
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
  OrderStatus status{.cut = log_.last(), .waiting = log_.why_it_waits()};
  const order::Counts committed = committed_batches(), ordered = log_.batches();
  for (std::size_t index = 0; index < committed.size(); ++index) {
    const std::uint64_t count = committed.of(member_at(index));
    status.unordered_batches += count - std::min(count, ordered.of(member_at(index)));
  }
  if (!status.waiting.empty() && status.waiting != explain_forks()) status.resumption = resumption();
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
  if (!is_on()) return;
  may_save_ = may_save;
  if (now < next_deadline()) return;
  has_news_ = false;
  polled_at_ = now;
  decide();
  vote(now);
  if (!may_save || now < save_at_) return;
  context_.carrier.on_admitted(saver_.close_block(), 0, now);
  saver_.poll(now);
}

Instant Orderer::next_deadline() const {
  if (!is_on()) return kNever;
  const Instant poll_at = has_news_                    ? polled_at_ + kBetweenPollsMin
                          : running_->voter->is_busy() ? polled_at_ + kBetweenPollsMax
                                                       : kNever;
  return std::min(poll_at, may_save_ ? save_at_ : kNever);
}

void Orderer::decide() {
  for (std::size_t index = 0; index < context_.id_limit; ++index)
    running_->transcript.follow(member_at(index), commits_.point(member_at(index)));
  for (const order::Cut& cut : running_->rule.poll()) log_.append(cut);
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

void Orderer::tick(Instant now) {
  if (!is_on()) return;
  if (const order::Counts due = committed_batches(unshared_streams());
      log_.batches().covers(awaited_) || !due.covers(awaited_)) {
    awaited_ = due;
    awaited_since_ = now;
  }
  const bool is_overdue = now - awaited_since_ > context_.periods.lease() || !lacked_streams().empty();
  log_.say_why_it_waits(is_overdue ? explain_wait(now) : explain_forks());
  if (now - awaited_since_ > context_.periods.lease() &&
      std::exchange(warned_of_, awaited_since_) != awaited_since_)
    outbox_.warn("order", "the order waits: " + log_.why_it_waits());
  running_->transcript.tick();
  log_.wake_all();
  wake();
  if (running_->voter->is_busy()) send_echo();
  // A full disk or a lost tail may have taken its last word.
  const order::Rule& rule = running_->rule;
  if (saver_.idle() && rule.committed().of(context_.self) == saver_.saved().height &&
      rule.stance_of(context_.self).word() < running_->voter->word()) {
    unsaved_.word = running_->voter->word();
    save_at_ = std::min(save_at_, now);
  }
  if (is_overdue) fetcher_.seek_recent_cut(now);
  if (lacked_streams().empty() || had_blocks_at_ == kNever) had_blocks_at_ = now;
  if (now - had_blocks_at_ > context_.periods.lease()) fetcher_.seek_stable_cut(now);
  stable_.keep(running_->transcript.checkpoints());
  store_cuts(now);
}

void Orderer::store_cuts(Instant now) {
  if (store_at_ == kNever || (now < store_at_ && !is_store_due_)) return;
  store_at_ = kNever;
  is_store_due_ = false;
  context_.run(
      Executor::kReplicaUpkeep, [&log = log_] { return log.write(); },
      [this](const absl::StatusOr<std::optional<order::Milestone>>& gap_end, Instant then) {
        store_at_ = then + context_.periods.background();
        if (gap_end.ok() && *gap_end) fetcher_.seek_page(**gap_end, then);
        if (!gap_end.ok())
          outbox_.warn("disk", fmt::format("cannot store the order's cuts: {}", gap_end.status().ToString()));
      });
}

}  // namespace tallyrun::custody
