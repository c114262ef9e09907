// An archive is a folder of whole, signed blocks, which can be checked and read without a node:
//
//     index           what it holds, and the certificates that prove each stream's end
//     7/000042.blocks the blocks of member 7 that begin in the 43rd 256 MiB of its stream, back to back
//
// A certificate fixes a stream's last block, and each block the one before. So no byte can change unnoticed.
#pragma once

#include <filesystem>
#include <set>

#include "quorum/certificate.h"
#include "tallyrun/v1/audit.pb.h"

namespace tallyrun::archiving {

std::filesystem::path blocks_file(const std::filesystem::path& folder, MemberId origin, std::uint64_t number);

// A point between two blocks, in their stream and in its files.
struct Place {
  ledger::Tip tip;
  std::uint64_t file_position = 0;

  // Of the next block.
  std::uint64_t file_number() const;
  std::filesystem::path file(const std::filesystem::path& folder, MemberId origin) const;
  // After the next block, which ends at `next`.
  Place at(const ledger::Tip& next) const;
  // Where the blocks go on after a gap that ends at `next`.
  Place after_gap(const ledger::Tip& next) const;
  bool operator==(const Place&) const = default;
};

struct Index {
  // Of a stream, without a gap. An end that nothing certifies is a part of its own.
  struct Part {
    Place begin;
    Place end;  // what the files have beyond the last is no part of the archive
  };
  using Stream = std::vector<Part>;  // in order, and never empty

  ledger::NetworkId network{};
  std::map<MemberId, Stream> streams;
  std::vector<quorum::Certificate> certificates;  // the newest first
  bool begun = false;            // until then, it is no fault that a stream's first blocks are trimmed
  std::optional<MemberId> home;  // whose node keeps what the archive lacks
  std::map<MemberId, v1::TrimNote> trim_notes;  // by origin
  std::set<MemberId> halted;                    // at its node
  std::uint64_t mark = 0;                       // of its consumer
  bool needs_newer_reader = false;              // than release 0.2.0

  // Also of the streams that are halted or that only the certificates name, so that none can be left out
  // unnoticed.
  std::vector<MemberId> origins() const;
  // The newest that has this tip, or null.
  const quorum::Certificate* certificate_of(MemberId origin, const ledger::Tip& tip) const;
};

bool is_archive(const std::filesystem::path& folder);
absl::StatusOr<Index> read_index(const std::filesystem::path& folder);
// Atomic, and durable when it returns.
absl::Status write_index(const std::filesystem::path& folder, const Index& index);

}  // namespace tallyrun::archiving
