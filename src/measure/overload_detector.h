// Tells from a link's last few samples whether it is overloaded, as against unlucky or lossy by nature.
#pragma once

#include <deque>
#include <optional>

#include "measure/link_sample.h"

namespace tallyrun::measure {

class OverloadDetector {
 public:
  void add(const LinkSample& sample, const LinkTuning& tuning);
  bool is_busy() const { return busy_samples_ > 0; }
  // A queue that has lasted, and is longer than `queue_least` or overflows.
  std::optional<Overload> standing_queue(Duration queue_least) const;

  // Takes the newest sample's loss for the link's nature, unless it had a queue.
  void learn_ambient_loss(double most);
  // The same for all the recent samples, at once.
  void take_loss_for_ambient();
  double loss_ambient() const { return loss_ambient_; }
  // What the link carried before its present queue formed.
  Rate use() const { return use_; }

 private:
  LinkSample newest(std::size_t count) const;
  Overload lately() const;
  bool is_choked(const LinkSample& sample) const;

  std::deque<LinkSample> samples_;
  // How many of the newest samples ended with a queue.
  std::size_t busy_samples_ = 0;
  double loss_ambient_ = 0, ambient_datagrams_ = 0;
  Duration queue_of_choking_{};
  Rate use_;
};

}  // namespace tallyrun::measure
