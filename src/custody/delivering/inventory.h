// What this node holds of a certificate's tips. From any thread, and better not the engine's, since it reads
// the disk and checks signatures. Must not outlive the engine. Failures:
//
//   INVALID_ARGUMENT      the certificate is false or foreign
//   FAILED_PRECONDITION   the node has another history, or the stream was ended earlier
//   OUT_OF_RANGE          trimmed
//   UNAVAILABLE           a tip or a newer roster is not here yet, or the disk cannot be read just now
//   DATA_LOSS             damaged, until it is mended
#pragma once

#include <set>

#include "base/member_map.h"
#include "custody/delivering/cut_reader.h"
#include "quorum/proof.h"

namespace tallyrun::custody {

class Inventory {
 public:
  // Making a proof hashes the stream from the batch to the tip, and keeps about 100 bytes of each batch.
  static constexpr std::size_t kProofSpanBytesMax = 256 << 20, kProofBytesMax = 16 << 20;

  // `committed`: the node's own commit points. `stranded`: the copies that end before a gap that nobody can
  // fill. `halted`: the streams that have gone on without a commit of this node. `trusts_ends`: the roster is
  // the newest, by the others' word. `unmended`: the streams with damage that nobody could supply.
  // `released`: the batches before these are past their retention, and read by the named consumers.
  Inventory(store::Archive& archive, std::shared_ptr<const ledger::Roster> roster,
            MemberMap<ledger::Tip> committed, std::set<MemberId> stranded = {},
            std::set<MemberId> halted = {}, bool trusts_ends = true, std::set<MemberId> unmended = {},
            MemberMap<ledger::Sequence> released = {})
      : archive_{archive},
        roster_{std::move(roster)},
        committed_{std::move(committed)},
        released_{std::move(released)},
        stranded_{std::move(stranded)},
        halted_{std::move(halted)},
        unmended_{std::move(unmended)},
        trusts_ends_{trusts_ends} {}

  // Retiring a key must not strand the ledgers that have agreed on a cut with its signature. So such a
  // certificate passes too, once this node knows by itself that its tips are committed.
  absl::Status check(const quorum::Certificate& certificate) const;

  // The rest takes tips that were checked.

  // The origins whose tips are not on the disk yet, or lie behind damage that is being fetched again. Lasting
  // damage does not count, or one block that all have read could keep them from agreeing on any cut.
  absl::StatusOr<std::vector<MemberId>> missing(const quorum::Tips& tips) const;
  // UNAVAILABLE while any is missing. Those that are not, it takes out of `tips`.
  absl::Status await(quorum::Tips& tips) const;
  absl::StatusOr<CutReader> read(const CutRange& range) const;
  // NOT_FOUND: the batch is not under the certificate. OUT_OF_RANGE also: it is too far under it.
  absl::StatusOr<quorum::CertifiedReceipt> prove(const quorum::Certificate& certificate, MemberId origin,
                                                 ledger::Sequence sequence) const;

 private:
  bool is_beyond_end(MemberId origin, const ledger::Tip& tip) const;
  absl::StatusOr<std::vector<MemberId>> unreached(const quorum::Tips& tips) const;
  bool was_valid(const quorum::Certificate& certificate) const;
  absl::StatusOr<bool> holds(MemberId origin, const ledger::Tip& tip) const;
  bool is_needed_here(const store::Damage& hole) const;

  store::Archive& archive_;
  std::shared_ptr<const ledger::Roster> roster_;
  MemberMap<ledger::Tip> committed_;
  MemberMap<ledger::Sequence> released_;
  std::set<MemberId> stranded_, halted_, unmended_;
  bool trusts_ends_;
};

}  // namespace tallyrun::custody
