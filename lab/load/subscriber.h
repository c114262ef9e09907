// One site's reader of every stream, whatever the protocol: checks each payload and records it.
#pragma once

#include <atomic>

#include "lab/history/history.h"
#include "lab/load/payloads.h"

namespace tallyrun::lab {

// A tentative subscriber is a site's second.
enum class ReadMode { kDefault, kTentative };

class Subscriber {
 public:
  Subscriber(std::uint64_t seed, std::size_t sites, SiteHistory& history, ReadMode mode = ReadMode::kDefault);

  ReadMode mode() const { return mode_; }

  struct Batch {
    std::uint64_t origin = 0, sequence = 0, serial = 0;
    ByteView payload, signature;
  };
  void delivered(const Batch& batch, Sighting sighting);
  // Takes back the tentative readings of a stream from this sequence on.
  void retract(std::uint32_t origin, std::uint32_t sequence);
  void complain(Moment at, std::string what) { complaints_.push_back({at, std::move(what)}); }

  const std::vector<Failure>& complaints() const { return complaints_; }
  Punctuality punctuality() const { return punctuality_; }

  // For any thread.
  std::size_t origins() const { return sequences_.size(); }
  std::uint64_t sequence_last(std::size_t origin) const { return sequences_[origin]; }
  std::uint64_t count() const { return count_; }
  std::uint64_t bytes() const { return bytes_; }

 private:
  SiteHistory& history_;
  ReadMode mode_;
  Payloads payloads_;
  Punctuality punctuality_;
  std::vector<Failure> complaints_;
  std::vector<std::atomic<std::uint32_t>> sequences_;
  std::atomic<std::uint64_t> count_ = 0, bytes_ = 0;
};

}  // namespace tallyrun::lab
