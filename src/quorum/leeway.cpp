#include "quorum/leeway.h"

namespace tallyrun::quorum {
namespace {

// The oldest stay. An origin saves in an epoch only once all before it is committed.
constexpr std::size_t kTailsMax = 4;

}  // namespace

void Leeway::on_promised(const Prepare& prepare, Epoch before, Height committed) {
  std::vector<Rank>& tails = tails_[prepare.member];
  if (prepare.kept.epoch >= before && tails.size() < kTailsMax) tails.push_back(prepare.kept);
  std::erase_if(tails, [&](const Rank& tail) { return tail.epoch > prepare.kept.epoch; });
  for (Rank& tail : tails) tail = std::min(tail, prepare.kept);
  std::erase_if(tails, [&](const Rank& tail) { return tail.height <= committed; });
  if (tails.empty()) forget(prepare.member);
}

bool Leeway::allows(MemberId origin, const Rank& block) const {
  const auto found = tails_.find(origin);
  const auto has_it = [&](const Rank& tail) { return tail.epoch == block.epoch && block <= tail; };
  return found != tails_.end() && block.epoch > 0 && std::ranges::any_of(found->second, has_it);
}

}  // namespace tallyrun::quorum
