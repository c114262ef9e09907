// Tells the replicas that this node has last voted with from all others. While they only grow, the sum of
// their heights would do. So they are labelled anew whenever they have gone back or lost a block, and those
// with an earlier label cannot pass for them, however much they hold.
#pragma once

#include "custody/keeping/records.h"
#include "custody/state/context.h"

namespace tallyrun::custody {

class Volume {
 public:
  explicit Volume(const Context& context);

  const VolumeLabel& label() const { return stored_; }
  // They have that label, or one that has followed it.
  bool bears(const VolumeLabel& label) const {
    return stored_.name == label.name && stored_.cuts >= label.cuts;
  }
  // To be repeated. Until it has succeeded, a start takes the replicas for old.
  void store(const VolumeLabel& label);

 private:
  const Context& context_;
  VolumeLabel stored_;
  bool is_storing_ = false;
};

}  // namespace tallyrun::custody
