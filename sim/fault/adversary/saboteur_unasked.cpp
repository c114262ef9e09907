// The datagrams that a hostile member's engine never made.
#include "sim/fault/frame_text.h"
#include "sim/fault/world.h"

namespace tallyrun::sim::fault {
namespace {

using namespace multicast;

constexpr std::size_t kFillingBytes = 1100;

Offset end_of(const Stream& stream) { return stream.chain.empty() ? 0 : stream.chain.back()->tip.offset; }

Bytes encode(const Frame& frame) {
  Bytes bytes;
  Writer out{bytes};
  write_frame(out, frame);
  return bytes;
}

}  // namespace

void Saboteur::send(MemberId from, MemberId to, Bytes bytes) {
  // A lie in an envelope may have named a member that does not exist.
  if (index_of(to) >= world_.machines.size()) return;
  if (bytes.empty() || from == to || !world_.machine(from).is_awake()) return;
  if (world_.trace.shows(Detail::kDatagrams))
    world_.trace.say(Detail::kDatagrams, "{} > {}, unasked:{}", from, to, frames_as_text(bytes));
  world_.network.send(from, to, Slice::adopt(std::move(bytes)));
}

void Saboteur::harass(MemberId member, Vice vice, std::uint64_t spell) {
  constexpr std::array kRestless{Vice::kReplays, Vice::kFloods,         Vice::kBabbles,
                                 Vice::kInvents, Vice::kRepairsUnasked, Vice::kForgesFloors};
  const std::vector<MemberId> members = world_.members();
  const MemberId victim = dice_.pick(members);
  for (int victims = 0; vice == Vice::kHoards && victims < 2; ++victims)
    hoard({member, dice_.pick(members), spell, end_of(world_.chronicle.stream(member))});
  if (spell != spell_ || std::ranges::count(kRestless, vice) == 0) return;
  if (victim != member && world_.machine(member).is_awake() && !recorded_.empty() && tempted(member, vice))
    send(member, victim, invent(member, victim, vice));
  world_.timeline.after(dice_.up_to(scaled(40ms, 1 / std::max(1.0, zeal(member, vice)))),
                        [=, this] { harass(member, vice, spell); });
}

Bytes Saboteur::invent(MemberId member, MemberId victim, Vice vice) {
  Bytes bytes;
  Writer out{bytes};
  if (vice == Vice::kBabbles) return babble();
  // Voters sign only when they are asked.
  if (vice == Vice::kForgesFloors && dice_.chance(0.2)) tell(member, victim, custody::KeepingQuery{{member}});
  if (vice == Vice::kInvents) liar_.invent(out, member);
  if (vice == Vice::kReplays) {
    const Datagram& recording = dice_.pick(recorded_);
    world_.oracle.record(member).has_borrowed_words |= recording.from != member;
    replays_.push_back({world_.timeline.now(), victim, recording.bytes});
    out.bytes(recording.bytes.view());
  }
  for (std::size_t frames = 0; vice == Vice::kFloods && frames < 100 && bytes.size() < 1200; ++frames) {
    const MemberId origin = dice_.pick(world_.machines).id();
    const Offset end = end_of(world_.chronicle.stream(origin));
    write_frame(out, Request{origin, {dice_.below(end / 2 + 1), end}});
  }
  // Of bytes that are yet to be saved, so that they come before the true ones and nobody can have asked.
  for (const MemberId origin : vice == Vice::kRepairsUnasked ? world_.members() : std::vector<MemberId>{}) {
    const Offset offset = end_of(world_.chronicle.stream(origin)) + dice_.size(1, 200) - 1;
    const Bytes filling = dice_.bytes(dice_.size(1, 60));
    write_frame(out,
                Chunk{dice_.chance(0.7) ? Leg::kRepair : Leg::kUnverifiedRepair, origin, offset, filling});
  }
  return bytes;
}

Bytes Saboteur::babble() {
  if (dice_.chance(0.5)) {
    const ByteView old = dice_.pick(recorded_).bytes.view();
    Bytes bytes(old.begin(), old.end());
    for (std::size_t flips = dice_.size(1, 8); flips > 0; --flips) dice_.pick(bytes) ^= 1 << dice_.below(8);
    return bytes;
  }
  if (dice_.chance(0.1)) return dice_.bytes(dice_.size(1, 1200));
  return encode(false_frame(dice_.bytes(dice_.size(1, kFillingBytes))));
}

// Well formed, and about real streams, but untrue.
Frame Saboteur::false_frame(ByteView filling) {
  const MemberId origin = dice_.pick(world_.machines).id();
  const Offset end = end_of(world_.chronicle.stream(origin));
  const Offset offset = dice_.chance(0.3) ? dice_.below(end + 1) : end + dice_.size(1, Offset{1} << 40) - 1;
  const Range range{offset, offset + dice_.size(1, 1 << 30)};
  switch (dice_.below(7)) {
    case 0:
      return Sent{origin, range};
    case 1:
      return Lack{origin, range};
    case 2:
      return Request{origin, range};
    case 3:
      return offset % 2 == 0 ? Frame{Holdings{origin, {offset}}} : Frame{Have{origin, offset}};
    case 4:
      return RelayReceipt{.seen_end = range.end, .done_end = range.begin, .missing = {range}};
    case 5:
      return ControlMessage{.kind = ControlMessage::Kind::kOneOff,
                            .body = filling.first(std::min<std::size_t>(filling.size(), 900))};
    default:
      return Chunk{static_cast<Leg>(dice_.between(1, 4)), origin, offset, filling};
  }
}

// The block grows by a byte now and then, so that it is not given up. What follows it comes as fast as a
// third of the narrower link allows, and once the victim's memory is full, just fast enough to keep it so.
void Saboteur::hoard(Hoard hoard) {
  constexpr std::uint32_t kBlockBytes = 1000;
  constexpr Duration kTurn = 50ms;
  const auto [member, victim, spell, begin, head, tail] = hoard;
  if (spell != spell_ || head == kBlockBytes - 1) return;
  Bytes start;
  Writer{start}.fixed(kBlockBytes);
  start.resize(std::max<std::size_t>(start.size(), ++hoard.head));
  send(member, victim, encode(Chunk{Leg::kFanOut, member, begin, start}));

  const std::vector<Site>& sites = world_.setup.sites;
  const Rate rate = std::min(sites[index_of(member)].uplink, sites[index_of(victim)].downlink) / 3;
  const bool is_full = tail > world_.machine(victim).settings().multicast.memory_bytes;
  const double bytes = is_full ? 1 : std::min(rate.bytes_in(kTurn), 100'000.0);
  for (; static_cast<double>(hoard.tail - tail) < bytes; hoard.tail += kFillingBytes)
    send(member, victim,
         encode(Chunk{Leg::kFanOut, member, begin + kBlockBytes + hoard.tail, Bytes(kFillingBytes)}));
  world_.timeline.after(kTurn, [this, hoard] { this->hoard(hoard); });
}

}  // namespace tallyrun::sim::fault
