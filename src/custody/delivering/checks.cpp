#include "custody/delivering/checks.h"

namespace tallyrun::custody {
namespace {

// The signatures of more take several milliseconds.
constexpr std::uint64_t kBatchesUsualMax = 128;
constexpr std::size_t kBytesPerBatch = sizeof(ledger::Batch) + sizeof(ledger::Digest);
// Enough to fill the vector lanes, and little enough to stay in the cache from joining to checksumming.
constexpr std::size_t kGroupBytesMax = 384 << 10;

// None of a run that was voided.
std::vector<Slice> blocks_of(const Checks::Run* run) {
  std::vector<Slice> blocks;
  if (run == nullptr) return blocks;
  for (const streams::Extract& candidate : *run) blocks.push_back(candidate.bytes.slice());
  return blocks;
}

// No more than they have room for.
std::uint64_t batches_claimed(std::span<const Slice> candidates) {
  std::uint64_t batches = 0;
  for (const Slice& candidate : candidates) {
    const auto header = ledger::parse_block_header(candidate.view()).value_or(ledger::BlockHeader{});
    batches += std::min<std::uint64_t>(header.batch_count, candidate.size() / sizeof(ledger::Signature));
  }
  return batches;
}

std::size_t charge_for(const CheckedRun& run) {
  std::size_t bytes = 0;
  for (const ledger::HashedBlock& block : run.blocks)
    bytes += sizeof block + block.batches.size() * kBytesPerBatch;
  return bytes;
}

}  // namespace

// A run that still waits grows, so that a stream which gets one job at a time keeps up all the same.
void Checks::add(MemberId origin, Run candidates) {
  std::list<Check>& checks = streams_[origin].checks;
  const auto may_grow = [](const Check& check) {
    return !check.is_begun && check.executor == Executor::kCompute && check.bytes < kRunBytesMax;
  };
  for (streams::Extract& candidate : candidates) {
    if (checks.empty() || !may_grow(checks.back()))
      checks.push_back({.id = ++last_id_, .run = std::make_shared<Run>()});
    ++checks.back().candidates;
    checks.back().bytes += candidate.bytes.size();
    checks.back().end = candidate.offset + candidate.bytes.size();
    checks.back().run->push_back(std::move(candidate));
  }
  begin_checks(origin);
}

Checks::Check Checks::take(MemberId origin) {
  std::list<Check>& checks = streams_[origin].checks;
  Check first = std::move(checks.front());
  checks.pop_front();
  return first;
}

void Checks::release(MemberId origin, std::size_t charge) {
  account(origin, -static_cast<std::ptrdiff_t>(charge));
  begin_checks(origin);
}

// A job gives back its own charge when it ends.
void Checks::clear(MemberId origin) {
  for (const Check& check : std::exchange(streams_[origin].checks, {})) {
    if (check.verified) account(origin, -static_cast<std::ptrdiff_t>(check.charge));
  }
}

// Each stream has an equal share, and beyond that all draw on a pool. A run of any size goes when nothing
// before it is charged, so a stream that is held back always has something under way whose end lets it go on.
bool Checks::has_room(const Stream& stream, const Check& check) const {
  if (stream.jobs >= kJobsMax) return false;
  const std::size_t pool = context_.settings.checking_bytes();
  if (charged_ + check.charge <= pool || stream.charged + check.charge <= pool / context_.id_limit)
    return true;
  if (&check != &stream.checks.front()) return false;
  std::size_t behind = 0;
  for (const Check& other : stream.checks) behind += other.is_begun ? other.charge : 0;
  return stream.charged == behind;
}

void Checks::begin_checks(MemberId origin) {
  Stream& stream = streams_[origin];
  for (Check& check : stream.checks) {
    if (check.is_begun) continue;
    if (!has_room(stream, check)) return;
    begin(origin, check);
  }
}

void Checks::begin(MemberId origin, Check& check) {
  check.is_begun = true;
  check.roster = context_.roster;
  ++streams_[origin].jobs;
  account(origin, static_cast<std::ptrdiff_t>(check.charge));
  const auto add_to = [&](Group& group) {
    group.bytes += check.bytes;
    group.entries.push_back({origin, check.id, check.charge, check.run});
  };
  const bool shares = check.executor == Executor::kCompute;
  if (const std::shared_ptr<Group> latest = shares ? latest_.lock() : nullptr) {
    const std::lock_guard lock{latest->mutex};
    if (!latest->has_begun && latest->roster == check.roster && latest->bytes + check.bytes <= kGroupBytesMax)
      return add_to(*latest);
  }
  const auto group = std::make_shared<Group>();
  group->roster = check.roster;
  add_to(*group);
  if (shares) latest_ = group;
  start(group, check.executor);
}

void Checks::start(const std::shared_ptr<Group>& group, Executor executor) {
  context_.run(
      executor, [group, executor] { return group->check(executor); },
      [this, group](std::vector<Outcome> outcomes, Instant now) {
        for (std::size_t index = 0; const Group::Entry& entry : group->entries) {
          --streams_[entry.origin].jobs;
          account(entry.origin, -static_cast<std::ptrdiff_t>(entry.charge));
          on_done(entry.origin, entry.id, std::move(outcomes[index++]), now);
          begin_checks(entry.origin);
        }
      });
}

// Only the worker may read a run, so it is the worker that finds one too long for its executor.
std::vector<Checks::Outcome> Checks::Group::check(Executor executor) {
  std::unique_lock lock{mutex};
  has_begun = true;
  lock.unlock();
  std::vector<Outcome> outcomes(entries.size());
  std::vector<UncheckedRun> runs(entries.size());
  std::uint64_t batches_taken = 0;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    std::vector<Slice> blocks = blocks_of(entries[index].unless_voided.lock().get());
    const std::uint64_t batches = executor == Executor::kBulk ? 0 : batches_claimed(blocks);
    if (batches > kBatchesUsualMax) {
      outcomes[index] = Claimed{batches};
    } else if (batches_taken >= kBatchesUsualMax) {
      outcomes[index] = Postponed{};
    } else {
      batches_taken += batches;
      runs[index] = {entries[index].origin, std::move(blocks)};
    }
  }
  std::vector<CheckedRun> checked = check_runs(*roster, runs);
  for (std::size_t index = 0; index < entries.size(); ++index) {
    if (std::holds_alternative<CheckedRun>(outcomes[index])) outcomes[index] = std::move(checked[index]);
  }
  return outcomes;
}

void Checks::on_done(MemberId origin, std::uint64_t id, Outcome outcome, Instant now) {
  std::list<Check>& checks = streams_[origin].checks;
  const auto check = std::ranges::find(checks, id, &Check::id);
  if (check == checks.end()) return;
  if (std::holds_alternative<Postponed>(outcome)) {
    check->is_begun = false;
    return;
  }
  if (const auto* claimed = std::get_if<Claimed>(&outcome)) {
    check->is_begun = false;
    check->executor = Executor::kBulk;
    check->charge = claimed->batches * kBytesPerBatch;
    return;
  }
  check->run = nullptr;
  check->verified = std::get<CheckedRun>(std::move(outcome));
  check->charge = charge_for(*check->verified);
  account(origin, static_cast<std::ptrdiff_t>(check->charge));
  on_verified_(origin, now);
}

void Checks::account(MemberId origin, std::ptrdiff_t bytes) {
  streams_[origin].charged += bytes;
  charged_ += bytes;
}

}  // namespace tallyrun::custody
