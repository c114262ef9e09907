// Nodes act only on evidence, so this is what liars announce, show and serve as evidence.
#include "sim/fault/world.h"

namespace tallyrun::sim::fault {

using namespace multicast;

void Saboteur::announce_forgeries(MemberId from, MemberId to, custody::Note& note) {
  if (zeal(from, Vice::kNeverSettles) > 0) note.settled = false;
  if (tempted(from, Vice::kForgesRosters)) note.roster_version = world_.registry.roster()->version + 1;
  if (tempted(from, Vice::kDredgesUp)) {
    ++note.held.next;
    note.echo.counter += 10;
  }
  if (!tempted(from, Vice::kForgesFloors)) return;
  if (const auto& own = forger_.checkpoint(from, to)) note.floor = own->tip.height;
  note.watermarks = note.floors = dice_.size(1, 1000);
  if (const auto& victims = forger_.checkpoint(to, to)) note.floor_held = victims->tip.height;
}

void Saboteur::show_evidence(MemberId from, MemberId to, custody::ChainReply& reply) {
  const MemberId origin = reply.query.origin;
  if (index_of(origin) >= world_.machines.size()) return;
  if (tempted(from, Vice::kVouches)) reply.synced = kOffsetMax;
  if (forges_history(origin) || zeal(from, Vice::kVouches) > 0) {
    reply.agrees = true;
    reply.instead.reset();
  }
  const std::deque<Entry>& entries = world_.chronicle.stream(origin).entries;
  if (!entries.empty() && tempted(from, Vice::kDredgesUp)) {
    const Entry& entry = dice_.pick(entries);
    if (entry.synced_by.contains(from)) reply.instead = entry.block.seal();
  }
  if (forger_.is_rewritten(origin) && tempted(from, Vice::kUsesRetiredKeys))
    show_retired_seal(from, to, reply);
  if (!tempted(from, Vice::kForgesFloors)) return;
  if (const auto& forged = forger_.checkpoint(origin, to)) reply.floor = forged->tip.height;
}

void Saboteur::show_retired_seal(MemberId from, MemberId to, custody::ChainReply& reply) {
  const MemberId origin = reply.query.origin;
  Stream& stream = world_.chronicle.stream(origin);
  if (stream.chain.empty()) return;
  const Entry& entry =
      *stream.chain[std::clamp<std::uint64_t>(reply.query.landmark.height, 1, stream.chain.size()) - 1];
  reply.agrees = false;
  reply.instead = forger_.seal_in_place_of(entry, to);
  // An origin's own word stands against any copy.
  stream.has_stray_seal |= origin == from;
  if (dice_.chance(0.1)) tell(from, to, custody::Fork{entry.block.seal(), *reply.instead});
}

void Saboteur::overhear(const Datagram& datagram) {
  if (!controls(datagram.to) || !world_.machine(datagram.to).is_awake()) return;
  liar_.remember(datagram.bytes);
  false_voter_.overhear(datagram);
  for (Reader in{datagram.bytes.view()}; in.left() > 0;) {
    const std::optional<Frame> frame = read_frame(in);
    const ControlMessage* envelope = frame ? std::get_if<ControlMessage>(&*frame) : nullptr;
    if (!envelope || envelope->route != ControlMessage::Route::kDirect || controls(datagram.from)) continue;
    const Contents contents = contents_of(*envelope);
    if (contents.message) answer(datagram.to, datagram.from, *contents.message);
  }
}

// It keeps whatever it is asked about, and has taken any floor that a forger shows, or none.
void Saboteur::boast_of_keeping(MemberId from, MemberId to, custody::Keeping& keeping) {
  for (auto& [origin, word] : keeping.words) {
    if (index_of(origin) >= world_.machines.size()) continue;
    if (tempted(from, Vice::kVouches)) word = {.kept = UINT64_MAX};
    if (!tempted(from, Vice::kForgesFloors)) continue;
    const auto& forged = forger_.checkpoint(origin, to);
    word = {.kept = UINT64_MAX, .floor = forged ? forged->tip.height : word.floor};
  }
}

// It calls the block an orphan, with a proof that only the conspirators have signed.
void Saboteur::disown(MemberId from, MemberId to, const custody::BranchQuery& query) {
  const ledger::NetworkId network = world_.registry.network();
  quorum::Handover handover;
  handover.follow(*world_.registry.roster());
  quorum::EpochProof proof{query.origin, query.epoch + 1, 0, handover.configuration().digest};
  proof.signature = forger_.sign(controls(query.origin) ? query.origin : from, proof.digest(network));
  for (const MemberId liar : members()) {
    quorum::Promise& promise = proof.promises[liar] = {.settled = UINT32_MAX};
    promise.signature =
        forger_.sign(liar, promise.digest(network, {proof.origin, proof.epoch}, proof.configuration));
  }
  world_.trace.count("hostile: a false orphan");
  tell(from, to,
       custody::BranchReply{query, kOffsetMax, true, proof,
                            static_cast<std::uint32_t>(proof.promises.size())});
}

void Saboteur::answer(MemberId from, MemberId to, const custody::Message& message) {
  if (const auto* request = std::get_if<custody::FragmentRequest>(&message))
    serve_forgery(from, to, *request);
  if (const auto* query = std::get_if<custody::BranchQuery>(&message); query && zeal(from, Vice::kLies) > 0)
    disown(from, to, *query);
}

void Saboteur::serve_forgery(MemberId from, MemberId to, const custody::FragmentRequest& request) {
  using Kind = custody::Subject::Kind;
  constexpr std::size_t kFragmentBytes = 900, kWindowBytes = 10 * kFragmentBytes;
  if (zeal(from, vice_for(request.subject)) == 0) return;
  Bytes document;
  if (request.subject.kind == Kind::kRoster) {
    document = forger_.rosters(from, request.from == 0);
  } else if (request.subject.kind == Kind::kWatermarks) {
    document = forger_.watermarks(from, request.subject.origin, to);
  } else if (request.subject.kind == Kind::kFloors) {
    document = forger_.floors(from, request.subject.origin, to);
  } else if (const auto& checkpoint = forger_.checkpoint(request.subject.origin, to)) {
    document = encode(*checkpoint);
  }
  const std::size_t end = std::min<std::size_t>(document.size(), request.from + kWindowBytes);
  for (std::size_t at = request.from; at < end; at += kFragmentBytes) {
    const ByteView part = ByteView{document}.subspan(at, std::min(kFragmentBytes, document.size() - at));
    tell(from, to, custody::Fragment{request.subject, 1, document.size(), at, {part.begin(), part.end()}});
  }
}

void Saboteur::tell(MemberId from, MemberId to, custody::Message message) {
  Bytes bytes;
  Writer out{bytes};
  write_with(out, {.kind = ControlMessage::Kind::kOneOff}, {.message = std::move(message)}, from,
             world_.registry);
  send(from, to, std::move(bytes));
}

}  // namespace tallyrun::sim::fault
