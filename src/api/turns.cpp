#include "api/turns.h"

namespace tallyrun::api {
namespace {

// A leap is drawn, since a node that has restarted does not know the last. Four million of them stay below
// 2^53, where JSON's numbers end.
constexpr std::uint64_t kLeapMin = 1 << 20, kLeapMax = std::uint64_t{1} << 32;

}  // namespace

Turns::Turn Turns::begin(ledger::ProducerId producer, std::uint64_t fresh, ledger::Incarnation epoch) {
  using Draw = std::uniform_int_distribution<std::uint64_t>;
  Last& last = last_[producer];
  // If the sum wraps round, there is no room for a leap.
  const std::uint64_t from = last.has_ended && last.epoch == epoch
                                 ? last.turn.first_number
                                 : fresh + Draw{kLeapMin, kLeapMax}(entropy_);
  last = {{Draw{1}(entropy_), std::max(fresh, from)}, epoch, /*has_ended=*/false};
  return last.turn;
}

void Turns::end(ledger::ProducerId producer, std::uint64_t id) {
  const auto found = last_.find(producer);
  if (found != last_.end() && found->second.turn.id == id) found->second.has_ended = true;
}

}  // namespace tallyrun::api
