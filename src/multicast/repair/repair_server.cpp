#include "multicast/repair/repair_server.h"

#include "multicast/repair/holders.h"

namespace tallyrun::multicast {
namespace {

// An honest member turns to others after a few refusals.
constexpr int kRefusalsTolerated = 50;
// Even a refusal takes the uplink, and ahead of all data. So each request is charged as one, against this
// part of the uplink: once shared out equally, and once more as a pool.
constexpr double kRefusalBytes = 16, kRefusalShare = 0.05;
constexpr Rate kRefusalsMin{1000};
constexpr auto kBytesPerHole = static_cast<std::size_t>(kRefusalBytes / kRefusalShare);
// Whoever has asked has turned to others by then.
constexpr Duration kReadTimeMax = 3s;

}  // namespace

void RepairServer::account(MemberId client, std::ptrdiff_t bytes) {
  clients_[client].bytes += bytes;
  bytes_ += bytes;
}

// We promise no more than we can send soon, and no member more than is then left for the others. One that
// has nothing waiting always gets a little, so that others' floods cannot shut it out.
std::size_t RepairServer::room_for(MemberId client) {
  const double soon = (context_.report.uplink * kRepairShare).bytes_in(context_.timing.answer_queue_max());
  const std::size_t limit = std::min(static_cast<std::size_t>(soon), context_.memory_for_repairs());
  const std::size_t waiting = clients_[client].bytes;
  const std::size_t little = std::min(kSmallDatagrams * context_.datagram_bytes, context_.answer_bytes_max());
  if (bytes_ >= context_.memory_for_repairs()) return 0;
  if (bytes_ + waiting >= limit) return waiting == 0 ? little : 0;
  return std::clamp(bytes_ == waiting ? limit : (limit - bytes_) / 2, little, context_.answer_bytes_max());
}

bool RepairServer::admits_request(MemberId from, Instant now) {
  const Rate pool = std::max(context_.report.uplink * kRefusalShare, kRefusalsMin);
  const Rate own = pool / static_cast<double>(context_.group.members.size());
  if (requests_.spend(from, kRefusalBytes, own, pool, context_.timing.liveness(), now)) return true;
  clients_[from].flooded_at = now;
  conduct_.of(from).on_excess_request(now);
  return false;
}

void RepairServer::on_request(MemberId from, const Request& request, Instant now) {
  const MemberId origin = request.origin;
  if (request.range.empty()) return;

  if (!reassembler_.has_stream(origin)) return outbox_.send(from, Lack{origin, request.range});
  abandon_stalled_reads(now);
  if (would_hang(origin)) return put_off(from, request);
  int& refusals = clients_[from].refusals;
  // A flood of requests must not buy a flood of answers. Its sender still gets what it has lost.
  const bool floods = now - clients_[from].flooded_at < context_.timing.liveness();
  const std::size_t bytes_max = floods ? kSmallDatagrams * context_.datagram_bytes : kRequestBytesMax;
  if (const std::size_t room = room_for(from); room > 0 && request.range.size() <= bytes_max) {
    refusals = std::max(0, refusals - 2);
    return serve(from, request, room, now);
  }
  if (++refusals > kRefusalsTolerated) conduct_.of(from).on_excess_request(now);
  outbox_.send(from, Lack{origin, request.range, /*busy=*/true});
}

void RepairServer::on_forwarded_request(MemberId from, const Request& request, Instant now) {
  const MemberId origin = request.origin;
  abandon_stalled_reads(now);
  if (!reassembler_.has_stream(origin) || would_hang(origin) || room_for(from) == 0) return;
  const Offset end =
      std::min(reassembler_.stream(origin).inflow.accepted(), request.range.begin + kForwardedRequestBytes);
  read({from, origin, request.range.within({0, end}), now, /*is_forwarded=*/true});
}

void RepairServer::put_off(MemberId from, const Request& request) {
  outbox_.send(from, Lack{request.origin, request.range, /*busy=*/true});
}

// Every byte of the range is answered: from the store, unverified, or with a Lack.
void RepairServer::serve(MemberId client, const Request& request, std::size_t bytes_max, Instant now) {
  const MemberId origin = request.origin;
  const Range range = request.range.within({0, request.range.begin + bytes_max});
  if (range != request.range)
    outbox_.send(client, Lack{origin, {range.end, request.range.end}, /*busy=*/true});

  const Inflow& inflow = reassembler_.stream(origin).inflow;
  read({client, origin, range.within({0, inflow.accepted()}), now});
  Range rest = range.within({inflow.accepted(), range.end});
  if (!request.verified_only) rest.begin = serve_unverified(client, origin, rest);
  if (!rest.empty()) outbox_.send(client, Lack{origin, rest});
}

// A member can leave crumbs of any stream here, and each draws an answer and a refusal, for which the asker
// is not to blame. So a hole beyond the first must be paid for by the bytes before it, and a range gets only
// so many answers as the smallest blocks would need.
Offset RepairServer::serve_unverified(MemberId client, MemberId origin, Range range) {
  Offset answered = range.begin;
  std::size_t answers_left = 2 + 2 * range.size() / kAnswerBytes;
  std::size_t credit = kBytesPerHole;
  reassembler_.stream(origin).inflow.for_each_held(range, [&](Offset offset, const Slice& bytes) {
    if (offset > answered) {
      if (credit < kBytesPerHole) return false;
      credit -= kBytesPerHole;
      outbox_.send(client, Lack{origin, {answered, offset}});
    }
    credit += bytes.size();
    answered = offset + bytes.size();
    // A copy, since a part would keep its whole block alive, also once that is no longer counted.
    answer(client, {Leg::kUnverifiedRepair, origin, {offset, Slice::copy_of(bytes.view())}});
    return --answers_left > 0;
  });
  return answered;
}

void RepairServer::read(const Reading& reading) {
  const auto& [client, origin, range, asked_at, is_forwarded] = reading;
  if (range.empty()) return;
  account(client, static_cast<std::ptrdiff_t>(range.size() + kAnswerBytes));
  readings_.emplace(next_read_, reading);
  outbox_.actions.reads.push_back({next_read_++, origin, range, client});
}

// A replica disk that hangs would keep all the room, which the node's own stream needs too. A read that waits
// while its client's others end is only in a long queue of that client's making.
void RepairServer::abandon_stalled_reads(Instant now) {
  if (readings_.empty() || now - readings_.begin()->second.asked_at < kReadTimeMax || now < search_at_)
    return;
  search_at_ = now + kReadTimeMax / 8;
  std::erase_if(readings_, [&](const auto& entry) {
    const auto& [client, origin, range, asked_at, is_forwarded] = entry.second;
    if (origin == context_.self() || now - std::max(asked_at, clients_[client].read_at) < kReadTimeMax)
      return false;
    account(client, -static_cast<std::ptrdiff_t>(range.size() + kAnswerBytes));
    if (!is_forwarded) put_off(client, {origin, range});
    abandoned_.emplace(entry.first, origin);
    return true;
  });
}

// Reads of one stream may hang on one bad spot. If those of two do, it is the whole disk.
bool RepairServer::would_hang(MemberId origin) const {
  return origin != context_.self() && std::ranges::any_of(abandoned_, [&](const auto& entry) {
           return entry.second == origin || entry.second != abandoned_.begin()->second;
         });
}

void RepairServer::on_read(std::uint64_t id, Slice bytes, Instant now) {
  abandoned_.erase(id);
  auto found = readings_.extract(id);
  if (found.empty()) return;
  const auto [client, origin, range, asked_at, is_forwarded] = found.mapped();
  if (origin != context_.self()) clients_[client].read_at = now;
  account(client, -static_cast<std::ptrdiff_t>(range.size() + kAnswerBytes));
  if (bytes.empty() && !is_forwarded) outbox_.send(client, Lack{origin, range});
  if (bytes.empty()) return;
  TALLYRUN_CHECK(bytes.size() <= range.size());
  read({client, origin, {range.begin + bytes.size(), range.end}, asked_at, is_forwarded});
  if (is_forwarded) return answer_by_forwarder(client, {Leg::kRepair, origin, range.begin, bytes.view()});
  answer(client, {Leg::kRepair, origin, {range.begin, std::move(bytes)}});
}

void RepairServer::answer(MemberId to, Answer answer) {
  account(to, static_cast<std::ptrdiff_t>(answer.piece.bytes.size() + kAnswerBytes));
  std::deque<Answer>& answers = clients_[to].answers;
  if (answers.empty()) turns_.push_back(to);
  answers.push_back(std::move(answer));
}

void RepairServer::answer_by_forwarder(MemberId to, Chunk rest) {
  while (!rest.bytes.empty()) {
    const std::size_t size = std::min(rest.bytes.size(), kForwardedChunkBytes);
    outbox_.send_by_forwarder(to, Chunk{rest.leg, rest.origin, rest.offset, rest.bytes.first(size)});
    rest.offset += size;
    rest.bytes = rest.bytes.subspan(size);
  }
}

std::deque<MemberId>::const_iterator RepairServer::next_turn(For whom) const {
  return std::ranges::find_if(
      turns_, [&](MemberId client) { return whom == For::kAnyone || !context_.peer(client).report.muted; });
}

std::size_t RepairServer::muted_clients() const {
  return static_cast<std::size_t>(
      std::ranges::count_if(turns_, [&](MemberId client) { return context_.peer(client).report.muted; }));
}

Train RepairServer::next_train(For whom) {
  const auto turn = next_turn(whom);
  const MemberId to = *turn;
  turns_.erase(turn);
  std::deque<Answer>& answers = clients_[to].answers;
  const std::size_t size = context_.datagram_bytes_to(to);
  const std::size_t datagrams =
      Context::datagrams_for(context_.report.uplink.bytes_in(Timing::kTurnMin), size);
  TrainBuilder train{size};
  while (!answers.empty() && train.datagrams_full() < datagrams) {
    auto& [leg, origin, piece] = answers.front();
    const std::size_t added =
        train.add_some({leg, origin, piece.offset, piece.bytes}, datagrams).bytes.size();
    piece = {piece.offset + added, piece.bytes.after(added)};
    account(to, -static_cast<std::ptrdiff_t>(added + (piece.bytes.empty() ? kAnswerBytes : 0)));
    if (piece.bytes.empty()) answers.pop_front();
  }
  if (!answers.empty()) turns_.push_back(to);
  return train.finish_for(to);
}

}  // namespace tallyrun::multicast
