#include "multicast/origin/dispatcher.h"

#include "multicast/wire/parity.h"

namespace tallyrun::multicast {
namespace {

// A first hop's header is longer than a fan-out's by its sequence number and its age.
constexpr double kSequenceBytes = 8;
// And one of parity by its far offset.
constexpr std::size_t kParityOffsetBytes = 2;
constexpr int kRelaysTriedMax = 4;  // then the origin sends the chunk to everyone itself
// A little faster than we admit, so that what waits here drains. More so where no burst is allowed.
constexpr double kPaceWithBursts = 1.1, kPaceWithoutBursts = 1.6;
// A large block may take this part of the narrowest downlink, which other origins' blocks need too.
constexpr double kDownlinkDivisor = 10;
// The usual block size is a mean over about thirty blocks. Large ones weigh more, but none outweighs the
// rest.
constexpr double kStepOfUsual = 0.03, kStepOfUsualMax = 0.2;
// So many that a relay can tell one run's sequence numbers from another's.
constexpr SequenceNumber kFirstSequenceNumbers = SequenceNumber{1} << 34;

}  // namespace

void Dispatcher::on_plan(Instant now) {
  if (const Range withheld = audit_.poll(now); !withheld.empty()) withheld_ = withheld;
  redundancy_.on_plan(now);
  update_routes(now);
}

void Dispatcher::update_routes(Instant now) {
  const Instant kept_from =
      memory() < context_.memory_to_spare() ? now - context_.timing.round_trip_max : kNever;
  for (auto& [id, window] : windows_) window.forget_done(kept_from);
  routes_.update(windows_, block_bytes_usual_, now);
  own_relay_.set_queue_common(routes_.queue_common());
  rate_ = std::min({routes_.rate(), routes_.surge_max(), plan_.ceiling});
  burst_bytes_ = burst_allowed();
  pacer_.set_rate(pace(), 0s, now);
}

// A block that is long for its stream leaves faster than the stream, as far as relays and downlinks can bear.
Rate Dispatcher::pace() const {
  const Rate for_block = Rate::of(block_bytes_usual_, context_.timing.stream_burst());
  const auto for_sharers = [&](double sharers) {
    return std::min({for_block, routes_.capacity() / 2, plan_.intake_least / sharers});
  };
  // Haste that lasts as long as a standing queue is no burst, and would overflow the downlinks.
  const std::size_t bytes = std::max(bytes_waiting(), context_.report.place.value_or(Place{}).bytes);
  if (static_cast<double>(bytes) > plan_.allowance.bytes_in(context_.timing.standing_queue()))
    return std::max(rate_, for_sharers(std::max(kDownlinkDivisor, static_cast<double>(plan_.large_blocks))));
  return std::max(rate_ * (plan_.downlink_overflows ? kPaceWithoutBursts : kPaceWithBursts),
                  for_sharers(kDownlinkDivisor));
}

std::size_t Dispatcher::train_bytes(MemberId relay, Offset offset) const {
  const std::size_t size = context_.datagram_bytes_to(relay) - (is_parity(offset) ? kParityOffsetBytes : 0);
  const std::size_t datagrams = Context::datagrams_for(routes_.train_bytes(relay), size);
  // So that the relay need not cut it. A row of parity is of use only when it is whole.
  const std::size_t room = is_parity(offset) ? 0 : room_for_riders(datagrams, context_.peer(relay).votes);
  return datagrams * (size - static_cast<std::size_t>(Context::kChunkHeaderBytes + kSequenceBytes)) - room;
}

double Dispatcher::burst_allowed() const {
  // Even then a little is allowed, or a caller that polls once a turn could send only one train in each.
  if (plan_.downlink_overflows) return rate_.bytes_in(2 * context_.timing.host.turn);
  // A block leaves at once if the relays can soak it up, and the narrowest downlink's buffer can too.
  const Timing& timing = context_.timing;
  const double soaked_up = std::min(routes_.capacity().bytes_in(timing.relay_burst()),
                                    plan_.intake_least.bytes_in(timing.downlink_burst()));
  return std::max(rate_.bytes_in(timing.stream_burst()), soaked_up);
}

void Dispatcher::publish(Offset offset, Slice block, Instant now) {
  // After a cut, peers give up their parts of the dropped blocks only if they hear of the new end.
  if (!dispatched_end_ || offset < *dispatched_end_) {
    dispatched_end_ = offset;
    fresh_.clear();
    bytes_fresh_ = 0;
  }
  const auto size = static_cast<double>(block.size());
  double& usual = block_bytes_usual_;
  usual += (size - usual) * std::min(kStepOfUsualMax, kStepOfUsual * size / std::max(usual, 1.0));
  bytes_fresh_ += block.size();
  fresh_.push_back({offset, std::move(block), 0, now});
  // The plan is a second behind a surge, and the queues are not.
  if (!routes_.has_room()) return;
  Piece parity = redundancy_.parity_of(fresh_.back(), now);
  if (parity.bytes.empty() || parity.bytes.size() > memory_left()) return;
  bytes_fresh_ += parity.bytes.size();
  fresh_.push_back(std::move(parity));
}

void Dispatcher::send_again(Piece piece) {
  outbox_.counters.rerouted_bytes += piece.bytes.size();
  bytes_again_ += piece.bytes.size();
  again_.push_back(std::move(piece));
}

void Dispatcher::take_back(Relay::OwnChunks chunks) {
  for (auto& [offset, bytes] : chunks)
    returned_.push_back({offset, std::move(bytes), /*relays_tried=*/1, kLongAgo});
}

bool Dispatcher::on_receipt(MemberId from, const RelayReceipt& receipt, Instant now) {
  const auto window = windows_.find(from);
  if (window == windows_.end()) return false;
  window->second.on_receipt(receipt, context_.timing, returned_, now);
  return true;
}

void Dispatcher::poll(Instant now) {
  if (is_idle()) return;
  bool routes_stale = now - routes_.updated() > context_.timing.receipt_interval() / 2;
  for (auto& [id, window] : windows_) {
    const Peer& relay = context_.peer(id);
    if (now < window.check_due(relay, context_.timing)) continue;
    if (window.check(relay, context_.timing, returned_, now)) ++outbox_.counters.stalled_relays;
    // An echo clears the suspicion only if its probe is the younger of the two.
    if (relay.in_group && window.suspected(relay)) outbox_.send(id, relay.path.probe(true, now + 1us));
    routes_stale = true;
  }
  if (!routes_stale) return;
  update_routes(now);
  is_awaiting_ = std::ranges::any_of(
      windows_, [](const auto& entry) { return entry.second.memory() > 0 || entry.second.bytes_open() > 0; });
}

Instant Dispatcher::next_deadline() const {
  if (is_idle()) return kNever;
  // While work waits, the rate must follow our own relay's queue even if no datagram comes.
  Instant due = bytes_waiting() == 0 && !own_relay_.has_train()
                    ? kNever
                    : routes_.updated() + context_.timing.receipt_interval();
  for (const auto& [id, window] : windows_)
    due = std::min(due, window.check_due(context_.peer(id), context_.timing));
  return due;
}

Instant Dispatcher::train_due() const {
  return std::min(chunk_due(), own_relay_.has_train() ? kNever : padder_.train_due());
}

Instant Dispatcher::chunk_due() const {
  if (!returned_.empty()) return kLongAgo;
  const bool has_bytes = has_bytes_to_send_again() || (!fresh_.empty() && plan_.turn.for_next_block);
  return has_bytes ? pacer_.clear_at(burst_bytes_) : kNever;
}

Range Dispatcher::next_block() const {
  if (fresh_.empty() || is_parity(fresh_.front().offset)) return {};
  return {fresh_.front().offset, fresh_.front().offset + fresh_.front().bytes.size()};
}

Piece Dispatcher::take(std::size_t bytes_max) {
  std::deque<Piece>& source = !returned_.empty() ? returned_ : has_bytes_to_send_again() ? again_ : fresh_;
  Piece& head = source.front();
  // What has been cut to fit a datagram before is not cut again.
  if (&source == &returned_) bytes_max = std::max(bytes_max, context_.datagram_bytes);
  Piece piece{head.offset, head.bytes.part(0, std::min(bytes_max, head.bytes.size())), head.relays_tried,
              head.saved};
  head = {head.offset + piece.bytes.size(), head.bytes.after(piece.bytes.size()), head.relays_tried,
          head.saved};
  if (&source == &fresh_) {
    bytes_fresh_ -= piece.bytes.size();
    if (head.bytes.empty() && dispatched_end_ && !is_parity(head.offset))
      dispatched_end_ = std::max(*dispatched_end_, head.offset);
  } else if (&source == &again_) {
    bytes_again_ -= piece.bytes.size();
  } else {
    outbox_.counters.rerouted_bytes += piece.bytes.size();
  }
  if (head.bytes.empty()) source.pop_front();
  return piece;
}

// As much of the foremost block as will soon have left is shared out at once, so that the chunks with the
// longest way can go first. Its parity keeps away from the relay that had most of it.
void Dispatcher::book() {
  const Timing& timing = context_.timing;
  const double soon = std::min(burst_bytes_ + pacer_.rate().bytes_in(timing.stream_burst()),
                               context_.report.uplink.bytes_in(timing.one_way()));
  const Piece& block = fresh_.front();
  const std::optional<MemberId> avoided =
      is_parity(block.offset) ? std::optional{first_choice_} : std::nullopt;
  if (!avoided) first_choice_ = routes_.quickest();
  for (std::size_t bytes = 0; bytes < block.bytes.size() && static_cast<double>(bytes) <= soon;) {
    const std::size_t rest = block.bytes.size() - bytes;
    MemberId relay = routes_.quickest(avoided);
    // A slow relay would fill that datagram from its next chunk, and all that follow would take two rounds.
    if (!avoided && routes_.is_slow(relay) && rest < train_bytes(relay)) relay = routes_.surest();
    booked_.push_back({relay, std::min(train_bytes(relay, block.offset), rest)});
    bytes += booked_.back().bytes;
    routes_.charge(relay, static_cast<double>(booked_.back().bytes));
  }
  std::ranges::stable_sort(booked_, {}, [&](const Booking& it) { return routes_.way_through(it.relay); });
}

std::pair<MemberId, Piece> Dispatcher::assign() {
  if (returned_.empty() && !has_bytes_to_send_again()) {
    while (!booked_.empty() && !routes_.is_usable(booked_.back().relay)) booked_.pop_back();
    if (booked_.empty()) book();
    const auto [relay, bytes] = booked_.back();
    booked_.pop_back();
    return {relay, take(bytes)};
  }
  // Returned chunks go first, so one that every relay keeps handing back would hold up the whole stream.
  const bool is_shunned = !returned_.empty() && returned_.front().relays_tried >= kRelaysTriedMax;
  const MemberId relay = is_shunned          ? context_.self()
                         : returned_.empty() ? routes_.quickest()
                                             : routes_.surest();
  Piece piece = take(train_bytes(relay));
  routes_.charge(relay, static_cast<double>(piece.bytes.size()));
  return {relay, std::move(piece)};
}

std::optional<Train> Dispatcher::next_train(Instant now) {
  while (now >= chunk_due()) {
    if (!returned_.empty() && is_parity(returned_.front().offset)) {
      returned_.pop_front();  // it would come too late
      continue;
    }
    auto [relay, piece] = assign();
    pacer_.charge(static_cast<double>(piece.bytes.size()), now);
    if (!is_parity(piece.offset))
      audit_.on_assigned(relay, {piece.offset, piece.offset + piece.bytes.size()}, now);
    if (relay != context_.self()) return first_hop(relay, std::move(piece), now);
    own_relay_.add_own(piece.offset, std::move(piece.bytes), now, /*late=*/piece.relays_tried > 0,
                       piece.age(now));
  }
  return own_relay_.has_train() ? std::nullopt : padder_.next_train(now);
}

Train Dispatcher::first_hop(MemberId relay, Piece piece, Instant now) {
  auto found = windows_.find(relay);
  if (found == windows_.end())
    found = windows_
                .emplace(relay, SendWindow{random_.below(kFirstSequenceNumbers) / kFirstSequenceStep *
                                           kFirstSequenceStep})
                .first;
  SendWindow& window = found->second;
  is_awaiting_ = true;
  TrainBuilder train{context_.datagram_bytes_to(relay)};
  const Duration age = piece.age(now);
  while (!piece.bytes.empty()) {
    const ChunkRun added = train.add_some(
        {Leg::kFirstHop, context_.self(), piece.offset, piece.bytes, window.next_sequence(), 0, age},
        SIZE_MAX);
    for (std::size_t at = 0; at < added.bytes.size(); at += added.chunk_bytes)
      window.on_handed(
          {piece.offset + at, piece.bytes.part(at, added.chunk_bytes), piece.relays_tried + 1, piece.saved},
          now);
    piece = {added.range().end, piece.bytes.after(added.bytes.size()), piece.relays_tried, piece.saved};
  }
  return train.finish_for(relay);
}

std::size_t Dispatcher::memory_left() const {
  const std::size_t share = context_.memory_for_sending();
  return share - std::min(share, memory()) + context_.allowance_left();
}

std::size_t Dispatcher::memory() const {
  if (is_idle()) return 0;
  std::size_t bytes = bytes_waiting();
  for (const Piece& piece : returned_) bytes += piece.bytes.size();
  for (const auto& [id, window] : windows_) bytes += window.memory();
  return bytes;
}

}  // namespace tallyrun::multicast
