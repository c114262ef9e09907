// A reader beyond this node's copy of a stream comes from a quicker node, or has read batches that were lost.
// The origin can tell which, by a note that it has written since that reader came.
#pragma once

#include "engine/parts.h"

namespace tallyrun::engine {

class EndInquiry {
 public:
  explicit EndInquiry(Parts& parts) : parts_{parts} {}

  void on_note(MemberId origin, const custody::Note& note);

 private:
  // So many readers had come before any later pulse of this node.
  struct Round {
    std::uint64_t questions = 0;
    custody::Pulse pulse;
  };

  bool confirms_our_end(MemberId origin, const custody::Note& note) const;

  Parts& parts_;
  std::map<MemberId, Round> rounds_;
};

}  // namespace tallyrun::engine
