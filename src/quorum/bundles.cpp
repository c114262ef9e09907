#include "quorum/bundles.h"
#include "base/experiment.h"

namespace tallyrun::quorum {
namespace {

// Of one voter, in 10 kB at most. An honest one sends as many in about half a second.
constexpr std::size_t kWaitingMax = 32;

}  // namespace

void Bundles::add(MemberId voter, std::span<const Entry> bundle, Instant now) {
  STAT("bundles", 1);
  if (settle(voter, bundle)) return;
  STAT("waits", 1);
  if (waiting_of_[voter] == kWaitingMax) return void(to_ask_.insert(voter));
  ++waiting_of_[voter];
  waiting_.push_back({voter, {bundle.begin(), bundle.end()}, now});
}

bool Bundles::settle(MemberId voter, std::span<const Entry> bundle) {
  const Outcome outcome = count_(voter, bundle);
  STAT("misfit", outcome == Outcome::kMisfit);
  if (outcome == Outcome::kMisfit) to_ask_.insert(voter);
  return outcome != Outcome::kLacksBlock;
}

void Bundles::forget(MemberId voter) {
  drop_if([&](const Waiting& it) { return it.voter == voter; });
}

void Bundles::drop_if(const std::function<bool(const Waiting&)>& is_done) {
  std::erase_if(waiting_, [&](const Waiting& it) {
    const bool goes = is_done(it);
    if (goes) --waiting_of_[it.voter];
    return goes;
  });
}

// An overdue bundle stays until the single votes have had time to come, since its block may come first.
std::set<MemberId> Bundles::poll(Duration patience, Instant now) {
  if (std::exchange(has_new_block_, false))
    drop_if([&](const Waiting& it) { bool d = settle(it.voter, it.votes) || now - it.since > patience; if (d) STAT("waited_ms", ratio(now - it.since, 1ms)); return d; });
  deadline_ = kNever;
  for (Waiting& bundle : waiting_) {
    if (bundle.is_overdue) continue;
    if (const Instant due = bundle.since + scaled(patience, KNOB("STUCK", 0.25)); due > now) {
      deadline_ = due;
      break;
    }
    bundle.is_overdue = true;
    to_ask_.insert(bundle.voter);
  }
  return std::exchange(to_ask_, {});
}

}  // namespace tallyrun::quorum
