#include "sim/fault/saboteur.h"

#include "multicast/wire/report.h"
#include "sim/fault/world.h"

namespace tallyrun::sim::fault {

using namespace multicast;

std::string_view name_of(Vice vice) {
  constexpr std::array<std::string_view, kViceCount> kNames{
      "alters what it relays", "withholds what it relays", "replays datagrams",
      "floods requests",       "lies about its links",     "sends garbage",
      "signs two histories"};
  return kNames.at(static_cast<std::size_t>(vice));
}

Saboteur::Saboteur(World& world) : world_{world}, dice_{world.dice.split()} {}

void Saboteur::corrupt(MemberId member, Vice vice, double zeal) {
  world_.trace.say(Detail::kFaults, "*** {} {}, with zeal {:.2f}", member, name_of(vice), zeal);
  world_.trace.count(fmt::format("hostile: {}", name_of(vice)));
  world_.oracle.record(member).hostile = true;
  member_ = member;
  vice_ = vice;
  zeal_ = zeal;
  fork_height_ = world_.chronicle.stream(member).chain.size() + 1;

  harass(++spell_);
}

// A datagram straggles for up to five seconds.
bool Saboteur::has_just_replayed(const ledger::Signature& signature, MemberId victim) const {
  return std::any_of(replays_.begin(), replays_.end(), [&](const Replay& replay) {
    return replay.victim == victim && world_.timeline.now() - replay.at < 6s &&
           as_text(replay.bytes.view()).find(as_text(signature)) != std::string_view::npos;
  });
}

bool Saboteur::tamper(Datagram& datagram) {
  if (!controls(datagram.from)) return true;
  if (recorded_.size() < 200) recorded_.emplace_back();
  recorded_.back() = datagram.bytes;
  std::swap(recorded_.back(), dice_.pick(recorded_));

  Bytes bytes;
  Writer out{bytes};
  for (Reader in{datagram.bytes.view()}; in.left() > 0;) {
    if (const std::optional<Frame> frame = read_frame(in)) rewrite(datagram.to, *frame, out);
  }
  datagram.bytes = Slice::adopt(std::move(bytes));
  return !datagram.bytes.empty();
}

void Saboteur::rewrite(MemberId to, const Frame& frame, Writer& out) {
  if (const auto* chunk = std::get_if<Chunk>(&frame)) return rewrite_chunk(to, *chunk, out);
  const auto* message = std::get_if<ControlMessage>(&frame);
  if (message && message->route == ControlMessage::Route::kDirect && vice_ == Vice::kBoasts)
    return boast(*message, out);
  if (message && message->route == ControlMessage::Route::kFromForwarder && vice_ == Vice::kWithholds &&
      dice_.chance(zeal_))
    return;
  write_frame(out, frame);
}

void Saboteur::rewrite_chunk(MemberId to, Chunk chunk, Writer& out) {
  Bytes bytes(chunk.bytes.begin(), chunk.bytes.end());
  chunk.bytes = bytes;
  if (chunk.origin == member_) {
    if (vice_ == Vice::kSignsTwoHistories && index_of(to) % 2 == 1) forge(chunk.offset, bytes);
  } else if (vice_ == Vice::kAlters && tempted()) {
    // Often near the beginning, where a block's length and header may be.
    bytes[dice_.size(1, bytes.size()) - 1] ^= 1 << dice_.below(8);
  } else if (vice_ == Vice::kWithholds && tempted()) {
    return;
  }
  write_frame(out, chunk);
}

void Saboteur::boast(ControlMessage message, Writer& out) {
  std::optional<Heartbeat> heartbeat;
  if (message.kind == ControlMessage::Kind::kHeartbeat) heartbeat = decode_heartbeat(message.body);
  if (!heartbeat) return write_frame(out, message);
  Report& report = heartbeat->report;
  for (Rate* rate : {&report.uplink, &report.downlink, &report.output, &report.intake})
    *rate = *rate * (1000 * zeal_);
  if (report.terms) report.terms = RelayTerms{{.capacity = report.output, .spare = report.output}};
  const Bytes body = encode(*heartbeat);
  message.body = body;
  write_frame(out, message);
}

void Saboteur::forge(Offset offset, MutableByteView bytes) {
  for (const Entry* entry : world_.chronicle.stream(*member_).chain) {
    const Range common = entry->range().within({offset, offset + bytes.size()});
    if (common.empty()) continue;
    std::memcpy(&bytes[common.begin - offset],
                twin_of(*entry).block.bytes.data() + (common.begin - entry->range().begin), common.size());
  }
}

// A block of the same size and as well signed, in which one bit of a payload differs.
const Entry& Saboteur::twin_of(const Entry& entry) {
  if (entry.height() < fork_height_) return entry;
  if (const auto known = twins_.find(&entry); known != twins_.end()) return *known->second;
  const ledger::Author author{world_.registry.network(), entry.origin(), entry.block.header.incarnation};
  std::vector<ledger::HashedBatch> batches;
  for (ledger::Batch batch : entry.block.batches) {
    Bytes payload(batch.payload.view().begin(), batch.payload.view().end());
    payload.back() ^= 1;
    batch.payload = Slice::adopt(std::move(payload));
    batches.push_back(ledger::sign_batch(author.network, author.origin, batch,
                                         world_.registry.producer_key(batch.producer)));
    Submission& submission = world_.chronicle.add(batches.back());
    submission.may_be_saved = true;
  }
  ledger::HashedBlock block =
      ledger::seal_block(author, entry.parent ? twin_of(*entry.parent).tip : ledger::Tip{}, batches,
                         world_.registry.keys_of(author.origin).back(), entry.block.header.terms);
  Entry* twin = world_.chronicle.find_block(block.bytes.view());
  if (!twin) twin = world_.chronicle.add(std::move(block));
  twin->synced_by.insert(author.origin);
  world_.chronicle.stream(author.origin).may_fork = true;
  return *(twins_[&entry] = twin);
}

// Sends datagrams that its engine never made.
void Saboteur::harass(std::uint64_t spell) {
  if (spell != spell_ || (vice_ != Vice::kReplays && vice_ != Vice::kFloods && vice_ != Vice::kBabbles))
    return;
  const std::vector<MemberId> members = world_.members();
  const MemberId victim = dice_.pick(members);
  if (victim != member_ && world_.machine(*member_).is_awake() && !recorded_.empty() && tempted()) {
    const Slice bytes = Slice::adopt(invent());
    for (const MemberId party : {*member_, victim})
      world_.oracle.record(party).has_met_lies |= vice_ != Vice::kFloods;
    if (vice_ == Vice::kReplays) replays_.push_back({world_.timeline.now(), victim, bytes});
    if (!bytes.empty()) world_.network.send(*member_, victim, bytes);
  }
  world_.timeline.after(dice_.up_to(scaled(40ms, 1 / std::max(1.0, zeal_))),
                        [this, spell] { harass(spell); });
}

Bytes Saboteur::invent() {
  const ByteView old = dice_.pick(recorded_).view();
  Bytes bytes(old.begin(), old.end());
  if (vice_ == Vice::kReplays) return bytes;
  if (vice_ == Vice::kBabbles && dice_.chance(0.5)) {
    for (std::size_t flips = dice_.size(1, 8); flips > 0; --flips) dice_.pick(bytes) ^= 1 << dice_.below(8);
    return bytes;
  }
  if (vice_ == Vice::kBabbles && dice_.chance(0.1)) return dice_.bytes(dice_.size(1, 1200));
  bytes.clear();
  Writer out{bytes};
  for (std::size_t frames = vice_ == Vice::kFloods ? 100 : 1; frames > 0 && bytes.size() < 1200; --frames) {
    write_frame(out, invent_frame(dice_.bytes(dice_.size(1, vice_ == Vice::kFloods ? 1 : 1100))));
  }
  return bytes;
}

// Well formed, and about real streams, but untrue.
Frame Saboteur::invent_frame(ByteView filling) {
  const MemberId origin = dice_.pick(world_.machines).id();
  const Stream& stream = world_.chronicle.stream(origin);
  const Offset end = stream.chain.empty() ? 0 : stream.chain.back()->tip.offset;
  if (vice_ == Vice::kFloods) return Request{origin, {dice_.below(end / 2 + 1), end}};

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
      return Holdings{origin, {offset}};
    case 4:
      return RelayReceipt{.seen_end = range.end, .done_end = range.begin, .missing = {range}};
    case 5:
      return ControlMessage{.kind = ControlMessage::Kind::kOneOff,
                            .body = filling.first(std::min<std::size_t>(filling.size(), 900))};
    default:
      return Chunk{static_cast<Leg>(dice_.between(1, 4)), origin, offset, filling};
  }
}

}  // namespace tallyrun::sim::fault
