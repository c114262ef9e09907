// Decides when this node's votes leave for each peer. What they say is custody's, and is written only as they
// leave, so they are never stale and nothing queues up.
//
// The first after a pause goes at once. Later ones wait for the rest of an interval, and in its second half
// they take any train that leaves for that peer: a datagram of their own would cost more than they do.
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
    bool is_hurried = false, repeats = false;
    Instant rides_from = kLongAgo, due = kLongAgo;
  };

  bool has_news(const Addressee& addressee) const {
    return addressee.is_hurried || addressee.news_told < news_;
  }
  std::size_t text_bytes_max() const;
  Bytes write(MemberId to, std::size_t room);
  Duration usual_interval(const Peer& peer) const;
  // How many times longer than that it may be.
  double leisure_with(const Peer& peer) const;
  Duration interval_after(const Peer& peer, std::size_t bytes) const;
  void on_sent(MemberId to, std::size_t bytes, Instant now);

  const Context& context_;
  ControlRouter& router_;
  VoteWriter write_ = [](const VoteOccasion&, Bytes&) { return true; };
  std::vector<Addressee> addressees_;
  std::uint64_t news_ = 0;  // counts the calls of hurry_all
  std::size_t turn_ = 0;
  Instant due_ = kNever, next_step_ = kLongAgo;
};

}  // namespace tallyrun::multicast
