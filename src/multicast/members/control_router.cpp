#include "multicast/members/control_router.h"

#include <sodium.h>

#include "multicast/members/hubs.h"
#include "multicast/wire/fields.h"

namespace tallyrun::multicast {

std::uint64_t tag_of(MemberId author, const ControlMessage& message, const PairKey& key) {
  Bytes covered;
  covered.reserve(message.body.size() + 2 * sizeof(std::uint64_t));
  Writer out{covered};
  write(out, author);
  out.fixed(static_cast<std::uint8_t>(message.kind));
  out.fixed(message.run);
  out.fixed(message.number);
  out.bytes(message.body);
  std::array<std::uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), covered.data(), covered.size(), key.data());
  return std::bit_cast<std::uint64_t>(hash);
}

void ControlRouter::on_group() {
  addresses_.resize(context_.peers.size());
  for (Address& address : addresses_) address.key.reset();
}

void ControlRouter::on_run(MemberId member, std::uint32_t run) {
  if (member == context_.self()) {
    run_ = run;
  } else if (Address& address = addresses_[index_of(member)]; std::exchange(address.run, run) != run) {
    address.received = {};
  }
}

// A path counts as direct for five heartbeats, though its far end may have restarted and lost the keys.
bool ControlRouter::is_talking(const Peer& peer, Instant now) const {
  return now - peer.heard < context_.timing.news_delay();
}

// A silent hub may have restarted as an ordinary member. If all wrote to it, it would exchange keys with them
// all.
bool ControlRouter::writes_directly(const Peer& peer, Instant now) const {
  if (context_.report.is_hub()) return true;
  const bool fell_silent = context_.is_direct(peer, now) && !is_talking(peer, now);
  return peer.report.is_hub() && context_.is_live(peer, now) && !fell_silent;
}

bool ControlRouter::needs_no_forwarder(const Peer& peer, Instant now) const {
  return writes_directly(peer, now) && context_.is_direct(peer, now) &&
         (is_small(context_) || is_talking(peer, now));
}

void ControlRouter::send(MemberId to, ControlMessage::Kind kind, ByteView body, bool urgent, Instant now) {
  const Peer& peer = context_.peer(to);
  if (writes_directly(peer, now)) {
    outbox_.send(to, ControlMessage{.kind = kind, .body = body});
    hand_over(to);
  }
  if (needs_no_forwarder(peer, now)) return;
  const std::optional<MemberId> first = forwarder_to(to, kind, now);
  const std::optional<MemberId> second = second_forwarder_to(to, first, now);
  if (!first && !second) return;
  ControlMessage message{kind, ControlMessage::Route::kToForwarder, urgent, to, 0, body};
  if (kind != ControlMessage::Kind::kHeartbeat) {
    message.run = run_;
    message.number = addresses_[index_of(to)].sent++;
  }
  message.tag = tag(context_.self(), to, message);
  if (first) outbox_.send(*first, message);
  if (second && outbox_.retries.spend(1, now)) outbox_.send(*second, message);
}

bool ControlRouter::can_carry(MemberId forwarder, MemberId to, Instant now) const {
  const Peer& peer = context_.peer(forwarder);
  return forwarder != to && is_talking(peer, now) && context_.is_direct(peer, now);
}

// Among the neighbours. A new hub comes last, since it drops what is for a member that it has not met.
std::optional<MemberId> ControlRouter::first_hub_from(std::size_t start, MemberId to, Instant now,
                                                      std::optional<MemberId> passed_over) const {
  const std::vector<MemberId>& neighbours = context_.neighbours;
  std::optional<MemberId> new_hub;
  for (std::size_t i = 0; i < neighbours.size(); ++i) {
    const Peer& peer = context_.peer(neighbours[(start + i) % neighbours.size()]);
    if (!peer.report.is_hub() || peer.id == passed_over || !can_carry(peer.id, to, now)) continue;
    if (!peer.report.meeting) return peer.id;
    if (!new_hub) new_hub = peer.id;
  }
  return new_hub;
}

