// The slate on which a node marks how far its disk has got: a file in memory, so that no backup, snapshot or
// image has it, and no boot.
#pragma once

#include <filesystem>

#include "absl/status/statusor.h"
#include "custody/interface/slate.h"
#include "ledger/batch.h"

namespace tallyrun::node {

// In the directory that systemd names in RUNTIME_DIRECTORY, or else in /dev/shm.
std::filesystem::path slate_file(const ledger::NetworkId& network, MemberId member);
// Fails unless the file is in memory, this user's alone, and in use by no other process.
absl::StatusOr<custody::Slate> open_slate(const std::filesystem::path& file);

// For Slate::is_disk_aged.
bool is_aged(const std::filesystem::path& directory);

}  // namespace tallyrun::node
