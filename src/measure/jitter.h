// The part of a link's delay that is no queue of ours, because it does not follow our rate.
//
// Jitter shows in two ways. Delay that zigzags from one sample to the next is noise, since a queue grows and
// drains steadily. And on a busy path that keeps packets in order, each waits for the slowest before it, so
// the noise becomes a steady offset. That is told from a queue only by sending less: it does not shrink.
#pragma once

#include "base/time.h"

namespace tallyrun::measure {

class Jitter {
 public:
  // Returns the delay beyond the usual. While we try a rate that the link may not carry, a zigzag may be
  // our own bursts, and is not learned.
  Duration filter(Duration delay, bool on_trial);
  // How far above the usual noise alone may take the delay.
  Duration noise() const;
  Duration most() const { return usual() + noise(); }
  // Bursts make a real queue zigzag too. This is the most that other evidence allows to be jitter.
  void limit_to(Duration most);
  // Our queue has had the time to drain. If what remains is short enough for jitter, it becomes the offset.
  bool absorb(Duration queue_tolerated);

 private:
  Duration usual() const;

  Duration last_{}, step_{};
  Duration mean_{}, zigzag_{}, offset_{};
  int samples_ = 0;
};

}  // namespace tallyrun::measure
