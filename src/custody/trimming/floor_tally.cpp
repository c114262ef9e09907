#include "custody/trimming/floor_tally.h"

#include "quorum/counting.h"

namespace tallyrun::custody {
namespace {

// A node without a copy believes a tip that a weak quorum names, and a voter also the one that it has signed.
// So either the former must be left, or enough of the latter to agree on one.
std::uint64_t provable(const ledger::Roster& roster, std::vector<std::uint64_t> heights) {
  std::ranges::sort(heights, std::greater{});
  const std::size_t weak = roster.weak_quorum(), quorum = std::max(weak, roster.commit_quorum());
  for (std::size_t count = weak; count <= heights.size(); ++count) {
    if (count == quorum || heights[count - weak] == heights[count - 1]) return heights[count - 1];
  }
  return 0;
}

}  // namespace

void FloorTally::tick(Instant now) {
  if (!agreement_.is_beyond_doubt(now)) return;
  weak_quorum_ = context_.roster->weak_quorum();
  const std::vector<const ledger::FloorList*> lists = lists_.floors();
  const std::vector<store::Damage> damage = context_.archive.proven_damage();
  for (const ledger::Member* member : context_.roster->everybody()) {
    const std::uint64_t before = reached(member->id).height;
    count(member->id, without_lost_history(member->id, lists),
          std::ranges::count(damage, member->id, &store::Damage::origin) > 0);
    agree(member->id, reached(member->id).height != before, now);
  }
  const auto is_heard = [&](MemberId voter) { return lists_.last_floors_of(voter).version.counter > 0; };
  has_counted_ |=
      std::cmp_greater_equal(std::ranges::count_if(context_.other_voters, is_heard), context_.quorum_peers);
}

// Epochs never fall along a stream. So no committed block of this copy leads to a floor of an earlier one.
// Such floors may have counted while the copy was empty. That is taken back, though not at a liar's word.
std::vector<const ledger::FloorList*> FloorTally::without_lost_history(
    MemberId origin, std::vector<const ledger::FloorList*> lists) {
  const std::uint64_t settled = checkpoints_.settled(origin);
  // The copy may outgrow them between two ticks. The second is the block that this node would go by.
  const std::array blocks{
      checkpoints_.last_within(origin, {.height = settled}),
      checkpoints_.last_within(origin, {.height = std::min(settled, reached(origin).height)})};
  std::set<MemberId> astray;
  std::erase_if(lists, [&](const ledger::FloorList* list) {
    const ledger::VoterFloor& floor = list->of(origin);
    const bool is_lost = std::ranges::any_of(blocks, [&](const ledger::Checkpoint* it) {
      return it != nullptr && floor.tip.height >= it->tip.height && floor.epoch > 0 &&
             floor.epoch < it->seal.incarnation;
    });
    if (is_lost) astray.insert(list->signer);
    return is_lost;
  });
  if (astray.size() >= weak_quorum_) streams_[origin].reached = {};
  return lists;
}

// A voter's lists are neighbours.
void FloorTally::count(MemberId origin, std::span<const ledger::FloorList* const> lists, bool is_damaged) {
  constexpr std::size_t kNamingsMax = 12;
  using enum Checkpoints::Place;
  Stream& stream = streams_[origin];
  const std::uint64_t floor = floors_.height(origin);
  stream.sound = is_damaged || checkpoints_.is_stuck(origin) ? 0 : checkpoints_.settled(origin);
  std::vector<std::uint64_t> heights, sequences, ripe, on_copy, offsets;
  for (auto* values : {&heights, &sequences, &ripe, &on_copy, &offsets}) values->reserve(lists.size());
  stream.foreign = {};
  for (std::optional<MemberId> last; const ledger::FloorList* list : lists) {
    if (std::exchange(last, list->signer) != list->signer) {
      for (auto* values : {&heights, &sequences, &ripe, &on_copy, &offsets}) values->push_back(0);
    }
    const ledger::Tip& tip = list->of(origin).tip;
    offsets.back() = std::max(offsets.back(), tip.offset);
    if (list->roster_version >= context_.roster->version)
      ripe.back() = std::max(ripe.back(), list->of(origin).ripe);
    const Checkpoints::Place place =
        tip.height > floor ? checkpoints_.place_of(origin, tip.height, ledger::mark_of(tip.hash)) : kUnknown;
    if (place == kOnCopy || place == kUnknown) {
      heights.back() = std::max(heights.back(), tip.height);
      sequences.back() = std::max(sequences.back(), tip.next_sequence);
    }
    if (place == kOnCopy) on_copy.back() = std::max(on_copy.back(), tip.height);
    const bool is_settled = place == kOnCopy && tip.height <= stream.sound;
    if (!is_settled && tip.height > std::max(floor, stream.foreign.height) && is_foreign(origin, tip))
      stream.foreign = tip;
  }
  const std::size_t enough = weak_quorum_;
  stream.reached = {std::max(stream.reached.height, quorum::reached_by(enough, heights)),
                    std::max(stream.reached.next_sequence, quorum::reached_by(enough, std::move(sequences))),
                    quorum::reached_by(enough, std::move(ripe)),
                    stream.reached.provable,
                    quorum::reached_by(enough, std::move(on_copy)),
                    quorum::reached_by(enough, std::move(offsets))};
  if (stream.reached.provable < stream.reached.height)
    stream.reached.provable =
        std::max(stream.reached.provable, provable(*context_.roster, std::move(heights)));

  if (stream.foreign.height == 0) return stream.named.clear();
  for (const ledger::FloorList* list : lists) {
    std::deque<ledger::Tip>& named = stream.named[list->signer];
    for (const ledger::Tip& tip : {list->of(origin).taken, list->of(origin).tip}) {
      std::erase(named, tip);
      named.push_back(tip);
      if (named.size() > kNamingsMax) named.pop_front();
    }
  }
}

// The checkpoint may take a walk, so it waits until the floors have missed a round.
void FloorTally::agree(MemberId origin, bool has_risen, Instant now) {
  Stream& stream = streams_[origin];
  const std::uint64_t height = stream.reached.height;
  if (has_risen) stream.risen_at = now;
  stream.agreed = {};
  if (stream.reached.provable >= height || height > stream.sound || height <= floors_.height(origin) ||
      height >= lists_.last_floors_of(context_.self).of(origin).tip.height ||
      now - stream.risen_at < 2 * checkpoints_.round())
    return;
  const ledger::Checkpoint* there =
      checkpoints_.reach(origin, Checkpoints::Use::kAsked, {.height = height}, now);
  if (there != nullptr && there->tip.height == height) stream.agreed = there->tip;
}

const ledger::Tip& FloorTally::second_naming(MemberId origin) const {
  const ledger::Tip &agreed = streams_.of(origin).agreed, &taken = floors_.voted(origin).tip;
  return agreed.height > taken.height ? agreed : taken;
}

bool FloorTally::is_foreign(MemberId origin, const ledger::Tip& tip) const {
  if (tip.height > streams_.of(origin).sound) return true;
  const Checkpoints::Place place = checkpoints_.place_of(origin, tip.height, ledger::mark_of(tip.hash));
  return place == Checkpoints::Place::kElsewhere || place == Checkpoints::Place::kUnknown;
}

// The highest first.
std::vector<std::pair<ledger::Tip, std::vector<MemberId>>> FloorTally::namings(MemberId origin) const {
  std::vector<std::pair<ledger::Tip, std::vector<MemberId>>> namings;
  for (const auto& [voter, tips] : streams_.of(origin).named) {
    for (const ledger::Tip& tip : tips) {
      if (tip.height <= floors_.height(origin)) continue;
      const auto known = std::ranges::find(namings, tip, [](const auto& it) { return it.first; });
      (known != namings.end() ? *known : namings.emplace_back(tip, std::vector<MemberId>{}))
          .second.push_back(voter);
    }
  }
  std::ranges::stable_sort(namings, std::greater{}, [](const auto& it) { return it.first.height; });
  return namings;
}

}  // namespace tallyrun::custody
