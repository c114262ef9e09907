// A full link drops every path's datagrams alike. A few paths that lose far more than the rest are bad, or
// their members pretend so, and their losses say nothing of the link.
#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace tallyrun::measure {

class LossySenders {
 public:
  void on_datagram(MemberId from, double missed, double count = 1) {
    if (senders_.size() <= index_of(from)) senders_.resize(index_of(from) + 1);
    senders_[index_of(from)].datagrams += count + missed;
    senders_[index_of(from)].lost += missed;
  }
  bool contains(MemberId sender) const { return senders_[index_of(sender)].loss > loss_usual_max_; }
  double loss_usual_max() const { return loss_usual_max_; }

  // Once a heartbeat. No more than `few` senders stand out afterwards.
  void judge(std::size_t few) {
    std::vector<double> losses(few + 1);
    for (Sender& sender : senders_) {
      sender = {sender.datagrams * kKept, sender.lost * kKept, sender.lost / std::max(1.0, sender.datagrams)};
      losses.push_back(sender.loss);
    }
    std::ranges::nth_element(losses, losses.begin() + static_cast<std::ptrdiff_t>(few), std::greater{});
    loss_usual_max_ = std::max(kFarMore * losses[few], kLossNegligible);
  }

 private:
  static constexpr double kKept = 0.95;  // of the counts, so that they cover about twenty heartbeats
  static constexpr double kFarMore = 4, kLossNegligible = 0.001;

  struct Sender {
    double datagrams = 0, lost = 0, loss = 0;
  };

  std::vector<Sender> senders_;
  double loss_usual_max_ = 1;
};

}  // namespace tallyrun::measure
