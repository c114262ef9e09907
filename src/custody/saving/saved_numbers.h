#pragma once

#include <map>
#include <optional>

#include "ledger/batch.h"

namespace tallyrun::custody {

// What a producer calls a batch.
using Number = std::pair<ledger::ProducerId, std::uint64_t>;

inline Number number_of(const ledger::Batch& batch) { return {batch.producer, batch.producer_sequence}; }

enum class Known { kNeverSaved, kSaved, kForgotten };

// Which numbers are saved, in bounded space: it is what a checkpoint carries. Refusals leave gaps in a
// producer's sequence, so a high-water mark would not do. Each producer keeps its highest runs of
// consecutive numbers, and all below them is forgotten. A producer that leaves no gaps has one run for ever.
class SavedNumbers {
 public:
  static constexpr std::size_t kRunsMax = 32;
  static constexpr std::size_t kProducerBytesMax = 20 * (kRunsMax + 1);

  void add(Number number);
  Known find(Number number) const;
  std::optional<std::uint64_t> highest(ledger::ProducerId producer) const;

  Bytes encode() const;
  static std::optional<SavedNumbers> parse(ByteView bytes);
  bool operator==(const SavedNumbers&) const = default;

 private:
  struct Run {
    std::uint64_t first = 0, last = 0;
    bool operator==(const Run&) const = default;
  };
  struct Producer {
    std::uint64_t forgotten_below = 0;
    std::vector<Run> runs;  // rising, apart, and never none
    bool operator==(const Producer&) const = default;
  };

  std::map<ledger::ProducerId, Producer> producers_;
};

}  // namespace tallyrun::custody
