#include "custody/delivering/lineages.h"

#include "ledger/block.h"

namespace tallyrun::custody {
namespace {

constexpr std::uint64_t kStepBytes = 1 << 20;
// Each try has another supplier. After so many, the node's copy may be of another history.
constexpr int kFailuresMax = 8;

// The block that ends `bytes`, if it is the one before `tip`. Its beginning is where a length and a header
// fit. A payload or a liar can imitate those, so only a few places are worth hashing.
std::optional<ledger::HashedBlock> last_block_in(const ledger::NetworkId& network, const Slice& bytes,
                                                 const ledger::Tip& tip) {
  constexpr int kPlacesMax = 16;
  int places = 0;
  for (std::size_t size = sizeof(ledger::Signature); size <= bytes.size() && places < kPlacesMax; ++size) {
    const ByteView rest = bytes.view().last(size);
    if (Reader{rest}.fixed<std::uint32_t>() != size) continue;
    const std::optional<ledger::BlockHeader> header = ledger::parse_block_header(rest);
    if (!header || header->height != tip.height || header->next_sequence() != tip.next_sequence) continue;
    ++places;
    absl::StatusOr<ledger::Block> block = ledger::parse_block(bytes.part(bytes.size() - size, size));
    if (!block.ok()) continue;
    ledger::HashedBlock hashed = ledger::hash_block(network, *std::move(block));
    if (hashed.hash == tip.hash) return hashed;
  }
  return std::nullopt;
}

// The tips before the whole blocks that end at `tip`, the latest first.
std::vector<ledger::Tip> walk_back(const ledger::NetworkId& network, Slice bytes, ledger::Tip tip) {
  std::vector<ledger::Tip> tips;
  while (const std::optional<ledger::HashedBlock> block = last_block_in(network, bytes, tip)) {
    const ledger::BlockHeader& header = block->header;
    tip = {tip.offset - block->bytes.size(), header.height - 1, header.first_sequence, header.previous};
    tips.push_back(tip);
    bytes = bytes.part(0, bytes.size() - block->bytes.size());
  }
  return tips;
}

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

bool Lineages::is_ancestor(const ledger::Tip& named, const ledger::Tip& tip) const {
  const ledger::Digest* hash = ancestor(named, tip.height);
  return hash != nullptr && *hash == tip.hash;
}

bool Lineages::learn(MemberId origin, const ledger::Tip& named, std::span<const ledger::Tip> chain) {
  const auto is_known = [&](const ledger::Tip& tip) { return is_ancestor(named, tip); };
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
  fetch(origin, traces_[origin] = {.named = named, .from = from, .reached = goal}, kStepBytes, now);
}

void Lineages::fetch(MemberId origin, Trace& trace, std::uint64_t bytes, Instant now) {
  const Offset end = trace.reached.offset;
  bytes = std::min({bytes, end - trace.from.offset, std::uint64_t{context_.settings.block_bytes_max()}});
  trace.wanted = {end - bytes, end};
  context_.carrier.refetch(origin, trace.wanted, now);
}

void Lineages::on_refetched(const streams::Extract& extract) {
  const auto found = traces_.find(extract.origin);
  const Range range{extract.offset, extract.offset + extract.bytes.size()};
  if (found == traces_.end() || found->second.wanted != range) return;
  if (std::exchange(found->second.is_checking, true)) return;
  context_.run(
      Executor::kBulk,
      [network = context_.network, bytes = extract.bytes.slice(), tip = found->second.reached] {
        return walk_back(network, bytes, tip);
      },
      std::bind_front(&Lineages::on_step, this, extract.origin));
}

void Lineages::on_step(MemberId origin, std::span<const ledger::Tip> tips, Instant now) {
  Trace& trace = traces_.at(origin);
  trace.is_checking = false;
  // Either the supplier lied, or the block is longer than what was asked for.
  if (tips.empty()) {
    if (++trace.failures < kFailuresMax) return fetch(origin, trace, 2 * trace.wanted.size(), now);
    return void(traces_.erase(origin));
  }
  trace.failures = 0;
  trace.reached = tips.back();
  const bool has_arrived = !trace.reached.may_follow(trace.from);
  // The blocks that come first are proven one by one, in case those that wait do not reach the next mark.
  for (const ledger::Tip& tip : has_arrived ? tips : tips.last(1))
    lineage_of(origin, trace.named).ancestors.emplace(tip.height, tip);
  if (has_arrived) {
    traces_.erase(origin);
  } else {
    fetch(origin, trace, kStepBytes, now);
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
    const bool is_overtaken = !trace.is_checking && height_held(origin) >= trace.reached.height;
    if (is_overtaken) context_.carrier.cancel_refetch(origin, trace.wanted);
    return is_overtaken;
  });
}

}  // namespace tallyrun::custody
