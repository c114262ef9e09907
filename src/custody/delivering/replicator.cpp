#include "custody/delivering/replicator.h"

#include "base/try.h"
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

// A block names only a version. A proposal that was replaced may have had that version, and other producers.
bool may_name_void_roster(const ledger::BlockHeader& block, const ledger::Roster& roster) {
  const std::uint64_t version = block.terms.roster_version;
  return version > 1 && std::ranges::any_of(roster.chain(), [&](const ledger::Roster* step) {
           return step->version >= version && !step->replaces.empty();
         });
}

}  // namespace

void Replicator::follow_roster(Instant now) {
  streams_.resize(std::max(streams_.size(), context_.id_limit));
  if (!std::exchange(at(context_.self).known, true)) restart(context_.self, now);
  if (drop_amended_flaw(context_.self)) interrupt(context_.self, Verdict::kSeek, now);
  for (const MemberId origin : context_.origins) {
    Stream& stream = at(origin);
    const ledger::StreamEnd* closed = context_.end_of(origin);
    const Offset end = closed != nullptr ? closed->tip.offset : UINT64_MAX;
    const bool has_roster = stream.awaited_roster != 0 && stream.awaited_roster <= context_.roster->version;
    const bool is_amended = drop_amended_flaw(origin);
    // What is held was verified under the last roster.
    if (stream.known && stream.end == end && !has_roster && !is_amended && !stream.hold) continue;
    stream.awaited_roster = 0;
    stream.open |= !std::exchange(stream.known, true);
    stream.end = end;
    interrupt(origin, Verdict::kSeek, now);
  }
}

void Replicator::on_candidates(std::vector<streams::Extract> candidates) {
  std::stable_sort(candidates.begin(), candidates.end(),
                   [](const auto& left, const auto& right) { return left.origin < right.origin; });
  for (auto next = candidates.begin(); next != candidates.end();) {
    const MemberId origin = next->origin;
    Stream& stream = at(origin);
    const bool wanted =
        stream.open && stream.can_judge && !stream.paused && !stream.hold && stream.verdict == Verdict::kNone;
    Checks::Run run;
    for (; next != candidates.end() && next->origin == origin; ++next) {
      if (!wanted || next->offset != stream.expected) continue;
      stream.expected += next->bytes.size();
      run.push_back(std::move(*next));
    }
    checks_.add(origin, std::move(run));
  }
}

void Replicator::supply(std::vector<streams::Extract> candidates, Instant now) {
  const MemberId origin = candidates.front().origin;
  if (!idle(origin) || candidates.front().offset != taken(origin).offset) return;
  Offset& limit = at(origin).gate.limit;
  limit = std::max(limit, candidates.back().offset + candidates.back().bytes.size());
  restart(origin, now);
  on_candidates(std::move(candidates));
}

// A cutoff that is not final is a promise to the origin. It binds neither the origin nor the governors.
// A withdrawal must be stored first, or a crash would leave the block there, and void.
bool Replicator::is_cut_off(const ledger::BlockHeader& block) const {
  const auto is_cut_off_in = [&](const Memory& memory) {
    const Cutoffs& cutoffs = memory.cutoffs_of(block.origin);
    return block.origin == context_.self || context_.end_of(block.origin) != nullptr
               ? cutoffs.void_after(block.incarnation, block.height).has_value()
               : cutoffs.exclude(block.incarnation, block.height);
  };
  return is_cut_off_in(keeper_.latest()) || is_cut_off_in(keeper_.stored());
}

// The governors may have closed a stream at such blocks before anybody knew that they were void. Then those
// stand that lead to its end. If that is not known of this one, the stream is traced.
bool Replicator::leads_to_end(const SignedBlock& block, Instant now) {
  const MemberId origin = block.header.origin;
  const ledger::Tip end = context_.last_tip_of(origin);
  if (const ledger::Digest* hash = lineages_.ancestor(end, block.header.height)) return *hash == block.hash;
  lineages_.trace(origin, taken(origin), end, now);
  return false;
}

