#pragma once

#include <map>
#include <optional>

#include "absl/container/inlined_vector.h"
#include "base/codec.h"
#include "ledger/batch.h"

namespace tallyrun::ledger {

// What a producer calls a batch.
using Number = std::pair<ProducerId, std::uint64_t>;

inline Number number_of(const Batch& batch) { return {batch.producer, batch.producer_sequence}; }

enum class Known { kNeverSaved, kSaved, kForgotten };

// Which numbers a stream has used, in bounded space. Refusals leave gaps in a producer's sequence, so a
// high-water mark would not do. Each producer keeps its highest runs of consecutive numbers, and all below
// them is forgotten. A producer that leaves no gaps has one run for ever.
//
// Every member keeps this of every stream, to refuse repeats. So how it forgets is part of the format.
class SavedNumbers {
 public:
  static constexpr std::size_t kRunsMax = 256;
  static constexpr std::size_t kProducerBytesMax = 20 * (kRunsMax + 1);

  // False, and nothing changes, unless the number was never saved.
  bool add(Number number);
  Known find(Number number) const;
  std::optional<std::uint64_t> highest(ProducerId producer) const;

  // Between the runs of all producers together. See gap_budget.h.
  std::uint64_t gaps() const { return gaps_; }
  // The most runs that each producer can keep, for at most so many gaps to be left. Zero if all fit.
  std::uint8_t runs_to_keep(std::uint64_t gaps_max) const;
  // Each producer forgets all but so many of its highest runs. Zero changes nothing.
  void keep_runs(std::uint8_t count);
  // Of an encoding.
  static std::size_t bytes_max(std::size_t producers, std::uint64_t gaps_max);

  Bytes encode() const;
  static std::optional<SavedNumbers> parse(ByteView bytes);
  // The bytes of the next producer in an encoding. The digest is that of their digests.
  static ByteView skip_producer(Reader& reader);
  // Hashes again only the producers that have changed. Not for two threads at once.
  Digest digest() const;
  bool operator==(const SavedNumbers&) const = default;

 private:
  struct Run {
    std::uint64_t first = 0, last = 0;
    bool operator==(const Run&) const = default;
  };
  struct Runs {
    std::uint64_t forgotten_below = 0;
    absl::InlinedVector<Run, kRunsMax + 1> list;  // rising and apart

    bool add(std::uint64_t sequence);
    void keep(std::size_t count);
    Known find(std::uint64_t sequence) const;
    void read(Reader& reader, std::size_t count);
  };
  // A node has one for each producer of every member. So all runs but the highest stay encoded, in which form
  // one usually takes two bytes.
  struct Producer {
    std::uint64_t forgotten_below = 0, lower_end = 0;
    Run highest;
    Bytes lower;
    std::uint16_t lower_count = 0;
    mutable std::optional<Digest> digest;

    void pack(const Runs& runs);  // at least one
    Runs unpack() const;
    void write(Writer& writer, ProducerId id) const;
    bool operator==(const Producer& other) const {
      return forgotten_below == other.forgotten_below && highest == other.highest && lower == other.lower;
    }
  };

  void repack(Producer& producer, const Runs& runs);

  std::map<ProducerId, Producer> producers_;
  std::uint64_t gaps_ = 0;
};

}  // namespace tallyrun::ledger
