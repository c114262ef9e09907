#include "custody/leaving/tail_transfer.h"

namespace tallyrun::custody {
namespace {

constexpr std::size_t kWindowBytes = 32 * TailPart::kBytesMax;
// A sixth of what a node may send to any peer in one-off messages, however busy it is.
constexpr std::size_t kBytesInLeaseMin = 8 * TailPart::kBytesMax;

}  // namespace

void serve_tail(const Context& context, Outbox& outbox, MemberId peer, const TailQuery& query) {
  if (context.roster->find(context.self) != nullptr || query.begin >= query.end) return;
  context.run(
      Executor::kOriginReads,
      [&archive = context.archive, self = context.self, query = query]() mutable {
        if (query.received == 0) {
          const auto first = archive.read_blocks(self, query.begin, 1);
          if (!first.ok() || first->empty()) return std::pair{query, Slice{}};
          query.begin = first->front().offset;
        }
        const Offset from = query.begin + std::min(query.received, query.end - query.begin);
        const Range window{from, from + std::min<std::uint64_t>(kWindowBytes, query.end - from)};
        // A copy, since the window is part of a block that may be far larger.
        const Slice bytes = archive.read_bytes(self, window).value_or(Slice{});
        return std::pair{query, Slice::adopt(Bytes{bytes.view().begin(), bytes.view().end()})};
      },
      [&outbox, peer](const std::pair<TailQuery, Slice>& found, Instant) {
        auto [place, window] = found;
        for (ByteView rest = window.view(); !rest.empty();) {
          const ByteView part = rest.first(std::min(rest.size(), TailPart::kBytesMax));
          outbox.send(peer, TailPart{place, {part.begin(), part.end()}});
          place.received += part.size();
          rest = rest.subspan(part.size());
        }
      });
}

TailTransfer::TailTransfer(const Context& context, Outbox& outbox, MemberId origin, Range wanted, Instant now)
    : context_{context}, outbox_{outbox}, origin_{origin}, range_{wanted}, judged_at_{now} {
  ask(now);
}

void TailTransfer::ask(Instant now) {
  asked_until_ = std::min<std::uint64_t>(bytes_.size() + kWindowBytes, range_.size());
  heard_at_ = now;
  outbox_.send(origin_, TailQuery{range_.begin, range_.end, bytes_.size()});
}

std::optional<streams::Extract> TailTransfer::on_part(const TailPart& part, Instant now) {
  const auto [begin, end, received] = part.place;
  const std::uint64_t slack = bytes_.empty() ? context_.settings.block_bytes_max() : 0;
  if (end != range_.end || begin > range_.begin || range_.begin - begin > slack || part.bytes.empty() ||
      received > end - begin || part.bytes.size() > end - begin - received)
    return std::nullopt;
  if (received == bytes_.size()) {
    if (bytes_.empty()) {
      range_.begin = begin;
      asked_until_ = std::min<std::uint64_t>(kWindowBytes, range_.size());
      bytes_.reserve(range_.size());
    }
    bytes_.insert(bytes_.end(), part.bytes.begin(), part.bytes.end());
    heard_at_ = now;
  }
  if (bytes_.size() == range_.size())
    return streams::Extract{origin_, begin, Slice::adopt(std::move(bytes_))};
  // Also if an earlier part of the window was lost.
  if (received + part.bytes.size() == asked_until_) ask(now);
  return std::nullopt;
}

bool TailTransfer::tick(Instant now) {
  if (now - heard_at_ > context_.periods.round_trip) ask(now);
  if (now - judged_at_ < context_.periods.lease()) return true;
  judged_at_ = now;
  return bytes_.size() >= std::exchange(size_when_judged_, bytes_.size()) + kBytesInLeaseMin;
}

}  // namespace tallyrun::custody
