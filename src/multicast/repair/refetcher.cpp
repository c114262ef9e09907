#include "multicast/repair/refetcher.h"

namespace tallyrun::multicast {
namespace {

constexpr std::size_t kRunningMax = 16;  // every repair is compared with each of them
// By then two neighbours, the origin and two others have been asked.
constexpr int kAttemptsInVain = 5;

bool is_refused_by_all(const Refetcher::Job& job) {
  const Gap* first = job.gaps.after(0);
  // Attempts also fail through loss, which must not cost what has been fetched.
  const bool is_fruitless = job.bytes_fetched == 0 || job.refusals >= kAttemptsInVain;
  return is_fruitless && first != nullptr && !first->asked && first->attempts >= kAttemptsInVain;
}

}  // namespace

void Refetcher::add(MemberId origin, Range range) {
  cancel(origin, range);
  waiting_.push_back({origin, range, Gaps{}});
}

void Refetcher::cancel(MemberId origin, Range range) {
  for (std::list<Job>* jobs : {&running_, &waiting_}) {
    jobs->remove_if([&](const Job& job) { return job.origin == origin && job.range == range; });
  }
}

bool Refetcher::on_chunk(MemberId from, const Chunk& chunk, Instant now) {
  bool has_taken = false;
  running_.remove_if([&](Job& job) {
    if (job.origin != chunk.origin) return false;
    job.gaps.fill(chunk.range(), [&](const Gap& gap) {
      if (gap.asked != from) return false;
      std::memcpy(&job.bytes[gap.range.begin - job.range.begin], &chunk.bytes[gap.range.begin - chunk.offset],
                  gap.range.size());
      job.bytes_fetched += gap.range.size();
      job.progressed = now;
      job.refusals = 0;
      has_taken = true;
      job.suppliers.on_useful(from, /*is_repair=*/true, job.range.begin + job.bytes_fetched, now);
      return true;
    });
    if (!job.gaps.empty()) return false;
    next_tries_[job.origin] = job.suppliers.sole().for_next_try();
    outbox_.actions.refetched.push_back({job.origin, job.range.begin, Slice::adopt(std::move(job.bytes))});
    return true;
  });
  return has_taken;
}

void Refetcher::make_way(Instant now) {
  running_.remove_if([&](const Job& job) {
    const bool stuck = is_refused_by_all(job) || now - job.progressed > context_.timing.settling();
    if (stuck) waiting_.push_back({job.origin, job.range, Gaps{}});
    return stuck;
  });
}

bool Refetcher::poll(Instant now) {
  if (waiting_.empty()) return false;
  make_way(now);
  bool started = false;
  while (!waiting_.empty() && running_.size() < kRunningMax &&
         waiting_.front().range.size() <= context_.allowance_left()) {
    running_.splice(running_.end(), waiting_, waiting_.begin());
    Job& job = running_.back();
    job.gaps = Gaps{job.range.begin};
    job.gaps.extend(job.range.end, now);
    job.bytes.resize(job.range.size());
    job.progressed = now;
    job.suppliers.sole() = next_tries_[job.origin];
    started = true;
  }
  return started;
}

std::uint64_t Refetcher::bytes_fetched(MemberId origin, Range range) const {
  const auto job = std::find_if(running_.begin(), running_.end(),
                                [&](const Job& it) { return it.origin == origin && it.range == range; });
  return job == running_.end() ? 0 : job->bytes_fetched;
}

std::size_t Refetcher::memory() const {
  std::size_t bytes = 0;
  for (const Job& job : running_) bytes += job.bytes.size();
  return bytes;
}

}  // namespace tallyrun::multicast
