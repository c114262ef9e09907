#pragma once

#include <map>

#include "ledger/roster.h"
#include "store/file_system.h"
#include "store/stream.h"

namespace tallyrun::store {

struct Audit {
  Owner owner;
  Store store{};
  // What was read and checked.
  std::size_t streams = 0;
  std::uint64_t blocks = 0;
  std::uint64_t batches = 0;
  std::uint64_t bytes = 0;
  std::vector<std::string> records;            // their names
  std::map<MemberId, ledger::Tip> beginnings;  // of the streams
  // Data that is lost or false.
  std::vector<std::string> problems;
  // What a node puts right by itself when it starts, and what could not be checked.
  std::vector<std::string> notes;
};

// Reads all of one stopped store, and changes nothing. Checks the checksums, every hash chain, and the
// signatures of origins and producers. It may lack the `omissions`, which are by origin.
absl::StatusOr<Audit> audit(FileSystem& files, const std::string& directory, const ledger::Roster& roster,
                            const std::map<MemberId, Omission>& omissions = {});

}  // namespace tallyrun::store
