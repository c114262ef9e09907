// Whom to ask for missing bytes. One resend from the far side of the world would break the latency
// promise, but a neighbour has the same bytes; and a long catch-up spills over to ever farther members
// as the near ones fill.
#pragma once

#include "base/member_map.h"
#include "base/random.h"
#include "multicast/assembly/gaps.h"
#include "multicast/assembly/suppliers.h"
#include "multicast/state/context.h"

namespace tallyrun::multicast {

// The part of its uplink that a member gives to repairs when live chunks are waiting too.
inline constexpr double kRepairShare = 0.4;

// A gap of up to so many datagrams is a loss, and urgent. A larger one is part of a backlog.
inline constexpr std::size_t kSmallDatagrams = 8;

// Through a forwarder: what fits a control message, and the most that one request gets.
inline constexpr std::size_t kForwardedChunkBytes = 960, kForwardedRequestBytes = 4 * kForwardedChunkBytes;

class Holders {
 public:
  struct Need {
    MemberId origin{};
    Suppliers* suppliers = nullptr;
    bool verified_only = false;
    bool is_hopeless = false;  // the neighbours have been asked for these bytes so often
  };

  Holders(const Context& context, Random& random) : context_{context}, random_{random} {}
  void on_group() {
    busy_until_.resize(context_.peers.size(), kLongAgo);
    answered_until_.resize(context_.peers.size(), kLongAgo);
  }

  // Before a round of requests.
  void count_laggards(Instant now);

  std::optional<MemberId> choose(const Need& need, const Gap& gap, Instant now);
  // Whom to ask through a forwarder instead, since all who are in reach may have trimmed the bytes.
  std::optional<MemberId> out_of_reach(const Need& need, const Gap& gap, Instant now);
  // Whom to ask at the same time, if one more lost datagram would make the block late: it comes from afar, or
  // was asked for before, or all holders are remote.
  std::optional<MemberId> second_to(MemberId first, const Need& need, const Gap& gap, Instant now) const;
  // Whether a holder's being busy should use up that attempt. It says nothing of who has the bytes.
  bool counts_busy(const Gap& gap);
  // What we may count on a holder to send us.
  Rate rate_of(MemberId holder) const;
  Duration backlog(MemberId holder, Instant now) const {
    return std::max<Duration>(0s, busy_until_[index_of(holder)] - now);
  }
  // Makes it look this much farther away, fading with time.
  void burden(MemberId holder, Duration span, Instant now);

  // The holder has begun to answer what it was asked at that time.
  void on_answer(MemberId holder, Instant asked_at);
  // A holder answers roughly in order. So if it has answered later requests, and some of its datagrams went
  // missing, this answer was lost.
  bool has_passed_over(const Gap& gap) const;

 private:
  std::optional<MemberId> sole_supplier(const Need& need, Instant now);
  std::optional<MemberId> if_direct(std::optional<MemberId> member, Instant now) const;
  std::optional<MemberId> if_askable(std::optional<MemberId> member, const Need& need, Instant now) const;
  // The origin, or else who says that it has the bytes.
  std::optional<MemberId> surest(const Need& need, Instant now) const;
  std::optional<MemberId> propose(const Need& need, const Gap& gap, Instant now);
  std::optional<MemberId> for_backlog(const Need& need, const Gap& gap, Instant now);
  Duration answer_time(MemberId holder, const Need& need, const Gap& gap, Instant now) const;
  std::optional<MemberId> nearest(const Need& need, const Gap& gap, Instant now) const;
  std::optional<MemberId> anyone();
  bool is_distrusted(MemberId holder, const Need& need, Instant now) const;

  const Context& context_;
  Random& random_;
  std::size_t laggards_ = 1;       // who fetch everything, if this node is one of them
  Instant forward_at_ = kLongAgo;  // the next request through a forwarder, at the earliest
  MemberMap<std::optional<MemberId>> backlog_holders_;  // by origin: who was last asked
  std::vector<Instant> busy_until_;
  std::vector<Instant> answered_until_;  // when we sent the newest request that it has come to
};

}  // namespace tallyrun::multicast
