// Gets heartbeats, votes and one-off messages to any member: directly if datagrams pass, or else through a
// forwarder.
//
// In a large network most pairs never exchange keys. A member hands the control messages for all the others
// to its nearest hub, which bundles them by addressee with those of its other members.
//
// A forwarder can drop just the heartbeats that matter, and only their ends can tell. So while either end is
// overdue, each message goes a second way too.
#pragma once

#include "base/random.h"
#include "base/replay_window.h"
#include "multicast/members/urgent_queue.h"
#include "multicast/state/conduct.h"
#include "multicast/state/outbox.h"

namespace tallyrun::multicast {

// Shows the addressee that no forwarder has altered the message. `key` is that of the two ends.
std::uint64_t tag_of(MemberId author, const ControlMessage& message, const PairKey& key);

class ControlRouter {
 public:
  struct Delivery {
    MemberId author{};
    ControlMessage::Kind kind{};
    ByteView body;
  };

  ControlRouter(const Context& context, Outbox& outbox, Conduct& conduct, Random& random)
      : context_{context}, outbox_{outbox}, conduct_{conduct}, random_{random} {}
  void on_group();
  // A member is in another run: this node itself, or a peer by its heartbeats.
  void on_run(MemberId member, std::uint32_t run);
  // Also by a heartbeat that may be a replay: it cannot prove fresh until one of ours has got through.
  void on_overdue(MemberId member, Instant now) { addresses_[index_of(member)].overdue_at = now; }

  // Whether control messages to this peer are at least tried directly.
  bool writes_directly(const Peer& peer, Instant now) const;
  bool needs_no_forwarder(const Peer& peer, Instant now) const;
  void send(MemberId to, ControlMessage::Kind kind, ByteView body, bool urgent, Instant now);
  // Nothing, if the control message is for someone else, is not authentic, or is a one-off that has come
  // before.
  std::optional<Delivery> on_message(MemberId from, const ControlMessage& message, Instant now);

  // Sent at the next poll, which knows the time.
  void send_one_off(MemberId to, Bytes text) { one_offs_.emplace_back(to, std::move(text)); }

  void poll(Instant now);
  Instant next_deadline() const {
    return one_offs_.empty() && outbox_.forwarded_repairs.empty() ? urgent_.next_deadline() : kLongAgo;
  }

 private:
  struct Held {
    ControlMessage message;
    Bytes body;
  };
  struct Address {
    std::optional<PairKey> key;
    std::optional<MemberId> forwarder;  // who last brought us a message from there
    Instant overdue_at = kLongAgo;
    bool is_tried = false;             // as a stranger, for another member
    Instant introduced_at = kLongAgo;  // when we last tried a new stranger for it
    std::vector<Held> held;            // that we carry there for others
    std::size_t held_bytes = 0;
    // Of the one-offs and votes that go through forwarders.
    std::uint32_t sent = 0;
    Instant tossed_at = kLongAgo;
    bool goes_back = false;  // whether the one-offs of that instant take `forwarder`
    std::optional<std::uint32_t> run;
    ReplayWindow<512> received;
  };

  bool is_talking(const Peer& peer, Instant now) const;
  bool can_carry(MemberId forwarder, MemberId to, Instant now) const;
  std::optional<MemberId> first_hub_from(std::size_t start, MemberId to, Instant now,
                                         std::optional<MemberId> passed_over = {}) const;
  std::optional<MemberId> forwarder_to(MemberId to, ControlMessage::Kind kind, Instant now);
  std::optional<MemberId> second_forwarder_to(MemberId to, std::optional<MemberId> first, Instant now);
  std::uint64_t tag(MemberId author, MemberId addressee, const ControlMessage& message);
  bool is_first_copy(const ControlMessage& message);
  bool tries_for(const Peer& author, const Peer& addressee, Instant now);
  void carry(MemberId author, const ControlMessage& message, Instant now);
  void hand_over(MemberId to);

  const Context& context_;
  Outbox& outbox_;
  Conduct& conduct_;
  Random& random_;
  std::uint32_t run_ = 0;
  std::vector<Address> addresses_;
  // Where the search for a second forwarder begins. The messages of one instant share datagrams.
  std::size_t second_drawn_ = 0;
  Instant second_drawn_at_ = kLongAgo;
  UrgentQueue urgent_;
  std::vector<std::pair<MemberId, Bytes>> one_offs_;
  SharedQuota one_off_quota_, repair_quota_;
};

}  // namespace tallyrun::multicast
