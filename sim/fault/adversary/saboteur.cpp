#include "sim/fault/adversary/saboteur.h"

#include "sim/fault/world.h"

namespace tallyrun::sim::fault {

using namespace multicast;

std::string_view name_of(Vice vice) {
  constexpr std::array<std::string_view, kViceCount> kNames{"alters what it relays",
                                                            "withholds what it relays",
                                                            "replays datagrams",
                                                            "floods requests",
                                                            "lies about its links",
                                                            "sends garbage",
                                                            "signs two histories",
                                                            "lies in any field",
                                                            "invents messages",
                                                            "forges blocks",
                                                            "forges signatures",
                                                            "keeps its blocks back",
                                                            "never ends its start",
                                                            "dredges up old evidence",
                                                            "forges floors",
                                                            "forges rosters",
                                                            "ignores a revocation",
                                                            "vouches for anything",
                                                            "sends false repairs unasked",
                                                            "sends a block that never ends",
                                                            "forges under retired keys"};
  return kNames.at(static_cast<std::size_t>(vice));
}

Saboteur::Saboteur(World& world)
    : world_{world},
      dice_{world.dice.split()},
      mutator_{dice_.split(), world.trace, world.setup.sites.size()},
      forger_{world, mutator_},
      liar_{dice_.split(), mutator_, world.registry} {}

void Saboteur::corrupt(MemberId member, Vice vice, double zeal) {
  world_.trace.say(Detail::kFaults, "*** {} {}, with zeal {:.2f}", member, name_of(vice), zeal);
  world_.trace.count(fmt::format("hostile: {}", name_of(vice)));
  world_.oracle.record(member).hostile = true;
  world_.oracle.record(member).has_lied |= makes_a_liar(vice);
  world_.oracle.record(member).has_babbled |= vice == Vice::kBabbles;
  members_.insert(member);
  if (members_.size() > 1) world_.trace.count("hostile: several members together");

  if (vice == Vice::kLies) liar_.change_story();
  if (vice == Vice::kSignsTwoHistories) forkers_.insert(member);
  if (vice == Vice::kSignsTwoHistories) forger_.split(member, Forger::Manner::kPayloads);
  if (vice == Vice::kForgesBlocks) forger_.split(member, Forger::Manner::kAnyField);
  if (vice == Vice::kForgesSignatures) forger_.split(member, Forger::Manner::kSignatures);
  if (vice == Vice::kIgnoresRevocation) forger_.split(member, Forger::Manner::kRevokedProducer);
  if (vice == Vice::kUsesRetiredKeys) forger_.rewrite_under_retired_keys();
  if (vices_[member].insert_or_assign(vice, zeal).second) harass(member, vice, spell_);
}

void Saboteur::reform() {
  vices_.clear();
  ++spell_;
}

double Saboteur::zeal(MemberId member, Vice vice) const {
  const auto vices = vices_.find(member);
  return vices != vices_.end() && vices->second.contains(vice) ? vices->second.at(vice) : 0;
}

bool Saboteur::forges_history(MemberId origin) const {
  return zeal(origin, Vice::kForgesBlocks) + zeal(origin, Vice::kForgesSignatures) +
             zeal(origin, Vice::kIgnoresRevocation) >
         0;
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
  recorded_.back() = datagram;
  std::swap(recorded_.back(), dice_.pick(recorded_));
  liar_.remember(datagram.bytes);

  Bytes bytes;
  Writer out{bytes};
  for (Reader in{datagram.bytes.view()}; in.left() > 0;) {
    if (std::optional<Frame> frame = read_frame(in))
      rewrite(datagram.from, datagram.to, *std::move(frame), out);
  }
  datagram.bytes = Slice::adopt(std::move(bytes));
  return !datagram.bytes.empty();
}

void Saboteur::rewrite(MemberId from, MemberId to, Frame frame, Writer& out) {
  Bytes bytes;
  if (auto* chunk = std::get_if<Chunk>(&frame); chunk && !rewrite_chunk(from, to, *chunk, bytes)) return;
  if (zeal(from, Vice::kBoasts) > 0) {  // its queue would give it away
    if (auto* state = std::get_if<RelayState>(&frame)) *state = {};
    if (auto* receipt = std::get_if<RelayReceipt>(&frame)) receipt->queue = receipt->penalty = {};
  }
  const auto* envelope = std::get_if<ControlMessage>(&frame);
  const bool is_carried = envelope && envelope->route == ControlMessage::Route::kFromForwarder;
  if (is_carried && tempted(from, Vice::kWithholds)) return;
  const double lying = zeal(from, Vice::kLies);
  if (lying > 0 && !liar_.falsify(frame, to, lying)) return;
  if (!envelope || is_carried) return write_frame(out, frame);

  if (envelope->route == ControlMessage::Route::kDirect && lying + zeal(from, Vice::kVouches) > 0)
    false_voter_.add_lies(from, to, *envelope, out);
  Contents contents = contents_of(*envelope);
  const MemberId addressee = envelope->route == ControlMessage::Route::kDirect ? to : envelope->far_end;
  if (rewrite_contents(from, addressee, contents))
    write_with(out, *envelope, contents, from, world_.registry);
}

bool Saboteur::rewrite_chunk(MemberId from, MemberId to, Chunk& chunk, Bytes& bytes) {
  bytes.assign(chunk.bytes.begin(), chunk.bytes.end());
  chunk.bytes = bytes;
  if (tempted(chunk.origin, Vice::kKeepsBlocksBack)) return false;
  if (forger_.is_rewritten(chunk.origin)
          ? tempted(from, Vice::kUsesRetiredKeys)
          : zeal(chunk.origin, Vice::kSignsTwoHistories) > 0 || forges_history(chunk.origin))
    forger_.substitute(chunk.origin, to, chunk.offset, bytes);
  if (chunk.origin == from) return true;
  if (tempted(from, Vice::kAlters)) {
    // Often near the beginning, where a block's length and header may be.
    std::uint8_t& byte = bytes[dice_.size(1, bytes.size()) - 1];
    byte ^= 1 << dice_.below(8);
  }
  return !tempted(from, Vice::kWithholds);
}

bool Saboteur::rewrite_contents(MemberId from, MemberId to, Contents& contents) {
  if (const double boasting = zeal(from, Vice::kBoasts); boasting > 0 && contents.heartbeat) {
    Report& report = contents.heartbeat->report;
    for (Rate* rate : {&report.uplink, &report.downlink, &report.output, &report.intake})
      *rate = *rate * (1000 * boasting);
    if (report.terms) report.terms = RelayTerms{.capacity = report.output};
  }
  if (contents.note) announce_forgeries(from, to, *contents.note);
  if (contents.message && !rewrite_message(from, to, *contents.message)) return false;
  const double lying = zeal(from, Vice::kLies);
  return lying == 0 || liar_.falsify(contents, to, lying);
}

// A forger keeps its engine from giving it away, and from serving the true documents.
bool Saboteur::rewrite_message(MemberId from, MemberId to, custody::Message& message) {
  if (const auto* fork = std::get_if<custody::Fork>(&message)) return !forges_history(fork->one.origin);
  if (const auto* piece = std::get_if<custody::Fragment>(&message))
    return zeal(from, vice_for(piece->subject)) == 0;
  if (auto* reply = std::get_if<custody::ChainReply>(&message)) show_evidence(from, to, *reply);
  if (auto* keeping = std::get_if<custody::Keeping>(&message)) boast_of_keeping(from, to, *keeping);
  return true;
}

}  // namespace tallyrun::sim::fault
