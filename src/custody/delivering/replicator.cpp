#include "custody/delivering/replicator.h"

#include "base/try.h"
#include "custody/delivering/omissions.h"
#include "custody/talking/compare.h"

namespace tallyrun::custody {
namespace {

// After this many, fetching again is unlikely to help soon: the roster may be old, or the stream forked.
constexpr int kRejectsInARow = 4;

// What the replica has held need not lead to that tip, and must not come back if the jump is taken back. So
// it is cut. A disk that is too full for that is trimmed first.
absl::Status skip_to(store::Archive& archive, MemberId origin, const ledger::Tip& tip) {
  const bool has_held_any = archive.extent(origin).end.offset > 0;
  if (has_held_any) {
    if (absl::Status status = archive.reset(origin, tip); !absl::IsResourceExhausted(status)) return status;
  }
  archive.trim(origin, tip);
  // Or a crash would leave the blocks that follow on the disk, with nothing that leads to them.
  TALLYRUN_TRY(archive.sync(store::Store::kReplicas));
  return has_held_any ? archive.reset(origin, tip) : absl::OkStatus();
}

}  // namespace

void Replicator::follow_roster(Instant now) {
  streams_.resize(std::max(streams_.size(), context_.id_limit));
  for (Stream& stream : streams_) stream.shunned.reset();
  const auto note_retired_keys = [&](MemberId origin) {
    const std::size_t count = context_.roster->find_present_or_former(origin)->retired_keys.size();
    return std::exchange(at(origin).retired_keys, count) != count;
  };
  if (note_retired_keys(context_.self)) wake(context_.self, now);
  if (!std::exchange(at(context_.self).known, true)) restart(context_.self, now);
  if (drop_amended_flaw(context_.self)) interrupt(context_.self, Verdict::kSeek, now);
  for (const MemberId origin : context_.origins) {
    Stream& stream = at(origin);
    const ledger::StreamEnd* closed = context_.end_of(origin);
    const Offset end = closed != nullptr ? closed->tip.offset : UINT64_MAX;
    const bool has_roster = stream.awaited_roster != 0 && stream.awaited_roster <= context_.roster->version;
    const bool is_amended = drop_amended_flaw(origin);
    if (!note_retired_keys(origin) && stream.known && stream.end == end && !has_roster && !is_amended)
      continue;
    stream.awaited_roster = 0;
    stream.open |= !std::exchange(stream.known, true);
    stream.end = end;
    interrupt(origin, Verdict::kSeek, now);
  }
}

void Replicator::trust_roster(Instant now) {
  if (std::exchange(trusts_roster_, true)) return;
  for (std::size_t index = 0; index < streams_.size(); ++index) wake(member_at(index), now);
}

void Replicator::on_candidates(std::vector<streams::Extract> candidates) {
  std::stable_sort(candidates.begin(), candidates.end(),
                   [](const auto& left, const auto& right) { return left.origin < right.origin; });
  for (auto next = candidates.begin(); next != candidates.end();) {
    const MemberId origin = next->origin;
    Stream& stream = at(origin);
    const bool wanted = stream.open && stream.can_judge && !stream.paused && stream.verdict == Verdict::kNone;
    Checks::Run run;
    for (; next != candidates.end() && next->origin == origin; ++next) {
      if (!wanted || next->offset != stream.expected) continue;
      stream.expected += next->bytes.size();
      run.push_back(std::move(*next));
    }
    checks_.add(origin, std::move(run));
  }
}

// To an older roster. That is a flaw, wherever a boundary lies.
bool Replicator::goes_back(const SignedBlock& block) const {
  const MemberId origin = block.header.origin;
  if (context_.withdrawals.of(origin).producers.empty()) return false;
  const ledger::StreamState* state = states_.state_at(origin, taken(origin));
  return state != nullptr && block.header.terms.roster_version < state->roster_version;
}

// They are asked about all that has been checked, so that a long history does not take a round trip a block.
bool Replicator::awaits_voters(MemberId origin, Instant now) {
  const Stream& stream = at(origin);
  const auto is_next_unproven = [&] {
    return std::ranges::any_of(checks_.of(origin).front().verified->blocks, [&](const SignedBlock& block) {
      return revocations_.judge(block) == Revocations::Verdict::kUnproven;
    });
  };
  if (!is_next_unproven()) return false;
  std::vector<const SignedBlock*> chain;
  for (const Checks::Check& check : checks_.of(origin)) {
    if (!check.verified || check.verified->blocks.empty() ||
        check.verified->blocks.front().header.previous !=
            (chain.empty() ? stream.taken.hash : chain.back()->hash))
      break;
    for (const SignedBlock& block : check.verified->blocks) chain.push_back(&block);
  }
  revocations_.study(stream.taken, chain);
  return !chain.empty() && is_next_unproven() && revocations_.inquire(stream.taken, chain, now);
}

void Replicator::take_checked(MemberId origin, Instant now) {
  Stream& stream = at(origin);
  const ledger::Tip before = stream.taken;
  Blocks blocks;
  Verdict verdict = Verdict::kNone;
  std::size_t charge = 0;
  while (verdict == Verdict::kNone && !checks_.of(origin).empty() && checks_.of(origin).front().verified &&
         !awaits_voters(origin, now)) {
    Checks::Check check = checks_.take(origin);
    verdict = take(origin, check, blocks);
    charge += check.charge;
  }
  blocks.empty() ? checks_.release(origin, charge) : append(origin, before, std::move(blocks), charge);
  if (verdict != Verdict::kNone)
    interrupt(origin, ++stream.failures % kRejectsInARow == 0 ? Verdict::kPause : verdict, now);
}

Replicator::Verdict Replicator::take(MemberId origin, Checks::Check& check, Blocks& taken) {
  Stream& stream = at(origin);
  auto& [blocks, sound, flaw] = *check.verified;
  std::size_t count = 0;
  for (; count < blocks.size() && blocks[count].header.follows(stream.taken); ++count) {
    const ledger::Tip tip = blocks[count].tip_after(stream.taken);
    if (tip.hash == stream.shunned) break;
    if ((count < sound && !goes_back(blocks[count])) || blocks[count].retired_key) {
      const Revocations::Verdict verdict = revocations_.judge(blocks[count]);
      if (verdict == Revocations::Verdict::kForged) break;
      if (verdict == Revocations::Verdict::kUnproven) return Verdict::kPause;
      if (verdict == Revocations::Verdict::kBeyond) return refuse_beyond_boundary(blocks[count]);
    }
    const quorum::Epoch epoch = blocks[count].header.incarnation;
    if (tip.offset > std::min(stream.end, stream.limit) || epoch < quorum::kFirstEpoch ||
        epoch > quorum::last_epoch_of(context_.roster->version)) {
      ++outbox_.counters.blocks_fenced;
      return Verdict::kPause;
    }
    if (count == sound && !flaw) {
      await_roster(origin, blocks[count].header.terms.roster_version);
      return Verdict::kPause;
    }
    ledger::BlockFlaw found = count == sound ? flaw : states_.advance(blocks[count], tip);
    if (found && blocks[count].retired_key) break;  // it may be a thief's
    set_flaw(origin, std::move(found));
    if (stream.flaw) {
      ++outbox_.counters.blocks_rejected;
      return Verdict::kPause;
    }
    revocations_.on_taken(stream.taken, blocks[count]);
    stream.taken = tip;
    stream.failures = 0;
    stream.has_warned = false;
    taken.push_back(std::move(blocks[count]));
  }
  if (count == check.candidates) return Verdict::kNone;
  ++outbox_.counters.blocks_rejected;
  return Verdict::kReject;
}

// It is no flaw, since an honest origin may have signed it before it knew. A retired key does not even show
// that the origin has, so another member may have the true block.
Replicator::Verdict Replicator::refuse_beyond_boundary(const SignedBlock& block) {
  const MemberId origin = block.header.origin;
  ++outbox_.counters.blocks_rejected;
  if (!std::exchange(at(origin).has_warned, true)) {
    outbox_.warn(
        "boundary", origin,
        fmt::format("block {} of {} is refused: it {}, beyond the boundary that the voters have set",
                    block.header.height, context_.name_of(origin),
                    block.retired_key ? "is signed by a retired key" : "has a revoked producer's batch"));
  }
  return block.retired_key ? Verdict::kReject : Verdict::kPause;
}

void Replicator::await_roster(MemberId origin, std::uint64_t version) {
  // A hostile origin could name another version each time.
  if (std::exchange(at(origin).awaited_roster, version) != 0) return;
  outbox_.warn("roster", origin,
               fmt::format("the stream of {} waits for roster {}, which its next block names",
                           context_.name_of(origin), version));
}

// A roster that changes the origin's keys or producers may have mended it.
bool Replicator::drop_amended_flaw(MemberId origin) {
  const Stream& stream = at(origin);
  if (!stream.flaw || *stream.flawed_under->find_present_or_former(origin) ==
                          *context_.roster->find_present_or_former(origin))
    return false;
  set_flaw(origin, std::nullopt);
  return true;
}

void Replicator::set_flaw(MemberId origin, ledger::BlockFlaw flaw) {
  if (at(origin).flaw.has_value() == flaw.has_value()) return;
  at(origin).flaw = std::move(flaw);
  at(origin).flawed_under = at(origin).flaw ? context_.roster : nullptr;
  if (!at(origin).flaw) return feed_.set(origin, &Feed::Stream::refused, std::nullopt);
  const std::string text =
      fmt::format("{} has signed a block that is not valid, and its stream stops before it: {}",
                  context_.name_of(origin), *at(origin).flaw);
  outbox_.alarm("invalid", origin, text);
  // Of its own stream, a node that recovers offers nothing.
  feed_.set(origin, &Feed::Stream::refused,
            Feed::Stream::Stop{StreamFault::Kind::kInvalid,
                               origin == context_.self ? 0 : taken(origin).next_sequence, text});
}

void Replicator::append(MemberId origin, const ledger::Tip& before, Blocks blocks, std::size_t charge) {
  ++at(origin).writes;
  const ledger::Tip end = at(origin).taken;
  const std::uint64_t batches = end.next_sequence - blocks.front().header.first_sequence;
  std::uint64_t bytes = 0;
  for (const ledger::HashedBlock& block : blocks) bytes += block.bytes.size();
  auto finish = [this, origin, end, batches, bytes, charge, stored = Stored{before, blocks}](
                    const absl::Status& status, Instant now) {
    if (status.ok()) {
      at(origin).pauses = 0;
      at(origin).grew_at = now;
      at(origin).grew_to = end.offset;
      outbox_.counters.batches_received += batches;
      outbox_.counters.bytes_received += bytes;
      context_.carrier.accept(origin, end.offset, now);
      on_stored_(stored);
      on_growth_(origin, end);
    }
    on_written(origin, status, now);
    checks_.release(origin, charge);
  };
  if (origin != context_.self) return writer_.append(std::move(blocks), std::move(finish));
  context_.run(
      Executor::kOriginLog,
      [&archive = context_.archive, own = std::vector<ledger::HashedBlock>{blocks.begin(), blocks.end()}] {
        const absl::Status appended = archive.append(own);
        return std::pair{appended, appended.ok() ? archive.sync(store::Store::kOrigin) : appended};
      },
      [this, finish = std::move(finish)](const std::pair<absl::Status, absl::Status>& written,
                                         Instant now) mutable {
        const auto& [appended, synced] = written;
        if (!appended.ok()) return finish(appended, now);
        unsynced_.emplace_back(std::move(finish));
        on_log_synced(synced, now);
      });
}

// Nobody sends again what is in the log. So after a refusal that may pass, those writes wait for a later
// sync.
void Replicator::on_log_synced(const absl::Status& status, Instant now) {
  if (absl::IsResourceExhausted(status)) return on_refusal(context_.self, status, now);
  for (ReplicaWriter::OnWritten& finish : std::exchange(unsynced_, {})) finish(status, now);
}

void Replicator::sync_log_again() {
  if (unsynced_.empty() || std::exchange(is_syncing_log_, true)) return;
  context_.run(
      Executor::kOriginLog, [&archive = context_.archive] { return archive.sync(store::Store::kOrigin); },
      [this](const absl::Status& status, Instant now) {
        is_syncing_log_ = false;
        on_log_synced(status, now);
      });
}

void Replicator::on_refusal(MemberId origin, const absl::Status& status, Instant now) {
  at(origin).last_write_failed = true;
  if (now - complained_at_ > context_.periods.lease()) {
    outbox_.alarm("disk", fmt::format("cannot store the stream of {}: {}", context_.name_of(origin),
                                      status.ToString()));
    complained_at_ = now;
  }
  interrupt(origin, Verdict::kPause, now);
}

void Replicator::on_written(MemberId origin, const absl::Status& status, Instant now) {
  --at(origin).writes;
  if (!status.ok()) return on_refusal(origin, status, now);
  at(origin).last_write_failed = false;
  conclude(origin, now);
}

void Replicator::tick(Instant now) {
  sync_log_again();
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    const MemberId origin = member_at(index);
    if (!at(origin).paused || !at(origin).open || now < at(origin).resume_at) continue;
    if (context_.archive.failure(context_.archive.store_of(origin)).ok()) restart(origin, now);
  }
}

