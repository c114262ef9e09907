// Reading all streams in one order, which is the same at every member. It comes in numbered cuts.
#pragma once

#include "custody/interface/delivery.h"

namespace tallyrun::custody {

// After a whole cut. The first has number one.
struct OrderPosition {
  std::uint64_t cut = 0;
  ledger::Digest digest{};  // of all cuts up to there. All zeros are "do not check"

  bool operator==(const OrderPosition&) const = default;
};

// A part of one cut. A whole cut may have no runs.
struct OrderedReading {
  std::uint64_t cut = 0;
  std::vector<Run> runs;
  std::optional<ledger::Digest> digest;  // if the cut ends with these
  std::optional<std::string> waiting;    // why the reader waits, if that has changed. Empty: it waits no more

  bool empty() const { return runs.empty() && !digest && !waiting; }
};

// For one thread at a time, and better not the engine's. Must not outlive the engine.
class OrderedSubscription {
 public:
  virtual ~OrderedSubscription() = default;

  // Whole blocks, until they pass `bytes` or the cut ends. After it has returned nothing, `wake` is called
  // once, when there may be more. It waits at damage, and at a position that is ahead of the node.
  //   OUT_OF_RANGE          trimmed
  //   FAILED_PRECONDITION   the position is of another history
  virtual absl::StatusOr<OrderedReading> read(std::size_t bytes) = 0;
};

}  // namespace tallyrun::custody
