// Notices that a link drops datagrams, which behind a policer or a shallow buffer is the only sign that it is
// full. It sums the losses beyond what the paths lose anyway (CUSUM), so a heavy loss shows at once, and a
// light one in the end.
//
// A link that always overflows a little would take that for the paths' loss too. But paths lose about as much
// either way. So what the other way does not bear out is the link's, until sending less has proved in vain.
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
  std::optional<Overload> on_sample(const LinkSample& sample, Use use, const LinkTuning& tuning);
  // Of late, whatever its cause.
  double loss() const { return seen_.loss(); }

 private:
  // What the paths lose anyway, as fading sums.
  struct Ambient {
    double datagrams = 0, lost = 0, squares = 0;  // the last, of each sample's surprise

    void add(const Losses& losses, Duration span, double loss_max);
    double loss() const { return lost / std::max(1.0, datagrams); }
  };

  double credible_max(const LinkTuning& tuning);
  void judge_yielding(const LinkSample& stretch, const LinkTuning& tuning);

  Ambient seen_, ambient_, ambient_unsuspected_;
  // While the ambient loss is more than the other way bears out.
  struct Doubt {
    Rate passed;  // the most, at an overload
    bool is_refuted = false;
  } doubt_;
  double loss_off_limit_ = 0;
  // Since the sum was last zero.
  struct Suspicion {
    double excess = 0;
    int lossy_samples = 0;
    decltype(Losses::paths) paths;
    LinkSample stretch{};
  } suspicion_;
};

}  // namespace tallyrun::measure
