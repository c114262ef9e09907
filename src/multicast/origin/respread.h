// Sends a tail of our own stream through the relays once more, if a cut, a restart or a withholding relay has
// left it with few or none. Otherwise every member would fetch its own copy from our one uplink.
#pragma once

#include "multicast/origin/dispatcher.h"

namespace tallyrun::multicast {

class Respread {
 public:
  // No read of the repair server's has this id.
  static constexpr std::uint64_t kReadId = UINT64_MAX;

  Respread(const Context& context, Dispatcher& dispatcher) : context_{context}, dispatcher_{dispatcher} {}

  // Our stream is on its way up to `own_end`.
  void on_plan(Offset own_end, Instant now);
  // For a range of our stream. True if the asker had better wait.
  bool on_request(MemberId from, Range range, Offset own_end, Instant now);
  void on_read(Slice bytes);
  // The next part to read from our log, if the dispatcher is ready for it.
  [[nodiscard]] std::optional<Read> poll();
  // Our stream has been cut back or moved on. A round that is cancelled has not gone round.
  void cancel() { left_ = round_ = gone_round_ = {}; }

  bool running() const { return !left_.empty(); }
  // Until the last byte has left the dispatcher too.
  bool is_going_round() const { return !round_.empty(); }
  // What has been on its way for long, and is not held yet.
  Range stuck_tail() const { return stuck_tail_; }
  std::uint64_t bytes_left() const { return left_.size(); }

 private:
  void begin(Range tail);

  const Context& context_;
  Dispatcher& dispatcher_;
  Offset held_end_ = 0;  // as far as that is vouched for
  Instant held_grew_ = kLongAgo, all_held_at_ = kLongAgo, cut_off_at_ = kLongAgo;
  Range stuck_tail_;
  std::map<MemberId, Range> asked_;  // by each member's last requests, without a gap
  std::optional<MemberId> first_asker_;
  Range gone_round_;    // no request makes a byte go round a third time
  Range gone_before_;   // this round, which counts only if it can be read
  Range round_, left_;  // all that goes round now, and what of it is not read yet
  std::optional<Offset> reading_;
};

}  // namespace tallyrun::multicast