// One that its origin has signed, and that goes back to an older roster, is plainly flawed whatever the
// voters say.
bool Replicator::is_barred(const SignedBlock& block, Instant now) const {
  const std::optional<Revocations::Bar> bar = revocations_.bars(block, now);
  if (!bar || bar->producer == nullptr) return bar.has_value();
  const ledger::StreamState* state = states_.state_at(block.header.origin, at(block.header.origin).taken);
  return state == nullptr || block.header.terms.roster_version >= state->roster_version;
}

// They are asked about all that has been checked, so that a long history does not take a round trip a block.
bool Replicator::awaits_voters(MemberId origin, Instant now) {
  const Stream& stream = at(origin);
  const auto is_next_barred = [&] {
    return std::ranges::any_of(checks_.of(origin).front().verified->blocks,
                               [&](const SignedBlock& block) { return is_barred(block, now); });
  };
  if (!is_next_barred()) return false;
  std::vector<const SignedBlock*> chain;
  for (const Checks::Check& check : checks_.of(origin)) {
    if (!check.verified || check.verified->blocks.empty() ||
        check.verified->blocks.front().header.previous !=
            (chain.empty() ? stream.taken.hash : chain.back()->hash))
      break;
    for (const SignedBlock& block : check.verified->blocks) chain.push_back(&block);
  }
  revocations_.study(stream.taken, chain, now);
  return !chain.empty() && is_next_barred() && revocations_.appeal(stream.taken, chain, now);
}

void Replicator::take_checked(MemberId origin, Instant now) {
  Stream& stream = at(origin);
  const ledger::Tip before = stream.taken;
  Blocks blocks;
  std::optional<Verdict> verdict = Verdict::kNone;
  std::size_t charge = 0;
  while (verdict == Verdict::kNone && !checks_.of(origin).empty() && checks_.of(origin).front().verified &&
         !awaits_voters(origin, now)) {
    Checks::Check check = checks_.take(origin);
    const std::size_t taken_before = blocks.size();
    verdict = take(origin, check, blocks, now);
    if (verdict) {
      charge += check.charge;
    } else {
      checks_.put_back(origin, std::move(check), blocks.size() - taken_before);
    }
  }
  blocks.empty() ? checks_.release(origin, charge) : append(origin, before, std::move(blocks), charge);
  if (!verdict && hold(origin, now)) return;
  if (verdict != Verdict::kNone) {
    const bool is_in_vain = ++stream.failures % kRejectsInARow == 0;
    return interrupt(origin, verdict && !is_in_vain ? *verdict : Verdict::kPause, now);
  }
  if (stream.hold && checks_.of(origin).empty()) interrupt(origin, Verdict::kSeek, now);
}

// The multicast cannot push candidates out, and an origin can put its word off. So a hold lasts for a lease,
// and all streams together hold no more than the largest run.
bool Replicator::hold(MemberId origin, Instant now) {
  Stream& stream = at(origin);
  if (stream.hold) return now - stream.hold->since <= context_.periods.lease();
  const auto is_stale = [&](const Checks::Check& it) { return it.is_begun && it.roster != context_.roster; };
  if (std::ranges::any_of(checks_.of(origin), is_stale)) return false;
  std::size_t room = context_.settings.block_bytes_max() + Checks::kRunBytesMax;
  for (const Stream& other : streams_) room -= other.hold ? other.hold->bytes : 0;
  const std::size_t bytes = checks_.keep_first(origin, room);
  if (bytes == 0) return false;
  stream.hold = Hold{now, bytes};
  context_.carrier.suspend_after(origin, checks_.of(origin).back().end, now);
  return true;
}

