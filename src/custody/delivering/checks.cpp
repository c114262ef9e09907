#include "custody/delivering/checks.h"

namespace tallyrun::custody {
namespace {

// The signatures of more take several milliseconds.
constexpr std::uint64_t kBatchesUsualMax = 128;
constexpr std::size_t kBytesPerBatch = sizeof(ledger::Batch) + sizeof(ledger::Digest);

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

void Checks::put_back(MemberId origin, Check check, std::size_t blocks_taken) {
  std::vector<SignedBlock>& blocks = check.verified->blocks;
  blocks.erase(blocks.begin(), blocks.begin() + static_cast<std::ptrdiff_t>(blocks_taken));
  check.verified->sound -= blocks_taken;
  check.candidates -= blocks_taken;
  streams_[origin].checks.push_front(std::move(check));
}

void Checks::release(MemberId origin, std::size_t charge) {
  account(origin, -static_cast<std::ptrdiff_t>(charge));
  begin_checks(origin);
}

// A job gives back its own charge when it ends.
std::size_t Checks::keep_first(MemberId origin, std::size_t bytes) {
  std::list<Check>& checks = streams_[origin].checks;
  std::size_t kept = 0;
  for (const Check& check : checks) kept += check.bytes;
  for (; kept > bytes; checks.pop_back()) {
    kept -= checks.back().bytes;
    if (checks.back().verified) account(origin, -static_cast<std::ptrdiff_t>(checks.back().charge));
  }
  return kept;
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

// Only the worker may read a run, so it is the worker that finds one too long for its executor.
void Checks::begin(MemberId origin, Check& check) {
  check.is_begun = true;
  check.roster = context_.roster;
  ++streams_[origin].jobs;
  account(origin, static_cast<std::ptrdiff_t>(check.charge));
  context_.run(
      check.executor,
      [roster = context_.roster, origin, executor = check.executor,
       unless_voided = std::weak_ptr<const Run>{check.run}]() -> Outcome {
        const std::shared_ptr<const Run> run = unless_voided.lock();
        if (!run) return CheckedRun{};
        std::vector<Slice> blocks;
        for (const streams::Extract& candidate : *run) blocks.push_back(candidate.bytes.slice());
        const std::uint64_t batches = executor == Executor::kBulk ? 0 : batches_claimed(blocks);
        if (batches > kBatchesUsualMax) return Claimed{batches};
        return check_run(*roster, origin, blocks);
      },
      [this, origin, id = check.id, charge = check.charge](Outcome outcome, Instant now) {
        --streams_[origin].jobs;
        account(origin, -static_cast<std::ptrdiff_t>(charge));
        on_done(origin, id, std::move(outcome), now);
        begin_checks(origin);
      });
}

void Checks::on_done(MemberId origin, std::uint64_t id, Outcome outcome, Instant now) {
  std::list<Check>& checks = streams_[origin].checks;
  const auto check = std::ranges::find(checks, id, &Check::id);
  if (check == checks.end()) return;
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