bool Replicator::is_underway(MemberId origin, Instant now) const {
  if (stuck(origin) || cannot_store(origin) || !idle(origin)) return false;
  if (!checks_.of(origin).empty()) return !checks_.of(origin).front().verified;
  return context_.carrier.has_gathered(origin, now - context_.periods.exchange());
}

void Replicator::set_open(MemberId origin, bool open, Instant now) {
  if (std::exchange(at(origin).open, open) != open) interrupt(origin, Verdict::kSeek, now);
}

void Replicator::set_limit(MemberId origin, Offset limit, Instant now) {
  const bool has_moved = std::exchange(at(origin).limit, limit) != limit;
  set_open(origin, taken(origin).offset < limit, now);
  if (has_moved && !at(origin).open) restart(origin, now);
}

void Replicator::restart(MemberId origin, Instant now) { interrupt(origin, Verdict::kSeek, now); }

void Replicator::jump(MemberId origin, const ledger::Tip& tip, Instant now) {
  at(origin).jump = Jump{.to = tip};
  interrupt(origin, Verdict::kSeek, now);
}

void Replicator::jump_from(MemberId origin, std::uint64_t height, const ledger::Tip& tip, Instant now) {
  at(origin).jump = Jump{.to = tip, .orphans_above = height};
  interrupt(origin, Verdict::kSeek, now);
}

