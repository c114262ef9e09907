#include "custody/checking/buried_blocks.h"

#include "base/try.h"

namespace tallyrun::custody {

// One read in a tick, for the search that has waited longest.
void BuriedBlocks::tick(Instant now) {
  std::erase_if(searches_, [&](const auto& entry) { return !is_void_above(entry.first); });
  for (const auto& [origin, cutoffs] : keeper_.latest().cutoffs) {
    for (const auto& [cutoff, final] : cutoffs.is_final) {
      if (is_void_above({origin, cutoff}))
        searches_.try_emplace({origin, cutoff}, Search{cutoff.height + 1, replicator_.taken(origin).height});
    }
    tell_readers(origin);
  }
  const auto due_at = [](const auto& entry) {
    return entry.second.next > entry.second.last ? kNever : entry.second.due_at;
  };
  const auto first = std::ranges::min_element(searches_, {}, due_at);
  if (is_reading_ || first == searches_.end() || due_at(*first) > now) return;
  is_reading_ = true;
  context_.run(
      Executor::kReads,
      [&archive = context_.archive, key = first->first, from = first->second.next] {
        return search(archive, key, from);
      },
      std::bind_front(&BuriedBlocks::on_step, this, first->first));
}

// Once a node has all of a closed stream, the roster's hash decides what its readers get.
bool BuriedBlocks::is_void_above(const Key& key) const {
  const auto& [origin, cutoff] = key;
  if (origin == context_.self || !context_.roster->find_present_or_former(origin)) return false;
  const auto found = book_.of(origin).is_final.find(cutoff);
  return found != book_.of(origin).is_final.end() && found->second && !book_.is_refuted(origin) &&
         !replicator_.is_complete(origin);
}

absl::StatusOr<BuriedBlocks::Step> BuriedBlocks::search(store::Archive& archive, const Key& key,
                                                        std::uint64_t from) {
  constexpr std::size_t kStepBytes = 256 << 10;
  const auto& [origin, cutoff] = key;
  const store::Extent extent = archive.extent(origin);
  if (from <= extent.begin.height) return Step{extent.begin.height + 1};
  const absl::StatusOr<store::StoredBlock> first = archive.read_block(origin, from);
  TALLYRUN_TRY(first);
  const auto blocks = archive.read_blocks(origin, first->offset, kStepBytes);
  TALLYRUN_TRY(blocks);
  for (const store::StoredBlock& block : *blocks) {
    if (!cutoff.excludes(block.header.incarnation, block.header.height)) continue;
    const absl::StatusOr<store::StoredBlock> last = archive.read_block(origin, extent.end.height);
    return Step{block.header.height, true, last.ok() && last->header.incarnation == cutoff.incarnation};
  }
  return Step{from + blocks->size()};
}

void BuriedBlocks::move_on(Search& search, std::uint64_t next, Instant now) {
  search.is_found = search.is_disputed = false;
  search.due_at = now;
  search.next = next;
  if (next <= search.last || search.passed == 0) return;
  search.next = std::exchange(search.passed, 0);
  search.has_returned = true;
}

void BuriedBlocks::on_step(const Key& key, const absl::StatusOr<Step>& step, Instant now) {
  is_reading_ = false;
  if (!searches_.contains(key)) return;
  Search& search = searches_.at(key);
  const MemberId origin = key.first;
  search.last = std::min(search.last, replicator_.taken(origin).height);
  search.due_at = now + context_.periods.lease();
  if (!step.ok() && search.next <= search.last) {
    if (!absl::IsDataLoss(step.status()) || search.is_found || search.has_returned) return;
    if (search.passed == 0) search.passed = search.next;
    return move_on(search, search.next + 1, now);
  }
  if (!step.ok() || !step->is_found) return move_on(search, step.ok() ? step->next : search.next, now);
  search.next = step->next;
  search.is_disputed = std::exchange(search.is_found, true);
  if (step->is_own_work) void_blocks_.look_for(origin, search.next);
  for (const MemberId peer : context_.peers) book_.exchange(origin, peer);
}

void BuriedBlocks::tell_readers(MemberId origin) {
  std::optional<std::string> text;
  for (auto next = searches_.lower_bound({origin, {}});
       next != searches_.end() && next->first.first == origin; ++next) {
    const Search& search = next->second;
    if (text || !search.is_disputed || search.next > context_.archive.extent(origin).end.height) continue;
    text = fmt::format(
        "this node holds block {} of {}, which a recovery of that member has gone on without, by the word of "
        "every member; other members may never deliver it, nor those that follow",
        search.next, context_.name_of(origin));
  }
  if (feed_.set_dispute(origin, Feed::Ground::kBuriedBlock, text) && text)
    outbox_.alarm("void", origin, *text);
}

}  // namespace tallyrun::custody
