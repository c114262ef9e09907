// Gets heartbeats and letters to any member: directly if datagrams pass, or else through a courier.
//
// In a large network most pairs never exchange keys. A member hands the posts for all the others to
// its nearest hub, which bundles them by addressee with those of its other members.
#pragma once

#include "multicast/context.h"
#include "multicast/members/hurried.h"

namespace tallyrun::multicast {

class PostOffice {
 public:
  struct Delivery {
    MemberId author{};
    Post::Kind kind{};
    ByteView body;
  };

  explicit PostOffice(Context& context) : context_{context} {}
  void on_group();

  // Whether posts to this peer are at least tried directly.
  bool writes_directly(const Peer& peer, Instant now) const;
  void send(MemberId to, Post::Kind kind, ByteView body, bool urgent, Instant now);
  // Nothing, if the post is for someone else or is not authentic.
  std::optional<Delivery> on_post(MemberId from, const Post& post, Instant now);

  void poll(Instant now);
  Instant next_deadline() const { return hurried_.next_deadline(); }

 private:
  struct Parcel {
    Post post;
    Bytes body;
  };
  struct Address {
    std::optional<PairKey> key;
    std::optional<MemberId> courier;  // who last brought us a post from there
    std::vector<Parcel> parcels;      // that we carry there for others
    std::size_t parcel_bytes = 0;
  };

  bool is_talking(const Peer& peer, Instant now) const;
  bool can_carry(MemberId courier, MemberId to, Instant now) const;
  std::optional<MemberId> first_hub_from(std::size_t start, MemberId to, Instant now) const;
  std::optional<MemberId> courier_to(MemberId to, Instant now);
  std::uint64_t tag(MemberId author, MemberId addressee, Post::Kind kind, ByteView body);
  void carry(MemberId author, const Post& post, Instant now);
  void hand_over(MemberId to);

  Context& context_;
  std::vector<Address> addresses_;
  Hurried hurried_;
};

}  // namespace tallyrun::multicast
