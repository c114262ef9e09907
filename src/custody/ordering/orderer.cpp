#include "custody/ordering/orderer.h"

namespace tallyrun::custody {
namespace {

// A poll visits every stream.
constexpr Duration kBetweenPollsMin = 4ms, kBetweenPollsMax = order::Voter::kSlotSpan / 4;

}  // namespace

void Orderer::follow_roster() {
  if (!context_.roster->order_from) return;
  std::vector<quorum::Configuration> generations;
  for (const ledger::Roster* step : context_.roster->chain()) {
    if (const auto its = quorum::Configuration::of(*step); generations.empty() || its != generations.back())
      generations.push_back(its);
    if (running_ || !step->order_from) continue;
    order::Cut start = order::Cut::first(static_cast<order::Generation>(generations.size() - 1));
    for (std::size_t index = 0; const auto& [height, next_sequence] : *step->order_from) {
      start.heights.raise(member_at(index), height);
      start.batches.raise(member_at(index++), next_sequence - ledger::kFirstSequence);
    }
    running_.emplace(context_, log_.open(start), [this] { wake(); });
  }
  order::Rule& rule = running_->rule;
  while (rule.configurations().size() < generations.size())
    rule.on_configuration(generations[rule.configurations().size()]);
  for (const ledger::Member& former : context_.roster->former_members) {
    if (const ledger::StreamEnd* end = context_.end_of(former.id))
      rule.on_stream_end(former.id, end->tip.height);
  }
  wake();
}

void Orderer::on_skipped(const order::Cut& cut) {
  if (!running_) return;
  outbox_.inform("order", fmt::format("the order goes on from the voters' cut {}", cut.number));
  running_->rule = order::Rule{cut};
  running_->voter.emplace(context_.self, running_->rule);
  is_store_due_ = true;
  follow_roster();
}

// Its copy has gone on from a floor.
bool Orderer::lacks_blocks() const {
  return std::ranges::any_of(context_.archive.origins(), [&](MemberId origin) {
    return context_.archive.extent(origin).whole_from().height > running_->rule.committed().of(origin);
  });
}

void Orderer::on_stored(const Stored& stored) {
  if (running_) running_->transcript.on_stored(stored);
}

void Orderer::on_growth(MemberId origin, const ledger::Tip& end) {
  if (running_) running_->transcript.on_growth(origin, end);
}

void Orderer::on_echo(MemberId voter, const Echo& echo) {
  if (!running_) return;
  running_->voter->on_echo(voter, echo.slot);
  wake();
}

Bytes Orderer::take_entry() {
  save_at_ = kNever;
  return unsaved_ != order::Entry{} ? encode(std::exchange(unsaved_, {})) : Bytes{};
}

void Orderer::poll(bool may_save, Instant now) {
  if (!running_) return;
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
  if (!running_) return kNever;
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
  order::Voter::Sight sight{.round_trip_max = context_.periods.round_trip};
  for (const MemberId voter : commits_.configuration().voters) {
    if (voter == context_.self || context_.carrier.is_live(voter, now)) sight.heard.push_back(voter);
  }
  order::Voter::Ready ready = running_->voter->poll(sight, now);
  if (ready.echo) send_echo();
  if (ready.entry == order::Entry{}) return;
  if (ready.entry.word) unsaved_.word = ready.entry.word;
  if (ready.entry.proposal) unsaved_.proposal = std::move(ready.entry.proposal);
  save_at_ = std::min(save_at_, ready.is_urgent ? now : now + order::Voter::kSlotSpan);
}

void Orderer::send_echo() {
  if (!context_.is_voter(context_.self)) return;
  for (const MemberId voter : context_.other_voters) outbox_.send(voter, Echo{running_->voter->echo()});
}

void Orderer::tick(Instant now) {
  if (!running_) return;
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
  if (lacks_blocks()) fetcher_.seek_recent_cut(now);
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