std::optional<Replicator::Verdict> Replicator::take(MemberId origin, Checks::Check& check, Blocks& taken,
                                                    Instant now) {
  Stream& stream = at(origin);
  auto& [blocks, sound, flaw] = *check.verified;
  // An incarnation adopts all that it builds on.
  const bool adopted = !blocks.empty() && blocks.back().header.incarnation >= stream.gate.incarnation;
  std::size_t count = 0;
  for (; count < blocks.size() && blocks[count].header.follows(stream.taken); ++count) {
    const ledger::Tip tip = blocks[count].tip_after(stream.taken);
    const ledger::Incarnation author = (adopted ? blocks.back() : blocks[count]).header.incarnation;
    const bool is_fenced = (!adopted && tip.offset > stream.gate.limit) || tip.offset > stream.end ||
                           (is_cut_off(blocks[count].header) && !leads_to_end(blocks[count], now));
    const std::optional<Offset> limit =
        is_fenced ? Offset{0} : ends_.limit(origin, author, stream.gate.incarnation, now);
    if (tip.offset > limit.value_or(0)) {
      if (tip.offset <= stream.end) stream.gated_at = stream.taken;
      if (!limit) return std::nullopt;
      ++outbox_.counters.blocks_fenced;
      return Verdict::kPause;
    }
    if ((count < sound || blocks[count].retirement) && is_barred(blocks[count], now)) {
      if (revocations_.is_forged(blocks[count])) break;
      set_flaw(origin, revocations_.objection(blocks[count], now));
      return Verdict::kPause;
    }
    if (count == sound && !flaw) {
      await_roster(origin, blocks[count].header.terms.roster_version);
      return Verdict::kPause;
    }
    const bool may_be_genuine =
        count == sound && may_name_void_roster(blocks[count].header, *context_.roster);
    set_flaw(origin, count == sound ? flaw : states_.advance(blocks[count], tip),
             may_be_genuine ? StreamFault::Kind::kStalled : StreamFault::Kind::kInvalid);
    if (stream.flaw) {
      ++outbox_.counters.blocks_rejected;
      return Verdict::kPause;
    }
    vouching_.on_taken(origin, tip.height, now);
    stream.taken = tip;
    stream.incarnation = blocks[count].header.incarnation;
    stream.failures = 0;
    taken.push_back(std::move(blocks[count]));
  }
  if (count == check.candidates) return Verdict::kNone;
  ++outbox_.counters.blocks_rejected;
  return Verdict::kReject;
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

void Replicator::set_flaw(MemberId origin, ledger::BlockFlaw flaw, StreamFault::Kind kind) {
  const bool is_proven = kind == StreamFault::Kind::kInvalid;
  if (at(origin).flaw.has_value() == flaw.has_value() &&
      (!flaw || feed_.stream(origin).is_invalid() == is_proven))
    return;
  at(origin).flaw = std::move(flaw);
  at(origin).flawed_under = at(origin).flaw ? context_.roster : nullptr;
  if (!at(origin).flaw) return feed_.set(origin, &Feed::Stream::refused, std::nullopt);
  const std::string name = context_.name_of(origin);
  const std::string text =
      is_proven ? fmt::format("{} has signed a block that is not valid, and its stream stops before it: {}",
                              name, *at(origin).flaw)
                : fmt::format("the stream of {} is stalled: {}", name, *at(origin).flaw);
  outbox_.alarm(is_proven ? "invalid" : "stalled", origin, text);
  // Of its own stream, a node that recovers offers nothing.
  feed_.set(origin, &Feed::Stream::refused,
            Feed::Stream::Stop{kind, origin == context_.self ? 0 : taken(origin).next_sequence, text});
}

void Replicator::append(MemberId origin, const ledger::Tip& before, Blocks blocks, std::size_t charge) {
  ++at(origin).writes;
  const ledger::Tip end = at(origin).taken;
  const std::uint64_t batches = end.next_sequence - blocks.front().header.first_sequence;
  std::uint64_t bytes = 0;
  for (const ledger::HashedBlock& block : blocks) bytes += block.bytes.size();
  auto finish = [this, origin, end, batches, bytes, charge, tips = sealed_tips(before, blocks)](
                    const absl::Status& status, Instant now) {
    if (status.ok()) {
      at(origin).pauses = 0;
      at(origin).grew_at = now;
      at(origin).grew_to = end.offset;
      outbox_.counters.batches_received += batches;
      outbox_.counters.bytes_received += bytes;
      context_.carrier.accept(origin, end.offset, now);
      on_stored_(tips);
      on_growth_(origin, end);
    }
    on_written(origin, status, now);
    checks_.release(origin, charge);
  };
  if (origin != context_.self) return writer_.append(std::move(blocks), std::move(finish));
  context_.run(
      Executor::kOriginLog,
      [&archive = context_.archive, own = std::vector<ledger::HashedBlock>{blocks.begin(), blocks.end()}] {
        TALLYRUN_TRY(archive.append(own));
        return archive.sync(store::Store::kOrigin);
      },
      std::move(finish));
}

void Replicator::on_written(MemberId origin, const absl::Status& status, Instant now) {
  --at(origin).writes;
  at(origin).last_write_failed = !status.ok();
  if (status.ok()) return conclude(origin, now);
  if (now - complained_at_ > context_.periods.lease()) {
    outbox_.alarm("disk", fmt::format("cannot store the stream of {}: {}", context_.name_of(origin),
                                      status.ToString()));
    complained_at_ = now;
  }
  interrupt(origin, Verdict::kPause, now);
}

void Replicator::tick(Instant now) {
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    const MemberId origin = member_at(index);
    if (at(origin).hold) take_checked(origin, now);
    if (!at(origin).paused || !at(origin).open || now < at(origin).resume_at) continue;
    if (context_.archive.failure(context_.archive.store_of(origin)).ok()) restart(origin, now);
  }
}

