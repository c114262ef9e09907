#include "custody/committing/milestones.h"

namespace tallyrun::custody {
namespace {

// Of each stream. Thinning leaves no step above a sixteenth of the backlog.
constexpr std::size_t kMilestonesMax = 33;

void drop_the_most_crowded(std::vector<ledger::Tip>& tips) {
  const auto gap_without = [&](std::size_t index) { return tips[index + 1].offset - tips[index - 1].offset; };
  std::size_t chosen = 1;
  for (std::size_t index = 2; index + 1 < tips.size(); ++index) {
    if (gap_without(index) < gap_without(chosen)) chosen = index;
  }
  tips.erase(tips.begin() + static_cast<std::ptrdiff_t>(chosen));
}

}  // namespace

Milestones::Milestones(const Context& context, const Floors& floors, const quorum::Voting& voting)
    : context_{context},
      floors_{floors},
      voting_{voting},
      record_{parse_record<MilestonesRecord>(context.recall(MilestonesRecord::kName, store::Store::kReplicas))
                  .value_or(MilestonesRecord{})} {}

const ledger::Tip* Milestones::stand_in_for(MemberId origin, quorum::Height height) const {
  const auto found = record_.streams.find(origin);
  if (found == record_.streams.end() || height >= context_.archive.extent(origin).begin.height ||
      height > voting_.committed(origin).height)
    return nullptr;
  const std::vector<ledger::Tip>& tips = found->second;
  const auto later = std::ranges::upper_bound(tips, height, {}, &ledger::Tip::height);
  return later == tips.begin() ? nullptr : &*std::prev(later);
}

void Milestones::tick(Instant now) {
  if (now < look_at_) return;
  look_at_ = now + context_.periods.background();
  for (std::size_t index = 0; context_.is_voter(context_.self) && index < voting_.id_limit(); ++index)
    follow(member_at(index));
  if (is_storing_ || !std::exchange(has_changed_, false)) return;
  is_storing_ = true;
  context_.run(
      Executor::kReplicaUpkeep,
      [&archive = context_.archive, record = encode_record(record_)] {
        return archive.put(MilestonesRecord::kName, record, store::Store::kReplicas);
      },
      [this](const absl::Status& status, Instant) {
        is_storing_ = false;
        has_changed_ |= !status.ok();
      });
}

// Those that every member has released are harmless, so they are not worth a write.
void Milestones::follow(MemberId origin) {
  const quorum::Height floor = floors_.height(origin);
  if (floors_.base(origin).tip.height <= floor) return void(record_.streams.erase(origin));
  const ledger::Tip begin = context_.archive.extent(origin).begin;
  if (begin.height <= floor || begin.height > voting_.committed(origin).height) return;
  std::vector<ledger::Tip>& tips = record_.streams[origin];
  if (!tips.empty() && tips.back().height >= begin.height) return;
  std::erase_if(tips, [&](const ledger::Tip& it) { return it.height <= floor; });
  tips.push_back(begin);
  if (tips.size() > kMilestonesMax) drop_the_most_crowded(tips);
  has_changed_ = true;
}

}  // namespace tallyrun::custody