void Replicator::jump_keeping(MemberId origin, const ledger::Tip& committed, const ledger::Tip& tip,
                              bool has_orphans, Instant now) {
  at(origin).jump = Jump{.to = tip, .keeps_until = committed};
  if (has_orphans) at(origin).jump->orphans_above = committed.height;
  interrupt(origin, Verdict::kSeek, now);
}

void Replicator::set_log_aside(const ledger::Tip& tip, Instant now) {
  outbox_.alarm(
      "recovery",
      fmt::format("the old disk ends in blocks that the stream may have gone on without, the last before "
                  "batch {}: fetching the log anew; the old segments are kept as *.lost-*, and `tallyrun "
                  "resubmit` of the origin log's directory saves again what only they hold",
                  context_.archive.extent(context_.self).end.next_sequence));
  at(context_.self).jump = Jump{.to = tip, .keeps_files = true};
  interrupt(context_.self, Verdict::kSeek, now);
}

void Replicator::skip(const ledger::Tip& tip, Instant now) {
  at(context_.self).jump = Jump{.to = tip, .leaves_hole = true};
  interrupt(context_.self, Verdict::kSeek, now);
}

void Replicator::truncate(MemberId origin, const ledger::Tip& tip, Instant now) {
  at(origin).jump = Jump{.to = tip, .orphans_above = tip.height};
  at(origin).failures = at(origin).pauses = 0;
  interrupt(origin, Verdict::kSeek, now);
}