bool Replicator::is_underway(MemberId origin, Instant now) const {
  if (stuck(origin) || cannot_store(origin) || !idle(origin)) return false;
  if (!checks_.of(origin).empty()) return !checks_.of(origin).front().verified;
  return context_.carrier.has_gathered(origin, now - context_.periods.exchange());
}

void Replicator::set_gate(MemberId origin, Gate gate, Instant now) {
  Stream& stream = at(origin);
  if (std::exchange(stream.gate, gate) != gate && stream.paused && stream.open) restart(origin, now);
}

void Replicator::set_open(MemberId origin, bool open, Instant now) {
  if (std::exchange(at(origin).open, open) != open) interrupt(origin, Verdict::kSeek, now);
}

void Replicator::restart(MemberId origin, Instant now) {
  at(origin).hold ? take_checked(origin, now) : interrupt(origin, Verdict::kSeek, now);
}

void Replicator::jump(MemberId origin, const ledger::Tip& tip, Instant now) {
  at(origin).jump = Jump{.to = tip};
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

void Replicator::cut(MemberId origin, const ledger::Tip& tip, Instant now) {
  at(origin).jump = Jump{.to = tip, .is_cut = true};
  interrupt(origin, Verdict::kSeek, now);
}

void Replicator::interrupt(MemberId origin, Verdict verdict, Instant now) {
  Stream& stream = at(origin);
  checks_.clear(origin);
  // A rejection would not make the multicast gather again.
  if (std::exchange(stream.hold, std::nullopt)) verdict = std::max(verdict, Verdict::kSeek);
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
      stream.open && !is_complete(origin) && ends_.admits(origin) && states_.prepare(origin, stream.taken);
  if (verdict == Verdict::kReject && stream.can_judge) return context_.carrier.reject(origin, now);
  stream.paused = verdict == Verdict::kPause;
  // Each try costs the network all that is gathered before the verdict.
  if (stream.paused)
    stream.resume_at = now + context_.periods.heartbeat * ((1 << std::min(stream.pauses++, 4)) - 1);
  context_.carrier.seek(origin, stream.taken.offset, now);
  if (stream.paused || !stream.can_judge) context_.carrier.suspend(origin);
  on_growth_(origin, stream.taken);
}

void Replicator::write_jump(MemberId origin, const Jump& jump) {
  ++at(origin).writes;
  ++outbox_.counters.jumps;
  context_.run(
      jump.is_cut ? Executor::kReplicaUpkeep : executor_of(origin),  // where damage is mended
      [&archive = context_.archive, origin, own = origin == context_.self, jump] {
        if (jump.keeps_files) return archive.set_aside(jump.to);
        if (own || jump.to.offset < archive.extent(origin).begin.offset)
          return archive.reset(origin, jump.to);
        if (jump.is_cut && before_damaged_end(archive, origin) != jump.to) return absl::OkStatus();
        if (jump.to.offset < archive.extent(origin).end.offset) return archive.cut(origin, jump.to);
        return skip_to(archive, origin, jump.to);
      },
      [this, origin](const absl::Status& status, Instant now) { on_written(origin, status, now); });
}

}  // namespace tallyrun::custody
