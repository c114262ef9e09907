// Reads an encoded checkpoint as it goes by, and keeps none of it. That shows whether its numbers are those
// that a seal names, before anybody has to find room for them.
#pragma once

#include "ledger/checkpoint.h"

namespace tallyrun::ledger {

class Skimmer {
 public:
  // Takes from the front of `bytes`, and leaves less than one producer may have, or nothing if no more come.
  void skim(Bytes& bytes, bool is_last);
  // Once it has gone by, if it names those numbers. Its signature is not checked.
  const std::optional<Seal>& seal() const { return seal_; }
  std::size_t numbers_bytes() const { return numbers_bytes_; }

 private:
  enum class Part { kHead, kNumbers, kRest };

  // Reads the head, one producer or the seal.
  void step(Reader& reader);

  Part part_ = Part::kHead;
  std::size_t numbers_bytes_ = 0, skimmed_bytes_ = 0;
  Hasher numbers_;
  std::optional<Seal> seal_;
};

}  // namespace tallyrun::ledger
