#include "multicast/relay/fan_out.h"

#include "multicast/wire/parity.h"

namespace tallyrun::multicast {
namespace {

constexpr std::size_t kAnnouncedMax = 40;  // so that a round's announcements take under half a datagram
constexpr std::size_t kFewDivisor = 4;     // up to a quarter of the receivers are few

}  // namespace

void FanOut::choose_receivers(bool meets_everyone, bool losing, const ServedFirst& served_first,
                              Instant now) {
  const ServedFirst before = std::exchange(served_first_, served_first);
  receivers_.clear();
  std::size_t audience = 0, seeing_loss = 0, flooded = 0;
  const auto add = [&](const Peer& peer) {
    if (!context_.is_live(peer, now) || peer.report.muted) return;
    if (audience_ == Audience::kServedFirst && !is_for(peer.id, served_first) && !is_for(peer.id, before))
      return;
    receivers_.push_back(peer.id);
    if (!is_for(peer.id, served_first)) return;  // it may only be owed what came before a change
    ++audience;
    seeing_loss += peer.report.sees_loss ? 1 : 0;
    flooded += peer.report.flooded ? 1 : 0;
  };
  std::vector<bool> is_neighbour(context_.peers.size());
  for (const MemberId id : context_.neighbours) is_neighbour[index_of(id)] = true;
  for (const Peer& peer : context_.peers) {
    if (meets_everyone && !is_neighbour[index_of(peer.id)]) add(peer);
  }
  std::for_each(context_.neighbours.rbegin(), context_.neighbours.rend(),
                [&](MemberId id) { add(context_.peer(id)); });
  announcing_ = seeing_loss > 0 || losing;
  // Only while there are enough others for them to fetch it from.
  sparing_flooded_ = kFewDivisor * flooded <= audience;
}

void FanOut::begin_round(RelayQueue& queue, double bytes, RelayState state) {
  std::size_t size = context_.settings.datagram_bytes;
  for (const MemberId id : receivers_) size = std::min(size, context_.datagram_bytes_to(id));
  const std::size_t datagrams = Context::datagrams_for(bytes, size);
  TrainBuilder train{size};
  round_.announced = std::exchange(to_announce_, {});
  announcement_due_ = kNever;
  round_.state = state;
  round_.bytes = 0;
  train.add(state);
  for (const Sent& sent : round_.announced) train.add(sent);
  while (!queue.empty() && (round_.chunks.empty() || train.datagrams_full() < datagrams)) {
    const std::size_t share = share_of(queue.front(), train, datagrams, size);
    if (share == 0 || !pack(queue, share, train, datagrams)) break;
  }
  round_.packings = {train.finish_for(context_.self())};
  round_.receivers = receivers_;
  std::erase_if(round_.receivers, [&](MemberId id) {
    return !is_for(id, served_first_) &&
           std::ranges::none_of(round_.chunks, [&](const QueuedChunk& it) { return is_for(id, it); });
  });
  turn_ = 0;
}

void FanOut::restate(RelayState state) {
  round_.state = state;
  round_.packings = {pack_again(round_.packings.front().datagram_bytes)};
}

double FanOut::bytes_done() const {
  return is_in_round()
             ? static_cast<double>(round_.bytes * turn_) / static_cast<double>(round_.receivers.size())
             : 0;
}

// How much of the chunk belongs into the round, which leaves some room for riders. Each cut costs a head, and
// makes the rest a round late. So a chunk may end in half of that room, and is not begun for a sliver.
std::size_t FanOut::share_of(const QueuedChunk& chunk, const TrainBuilder& train, std::size_t datagrams,
                             std::size_t size) const {
  const std::size_t room = room_for_riders(datagrams, context_.peer(context_.self()).votes);
  if (room == 0 || is_parity(chunk.offset)) return chunk.bytes.size();
  const std::size_t heads = (datagrams - std::min(datagrams, train.size() / size)) *
                            chunk_header_size({Leg::kFanOut, chunk.origin, chunk.offset});
  const std::size_t left = datagrams * size - std::min(datagrams * size, train.size() + heads + room);
  if (chunk.bytes.size() <= left + room / 2) return chunk.bytes.size();
  if (round_.chunks.empty()) return std::max(left, room / 2);
  return left < 2 * room ? 0 : left;
}

// Moves up to `share` bytes of the queue's head into the round, as far as they fit a train of this many
// datagrams. True if that was all of it.
bool FanOut::pack(RelayQueue& queue, std::size_t share, TrainBuilder& train, std::size_t datagrams) {
  QueuedChunk& head = queue.front();
  std::size_t added = 0;
  do {
    const ChunkRun rest{Leg::kFanOut, head.origin, head.offset + added,
                        head.bytes.part(added, share - added)};
    added += train.add_some(rest, datagrams).bytes.size();
  } while (added < share && train.datagrams_full() < datagrams);
  round_.bytes += added;
  if (added == head.bytes.size()) {
    round_.chunks.push_back(std::move(head));
    queue.pop_front();
    return true;
  }
  round_.chunks.push_back(
      {head.origin, head.offset, head.bytes.part(0, added), head.at, {}, false, head.served_first});
  head.offset += added;
  head.bytes = head.bytes.after(added);
  return false;
}

std::vector<QueuedChunk> FanOut::abandon_round() {
  turn_ = round_.receivers.size();
  return std::exchange(round_.chunks, {});
}

std::vector<QueuedChunk> FanOut::end_round(Instant now) {
  const bool news_is_slow = context_.timing.have_interval(/*sees_loss=*/false) > context_.timing.trips(2);
  for (const QueuedChunk& entry : round_.chunks) {
    if (announcing_ || news_is_slow)
      announce({entry.origin, {entry.offset, entry.offset + entry.bytes.size()}});
  }
  if (announcing_ && !to_announce_.empty()) announcement_due_ = now + 2 * context_.timing.fan_out_round();
  return std::exchange(round_.chunks, {});
}

void FanOut::announce(const Sent& sent) {
  if (!to_announce_.empty() && to_announce_.back().origin == sent.origin &&
      to_announce_.back().range.end == sent.range.begin) {
    to_announce_.back().range.end = sent.range.end;
  } else if (to_announce_.size() < kAnnouncedMax) {
    to_announce_.push_back(sent);
  }
}

// Behind a flooded downlink or a congested path, a receiver is only told of a round, and fetches it nearby.
bool FanOut::is_told_only(const Peer& receiver) {
  return (receiver.report.flooded && sparing_flooded_) ||
         (receiver.core.congested() && !random_.chance(receiver.core.part_to_send()));
}

// Most receivers share a packing. An origin is spared its own bytes.
Train FanOut::next_train() {
  const Peer& receiver = context_.peer(round_.receivers[turn_++]);
  const bool told_only = is_told_only(receiver);
  const auto is_spared = [&](const QueuedChunk& entry) { return !is_for(receiver.id, entry); };
  const std::size_t size = context_.datagram_bytes_to(receiver.id);
  if (told_only || std::ranges::any_of(round_.chunks, is_spared))
    return pack_again(size, receiver.id, told_only);

  const Train& smallest = round_.packings.front();
  const bool will_do =
      smallest.datagram_bytes <= size && smallest.datagrams.size() + size > smallest.count() * size;
  auto packing =
      will_do ? round_.packings.begin() : std::ranges::find(round_.packings, size, &Train::datagram_bytes);
  if (packing == round_.packings.end()) packing = round_.packings.insert(packing, pack_again(size));
  return {receiver.id, packing->datagrams, packing->datagram_bytes};
}

Train FanOut::pack_again(std::size_t datagram_bytes, std::optional<MemberId> spared, bool told_only) const {
  TrainBuilder train{datagram_bytes};
  train.add(round_.state);
  bool has_news = !round_.announced.empty();
  for (const Sent& sent : round_.announced) train.add(sent);
  for (const QueuedChunk& entry : round_.chunks) {
    const ChunkRun run{Leg::kFanOut, entry.origin, entry.offset, entry.bytes};
    if (spared && !is_for(*spared, entry)) continue;
    has_news = true;
    told_only ? train.add(Sent{run.origin, run.range()}) : train.add_all(run);
  }
  // An origin that is spared the whole round has our receipts.
  return has_news || !spared ? train.finish_for(spared.value_or(context_.self())) : Train{};
}

}  // namespace tallyrun::multicast
