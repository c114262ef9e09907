// Notices that a link drops datagrams, which behind a policer or a shallow buffer is the only sign that it is
// full. It sums the losses beyond what the paths lose anyway (CUSUM), so a heavy loss shows at once, and a
// light one in the end.
#pragma once

#include <optional>

#include "measure/link_sample.h"

namespace tallyrun::measure {

class LossWatch {
 public:
  // How the link's use compares with the last reading of its capacity.
  enum class Use {
    kUnknownOrLow,  // only heavy loss can be the link's
    kBelow,         // a loss that goes on though we have yielded is the paths'
    kAtLimit,       // a loss may well be ours, so the ambient one may only fall
    kBeyond,
  };

  // Begins afresh after each overload.
  std::optional<Overload> on_sample(const LinkSample& sample, Use use, std::size_t paths_to_convince);

  double ambient() const { return ambient_.loss(); }

 private:
  // What the paths lose anyway, as fading sums.
  struct Ambient {
    double datagrams = 0, lost = 0, squares = 0;  // the last, of each sample's surprise

    void add(const Losses& losses, Duration span, double loss_max);
    double loss() const { return lost / std::max(1.0, datagrams); }
  };

  Ambient ambient_, ambient_unsuspected_;
  double loss_off_limit_ = 0;
  double loss_before_ = 1;  // at the last overload
  // Since the sum was last zero.
  struct Suspicion {
    double excess = 0;
    int lossy_samples = 0;
    decltype(Losses::paths) paths;
    LinkSample stretch{};
  } suspicion_;
};

}  // namespace tallyrun::measure