// A hub prefers whoever last brought a message from the addressee. Another member prefers its nearest hub,
// unless the addressee does not hear it. Failing those, any hub will do, and for a hub any neighbour.
std::optional<MemberId> ControlRouter::forwarder_to(MemberId to, ControlMessage::Kind kind, Instant now) {
  const std::vector<MemberId>& neighbours = context_.neighbours;
  if (neighbours.empty()) return std::nullopt;
  const bool is_hub = context_.report.is_hub();
  // Now and then another way, so that no single forwarder can keep two members apart for ever.
  constexpr double kDetourOfHub = 0.2, kDetourOfOther = 0.05, kEven = 0.5;
  const bool usual = !random_.chance(is_hub ? kDetourOfHub : kDetourOfOther);
  const Peer& addressee = context_.peer(to);
  const bool is_heard = addressee.hears_us && context_.is_live(addressee, now);
  Address& address = addresses_[index_of(to)];
  const std::optional<MemberId> known = address.forwarder;
  // A question and its answer would hardly ever both take a detour. So half of the one-offs go the way that
  // has worked; those of one instant go together, since they may be the fragments of a document.
  const bool is_one_off = kind == ControlMessage::Kind::kOneOff || kind == ControlMessage::Kind::kRepair;
  if (!is_hub && is_one_off && std::exchange(address.tossed_at, now) != now)
    address.goes_back = random_.chance(kEven);
  const bool trusts_known = is_hub       ? usual
                            : is_one_off ? address.goes_back
                                         : !is_heard && random_.chance(kEven);
  if (known && trusts_known && (is_hub || context_.peer(*known).report.is_hub()) &&
      can_carry(*known, to, now))
    return known;
  if (!is_hub && (usual || random_.chance(kEven))) {
    if (const std::optional<MemberId> nearest = first_hub_from(0, to, now)) return nearest;
  }
  const std::size_t drawn = random_.below(neighbours.size());
  // Two hubs that are cut off from each other may have only an ordinary member in common.
  const bool tries_anyone = is_hub && !usual && !context_.is_live(addressee, now);
  if (const std::optional<MemberId> hub = first_hub_from(drawn, to, now); hub && !tries_anyone) return hub;
  return is_hub && can_carry(neighbours[drawn], to, now) ? std::optional{neighbours[drawn]} : std::nullopt;
}

// Where no hub leads to the addressee, some other member may: the one that last did, or else any.
std::optional<MemberId> ControlRouter::second_forwarder_to(MemberId to, std::optional<MemberId> first,
                                                           Instant now) {
  const std::vector<MemberId>& neighbours = context_.neighbours;
  const Address& address = addresses_[index_of(to)];
  const bool is_wanted = context_.report.overdue || now - address.overdue_at < context_.timing.liveness();
  if (neighbours.empty() || !is_wanted) return std::nullopt;
  const auto is_other = [&](MemberId it) {
    return it != first && is_talking(context_.peer(it), now) && it != to;
  };
  const std::optional<MemberId> known = address.forwarder;
  if (known && !context_.peer(*known).report.is_hub() && is_other(*known)) return known;

  if (std::exchange(second_drawn_at_, now) != now) second_drawn_ = random_.next();
  const std::size_t drawn = second_drawn_ % neighbours.size();
  const Peer& addressee = context_.peer(to);
  if (!(addressee.hears_us && context_.is_live(addressee, now)) && is_other(neighbours[drawn]))
    return neighbours[drawn];
  return first_hub_from(drawn, to, now, first);
}

std::uint64_t ControlRouter::tag(MemberId author, MemberId addressee, const ControlMessage& message) {
  const MemberId other = author == context_.self() ? addressee : author;
  std::optional<PairKey>& key = addresses_[index_of(other)].key;
  if (!key) key = context_.group.pair_key(other);
  return tag_of(author, message, *key);
}

// Runs have no order, so only the heartbeats can say which is the present one.
bool ControlRouter::is_first_copy(const ControlMessage& message) {
  Address& author = addresses_[index_of(message.far_end)];
  if (!author.run) author.run = message.run;
  return author.run == message.run && author.received.admit(message.number).has_value();
}

