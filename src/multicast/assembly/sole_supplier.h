// Who is asked for bytes that only a verified copy can replace. It is one member at a time, since among a
// liar's bytes the true ones would be of no use.
//
// Nothing tells a slow supplier from one that drags its feet, so each has a term. Terms double, and an honest
// one's is soon long enough for the whole block. A liar's is never longer than all that came before it.
#pragma once

#include <optional>
#include <utility>

#include "base/ids.h"
#include "multicast/state/timing.h"

namespace tallyrun::multicast {

class SoleSupplier {
 public:
  // Nobody, once it has fallen silent or its term is over.
  std::optional<MemberId> member(const Timing& timing, Instant now) const {
    return now - useful_at_ < timing.liveness() && now - since_ < term(timing) ? member_ : std::nullopt;
  }
  Duration term(const Timing& timing) const { return timing.settling() * (1 << doublings_); }
  // It had the last turn, and the others should go first.
  bool is_resting(MemberId member, const Timing& timing, Instant now) const {
    return member == last_ && now - last_left_ < term(timing);
  }
  // So many have been tried for one block that none of them may be honest.
  bool is_beset() const { return false_blocks_ >= kFalseBlocksMany; }

  // Before the next is chosen. One that was still at work may only have needed longer.
  void end_turn(const Timing& timing, Instant now) {
    const Instant term_end = since_ + term(timing);
    const bool ran_out = member_ && term_end <= std::min(now, useful_at_ + timing.liveness());
    ran_out ? give_up(now) : dismiss(now);
  }
  // The block has not ended within a term.
  void give_up(Instant now) {
    doublings_ = std::min(doublings_ + 1, kDoublingsMax);
    was_too_short_ = true;
    dismiss(now);
  }
  void appoint(std::optional<MemberId> member, Instant now) {
    member_ = member;
    since_ = useful_at_ = now;
    reached_ = 0;
    has_supplied_ = has_failed_ = false;
  }

  // `whole_end`: up to where nothing is missing now. Crumbs, or bytes behind a gap, are no sign of life.
  void on_bytes(MemberId from, Offset whole_end, Instant now) {
    if (from != member_) return;
    has_supplied_ = true;
    if (whole_end < reached_ + kProgressMin) return;
    reached_ = whole_end;
    useful_at_ = now;
  }
  // Of the first byte that is missing. Any member can make us ask for later ones that do not exist.
  void on_lack(MemberId from, Instant now) {
    if (from != member_) return;
    has_supplied_ ? dismiss(now) : member_.reset();
  }
  // The first may have been spoiled by those who came before it.
  void on_false_block(Instant now) {
    false_blocks_ = std::min(false_blocks_ + 1, kFalseBlocksMany);
    if (std::exchange(has_failed_, true)) return dismiss(now);
    since_ = useful_at_ = now;
    reached_ = 0;
  }

  // For another try at the same bytes, where nobody tells us that the last one failed.
  SoleSupplier for_next_try() const {
    SoleSupplier next;
    next.doublings_ = was_too_short_ ? doublings_ : 0;
    return next;
  }

 private:
  static constexpr Offset kProgressMin = 1000;  // most of a datagram
  static constexpr int kDoublingsMax = 8;       // enough for the largest block at 0.15 Mbit/s
  static constexpr int kFalseBlocksMany = 8;    // four turns

  void dismiss(Instant now) {
    if (!member_) return;
    last_ = std::exchange(member_, std::nullopt);
    last_left_ = now;
  }

  std::optional<MemberId> member_, last_;
  Instant since_ = kLongAgo, useful_at_ = kLongAgo, last_left_ = kLongAgo;
  Offset reached_ = 0;
  bool has_supplied_ = false, has_failed_ = false;  // in this turn
  int doublings_ = 0, false_blocks_ = 0;
  bool was_too_short_ = false;
};

}  // namespace tallyrun::multicast