void Replicator::cut(MemberId origin, const ledger::Tip& tip, Instant now) {
  at(origin).jump = Jump{.to = tip, .is_cut = true};
  interrupt(origin, Verdict::kSeek, now);
}

void Replicator::interrupt(MemberId origin, Verdict verdict, Instant now) {
  Stream& stream = at(origin);
  checks_.clear(origin);
  stream.verdict = std::max(stream.verdict, verdict);
  conclude(origin, now);
}

// The multicast's verdicts refer to what it has seen accepted, so they wait for the writes.
void Replicator::conclude(MemberId origin, Instant now) {
  Stream& stream = at(origin);
  if (stream.writes > 0 || stream.verdict == Verdict::kNone) return;
  if (stream.jump) return write_jump(origin, *std::exchange(stream.jump, std::nullopt));

  const Verdict verdict = std::exchange(stream.verdict, Verdict::kNone);
  const ledger::Tip before = std::exchange(stream.taken, context_.archive.extent(origin).end);
  stream.expected = stream.taken.offset;
  // The flaw was that of a block which no longer comes next.
  if (stream.taken != before || !stream.open) set_flaw(origin, std::nullopt);
  // Blocks that waited for the state would take the memory that mending its damage may need.
  stream.can_judge =
      stream.open && trusts_roster_ && !is_complete(origin) && states_.prepare(origin, stream.taken);
  if (verdict == Verdict::kReject && stream.can_judge) return context_.carrier.reject(origin, now);
  stream.paused = verdict == Verdict::kPause;
  // Each try costs the network all that is gathered before the verdict.
  if (stream.paused)
    stream.resume_at = now + context_.periods.heartbeat * ((1 << std::min(stream.pauses++, 4)) - 1);
  context_.carrier.seek(origin,
                        stream.open ? stream.taken.offset : std::min(stream.taken.offset, stream.limit), now);
  if (stream.paused || !stream.can_judge) context_.carrier.suspend(origin);
  on_growth_(origin, stream.taken);
}

