#include "multicast/members/post_office.h"

#include <sodium.h>

#include "multicast/members/hubs.h"
#include "multicast/wire/fields.h"

namespace tallyrun::multicast {

void PostOffice::on_group() {
  addresses_.resize(context_.peers.size());
  for (Address& address : addresses_) address.key.reset();
}

// A path counts as direct for five heartbeats, though its far end may have restarted and lost the keys.
bool PostOffice::is_talking(const Peer& peer, Instant now) const {
  return now - peer.heard < context_.timing.heartbeat + context_.timing.horizon;
}

// A hub that has fallen silent may be back as none. If all wrote to it, it would have to dial them all.
bool PostOffice::writes_directly(const Peer& peer, Instant now) const {
  if (context_.report.terms) return true;
  const bool fell_silent = context_.is_direct(peer, now) && !is_talking(peer, now);
  return peer.report.terms && context_.is_live(peer, now) && !fell_silent;
}

void PostOffice::send(MemberId to, Post::Kind kind, ByteView body, bool urgent, Instant now) {
  const Peer& peer = context_.peer(to);
  const bool directly = writes_directly(peer, now);
  if (directly) {
    context_.send(to, Post{.kind = kind, .body = body});
    hand_over(to);
  }
  if (directly && context_.is_direct(peer, now) && (is_small(context_) || is_talking(peer, now))) return;
  if (const std::optional<MemberId> courier = courier_to(to, now)) {
    context_.send(*courier, Post{kind, Post::Route::kToCourier, urgent, to,
                                 tag(context_.self(), to, kind, body), body});
  }
}

bool PostOffice::can_carry(MemberId courier, MemberId to, Instant now) const {
  const Peer& peer = context_.peer(courier);
  return courier != to && is_talking(peer, now) && context_.is_direct(peer, now);
}

// Among the neighbours. A new hub comes last, since it drops what is for a member that it has not met.
std::optional<MemberId> PostOffice::first_hub_from(std::size_t start, MemberId to, Instant now) const {
  const std::vector<MemberId>& neighbours = context_.neighbours;
  std::optional<MemberId> new_hub;
  for (std::size_t i = 0; i < neighbours.size(); ++i) {
    const Peer& peer = context_.peer(neighbours[(start + i) % neighbours.size()]);
    if (!peer.report.terms || !can_carry(peer.id, to, now)) continue;
    if (!peer.report.meeting) return peer.id;
    if (!new_hub) new_hub = peer.id;
  }
  return new_hub;
}

// Whoever last brought a post from there, for a hub, or if the addressee does not hear us. Else a member's
// nearest hub, or anyone who can.
std::optional<MemberId> PostOffice::courier_to(MemberId to, Instant now) {
  const std::vector<MemberId>& neighbours = context_.neighbours;
  if (neighbours.empty()) return std::nullopt;
  const bool is_hub = context_.report.terms.has_value();
  // Now and then another way, so that no single courier can keep two members apart for ever.
  const bool usual = !context_.random.chance(is_hub ? 0.2 : 0.05);
  const Peer& addressee = context_.peer(to);
  const bool is_heard = addressee.hears_us && context_.is_live(addressee, now);
  const std::optional<MemberId> known = addresses_[index_of(to)].courier;
  const bool trusts_known = is_hub ? usual : !is_heard && context_.random.chance(0.5);
  if (known && trusts_known && (is_hub || context_.peer(*known).report.terms) && can_carry(*known, to, now))
    return known;
  if (!is_hub && (usual || context_.random.chance(0.5))) {
    if (const std::optional<MemberId> nearest = first_hub_from(0, to, now)) return nearest;
  }
  const std::size_t drawn = context_.random.below(neighbours.size());
  // Two hubs that are cut off from each other may have only a member in common that is none.
  const bool tries_anyone = is_hub && !usual && !context_.is_live(addressee, now);
  if (const std::optional<MemberId> hub = first_hub_from(drawn, to, now); hub && !tries_anyone) return hub;
  return is_hub && can_carry(neighbours[drawn], to, now) ? std::optional{neighbours[drawn]} : std::nullopt;
}

std::uint64_t PostOffice::tag(MemberId author, MemberId addressee, Post::Kind kind, ByteView body) {
  const MemberId other = author == context_.self() ? addressee : author;
  std::optional<PairKey>& key = addresses_[index_of(other)].key;
  if (!key) key = context_.group.pair_key(other);

  Bytes covered;
  covered.reserve(body.size() + 8);
  Writer out{covered};
  write(out, author);
  out.fixed(static_cast<std::uint8_t>(kind));
  out.bytes(body);
  std::array<std::uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), covered.data(), covered.size(), key->data());
  return std::bit_cast<std::uint64_t>(hash);
}

std::optional<PostOffice::Delivery> PostOffice::on_post(MemberId from, const Post& post, Instant now) {
  if (post.route == Post::Route::kDirect) return Delivery{from, post.kind, post.body};
  if (!context_.knows(post.far_end) || post.far_end == context_.self()) return std::nullopt;
  if (post.route == Post::Route::kToCourier) {
    carry(from, post, now);
    return std::nullopt;
  }
  if (post.tag != tag(post.far_end, context_.self(), post.kind, post.body)) return std::nullopt;
  addresses_[index_of(post.far_end)].courier = from;
  return Delivery{post.far_end, post.kind, post.body};
}

void PostOffice::carry(MemberId author, const Post& post, Instant now) {
  constexpr std::size_t kHeaderBytes = 18;
  const MemberId to = post.far_end;
  const std::size_t size = post.body.size() + kHeaderBytes;
  if (size > context_.settings.datagram_bytes || now - context_.peer(to).heard > context_.timing.liveness())
    return;
  if (!context_.grants_favour(context_.peer(author), size, now)) return;

  Address& address = addresses_[index_of(to)];
  if (address.parcel_bytes + size > context_.settings.datagram_bytes) hand_over(to);
  address.parcels.push_back({Post{post.kind, Post::Route::kFromCourier, false, author, post.tag},
                             Bytes(post.body.begin(), post.body.end())});
  address.parcel_bytes += size;
  if (is_small(context_)) return hand_over(to);
  if (post.urgent) hurried_.add(to);
}

void PostOffice::hand_over(MemberId to) {
  Address& address = addresses_[index_of(to)];
  for (Parcel& parcel : address.parcels) {
    parcel.post.body = parcel.body;
    context_.send(to, parcel.post);
  }
  address.parcels.clear();
  address.parcel_bytes = 0;
}

void PostOffice::poll(Instant now) {
  for (const MemberId to : hurried_.take_due(context_.timing, now)) hand_over(to);
}

}  // namespace tallyrun::multicast
