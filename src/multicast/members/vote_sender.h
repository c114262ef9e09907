// Decides when this node's votes leave for each peer. What they say is custody's, and is written only as they
// leave, so they are never stale and nothing queues up.
//
// The first after a pause goes at once. Later ones take any train that leaves for that peer, as often as the
// links can afford. A datagram of their own costs the hosts more than they do, so that waits for an interval.
// A slow relay's trains may be farther apart than that, so its votes take the one that is nearest in time.
// In a large network they wait far longer for a train to a member where nobody awaits them.
#pragma once

#include "multicast/members/control_router.h"

namespace tallyrun::multicast {

class VoteSender {
 public:
  VoteSender(const Context& context, ControlRouter& router) : context_{context}, router_{router} {}
  void on_group();

  void write_with(VoteWriter writer) { write_ = std::move(writer); }
  void hurry_all();
  void hurry(MemberId peer);
  void on_heartbeat_sent(MemberId peer);

  // Adds to a train that is leaving the votes that may go with it.
  void ride(Train& train, Instant now);
  // Sends those that have found no train.
  void poll(Instant now);
  Instant next_deadline() const { return std::max(due_, next_step_); }

 private:
  struct Addressee {
    std::uint64_t news_told = 0;
    bool is_hurried = false, repeats = false, is_thrifty = true;
    Instant rides_from = kLongAgo, due = kLongAgo;
  };

  bool has_news(const Addressee& addressee) const {
    return addressee.is_hurried || addressee.news_told < news_;
  }
  std::size_t text_bytes_max() const;
  Bytes write(MemberId to, std::size_t room);
  void average_uplinks(Instant now);
  // For which a frame of that size would take all of these links, if every pair sent one.
  struct Cost {
    Duration own_uplink, mean_uplink, downlink;
  };
  Cost cost_of(const Peer& peer, std::size_t bytes) const;
  Duration between_trains() const;
  double part_that_counts(double frame_bytes);
  bool has_newcomers(Instant now);
  void on_sent(MemberId to, std::size_t bytes, Instant now);

  const Context& context_;
  ControlRouter& router_;
  VoteWriter write_ = [](const VoteOccasion&, Bytes&) { return true; };
  std::vector<Addressee> addressees_;
  std::uint64_t news_ = 0;  // counts the calls of hurry_all
  std::size_t turn_ = 0;
  Rate uplink_mean_;
  double frame_bytes_mean_ = 0;  // of about the last one to each peer
  std::size_t neighbours_ = 0;
  Instant met_at_ = kLongAgo;  // when they last became more
  Instant due_ = kNever, next_step_ = kLongAgo, averaged_at_ = kLongAgo;
};

}  // namespace tallyrun::multicast
