#include "custody/starting/standings.h"

#include "base/struct_codec.h"

namespace tallyrun::custody {

using quorum::Standing;

namespace {

// Of the standings that are lower than the disk says.
Standing lowest_unstored(const quorum::HardState& latest, const quorum::HardState& stored) {
  Standing lowest = Standing::kCurrent;
  for (std::size_t index = 0; latest.version != stored.version && index < latest.standings.size(); ++index) {
    if (index >= stored.standings.size() || latest.standings[index] < stored.standings[index])
      lowest = std::min(lowest, latest.standings[index]);
  }
  return lowest;
}

bool is_intact(const quorum::HardState& state) {
  return !state.standings.empty() && std::ranges::min(state.standings) >= Standing::kIntact;
}

}  // namespace

Standings::Standings(const Context& context, Outbox& outbox, Random& random, Kept<&Memory::voting> memory,
                     const Slate& slate, Commits& commits, const Holes& holes, Feed& feed)
    : context_{context},
      outbox_{outbox},
      random_{random},
      memory_{memory},
      slate_{slate},
      commits_{commits},
      holes_{holes},
      feed_{feed},
      catch_up_{context.self, commits.voting(), random, host()} {}

quorum::CatchUp::Host Standings::host() const {
  return {
      .sign =
          [this](const ledger::Digest& digest) {
            const ledger::SigningKey* key = context_.signing_key();
            return key != nullptr ? std::optional{key->sign(digest)} : std::nullopt;
          },
      .verify =
          [this](MemberId member, const ledger::Digest& digest, const ledger::Signature& signature) {
            return ledger::verify(context_.roster->keys_of(member), digest, signature);
          },
      .secrets = std::bind_front(&Context::pair_secret, &context_),
      .trimmed_to = [this](MemberId origin) { return context_.archive.extent(origin).whole_from().height; },
      .end_of =
          [this](MemberId origin) {
            const ledger::StreamEnd* end = context_.end_of(origin);
            return end != nullptr ? end->tip.height : UINT64_MAX;
          },
      .is_abandoned =
          [this](MemberId origin) {
            const ledger::StreamEnd* end = context_.end_of(origin);
            return (end != nullptr && end->trimmed) || memory_.keeper().has_forked(origin) ||
                   commits_.is_halted(origin);
          },
      .sound_until = std::bind_front(&Holes::sound_until, &holes_),
      .has_locked_roster =
          [this] {
            const quorum::BallotState& ballot = memory_.keeper().latest().ballot;
            return ballot.position.version >= context_.roster->version && ballot.lock() > 0 &&
                   ballot.motion->is_roster;
          }};
}

void Standings::follow_roster() {
  catch_up_.follow(*context_.roster);
  is_alone_and_unproven_ &= context_.other_voters.empty();
  if (context_.roster->find(context_.self) == nullptr && std::exchange(has_lost_only_replicas_, false))
    spare_log();
}

// As `begin` would have, had it known of the removal.
void Standings::spare_log() {
  if (was_recovering_ || is_disk_old() || catch_up_.standing(context_.self) != Standing::kBehind) return;
  catch_up_.declare_intact();
  for (const MemberId origin : context_.origins) catch_up_.forget_votes(origin);
}

// The replicas may have gone back by themselves, so they must hold what the mark says, or else the memory.
void Standings::begin(Instant now) {
  const Memory& disk = memory_.keeper().latest();
  const quorum::HardState& state = disk.voting.state;
  std::optional<Mark> mark = parse_struct<Mark>(slate_.found);
  is_behind_mark_ =
      mark &&
      (state.own.epoch < mark->epoch ||
       (state.own.epoch <= mark->next_epoch &&
        (disk.writes < mark->writes || context_.archive.extent(context_.self).end.offset < mark->log_end)));
  if (mark && state.own.epoch != mark->epoch && state.own.epoch != mark->next_epoch) mark.reset();
  was_recovering_ = disk.own.recovering || is_behind_mark_;
  is_alone_and_unproven_ =
      context_.other_voters.empty() && (mark ? mark->is_alone_and_unproven : disk.own.epoch > 0);
  const bool is_emptied = disk.own.epoch > 0 && context_.archive.opening().replicas.empty;
  const bool resumes_recovery = disk.own.recovering && !is_behind_mark_ && mark && mark->is_recovering &&
                                context_.roster->find(context_.self) != nullptr;
  const bool is_old = (was_recovering_ && !resumes_recovery) || is_emptied ||
                      !volume_.bears(mark ? mark->volume : disk.voting.volume) ||
                      replicated_in_all() < (mark ? mark->synced : disk.voting.synced);
  VotingMemory& memory = memory_.change(kNever);
  memory.volume = is_old ? VolumeLabel{random_.next()} : volume_.label();
  const bool is_newcomer = state.version == 0 && !context_.roster->chain().front()->find(context_.self);
  // It has forgotten no vote then, but may have given a cut beyond those that it remembers.
  const bool has_lost_commits = mark && commits_.record().stored_in_all() < mark->committed;
  has_gone_back_ = memory.has_gone_back |=
      is_old || was_recovering_ || is_newcomer || has_lost_commits || (mark && mark->has_gone_back);
  const Standing proven = mark ? std::min(mark->most, Standing::kIntact) : Standing::kUnproven;
  // A removed member never catches up, so its own stream and its consumers must not fall with its replicas.
  const bool spares_log = is_old && !was_recovering_ && context_.roster->find(context_.self) == nullptr;
  has_lost_only_replicas_ = is_old && !was_recovering_ && proven == Standing::kIntact && is_intact(state);
  catch_up_.start(state, is_old && !spares_log ? Standing::kBehind : proven, disk.own.epoch);
  if (resumes_recovery) catch_up_.resume_recovery();
  for (const MemberId origin : context_.origins) {
    if (spares_log) catch_up_.forget_votes(origin);
  }
  tick(now);
  store(now);
}

// The own log is on the other store, and may hold more after a crash than the node had heard of.
quorum::Height Standings::replicated_in_all() const {
  return commits_.voting().synced_in_all() - commits_.voting().synced(context_.self).height();
}

bool Standings::is_any_stream(const std::function<bool(MemberId)>& is_so) const {
  return std::ranges::any_of(context_.roster->everybody(), [&](const ledger::Member* member) {
    return !catch_up_.host().is_abandoned(member->id) && is_so(member->id);
  });
}

absl::Status Standings::declare_current() {
  const absl::Status declared = declare_intact();
  return std::exchange(is_alone_and_unproven_, false) ? absl::OkStatus() : declared;
}

bool Standings::knows_disk_is_behind() const {
  return was_recovering_ ||
         is_any_stream([&](MemberId origin) { return catch_up_.standing(origin) == Standing::kBehind; });
}

absl::Status Standings::declare_intact() {
  if (std::ranges::min(catch_up_.hard_state().standings) >= Standing::kIntact)
    return absl::FailedPreconditionError("the node counts as current already");
  if (knows_disk_is_behind()) {
    return absl::FailedPreconditionError(
        "this disk was empty or old, so the node may lack batches that ledgers have read. "
        "Wait for the voters, or have the governors remove those that are gone for good");
  }
  catch_up_.declare_intact();
  return absl::OkStatus();
}

bool Standings::may_lag(MemberId origin) const {
  if (!has_gone_back_) return false;
  const std::optional<quorum::Height> fetched = caught_up_at_.of(origin);
  return !fetched ||
         commits_.point(origin).height < std::min(*fetched, commits_.voting().synced(origin).height());
}

void Standings::note_catching_up() {
  if (!memory_.latest().has_gone_back) return;
  if (was_recovering_ || is_any_stream(std::bind_front(&Standings::may_lag, this)))
    return caught_up_in_.reset();
  if (!caught_up_in_) caught_up_in_ = commits_.record().version();
  if (!commits_.record().is_stored(*caught_up_in_)) return;
  memory_.change(kNever).has_gone_back = false;
  caught_up_in_.reset();
}

void Standings::follow_cuts() {
  for (const MemberId origin : commits_.take_ruined()) catch_up_.forget_votes(origin);
  if (std::exchange(cuts_seen_, commits_.cuts()) == commits_.cuts()) return;
  ++memory_.change(kNever).volume.cuts;
  volume_.store(memory_.latest().volume);
}

void Standings::poll(Instant now) {
  const bool is_recovering = memory_.keeper().latest().own.recovering;
  if (!std::exchange(was_recovering_, is_recovering) && is_recovering) catch_up_.distrust_disk();
  if (is_recovering) has_gone_back_ = memory_.change(kNever).has_gone_back = true;
  follow_cuts();
  catch_up_.on_stored(memory_.stored().state.version);
  quorum::CatchUp::Ready ready = catch_up_.poll(now);
  acceptor_.poll(ready);
  for (quorum::Letter& letter : ready.letters) {
    if (auto* answer = std::get_if<quorum::Answer>(&letter.message))
      answer->ballot = memory_.keeper().latest().ballot.progress();
    std::visit([&](const auto& message) { outbox_.send(letter.to, message); }, letter.message);
  }
  for (const quorum::Lookup& lookup : ready.lookups) commits_.look_up(lookup);
  for (const MemberId origin : ready.changed) {
    const bool is_current = catch_up_.standing(origin) == Standing::kCurrent;
    feed_.set(origin, &Feed::Stream::is_current, is_current);
    caught_up_at_[origin] =
        is_current ? std::optional{commits_.voting().synced(origin).height()} : std::nullopt;
  }
  store(now);
  tell_of_handover();
}

void Standings::store(Instant now) {
  const std::uint64_t needed = std::max(catch_up_.version_needed(), acceptor_.version_needed());
  const std::uint64_t stored = memory_.stored().state.version;
  VotingMemory& memory =
      memory_.change(std::max(std::exchange(hurried_, needed), stored) < needed ? now : kNever);
  if (memory.state.version != catch_up_.version()) {
    const bool was_intact = is_intact(std::exchange(memory.state, catch_up_.hard_state()));
    if (!was_intact && is_intact(memory.state)) memory_.change(now);  // or a crash would take that back
  }
  memory.synced = replicated_in_all();
  const Mark mark{memory_.stored().state.own.epoch,
                  memory.state.own.epoch,
                  memory_.keeper().stored().writes,
                  context_.archive.extent(context_.self).durable.offset,
                  memory.synced,
                  commits_.record().stored_in_all(),
                  lowest_unstored(memory.state, memory_.stored().state),
                  memory.volume,
                  memory.has_gone_back,
                  is_alone_and_unproven_,
                  was_recovering_};
  if (std::exchange(mark_, mark) != mark) slate_.write(encode_struct(mark));
}

void Standings::tick(Instant now) {
  const Periods& periods = context_.periods;
  catch_up_.tick({quorum::patience(periods.round_trip, periods.heartbeat), periods.lease()}, now);
  note_catching_up();
  volume_.store(memory_.latest().volume);
}

void Standings::tell_of_handover() {
  const bool is_underway = is_handing_over();
  if (std::exchange(was_handing_over_, is_underway) == is_underway) return;
  outbox_.inform("handover", is_underway
                                 ? "the voters have changed: commits need a quorum of the old voters too, "
                                   "until the new ones have caught up"
                                 : "the new voters have caught up, and commit by themselves");
}

}  // namespace tallyrun::custody