std::optional<ControlRouter::Delivery> ControlRouter::on_message(MemberId from, const ControlMessage& message,
                                                                 Instant now) {
  if (message.route == ControlMessage::Route::kDirect) return Delivery{from, message.kind, message.body};
  if (!context_.knows(message.far_end) || message.far_end == context_.self()) return std::nullopt;
  if (message.route == ControlMessage::Route::kToForwarder) {
    carry(from, message, now);
    return std::nullopt;
  }
  if (message.tag != tag(message.far_end, context_.self(), message)) return std::nullopt;
  if (message.kind != ControlMessage::Kind::kHeartbeat && !is_first_copy(message)) return std::nullopt;
  addresses_[index_of(message.far_end)].forwarder = from;
  return Delivery{message.far_end, message.kind, message.body};
}

// Even to a member that it has not met. But not for one that is stranded, which needs a bridge of hubs.
bool ControlRouter::tries_for(const Peer& author, const Peer& addressee, Instant now) {
  const auto is_in_need = [&](const Peer& it) { return it.report.overdue && !it.report.stranded; };
  if (!context_.is_live(author, now) || !context_.is_live(addressee, now) ||
      !(is_in_need(author) || is_in_need(addressee)))
    return false;
  // The first try costs an exchange of keys, and a liar could ask every member to try every other at once.
  bool& is_tried = addresses_[index_of(addressee.id)].is_tried;
  Instant& introduced_at = addresses_[index_of(author.id)].introduced_at;
  if (!is_tried && now - introduced_at >= context_.timing.heartbeat) {
    is_tried = true;
    introduced_at = now;
  }
  return is_tried;
}

void ControlRouter::carry(MemberId author, const ControlMessage& message, Instant now) {
  constexpr std::size_t kHeaderBytes = 18, kNumberBytes = 9;
  const MemberId to = message.far_end;
  const std::size_t size = message.body.size() + kHeaderBytes +
                           (message.kind != ControlMessage::Kind::kHeartbeat ? kNumberBytes : 0);
  const bool has_met = now - context_.peer(to).heard <= context_.timing.liveness();
  if (size > context_.datagram_bytes_safe ||
      !(has_met || tries_for(context_.peer(author), context_.peer(to), now)))
    return;
  if (!conduct_.allows_control(author, size, now)) return;

  Address& address = addresses_[index_of(to)];
  if (address.held_bytes + size > context_.datagram_bytes_safe) hand_over(to);
  address.held.push_back({ControlMessage{message.kind,
                                         ControlMessage::Route::kFromForwarder,
                                         false,
                                         author,
                                         message.tag,
                                         {},
                                         message.run,
                                         message.number},
                          Bytes(message.body.begin(), message.body.end())});
  address.held_bytes += size;
  if (is_small(context_) || !writes_directly(context_.peer(to), now)) return hand_over(to);
  if (message.urgent) urgent_.add(to);
}

void ControlRouter::hand_over(MemberId to) {
  Address& address = addresses_[index_of(to)];
  for (Held& held : address.held) {
    held.message.body = held.body;
    outbox_.send(to, held.message);
  }
  address.held.clear();
  address.held_bytes = 0;
}

void ControlRouter::poll(Instant now) {
  // Most are replies, and a short question may draw a long one. So each member gets a few in a heartbeat, and
  // beyond that all share a tenth of our uplink.
  constexpr double kBytesEach = 2000, kUplinkDivisor = 10;
  const Timing& timing = context_.timing;
  for (const auto& [to, text] : std::exchange(one_offs_, {})) {
    if (one_off_quota_.spend(to, static_cast<double>(text.size()), Rate::of(kBytesEach, timing.heartbeat),
                             context_.report.uplink / kUplinkDivisor, timing.liveness(), now))
      send(to, ControlMessage::Kind::kOneOff, text, true, now);
  }
  // A quota of their own, so that they starve no start.
  for (const auto& [to, frame] : std::exchange(outbox_.forwarded_repairs, {})) {
    if (repair_quota_.spend(to, static_cast<double>(frame.size()), Rate::of(kBytesEach / 2, timing.heartbeat),
                            context_.report.uplink / (2 * kUplinkDivisor), timing.liveness(), now))
      send(to, ControlMessage::Kind::kRepair, frame, true, now);
  }
  for (const MemberId to : urgent_.take_due(context_.timing, outbox_.retries, now)) hand_over(to);
}

}  // namespace tallyrun::multicast
