#include "custody/committing/link_finder.h"

namespace tallyrun::custody {
namespace {

// A small part of any disk. It is thirty of the largest blocks that an origin drafts, each second.
constexpr Rate kReadRate = Rate::megabytes(32);
constexpr std::size_t kReadBytesMin = 16 << 10;

struct Found {
  absl::StatusOr<quorum::Link> link;
  std::size_t bytes_read = 0;
};

Found find(store::Archive& archive, MemberId origin, quorum::Height height) {
  const store::Extent extent = archive.extent(origin);
  for (const ledger::Tip& begin : {extent.begin, extent.whole_from()}) {
    if (begin.height == height) return {quorum::Link{begin}};
  }
  const absl::StatusOr<store::StoredBlock> block = archive.read_block(origin, height);
  if (!block.ok()) return {block.status()};
  const absl::StatusOr<ledger::Tip> tip =
      block->batches.empty() ? archive.tip_at(origin, block->range().end) : tip_after(*block);
  if (!tip.ok()) return {tip.status(), block->bytes.size()};
  return {quorum::Link{*tip, block->header.incarnation}, block->bytes.size()};
}

template <typename Map>
auto next_after(Map& map, MemberId& last) {
  const auto later = map.upper_bound(last);
  const auto next = later != map.end() ? later : map.begin();
  last = next->first;
  return next;
}

}  // namespace

absl::StatusOr<quorum::Link> read_link(store::Archive& archive, MemberId origin, quorum::Height height) {
  return find(archive, origin, height).link;
}

quorum::Lookup LinkFinder::take_next() {
  const auto client = next_after(wanted_, last_client_);
  auto& [heights, last_origin] = client->second;
  const auto stream = next_after(heights, last_origin);
  const quorum::Lookup lookup{client->first, stream->first, stream->second};
  heights.erase(stream);
  if (heights.empty()) wanted_.erase(client);
  return lookup;
}

void LinkFinder::poll(Instant now) {
  if (now < next_deadline()) return;
  next_read_ = kNever;
  const quorum::Lookup lookup = take_next();
  context_.run(
      context_.reads_of(lookup.origin),
      [&archive = context_.archive, lookup] { return find(archive, lookup.origin, lookup.height); },
      [this, lookup, began = now, cuts = cuts_](const Found& found, Instant) {
        next_read_ =
            began + kReadRate.time_for(static_cast<double>(std::max(found.bytes_read, kReadBytesMin)));
        if (found.link.ok() && cuts == cuts_) on_found_(lookup, *found.link);
      });
}

}  // namespace tallyrun::custody
