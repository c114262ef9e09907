#include "custody/delivering/lineages.h"

#include "custody/delivering/verify.h"

namespace tallyrun::custody {
namespace {

constexpr std::uint64_t kStepBytes = 1 << 20;

}  // namespace

const ledger::Digest* Lineages::ancestor(const ledger::Tip& named, std::uint64_t height) const {
  if (height == named.height) return &named.hash;
  const auto lineage = lineages_.find(named.hash);
  if (lineage == lineages_.end()) return nullptr;
  const auto found = lineage->second.ancestors.find(height);
  return found == lineage->second.ancestors.end() ? nullptr : &found->second.hash;
}

Lineages::Lineage& Lineages::lineage_of(MemberId origin, const ledger::Tip& named) {
  return lineages_.try_emplace(named.hash, Lineage{origin, {{named.height, named}}}).first->second;
}

bool Lineages::learn(MemberId origin, const ledger::Tip& named, std::span<const ledger::Tip> chain) {
  const auto is_known = [&](const ledger::Tip& tip) {
    const ledger::Digest* hash = ancestor(named, tip.height);
    return hash != nullptr && *hash == tip.hash;
  };
  bool is_news = false;
  for (auto tip = std::find_if(chain.rbegin(), chain.rend(), is_known); tip != chain.rend(); ++tip)
    is_news |= lineage_of(origin, named).ancestors.emplace(tip->height, *tip).second;
  return is_news;
}

void Lineages::trace(MemberId origin, const ledger::Tip& from, const ledger::Tip& named, Instant now) {
  if (!named.may_follow(from)) return;
  const ledger::Tip goal = lineage_of(origin, named).ancestors.upper_bound(from.height)->second;
  if (goal.height == from.height + 1 || !goal.may_follow(from)) return;
  if (const auto running = traces_.find(origin); running != traces_.end()) {
    if (running->second.named == named || running->second.is_checking) return;
    context_.carrier.cancel_refetch(origin, running->second.wanted);
  }
  fetch(origin, traces_[origin] = {.named = named, .goal = goal, .marks = {from}}, kStepBytes, now);
}

void Lineages::fetch(MemberId origin, Trace& trace, std::uint64_t bytes, Instant now) {
  const Offset begin = trace.marks.back().offset;
  bytes = std::min({bytes, trace.goal.offset - begin, std::uint64_t{context_.settings.block_bytes_max()}});
  trace.wanted = {begin, begin + bytes};
  context_.carrier.refetch(origin, trace.wanted, now);
}

void Lineages::on_refetched(const streams::Extract& extract) {
  const auto found = traces_.find(extract.origin);
  const Range range{extract.offset, extract.offset + extract.bytes.size()};
  if (found == traces_.end() || found->second.wanted != range) return;
  if (std::exchange(found->second.is_checking, true)) return;
  context_.run(
      Executor::kBulk,
      [roster = context_.roster, extract, from = found->second.marks.back()] {
        return walk(*roster, extract.origin, from, extract.bytes);
      },
      std::bind_front(&Lineages::on_step, this, extract.origin));
}

// The signatures prove nothing, but without one a supplier cannot lead the trace astray.
Lineages::Step Lineages::walk(const ledger::Roster& roster, MemberId origin, ledger::Tip from,
                              const Slice& bytes) {
  Step step;
  for (const SignedBlock& block :
       verify_run(roster.network, *roster.find_present_or_former(origin), whole_blocks_in(bytes))) {
    if (!block.header.follows(from)) return {.strays = true};
    step.tips.push_back(from = block.tip_after(from));
  }
  return step;
}

void Lineages::on_step(MemberId origin, const Step& step, Instant now) {
  Trace& trace = traces_.at(origin);
  trace.is_checking = false;
  if (step.strays) return void(traces_.erase(origin));
  // Either the supplier lied, or the next block is longer than what was asked for.
  if (step.tips.empty()) return fetch(origin, trace, 2 * trace.wanted.size(), now);

  const ledger::Tip& reached = step.tips.back();
  // The blocks that come first are proven one by one, in case those that wait do not reach the next mark.
  trace.marks.insert(trace.marks.end(), trace.marks.size() == 1 ? step.tips.begin() : step.tips.end() - 1,
                     step.tips.end());
  if (trace.goal.may_follow(reached)) {
    fetch(origin, trace, kStepBytes, now);
  } else {
    learn(origin, trace.named, trace.marks);
    traces_.erase(origin);
  }
  on_progress_(origin, now);
}

void Lineages::tick() {
  const auto height_held = [&](MemberId origin) { return context_.archive.extent(origin).end.height; };
  for (auto& [hash, lineage] : lineages_) {
    lineage.ancestors.erase(lineage.ancestors.begin(),
                            lineage.ancestors.upper_bound(height_held(lineage.origin)));
  }
  std::erase_if(lineages_, [](const auto& entry) { return entry.second.ancestors.empty(); });
  std::erase_if(traces_, [&](const auto& entry) {
    const auto& [origin, trace] = entry;
    const bool is_overtaken = !trace.is_checking && height_held(origin) > trace.marks.back().height;
    if (is_overtaken) context_.carrier.cancel_refetch(origin, trace.wanted);
    return is_overtaken;
  });
}

}  // namespace tallyrun::custody