void Replicator::write_jump(MemberId origin, const Jump& jump) {
  ++at(origin).writes;
  ++outbox_.counters.jumps;
  context_.run(
      jump.is_cut ? upkeep_of(context_.archive.store_of(origin))
                  : executor_of(origin),  // where damage is mended
      [&archive = context_.archive, &orphans = orphans_, origin, own = origin == context_.self, jump] {
        if (jump.keeps_files) return orphans.set_log_aside(jump.to);
        if (jump.leaves_hole) return archive.skip(jump.to);
        if (jump.orphans_above) {
          if (absl::Status kept = orphans.keep(origin, *jump.orphans_above); !kept.ok()) return kept;
          if (jump.orphans_above == jump.to.height) return archive.cut(origin, jump.to);
        }
        if (jump.keeps_until) return omit(archive, origin, {*jump.keeps_until, jump.to});
        if ((own && !jump.is_cut) || jump.to.offset < archive.extent(origin).begin.offset)
          return archive.reset(origin, jump.to);
        if (jump.is_cut && before_damaged_end(archive, origin) != jump.to) return absl::OkStatus();
        if (jump.to.offset < archive.extent(origin).end.offset) return archive.cut(origin, jump.to);
        return skip_to(archive, origin, jump.to);
      },
      [this, origin](const absl::Status& status, Instant now) { on_written(origin, status, now); });
}

}  // namespace tallyrun::custody
