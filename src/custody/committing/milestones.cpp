#include "custody/committing/milestones.h"

#include <bit>

#include "base/try.h"

namespace tallyrun::custody {
namespace {

using Tips = std::vector<ledger::Tip>;

// Of all streams together, in half a megabyte, and of each. The disk of a member that lags must hold a step
// of every stream.
constexpr std::size_t kMilestonesMax = 8192, kOfEachMin = 64, kOfEachMax = 256;

Offset step_for(Offset backlog_bytes, std::size_t streams) {
  return std::bit_ceil(backlog_bytes / std::clamp(kMilestonesMax / streams, kOfEachMin, kOfEachMax) + 1);
}

absl::StatusOr<ledger::Tip> first_tip_from(store::Archive& archive, MemberId origin, Offset offset) {
  const auto blocks = archive.read_blocks(origin, offset - 1, 1);
  TALLYRUN_TRY(blocks);
  return archive.tip_at(origin, blocks->empty() ? offset : blocks->front().range().end);
}

// One that cannot be read is left to the other voters.
Tips read_milestones(store::Archive& archive, MemberId origin, Range range, Offset step) {
  Tips tips;
  const auto multiple_after = [&](Offset offset) { return (offset / step + 1) * step; };
  for (Offset next = multiple_after(range.begin); next <= range.end; next = multiple_after(next)) {
    if (const absl::StatusOr<ledger::Tip> tip = first_tip_from(archive, origin, next); tip.ok())
      next = tips.emplace_back(*tip).offset;
  }
  return tips;
}

void thin_out(Tips& tips, Offset step) {
  const auto share_a_step = [&](const ledger::Tip& one, const ledger::Tip& other) {
    return one.offset / step == other.offset / step;
  };
  tips.erase(std::unique(tips.begin(), tips.end(), share_a_step), tips.end());
}

}  // namespace

absl::StatusOr<ledger::Tip> next_milestone(store::Archive& archive, MemberId origin, Offset offset,
                                           const ledger::Tip& last, Offset backlog_bytes,
                                           std::size_t streams) {
  const Offset step = step_for(backlog_bytes, streams), multiple = (offset + step - 1) / step * step;
  return multiple < last.offset ? first_tip_from(archive, origin, multiple) : last;
}

Milestones::Milestones(const Context& context, const Floors& floors, const quorum::Voting& voting)
    : context_{context},
      floors_{floors},
      voting_{voting},
      record_{parse_record<MilestonesRecord>(context.recall(MilestonesRecord::kName, store::Store::kReplicas))
                  .value_or(MilestonesRecord{})} {}

std::optional<ledger::Tip> Milestones::stand_in_for(MemberId origin, quorum::Height height) const {
  if (height >= context_.archive.extent(origin).begin.height || height > voting_.committed(origin).height)
    return std::nullopt;
  const auto found = record_.streams.find(origin);
  if (found == record_.streams.end()) return ledger::Tip{};
  const auto later = std::ranges::upper_bound(found->second, height, {}, &ledger::Tip::height);
  return later == found->second.begin() ? ledger::Tip{} : *std::prev(later);
}

// Nobody needs those that every member has released.
bool Milestones::are_noted(MemberId origin) const {
  const ledger::Tip& base = floors_.base(origin).tip;
  return !context_.is_voter(context_.self) || base.height <= floors_.height(origin) ||
         base.offset <= std::max(noted_.of(origin), context_.archive.extent(origin).whole_from().offset);
}

void Milestones::tick(Instant now) {
  for (const MemberId origin : context_.origins) {
    if (!are_noted(origin) && reading_.insert(origin).second) note(origin);
  }
  if (now < store_at_ || is_storing_ || !has_changed_) return;
  store_at_ = now + context_.periods.background();
  store();
}

void Milestones::note(MemberId origin) {
  const Range range{std::max(noted_.of(origin), context_.archive.extent(origin).whole_from().offset),
                    floors_.base(origin).tip.offset};
  const Offset step = step_for(range.end - floors_.known(origin).checkpoint.tip.offset, context_.id_limit);
  context_.run(
      context_.reads_of(origin),
      [&archive = context_.archive, origin, range, step] {
        return read_milestones(archive, origin, range, step);
      },
      [this, origin, range, step](const Tips& found, Instant) {
        Tips& tips = record_.streams[origin];
        // The trim may have been taken back since.
        std::erase_if(tips, [&](const ledger::Tip& it) { return it.offset > range.begin; });
        tips.insert(tips.end(), found.begin(), found.end());
        thin_out(tips, step);
        has_changed_ |= !found.empty();
        noted_[origin] = range.end;
        reading_.erase(origin);
      });
}

void Milestones::store() {
  for (auto& [origin, tips] : record_.streams)
    std::erase_if(tips,
                  [floor = floors_.height(origin)](const ledger::Tip& it) { return it.height < floor; });
  has_changed_ = false;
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

}  // namespace tallyrun::custody
