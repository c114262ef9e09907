#include "custody/checking/mender.h"

#include <numeric>

#include "store/blocks.h"

namespace tallyrun::custody {
namespace {

constexpr std::size_t kRepairsMax = 8;
// Mending goes backwards from the end. If nobody has that, all that was fetched before it is wasted.
constexpr std::uint64_t kFirstStepBytes = 4 << 10;
constexpr std::uint64_t kStepBytes = 1 << 20;
// Each step takes a few round trips to find a holder. So steps grow further for as long as they are quick: a
// slow one would keep its memory from the largest batches.
constexpr std::uint64_t kQuickStepBytes = 16 << 20;

}  // namespace

void Mender::tick(Instant now) {
  feed_.retry_reads();
  const std::vector<MemberId> origins = holes_.survey();
  if (origins.empty()) boundaries_.clear();
  for (auto next = repairs_.begin(); next != repairs_.end();)
    next = goes_on(next->first, next->second, now) ? std::next(next) : repairs_.erase(next);

  const std::size_t first = origins.empty() ? 0 : random_.below(origins.size());
  for (std::size_t seen = 0; seen < origins.size() && repairs_.size() < kRepairsMax; ++seen) {
    const MemberId origin = origins[(first + seen) % origins.size()];
    if (!repairs_.contains(origin)) begin(origin, now);
  }
}

// One that nobody can serve is given up after a while, so that the others get their turn.
bool Mender::goes_on(MemberId origin, Repair& repair, Instant now) {
  if (repair.writing) return true;
  const std::optional<Range> hole = holes_.ending_at(origin, repair.damage.end);
  if (hole && hole->begin <= repair.wanted.begin) {
    repair.damage = *hole;
    if (deserves_time(origin, repair, now)) return true;
    complain(origin, repair);
    holes_.on_failed(origin, *hole);
  }
  context_.carrier.cancel_refetch(origin, repair.wanted);
  return false;
}

void Mender::begin(MemberId origin, Instant now) {
  const Range range = holes_.choose(origin, random_);
  if (range.end > context_.archive.extent(origin).untrimmed) {
    outbox_.warn("damage", origin,
                 fmt::format("fetching the {} bytes {} to {} of the stream of {} again",
                             holes_.is_damaged(origin, range) ? "damaged" : "unreadable", range.begin,
                             range.end, context_.name_of(origin)));
  }
  fetch(origin, repairs_[origin] = {.damage = range},
        std::max(std::exchange(next_steps_[origin], 0), kFirstStepBytes), now);
}

// A time-out cannot tell a busy network from a block that is gone, and the remedies give batches up.
void Mender::complain(MemberId origin, const Repair& repair) {
  const bool damaged = holes_.is_damaged(origin, repair.damage);
  if (const auto holder = damaged ? holes_.find_holder(origin, repair.damage) : std::nullopt) {
    return outbox_.warn(
        "damage", origin,
        fmt::format("still fetching the bytes {} to {} of the stream of {}, which {} may have",
                    repair.wanted.begin, repair.wanted.end, context_.name_of(origin),
                    context_.name_of(*holder)));
  }
  const std::string_view advice =
      !damaged ? "they may be intact here, so look after the disk"
      : origin == context_.self
          ? "if no member has the batches behind them either, move the origin log aside, restart, and give "
            "the old "
            "log to `tallyrun resubmit`. Otherwise the governors can give them up with `tallyrun roster "
            "floor`, at "
            "such a member"
          : "if none has them, the governors can give them up with `tallyrun roster floor`";
  outbox_.alarm("damage", origin,
                fmt::format("no member has yet supplied the {} bytes {} to {} of the stream of {}; {}",
                            damaged ? "damaged" : "unreadable", repair.wanted.begin, repair.wanted.end,
                            context_.name_of(origin), advice));
}

// Only whole blocks can be kept, so on a slow path giving up would mean never to finish.
bool Mender::deserves_time(MemberId origin, Repair& repair, Instant now) {
  if (now < repair.complain_at) return true;
  const std::uint64_t fetched = context_.carrier.bytes_refetched(origin, repair.wanted);
  repair.complain_at = now + context_.periods.lease();
  return fetched >= std::exchange(repair.bytes_fetched, fetched) + kFirstStepBytes;
}

void Mender::fetch(MemberId origin, Repair& repair, std::uint64_t bytes, Instant now) {
  bytes = std::min({bytes, repair.damage.size(), std::uint64_t{context_.settings.block_bytes_max()}});
  fetch(origin, repair, {repair.damage.end - bytes, repair.damage.end}, now);
}

// No search has found where the last block begins, and a payload can see to that. But the hole begins with a
// block, so their lengths lead there.
void Mender::approach(MemberId origin, Repair& repair, Instant now) {
  std::set<Offset>& known = boundaries_[origin];
  known.insert(repair.damage.begin);
  const Offset begin = *std::prev(known.lower_bound(repair.damage.end));
  fetch(origin, repair, repair.damage.within({begin, begin + context_.settings.block_bytes_max()}), now);
  repair.is_approaching = true;
}

void Mender::on_approached(const streams::Extract& extract, Repair& repair, Instant now) {
  const std::vector<std::size_t> sizes = store::sizes_of_blocks(extract.bytes.view());
  if (sizes.empty()) {
    boundaries_.erase(extract.origin);  // some holder has lied
    return fetch(extract.origin, repair, kFirstStepBytes, now);
  }
  boundaries_[extract.origin].insert(std::reduce(sizes.begin(), sizes.end(), extract.offset));
  approach(extract.origin, repair, now);
}

void Mender::fetch(MemberId origin, Repair& repair, Range wanted, Instant now) {
  repair.wanted = wanted;
  repair.is_approaching = false;
  repair.bytes_fetched = 0;
  repair.asked_at = now;
  repair.complain_at =
      now + context_.periods.lease() * static_cast<int>(1 + repair.wanted.size() / kStepBytes);
  context_.carrier.refetch(origin, repair.wanted, now);
}

void Mender::on_refetched(streams::Extract extract, Instant now) {
  const MemberId origin = extract.origin;
  const auto repair = repairs_.find(origin);
  const Range range{extract.offset, extract.offset + extract.bytes.size()};
  if (repair == repairs_.end() || repair->second.writing || repair->second.wanted != range) return;
  if (range.end < repair->second.damage.end) return on_approached(extract, repair->second, now);
  repair->second.writing = true;
  context_.run(
      upkeep_of(context_.archive.store_of(origin)),
      [&archive = context_.archive, extract = std::move(extract), known = holes_.known_tip(origin)] {
        return archive.mend(extract.origin, extract.offset, extract.bytes.slice(), known);
      },
      [this, origin](const absl::Status& status, Instant then) { on_mended(origin, status, then); });
}

void Mender::on_mended(MemberId origin, const absl::Status& status, Instant now) {
  Repair& repair = repairs_.at(origin);
  repair.writing = false;
  if (status.ok()) {
    ++outbox_.counters.blocks_mended;
    const std::uint64_t bytes = repair.wanted.size();
    const bool was_quick = now - repair.asked_at < 2 * context_.periods.exchange();
    next_steps_[origin] =
        std::clamp(was_quick ? 2 * bytes : bytes / 2, std::min(8 * bytes, kStepBytes), kQuickStepBytes);
    repairs_.erase(origin);
    tick(now);
  } else if (absl::IsInvalidArgument(status)) {
    if (repair.is_approaching) boundaries_.erase(origin);
    const bool has_searched_all = repair.wanted.size() == context_.settings.block_bytes_max();
    if (has_searched_all && !repair.is_approaching) return approach(origin, repair, now);
    // Either the holder lied, or the last block is longer than what was asked for.
    fetch(origin, repair, 2 * repair.wanted.size(), now);
  }
}

}  // namespace tallyrun::custody
