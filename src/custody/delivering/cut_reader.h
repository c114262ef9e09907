// Reads from one cut to the next, in an order that is the same at every member.
//
// The streams take turns, one block each, so an origin cannot move a batch forward by padding its stream.
// The turns go by a hash of the ledgers' seed, or else of where each stream starts. No payload changes that,
// and no choice of the cut's proposer. journal/certificates-and-cuts.md has the orders that lost.
#pragma once

#include <deque>

#include "custody/delivering/stream_reader.h"
#include "quorum/certificate.h"

namespace tallyrun::custody {

struct CutRange {
  struct Progress {
    ledger::Cursor cursor;
    MemberId last_origin{};
  };

  ledger::NetworkId network{};
  quorum::Tips tips;
  ledger::Cursor start;
  Bytes seed;
  std::optional<Progress> progress;  // of a reading that broke off

  ledger::Position position_of(MemberId origin) const;
  ledger::Digest rank_of(MemberId origin) const;
  // The tips that the reader has yet to reach. FAILED_PRECONDITION: it has reached one in another history.
  absl::StatusOr<quorum::Tips> unread() const;
};

// For one thread at a time, and better not the engine's, since it reads the disk.
class CutReader {
 public:
  // The archive must hold the range's unread tips. OUT_OF_RANGE: some of the range is trimmed.
  static absl::StatusOr<CutReader> open(store::Archive& archive, const CutRange& range);

  // The next runs, until their blocks pass `bytes`; none at the end. After an error, open another.
  absl::StatusOr<std::vector<Run>> read(std::size_t bytes);

 private:
  struct Lane {
    MemberId origin{};
    ledger::Tip tip;
    StreamReader reader;
    std::vector<Run> ahead;  // the next is the last
  };

  explicit CutReader(store::Archive& archive) : archive_{&archive} {}

  absl::Status resume_after(MemberId last, const CutRange& range);
  absl::Status fill(Lane& lane);
  absl::Status check_end(const Lane& lane) const;
  void end_turn();

  store::Archive* archive_;
  std::deque<Lane> lanes_;  // the first has the turn
};

}  // namespace tallyrun::custody
